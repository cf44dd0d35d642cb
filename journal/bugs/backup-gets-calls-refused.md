# A backup to the nodes' disk gets calls refused

**Found by** `scripts/bench-backup KENVAT 1 66500`.

**How it shows.** One run at 69e364b rejected 18,724 swaps, 1,275 of them in the warm-up. The others came from about 23 s after the backup's start,
as latency rose, so its hold is not the cause.

**Cause.** The backup shares one disk with the logs of six nodes, and [slows their commits](../online-backup.md#under-load). The busiest account's windows then send less than it needs.

**Tried.** With [larger windows for slow commits](slow-commits-shrink-windows.md), but before queues could hold four round trips, one run rejected 5,426. The logged refusals
were of three accounts, and the longest queues were at the popular ledger. The whole change, and a backup to another disk, were not measured.

**Fix.** A flow is not refused while its receiver's grants still grow, and an account within its reservation gets whatever window it needs.

**Test.** `lasting_slow_commits_get_no_call_refused`. It has the slow commits, and no backup.

**Not confirmed.** One later run with a backup, on three nodes of an overloaded host at 20,000 swaps/s, rejected 263 swaps. The p99 by second was 0.4 to 1 s before the backup, and up to 2.2 s during its 31 s. Other work shared the cores and the
disk, so that shows neither the fix nor its failure. A usage report of 20,000 rows took 2 s in the same run, with a p99 of at most 0.9 s.
