# Slow commits got calls refused on idle workers

**Found by** benchmarks of a backup under load and of hostile accounts, which both slow the disk, and then with `--sync-delay-ms`.

**How it showed.** With 60 ms per sync and 66,500 swaps/s on six nodes, 160,826 swaps were rejected, while most of the host's cores were idle.

**Causes.** A window sends once per round trip, so slow commits need larger windows. Four rules kept them small, or refused too early:

| Rule | Mistake | Fix |
|---|---|---|
| Budgets grow while the worker has time to spare. | A long slice counted as having none, but slow commits release input in bursts. | The worker measures its busy time. Below 70% it has time to spare. |
| The grant budget grows with each update. | Requests, and so updates, arrive once per commit. | It grows with the elapsed time. |
| A grant lasts 500 ms. | It ended during a slower round trip, before its renewal arrived. | It lasts 2 s while a renewal is due. |
| A queue that would wait for a second refuses calls. | That refused calls behind five messages, which one round trip sends. | A flow's or a channel's queue may hold four round trips of messages. |

**Tests.** `budget_grows_despite_long_slices_while_the_worker_measures_spare_time`, `budget_grows_as_fast_with_rare_requests`,
`grant_outlasts_the_slow_round_trip_of_its_renewal`, `slow_round_trips_refuse_only_a_queue_of_more_than_four_windows`,
`slow_round_trips_refuse_only_a_backlog_of_more_than_four_grants`

**Result.** Six nodes with `--scale 0.02 --rate 25000 --hostile` ran on an oversubscribed host, alternately without and with this change and
[that of the shares](floods-shrink-honest-share.md). They rejected 8,690, 17,159 and 52,747 swaps without, and none with them.

**Cost.** With slow round trips, a call can wait for seconds where it was refused before.
