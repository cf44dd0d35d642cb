# A repeated recovery reused its era

**Found by** an independent test of the operator's tools.

**How it showed.** An operator accepted a loss, started over from the same disk snapshot, and accepted it again. When a directory of the
first attempt returned, counters that had been confirmed at 1001 read 11.

**Cause.** The [era](returning-disk-replaces-later-turns.md) followed from the surviving logs alone, so both attempts had era 1.

**Fix.** The command chooses one era for all replicas: after every era that it sees, and at least its Unix time in seconds. No disk
of the second attempt knows of the first, so only a clock can order the two. The request names the era, so a retransmission starts no further one.

**Test.** `recovery_that_is_repeated_from_the_same_snapshot_starts_a_later_era`.

**Cost.** Such a term takes nine bytes in each message and log record. The metric `replica_term` and the status field `map_version` omit
the era, with which they would exceed 2^53, and so restart near 0.

**What remains.** The second command's clock must show a later second than the first one's era.
