# A large snapshot never caught up with the log

**Found by** reading the code, and reproduced in the storage tests.

**How it showed.** If the leader's worker wrote more than 768 MiB of log during a snapshot's transfer, the entries after the snapshot were
gone at its end, and the transfer started again. A large shard under steady load never got its third replica back.

**Cause.** A snapshot pinned the log up to a fixed size, while the time of its transfer grows with the shard.

**Fix.** The limit rises by four times the bytes that have been read from the snapshot. The catch-up budget includes the worker's own
proposals, and its log takes about three times those. A transfer that stalls gains nothing, and the addition ends when less than a quarter
of the disk is available. Commits do not wait for the truncation of this part.

**Test.** `pins_the_log_for_as_long_as_a_large_snapshot_makes_progress_and_the_disk_has_room` failed before.

**Cost.** During a transfer the log, its index in memory and the time of a restart can be larger.

**What remains.** A replica whose disk or link is slower than the load stays behind, and the newest turns then have two copies, as
promised. [A replica that cannot catch up](../lagging-replicas.md) explains why the leader does not slow down for it.
`known_issue_entries_get_a_third_copy_although_the_load_exceeds_a_disk` shows that the time has no bound.
