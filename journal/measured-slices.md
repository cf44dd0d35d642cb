# Slices end by measured time

**Problem.** Prices are estimates, and slices ended only by their sum. Each earlier round corrected a few prices, and an independent test of 0.4.0 found eight more that were
100 to 60,000 times too low. A slice of over 500 ms made the worker hand over and discard it, so the successor got the same input and the cluster stopped. A slice above 240 MiB failed on every leader.

**Decision.** Prices still order the work and make the bills, but nothing depends on them for progress. [The manual](../docs/internals/flow-control.md#measured-time) has the rules.

| Question | Options | Choice |
|---|---|---|
| Which clock, and how often? | On the development host, a reading takes 26 ns for the monotonic clock, 7 ns for the coarse one, and 670 ns for the thread's CPU time. The coarse clock ticks every 4 ms, so it cannot attribute a step. A reading after every *n* units of price would depend on prices again. | The monotonic clock, once per step. A step counts from the end of the previous one. |
| What is charged? | Wall time would charge an account for the thread's waits for a core. CPU time per step would cost about a tenth of a swap. | Only a step that overruns reads the CPU time, and subtracts what the thread has not run since a baseline. Slices take that baseline only after a recent overrun. |
| Who pays for the growth of a shared table? | Whichever step meets it. | An account's first 5 ms of overruns per second are free. |
| One deadline per slice? | The input would starve the turns. | One per phase, and each phase runs at least one step. |
| Who runs woken ledger calls that a slice has left? | Before, the next message of any account did. With a deadline, each such message would use up the input's phase. | They enter a backlog by account, which only the background phase serves. Keys do not expire past the time at which its oldest step was woken. |
| What about slow calls from other shards? | They share a channel with other accounts' messages. With short slices alone, 400 remote transfers of scattered items still got another account's calls refused, since the pool had lent all their time. | An account whose deliveries exceed their credit by 15 ms gets the small window of a throttled one, and its steps enter the backlog when they arrive. That alone let credits pile up at a third shard, for 2.6 s, so the credit of many items also waits for its window. |
| When does a worker hand over? | Longer timeouts after each hand-over would also delay the recovery from a hung disk. | Only while the thread's CPU time stands still. A thread that computes has the same work as any successor. |

A job that is expected to be short runs on the worker's own thread, where one long step looks like a pause of the process. So a new leader runs all jobs on kernel threads for its first 5 s.
For the same reason, an opening that takes 150 ms starts again as a job. Opening every shard in a job would add two wake-ups, and the wait for a busy group, to every failover.

Simulations have no clocks, and stay reproducible. The bound on a batch's size applies there too, and the ledger's random programs end their slices at random steps.

**Measured** with a release build and three nodes, on a shared host at a load average of 90 to 180. Another account called all three shards every 20 ms. One run each.

| Load | Its slowest call, ms | Elections | Largest node, MiB |
|---|---|---|---|
| 1,000 listings after 250,000 names were deleted | 194 | 0 | 311 |
| 400 listings after 400,000 purses were closed | 43 | 0 | 296 |
| Transfers after a journal has forgotten 600,000 purses | 161 | 0 | 381 |
| 560 woken transfers of scattered items | 238 | 0 | 367 |
| 1,130 woken transfers with a journal | 123 | 0 | 545 |
| 3,800 woken `list_holds` | 52 | 0 | 158 |
| Drops of 3 million references | 222 | 0 | 719 |
| 6.7 million diverted fees, and then a kill of the leader | 227 | 1 | 730 |

Earlier runs of the first load, with an earlier build, gave 329 to 364 ms. A profile put about 100 ms of that in the first scan, which sorts the memtable's keys of the directory in one step.
In a profile of 15,000 swaps per second, all readings of clocks together took 0.9% of the samples, including those that existed before.
