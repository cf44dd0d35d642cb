# Rounds

## Problem

At 60,000 swaps/s on one host, a swap cost about twice as much CPU time as at saturation. A worker ran 1,670 iterations a second,
and each carried 1.5 swaps, one batch, 0.6 syncs and 5.4 frames. The excess was about 230 µs per iteration. A longer loop period
removes it, but a commit and its hop take four or five iterations, so latency grows as fast.

The roofline is one batch per shard, one sync and one frame per link in the time that a commit and a hop may take. With five
commits in a swap, seven with a policy, and a p99 of 35 ms, that time is 4 ms.

## Options

Unless noted, the figures are of three nodes with two workers on an eight-core virtual machine, at the load per worker of 60,000
swaps/s on 24. A temporary switch changed the variant every 3 s within a run. Other tenants changed the speed of these machines by
a factor of two, so only figures of one table compare.

**Fewer active cores**, tried by pinning, at two thirds of that load and with seven commits. Two machines, one run each:

| Variant | Swaps per CPU-second | p50 / p99, ms |
|---|---|---|
| Unchanged, twice | 2,430 to 2,580 | 23 to 38 / 37 to 104 |
| Each worker on a core of its own | 2,540, 2,790 | 24, 28 / 42, 43 |
| Two workers on one core | 2,810, 3,030 | 31 / 62, 79 |
| Their logs on it too | 3,160, 3,180 | 39, 41 / 89 |
| One worker per node | 3,710, 3,790 | 32, 77 / 93, 144 |

The guess was that cold caches after each sleep are most of the cost, so that running several workers on one thread would remove
it. Sharing a core gained only 15 to 25%, and it also sent a fifth fewer frames. The cost is per batch, frame and sync. Fewer
workers would have fewer of those, but replicas would have to move whenever the load changes. Neither was built.

**Turns every 3 ms, unaligned,** with replication at once: 2,680 against 2,350 per CPU-second, at a p50 of 28 against 24 ms. A period
of 1,200 µs gave 2,900 at 31 ms, so that is the same trade. Each peer's append still takes a sync of its own. Deferring the second
follower's appends gained nothing in either, because they then arrive at yet another time.

**Aligned rounds.** All workers run their turns at multiples of 4 ms on the wall clock, and hold their sync for 1 ms, so that it
covers their peers' appends. Medians of three phases, on a fast and a slow machine that were both quiet:

| Variant | Fast: per CPU-second | p50 / p99 | Slow: per CPU-second | p50 / p99 |
|---|---|---|---|---|
| Period 600 µs | 4,580 | 12 / 17 | 3,260 | 17 / 25 |
| Period 1,500 µs | 7,320 | 23 / 32 | | |
| Rounds of 3 ms | | | 3,740 | 19 / 29 |
| Rounds of 4 ms, woken by input | 7,600¹ | 21 / 31 | 4,200 | 23 / 34 |
| Rounds of 4 ms, polling every 400 to 600 µs | 8,680¹ | 22 / 32 | 4,390¹ | 25 / 40 |
| Rounds of 5 ms, woken by input | | | 4,500¹ | 28 / 40 |

¹ These also held routed frames until both shards had committed. That had no clear effect, and was left out.

Polling saves wake-ups, but on a slower machine its delays made commits miss their round: a p50 of 31 to 37 ms against 19.

On two busy hosts the differences shrank: 3,420 and 3,320 per CPU-second at 600 µs, 4,000 and 3,650 at 1,500 µs, and 3,890 and
3,590 with rounds, whose best p50 was 23 and 26 ms against 28 and 30 at 1,500 µs. With 24 workers on a host that withheld a third of
the CPU time, 600 µs gave 3,700 to 3,900, 1,500 µs 4,200 to 4,500, rounds 3,700 to 4,200, and polled rounds 4,200 to 4,700.

## The first choice

Rounds of 4 ms, woken by input. They are not much cheaper than a period of 1,500 µs. But a swap takes five and a half rounds on any
machine on which a commit fits, whereas no one period suits both a fast and a slow disk. The longer period remains available as
`loop_period_us`.

A worker uses rounds only from 15,000 turns/s. A limit on iterations would also catch a single sequential client, and make each of
its calls wait. With a threshold of 10,000, 200 swaps in flight lost a quarter of their throughput.

At saturation rounds change little: 10,300 against 10,000 and 6,640 against 6,580 per CPU-second, as medians of eight phases on two
machines, at equal latency.

## Fewer wake-ups, and a length that adapts

With 24 workers, a worker still woke 16 to 19 times per round, often for a client's frame or a sibling's that could only wait for the next turns. A commit also took 3.4 to 6 ms
on that host, whose logs share one disk queue, so many missed their round. And the fleet's wall clocks differ by more than a round, so its rounds had never been aligned.

Now only input that can advance a commit wakes a worker, the sync is at 3/8 of the round, and the length and the clock are those of [grid-rounds.md](grid-rounds.md#the-length-of-a-round).

All figures below are of `bench swap --local-nodes 6 --scale 0.1 --rate 66500` on a 32-core virtual machine that ran nothing else, with switches that changed every 3 or 4 s. A p99 is that of the median second.
Each step, without link-time or profile-guided optimization, in one run while the host was quiet and one while it was not:

| Variant | Quiet: per CPU-second | p50 / p99, ms | Busy host: per CPU-second | p50 / p99, ms |
|---|---|---|---|---|
| Rounds of 4 ms, as before | 3,380 | 35 / 57 | 3,330 | 58 / 347 |
| No wake-up for clients or siblings | 3,840 | 35 / 55 | 3,530 | 43 / rejections |
| That, and the sync at 3/8 | 4,060 | 39 / 59 | 3,600 | 45 / 67 |
| That, with rounds of 5 ms | 4,280 | 30 / 44 | 3,990 | 50 / 74 |
| With 6 ms | 4,460 | 34 / 50 | 4,070 | 52 / 82 |
| With the adaptive length, which was 5.9 and 7.4 ms | 4,690 | 33 / 47 | 4,300 | 42 / 62 |

That commit had a fault in flow control: both runs rejected swaps, and a third and three saturated ones timed out. A round that is too short is thus both more expensive and slower. Three runs of a later
commit, profile-guided, rejected nothing:

| Variant | Per CPU-second | p50, ms | p99, ms | Kept |
|---|---|---|---|---|
| As before | 4,150, 4,130, 4,010 | 31, 25, 26 | 54, 40, 42 | |
| All of the above; rounds of 4.4 to 4.9 ms | 5,430, 5,350, 5,360 | 26, 27, 31 | 37, 40, 46 | Yes |
| The sync at 1.25 times the worker's usual time for its turns | 5,440, 5,490, 5,730 | 30, 26, 33 | 44, 37, 47 | No |
| At 1.0 times | 5,020, 4,940, 4,820 | 28, 30, 29 | 41, 44, 42 | No |
| At 1.25 times, and only the log wakes a worker that syncs | 5,680, 6,050, 5,700 | 32, 31, 30 | 47, 46, 44 | No |

The last three only trade latency for CPU time. Saturated, in alternating phases of one run, rounds of 8 ms with the sync of the third row gave 173,000 swaps/s at 9,810 per CPU-second and a p99 of 137 ms, against
186,000 at 8,290 and 269 ms. The benchmark keeps a fixed number of swaps in flight, so a longer round costs it throughput.

Also tried, on top of fewer wake-ups and at 4 ms:

- **Syncs on the worker's thread** gave 4,600 to 4,860 per CPU-second against 3,730 to 4,080, and 8% with the adaptive length. But a slow disk would then stop a worker that two followers
  could carry, and iterations that outlast a round stayed that way, with a p50 of 57 ms in one run of three.
- **Pacing the second follower's appends and acknowledgments** saved a third of the frames and 0 to 5% of the CPU time. The p50 rose in every run.
- **On an idle cluster,** whose p50 was 5.0 and 5.1 ms, syncs on the worker's thread gave 5.2 and 5.1 ms. Polling for 1 ms before blocking gave 10 to 11 ms with 24 workers, and no gain with six.
  A commit takes 0.6 ms there.

## Fewer active workers

The same load and commit with fewer workers is an upper bound for any scheme that idles some of them. These are separate runs, one or two each:

| Workers per node | Shards | Per CPU-second | p50 / p99, ms |
|---|---|---|---|
| 4, the default | 48 | 5,350 to 5,430 | 26 to 31 / 37 to 46 |
| 3 | 36 | 6,840 | 29 / 42 |
| 2 | 48 | 6,940, 7,070 | 31 / 44; 26 / 39 |

The guess that fewer wake-ups would leave little to gain was wrong: 1.3 times remains, at the same latency. With two workers per node the batches are as many, and frames, syncs and wake-ups are a quarter to a half fewer.
Moving only leaderships would keep every log and replication link busy, and one thread for two workers would keep both too. The gain needs a node's workers to share their log and links, or a replica that moves between the
workers of a node without a copy. Neither is built. An operator whose peak load leaves the workers half idle can set `workers` lower.

## Not solved

On twelve two-core machines at scale 1 and 45,000 swaps/s, periods of 0.6, 3 and 5 ms and rounds of 8, 12 and 16 ms all used 120 to
150% of a core per machine, of which the node took 65 to 95%. Iterations are long there anyway, and p50 was 180 to 380 ms in all.
That cluster is limited by the cost of turns and bytes. It was not run again with aligned clocks.
