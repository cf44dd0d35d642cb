# Latency and CPU on one host

## Problem and roofline

At 60,000 swaps/s, p50 was 44 to 52 ms, and p99 jumped between 80 and 1,200 ms from one second to the next. The targets
are a p99 of 50 ms, an idle p50 of 5 ms, and 120,000 swaps/s at 6,000 per CPU-second. **Commit `3d6f23b` missed all four.**
`commit-latency.md` and `background-disk-writes.md` continue from here.

A swap is 7 commits in sequence. With a sync of 0.18 ms and four wake-ups of 50 µs each, the idle floor is 2.7 ms. Under
load a commit waits for about four iterations of 1 ms, so the paced floor is near 28 ms. The CPU estimate was 120 µs per
swap. We measure 190 µs at saturation and 260 to 310 µs at 60,000/s, for 14.8 turns with the refunds' share.

## Profile

At 60,000/s with 18 workers: workers take 10.2 cores in user mode and 3.2 in the kernel, log threads 1.1, flushes and merges
1.0, and compilation 0.2. Each second has 47,000 batches of 19 turns, 190,000 frames and 8,900 syncs. No function
dominates: `memmove` has 5% of the busy samples, `Executor::run_turn` 4%, wake-ups and context switches 6%, allocation 3%.
The remaining cost is per batch and per frame, so CPU and latency trade against each other.

## Experiments

Temporary switches changed every 3 s within one run at 60,000/s. Most figures come from one or two such phases, and equal
phases differed by up to 13 ms in p50, so small differences mean little. The machine was otherwise idle, but its host was
shared. The last three rows compare whole runs, one each.

| Change | p50, ms | Swaps per CPU-second | Kept |
|---|---|---|---|
| No `fdatasync` (a diagnostic) | 49 to 40 | -4% | No |
| LZ4 on the leader, 18% fewer log bytes (commit `6c55b21`) | No gain | -2% to -6% | No |
| Table writes in synced pieces of 256 KiB | No gain; fewer syncs above 8 ms | -3% | No |
| No merges, or no file removals (diagnostics) | 0 to 9 less | | No |
| Appends to the second follower every 10 ms | 49 to 60; idle, 6.6 to 6.0 | Equal | No |
| Syncs on the worker's thread | 49 to 63; idle, 6.6 to 6.3 | +11% | No |
| 30,000 routed frames/s instead of 6,000 | Equal | Equal | No |
| Loop period of 500 µs | 2 to 7 less | -10% | No |
| Loop period of 2,000 µs | 49 to 68 | +13% | No |
| A second read of the sockets before the flush | 49 to 38; no gain on top of the next two rows | -7% | No |
| Start the sync before the turns | 50 to 45, and 48 to 42 | 0% to -2% | Yes |
| Also send acknowledgments and committed output before the turns | 45 to 38, and 42 to 40 | -2% to -8% | With direct links |
| Two batches in flight instead of four | 0 to 7 more | +4% to +8% | Yes |
| Two shards per worker instead of four | Equal | +4% to +8% | Yes |
| Four workers per node instead of three | Equal; saturated, 110,000 to 132,000/s together with two shards | -14% | Yes |
| No worker on the core of the disk's interrupts | Equal; p99 234 to 78 | Equal | Yes |
| Credit weighted by demand, saturated | 136 to 197; p99 1,253 to 322; rejections 5,424 to 21; 120,000 to 110,000/s | -3% | Yes |

`O_DSYNC` was not tried: the disk has no forced unit access, so it would need the same two requests. `max_loop_period_us` is
removed: a period of 3 ms at saturation gained 8 to 16% per CPU-second, which `loop_period_us` also gives.

Fat link-time optimization with one code generation unit gave 4,827 to 5,328 swaps per CPU-second (median 5,097), against 4,735 to 4,906
(4,901), in five alternated runs of `4c81cca`. It is not the default, because the build took 414 s instead of 157 s on 32 cores.

## Wrong guesses

**The disk as the bottleneck.** It accounts for a fifth of the median. Most of a sync's apparent 2 ms was the loop: the job
started after the turns, was seen two iterations later, and was acknowledged after that iteration's turns.

**Spikes from merges, the fuel slice or account pacing.** A profile restricted to iterations above 8 ms showed 46% of the
worst worker's samples in `_raw_spin_unlock_irqrestore` and `handle_softirqs`, against 5% otherwise. The disk has one
queue, all its completions run on one core, and the scheduler leaves a worker there.

## Open

[commit-latency.md](commit-latency.md) has the later work on latency, [recovery-latency.md](recovery-latency.md) that on
failover and rejoin, and [overload.md](overload.md) that on the collapse at scale 1. Afterwards, commit `be76170` alternated
with this entry's `3d6f23b` on an otherwise idle virtual machine. [docs/performance.md](../docs/performance.md#one-host) has
the commands, and says how the two load generators differ.

| Seeds 2, 3 and 4 | Target | `3d6f23b` | `be76170` |
|---|---|---|---|
| Saturated swaps/s | 120,000 | 114,632; 117,829; 115,807 | 153,041; 140,946; 122,877 |
| Per CPU-second | 6,000 | 5,684; 5,190; 5,165 | 5,992; 5,737; 5,152 |
| p99 at 60,000/s, ms | 50 | 79, 89, 117 | 45, 41, 52 |
| Per CPU-second at 60,000/s | | 3,321; 3,163; 3,144 | 2,969; 2,987; 2,943 |
| Idle p50, ms | 5 | 7.4, in an earlier run | 6.1, 6.1, 7.1 |

The cores waited for the host for 12, 17 and 38 s in the three rounds of `be76170`, of about 1,500 s of CPU each. None of these
runs was profiled.

- The median swap takes 174 µs of CPU at saturation, against the target's 167 and the estimate of 120. At 60,000/s it
  takes 7% more than before.
- The idle p50 is 3.4 ms above its floor of 2.7 ms.
- A kill triples the p99 of unaffected swaps, from 43 to 132 ms, and a pause raises it to 96 ms. The limit is twice.
- Scale 1 did not collapse, but a kill caused 7,034 rejections and three seconds with a p99 of 840 ms or more.
- `--hostile` on six nodes at half of capacity rejected 5,787 honest swaps in one run, and raised the p99 4.7 times in
  another. That is much worse than at the lower rates of [hostile-neighbors.md](hostile-neighbors.md). The cause is unknown.
- A fourfold burst settled 72% of the peak, and 82% without its first second, against up to 93% in
  [overload.md](overload.md). The peak was higher here, and the burst was four times the offered rate with its refunds.
- While the host withheld a quarter of the CPU time, one run at 60,000/s rejected 82,106 swaps, nearly all in its warm-up.
