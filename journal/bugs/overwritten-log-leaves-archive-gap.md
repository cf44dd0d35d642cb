# A log that is overwritten within seconds left a gap in the archive

**Found by** the simulator, with seed 2 of `failover_late_in_a_long_interval_leaves_no_gap`.

**Symptom.** One node restarts under load while the store is available, and about 3 s can never be restored. The [documented limit](../../docs/backup.md#limits) does
not cover that: the queues are not full, and two replicas keep running.

**Cause.** Until the next leader has read it, only the logs have an unfinished segment. Followers copy segments only when a leader asks, and the archive never holds back a
truncation. The logs must therefore outlast a cut of at least 1 s, the failover and the first read. A log that is overwritten between two reads leaves a gap without any fault.

**Extent.** Of 48 runs with 24 seeds, 18 of the 24 with a log of 1 MiB had a gap, and none of the 24 with 16 MiB. The load overwrites 1 MiB in about 2 s. A real worker's log has
128 to 384 MiB, so by proportion it would have to write about 60 MiB/s or more. That was not measured.

**Fix.** What the archive needs of a log is a time, but its limit was a size. While an archive runs, a log keeps its last 10 s at any rate of writes, as long as a quarter of the disk is free. A shard can be
without a leader for longer, so its replicas start to copy their segments after 2 s. Followers that always build the unfinished segment would [triple the compression](archive-gap-at-leader-change.md).

**Cost.** With an archive, a worker that logs over 38 MiB/s has a larger log, and reads more at its next start.

**Tests.** `failover_leaves_no_gap_if_the_load_overwrites_the_logs_meanwhile` and `long_wait_of_a_shard_leaves_no_gap` failed before. `keeps_a_young_log_beyond_its_limit_while_the_disk_has_room`.
