# A paused replica kept its lost entries in a new era

**Found by** reading the code, and reproduced in the replication tests.

**Symptom.** Two replicas were rolled back to a time at which the third was demoted, and started an era while it was paused. It then resumed
with the lost entries, and was not discarded.

**Cause.** Only a rejoin compared eras.

**Fix.** A replica rejoins when a message names an era that its log [lacks](directory-returns-before-first-election.md). A leader's own
uncommitted announcement does not count, because a paused leader writes one when it receives the new cluster map.

**Test.** `replica_that_is_paused_during_a_rollback_and_the_start_of_an_era_is_discarded` failed before.

**Cost.** A replica that is paused or cut off while an era starts is copied anew, like one that is down.
