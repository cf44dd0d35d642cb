# A rolled-back directory moved its node back to an earlier zone

**Found by** an independent test of the operator's tools (case `rollback_reverts_zone`).

**Symptom.** After a rollback to before a change of zone, the second start without `--zone` announced the old zone.

**Cause.** The identity file got the newer map but kept its descriptor, and a start takes their difference for an unfinished move.

**Fix.** A process that announces no move saves the map's machine and zone as its own.

**Test.** `rolled_back_directory_keeps_the_zone_that_was_given_last`.
