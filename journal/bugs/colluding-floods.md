# Colluding accounts delayed others

**Found by** benchmarks with hostile accounts, on 200 machines and on one host.

**How it shows.** In the model, eight accounts that flood one ledger from every shard raise the honest p99 from 55 to 231 ms for a second.
Real clusters also refuse some honest calls: 22 swaps in a run of 9 s with every hostile behavior, on three local nodes of an oversubscribed host.

**Cause.** Each flow has a window before its first grant, and nothing limits an account across the cluster.

**Tried.** [Smaller grants](combined-floods-fill-ledger-queue.md) lowered the later seconds from 130 to 90 ms, and the first only from 272 ms.

**On 48 nodes of one host.** The hostile accounts have a rate on each node, but the nodes share 32 cores and one disk. With all behaviors, the cores
are over 90% busy in most seconds. One run for each group, at 20,000 swaps/s, while [the windows](slow-commits-shrink-windows.md) were being changed:

| Behaviors | p99, normal and disturbed, ms | Rejected | Remark |
|---|---|---|---|
| The four that call the ledger | 125, 145 | 0 | |
| `message_flood`, `timer_flood`, `unanswered_calls` | 95, 102 | 0 | |
| The four whose turns fail | 85, 299 | 0 | Only the first two seconds are slow. |
| `heap_writes`, `large_messages`, `large_uploads` | 116, 1,004 | 89 | Latency rises while the cores get more idle, which points to the disk. |

`slow_compilation` was not run alone. With all behaviors and the data on a tmpfs, [three runs](../../docs/performance.md#hostile-contracts) rejected no swap, and
their p99 was about a tenth of that on the shared disk. The refusals and the stalls of seconds therefore come from that disk. In the first of those runs, the cores had no
idle time during the attack.

**Fix.** The [cost limiter](../cost-limiter.md) gives all of them one pool on each thread, and a sixteenth of a receiver's grants.

**Tests.** `eight_colluding_accounts_slow_only_themselves_from_the_start` and `backlog_of_many_floods_refuses_no_light_account`.
