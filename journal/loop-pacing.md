# Pacing the worker loop

## Problem

An iteration has a fixed cost whatever it carries: the worker's wake-up, the log thread's wake-up, one write and
`fdatasync`, and one packet per peer. A cross-core wake-up costs about 50 µs on the development host, and a packet 100 to
200 µs on the fleet. A loop that reacts to every packet spends a core on those costs at a fraction of its capacity.

## Options

- **No pacing.** Batches grow only when the core is full.
- **A fixed minimum period.** Not built: a swap is about 25 iterations in sequence, so 1 ms would put an idle cluster
  at 25 ms.
- **A token bucket** of 256 iterations, refilled at one per `loop_period_us`. Without credit the worker sleeps in
  `nanosleep` instead of `epoll`, so packets and disk completions wake nobody; the mailbox writes its `eventfd` only for
  a worker that is blocked in `epoll`. Leftover work skips the sleep, so pacing cannot cap throughput.
- **A period that grows with load** (`max_loop_period_us`): twice the average busy time of an iteration, within bounds.

## Measurements

All runs shared a 32-core host with compilers, at a load average of 37 to 71. Latencies are therefore several times those
of a quiet host, and only comparisons within a table mean anything.

`kenvat bench swap --local-nodes 6 --workers-per-node 1 --scale 0.003`, three alternating runs of 4 s each:

| Period, µs | p50 at 20 swaps/s, ms | Swaps per CPU-s at 5,000/s | p50 at 5,000/s, ms | Swaps per CPU-s, saturated |
|---|---|---|---|---|
| 0 | 6.8-17.0 | 883-1,504 | 14-55 | 3,121-3,400 |
| 500 | 8.9-11.1 | 1,081-1,188 | 21-29 | 2,452-3,467 |
| 1,000 | 9.0-14.3 | 1,205-1,659 | 39-72 | 3,453-4,042 |
| 2,000 | 10.0-14.0 | 1,361-1,907 | 57-81 | 3,167-3,930 |

The bucket leaves idle latency unchanged. In the quietest round (load 37 to 42), periods of 500, 1,000 and 2,000 µs gained
28%, 37% and 54% per CPU-second at 5,000 swaps/s, and raised p50 from 14 ms to 21, 44 and 57 ms.

The growing period (1 to 3 ms) ran at the same time as the fixed one, on 3 nodes each, nine pairs at 3,000 and 6,000
swaps/s and saturated. It differed by -5% to +8%. That experiment is inconclusive: no pacing at all was also within 10%,
because at a load average above 50 the kernel's scheduler already delays each worker by more than a period.

## Choice

The bucket, at 1,000 µs. The growing period was left off until a quiet host showed a gain. Each added millisecond of period
costs a swap about 20 ms, so 3 ms cannot meet a p99 of 50 ms; it can only suit the fleet's limit of 250 ms.

An idle node with 13 replicas used 0.8% of a core, with 36 wake-ups of its worker per second.

The growing period (commit `1ceb581`) was removed in `5e82137`; see `one-host-speed.md`. `commit-latency.md` compares pacing
only the turns (commit `f8464a5`). No pacing, and one batch in flight, remain available as settings. Saturated, on a shared
machine, periods of 1, 500 and 1,000 µs gave 6,610 to 6,750, 6,400 to 6,730 and 5,900 to 6,940 swaps per CPU-second.
The default is now 600 µs ([commit-latency.md](commit-latency.md#the-tail-was-the-load-generator)), and none on a grid ([grid-rounds.md](grid-rounds.md)).
