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

## Choice

Rounds of 4 ms, woken by input. They are not much cheaper than a period of 1,500 µs. But a swap takes five and a half rounds on any
machine on which a commit fits, whereas no one period suits both a fast and a slow disk. The longer period remains available as
`loop_period_us`.

A worker uses rounds only from 15,000 turns/s. A limit on iterations would also catch a single sequential client, and make each of
its calls wait. With a threshold of 10,000, 200 swaps in flight lost a quarter of their throughput.

At saturation rounds change little: 10,300 against 10,000 and 6,640 against 6,580 per CPU-second, as medians of eight phases on two
machines, at equal latency.

## Not solved

On twelve two-core machines at scale 1 and 45,000 swaps/s, periods of 0.6, 3 and 5 ms and rounds of 8, 12 and 16 ms all used 120 to
150% of a core per machine, of which the node took 65 to 95%. Iterations are long there anyway, and p50 was 180 to 380 ms in all.
That cluster is limited by the cost of turns and bytes. A grid keeps its loop period; rounds of about 16 ms with one phase for rows
and one for columns might suit it, but were not tried.
