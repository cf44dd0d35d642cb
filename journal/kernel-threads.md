# Kernel threads

## Problem

Each worker had its own log and links, and ran its turns on the same thread ([shared-nothing-workers.md](shared-nothing-workers.md)). Frames, syncs and
wake-ups follow the number of workers and not the load, so at the customer's load they were half of a swap's cost. And a two-core node had one
worker, which was saturated beside an idle core ([where-the-time-goes.md](where-the-time-goes.md)).

## Options

| Option | For | Against |
|---|---|---|
| The worker forks its slices to threads, and joins them. | Every kernel is at hand between slices. | I/O waits for the longest slice. A prototype settled 116,000 swaps/s with three threads, and three workers 144,000. |
| One job per shard, on any free thread | No balancing | The rates, credit and load shedding of a worker need locks, or become those of a shard. Not built. |
| One job per *group* of shards, which owns a `Runtime` | No lock. A group has the capacity that a worker had, so every share keeps its meaning. The simulator treats a job like a disk's. | Groups must be balanced, and a commit's output waits for the group's job. |

The third is built. A kernel reads a view of its replica that changes only between slices, so a deposed kernel sees no entry of its successor.

## Method

`bench swap --local-nodes 6 --scale 0.1 --warmup-s 4 --duration-s 5` on a quiet 32-core virtual machine whose logs share one disk, without link-time or profile-guided optimization.
Temporary switches selected the variants. **Each cell is one run.** Sessions 1 and 2 were on different machines and commits, and equal runs differ by about 5% in CPU time and 15% in the p99.
"Four workers" runs every job on the worker's own thread, as before. No run had a violation or a rejection.

## At `--rate 66500`

| Variant, by itself | Session | Per CPU-second | p50 / p99, ms | Frames per swap | Round, ms |
|---|---|---|---|---|---|
| Four workers | 1; 2 | 5,320; 5,780 | 27 / 50; 28 / 57 | 2.0; 1.9 | 7.1; 7.0 |
| One worker with four threads | 1 | 6,900 | 29 / 57 | 0.52 | 7.5 |
| That, and output waits for all of the round's commits, as in all rows below (kept) | 1; 2 | 6,930; 6,970 | 29 / 57; 29 / 58 | 0.39; 0.36 | 7.4; 7.2 |
| Jobs of up to 1.5 ms on the worker's thread, instead of 0.4 | 1 | 6,750 | 26 / 53 | 0.42 | 6.4 |
| Two threads | 1 | 7,180 | 30 / 58 | 0.34 | 7.3 |
| `SCHED_BATCH` for the kernel threads | 1 | 7,180 | 31 / 65 | 0.37 | 7.4 |
| 24 shards instead of 48; 12 shards on two threads | 1 | 7,440; 7,870 | 31 / 78; 25 / 52 | 0.33; 0.32 | 7.4; 5.9 |
| No rounds | 1 | 4,960 | 18 / 43 | 1.20 | |
| A slack of 1.1 instead of 1.4¹ | 2 | 6,460 | 22 / 48 | 0.52 | 4.7 |
| Rounds of at most 5 ms¹ | 2 | 6,130 | 21 / 42 | 0.59 | 5 |
| Rounds of at most 4 ms | 2 | 5,780 | 18 / 37 | 0.72 | 4 |
| On a tmpfs, with rounds from 3 ms¹ | 2 | 6,330 | 16 / 29 | 0.64 | 3.3 |

¹ With jobs of up to 1 ms on the worker's thread.

One worker thus gains 1.2 to 1.3 times at equal latency, or a third of the latency at equal cost. The guess from the prototype was 1.3 to 2 times. Its turns were cheaper: a saturated swap
costs 100 µs here, so only 45 µs of the 145 can be saved by any schedule. The worker's own thread takes 34 µs of a swap, in 26 frames and 17 iterations per round.

**The rounds ran to their limit.** The turns and the write of a round take about two thirds of it, whatever its length, so 1.4 times that never fits, and the p99 exceeded the limit of 50 ms. Without a grid, the slack is now
1.05. That lies between the rows of 1.1 and of 4 ms, and was not run itself. A saturated cluster's commits are long, so it keeps rounds of 8 ms.

An idle cluster (`--rate 100`) had a p50 of 4.0 ms in session 1, with 23 syncs and 64 iterations per swap. One worker now has the iterations of four, so the loop's period and the threshold of rounds scale
with its threads. That keeps a node's budgets as they were, and was not measured.

## Saturated

| Variant | Session 1: swaps/s; per CPU-second | Session 2 |
|---|---|---|
| Four workers | 195,000; 9,210 | 153,000; 9,140 |
| Two workers | | 162,000; 9,880 |
| One worker, one background job at a time | 114,000; 9,590 | |
| Flushes are planned beside the other background jobs, on the same thread | | 197,000; 9,670 |
| On a thread of their own (kept) | | 197,000; 9,760 |
| That, on a tmpfs | | 208,000; 9,790² |
| A job ends after 4 ms, and a group that is behind ignores a grid's limit of batches | | 189,000; 10,400 |

² This and the two workers and the shared thread also ended jobs after 4 ms.

The 114,000 had only 94 syncs per second and node, which suggested that the log waited for flushes behind merges and new segments. Back pressure was not recorded in that run, so the cause is not established. In session 2 all
background jobs together took half of a thread, so the second thread is slack for slower disks. The worker's own thread was busy for half of the time at 33,000 swaps/s, which is why a worker has at most four threads.

## Two cores

Twelve nodes on a grid, each pinned to two cores beside a process that took 0.6 of one, as a tunnel does. Scale 0.06, on a tmpfs:

| Variant | `--rate 90000`: per CPU-second; p50 / p99 of the median second, ms | Saturated: swaps/s; per CPU-second |
|---|---|---|
| All jobs on the worker's thread | 6,630; 24 / 46, and 6,880; 23 / 51 | 127,000; 10,170 |
| A kernel thread (kept) | 6,520; 26 / 63 | |
| That, with `SCHED_BATCH` | 6,650; 26 / 52 | 129,000; 9,180 |
| And the shortest time slice for the worker | 6,510; 25 / 50 | |
| `SCHED_BATCH`, and jobs of up to 1 ms on the worker's thread | 6,630; 28 / 55 | 129,000; 9,330 |
| That, and jobs end after 4 ms | | 125,000; 9,110 |

**The second thread gains nothing there,** because the busy process leaves little of the second core. On 200 two-core machines at 600,000 swaps/s, together with other changes, a hop took 2.2 ms against 2.9, the p50 100 ms against 110, and the
threads waited for a core for 40% of the time against 23%.

## Not built

On a grid with rounds of 40 ms, in which nothing is late, a swap takes 2.6 rounds at the p50 and 5 at the p99. The clients' gateways add about two. The other three of the 200 machines are missed deadlines, of which a message has
three per round. Bursts along the rows and the columns half a round apart, with each record taking whichever is next, would pool the slack and halve the cost of a miss without a further frame. It would also reorder a channel's packets more often.

Followers still flush their own memtables, which with the leaders' takes 6% of the CPU time.
