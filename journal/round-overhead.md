# The overhead of a round

## Problem

With `bench swap --local-nodes 6 --scale 0.1 --rate 66500`, a swap took 158 µs of CPU time against 88 µs saturated. The target is 85 µs, at half the p99 of 0.3.0, which is about 28 ms.

## Method

Two sessions on quiet 32-core virtual machines (Linux 6.18 in the second), with release builds and an outdated execution profile. Temporary switches changed every 2 s, and the first second of each phase was dropped. A cell has four
seconds, and its latency is their median. CPU times are from each thread's `schedstat`, and a trace recorded the steps of every round. **The kernel threads' time differs by 6 µs between equal variants,** and the p99 by 1 ms.
No run had a violation or a rejection.

## Where it goes

| µs per swap | Kernel threads | Worker | Log | Flushes, merges, heartbeats | Frames; syncs; iterations per round |
|---|---|---|---|---|---|
| Saturated, rounds of 8 ms | 67 to 71 | 14 | 3 | 7 | 22; 2; 12 |
| Paced, 7 ms, with a later sync | 78 | 26 | 4 | 8 | Not recorded; 1.6; 11 |
| Paced, 4.5 ms | 84 | 39 | 10 | 8 | 25; 3; 16 |
| Paced, 4 ms, the default | 87 | 43 | 11 | 10 | About 30; 3; 16 |

**The p99 is 5.9 rounds and 1 ms even if no round is missed,** because a swap with a policy has five commits and waits for its first. The target therefore needs rounds of at most 4.4 ms, and longer rounds are no way to save CPU time.

A round's four jobs take 0.9 ms each, but ended after 2.3 ms. The threads waited for a core for 50 µs per swap although two thirds of the cores were idle, about as long as if each had woken on a random core. A probable cause is that
Linux does not count a halted virtual core as available. The jobs thus ended after the sync had begun, and each late group caused further frames and another sync.

## Options

Rounds of 4 ms, unless the planner made them 4.2 to 4.4 ms (¹). Rows of one table are from one run.

| Variant, by itself | Kernel; worker; log, µs | Jobs end, ms | Syncs per round | p50 / p99, ms | Kept |
|---|---|---|---|---|---|
| Unchanged | 87.5; 43.2; 11.4 | 2.3 | 3.3 | 15.7 / 28.2 | |
| A kernel thread is pinned to its last core while it waits | 81.5; 38.3; 9.3 | 2.0 | 2.7 | 15.2 / 26.4 | Yes |
| That, and it moves to a random core after two late wake-ups | 89.3; 38.5; 9.0 | 1.8 | 2.7 | 15.2 / 26.5 | After four, at most every 50 waits |
| It moves, but is not pinned | 82.1; 41.8; 10.5 | 2.3 | 3.1 | 15.5 / 27.0 | No |
| Each thread has a quarter of the cores | 86.2; 41.7; 10.6 | 2.3 | 3.0 | 15.6 / 27.8 | No |
| Jobs of up to 2 ms together share a thread | 78.3; 45.2; 13.7 | 2.7 | 4.0 | 17.3 / 32.2 | Up to 1.2 ms |
| Batches wait 2.6 ms for the other groups instead of 1.2, and the sync 1.9 ms instead of 1.5 | 82.4; 36.2; 9.1 | 2.5 | 2.6 | 17.2 / 31.8 | With pinning |
| Only the log wakes a worker that syncs | 83.6; 37.6; 10.9 | 2.3 | 3.2 | 16.0 / 28.7 | No |
| A worker whose output has left sleeps until the next round | 86.7; 42.6; 10.9 | 2.3 | 3.1 | 15.7 / 28.2 | No |

| Together | Kernel; worker; log, µs | Jobs end, ms | Syncs per round | p50 / p99, ms |
|---|---|---|---|---|
| Unchanged | 87.8; 43.2; 11.0 | 2.3 | 3.0 | 15.7 / 27.8 |
| Pinning, with moves after two late wake-ups | 94.4; 40.5; 9.6 | 1.9 | 2.6 | 15.6 / 27.6 |
| **That, and the later batches and sync** | 88.7; 34.1; 7.2 | 1.8 | 1.9 | 15.7 / 27.3 |
| That, and both rules for fewer wake-ups | 88.7; 31.1; 7.1 | 1.8 | 1.9 | 15.5 / 27.0 |
| With the sync after 2.3 ms, and only the first of those rules¹ | 87.1; 31.2; 5.3 | 1.8 | 1.4 | 16.8 / 29.1 |

The chosen variant saves 12 µs of 152 at an equal p99. Its constants lie between measured ones, and it was not run itself. The rules for fewer wake-ups would save 3 µs more, but the second inflates the hops that the planner measures.

At `--rate 30000`, jobs that share a thread up to 1.4 ms lowered those three times from 207 to 186 µs, at a p99 of 25.5 against 24.6 ms.

Saturated, pinning settled 175,000 swaps/s against 198,000, and proportionally later offsets with shared threads 153,000. A thread is therefore pinned only after a run of at most 2 ms, and the offsets are minimums that a round of 8 ms about has anyway.

A leader also planned a demotion at every batch, for 0.5% of the samples. It now skips that while no voter is silent or surplus.

### Without a gain

In the first session, with rounds of 4.5 ms, 132 µs for the three kinds of thread and a p99 of 28.5 ms:

| Variant | µs | p99, ms |
|---|---|---|
| The executable's code in huge pages | 139 | 29.2 |
| All threads pinned for good, the log beside its worker | 125 | 31.9 |
| Jobs of up to 1.5 ms on the worker's thread | 139 | 30.6 |
| Syncs on the worker's thread | 130 | 44.0 |
| Appends to the second follower wait for another frame | 130 | 29.0 |
| A leader never indexes its memtable; at every slice | 128; 132 | 28.3; 28.4 |
| 24 shards instead of 48, in another run | 125 | 27.8 |

`memmove` has 7% of the samples. Frames and the log cause a fifth of that, and no caller more than 1%, so removing one copy was not tried.

## Fewer wake-ups and longer rounds, again

A later attempt aimed at 1.35 times the swaps per CPU-second of 0.4.0 at an equal p99. The builds had neither link-time nor profile-guided optimization, and took 98 µs per swap when saturated. Switches changed every 2 s. A cell has six seconds, and
each of the two figures is from a run of its own on one quiet machine.

| Variant | All threads, µs | Worker, µs | Its wake-ups per swap | p99 of the median second, ms |
|---|---|---|---|---|
| Unchanged; rounds of about 4.6 ms | 153, 146 | 37.1, 35.4 | 0.26 | 36, 33 |
| Only the log wakes a worker that syncs | 151, 145 | 32.6, 31.5 | 0.21 | 41, 39 |
| A worker sleeps until the next round once it has committed, and has synced as many entries as in the last | 154, 150 | 37.1, 36.4 | 0.25 | 36, 34 |
| Both | 148, 149 | 32.3, 32.5 | 0.21 | 38, 38 |
| Both, with rounds of 5 ms and the sync after 2.5 ms | 146, 137 | 31.1, 29.4 | 0.19 | 41, 37 |

On another machine, with a sleep that did not count the entries (one run, four seconds each):

| Variant | All threads | Kernel; worker; log | p99, ms |
|---|---|---|---|
| Unchanged | 141 | 93; 33; 8 | 47 |
| Both rules, rounds of 6 ms | 134 | 93; 27; 7 | 44 |
| That, on two kernel threads instead of four | 127 | 88; 26; 7 | 49 |
| That, with rounds of 8 ms | 123 | 87; 24; 5 | 59 |

**None is kept.** The rules save the worker 3% of a swap's time, which the total does not show, and cost 4 ms of the p99. Even rounds of twice the length gain only 1.15 times, so no schedule reaches 1.35. Of the worker's time, sending takes 17%, receiving 9%,
waking other threads 7% and copies 12%, from more than ten callers. No single change there is worth 2 µs.

## The idle cluster

p50 at 50 swaps/s, from eight seconds each. It is 2.35 ms on a tmpfs, so the shared disk takes a third.

| Variant | Session 1 | Session 2 |
|---|---|---|
| Unchanged | 3.88 | 3.50 |
| Appends to the second follower wait 5 ms | 3.81 | 3.33 |
| Syncs on the worker's thread | 4.33 | |
| A sync waits 80 or 160 µs for the swap's other side | | 3.73; 4.11 |
| A worker polls while it awaits a commit | | 4.99 |
| Appends leave before the local sync starts | | 3.54 |

None is kept. The second row only relieves a disk that all replicas share. And a leader would keep a partner that is up to 5 ms slower than the other follower, such as one in another zone.

## Fewer rounds on a grid

A throwaway discrete-event model had 196 workers with a queue for the tunnel's packets, stolen time, syncs, gateways, and policies with one further commit. It was tuned to the measured hops and commits. Its p50 is 58 ms at 60,000 swaps/s and
88 ms at 600,000, against 57 and 100 ms on machines. It lacks flow control, and its p99 of 101 ms is too low.

| Schedule | 60,000/s, rounds of 11 ms: p50 / p99, ms | Frames/s | 600,000/s, 14 ms: p50, ms |
|---|---|---|---|
| Unchanged | 58 / 101 | 3,250 | 88 |
| [Bursts half a round apart](kernel-threads.md#not-built), on either route | 58 / 98 | 3,760 | 84 |
| The rows leave when the batches have committed | 59 / 106 | 3,250 | 88 |
| No bursts | 57 / 110 | 4,780 | 80 |
| Rounds of 14 and of 18 ms | 65 / 101 | 2,600 | 96 |

None is built. A swap waits for the later of two chains of heavy-tailed hops and commits, so a schedule changes the number of rounds far more than the time. Two routes would also reorder packets, and a channel retransmits everything after a gap.

## What stands in the way

- **85 µs is below the cost of a saturated swap.** The turns alone take 67 µs there, and a fifth more in slices of five swaps. No schedule reaches the target until they take about 40 µs.
- **A policy's two commits fix the round at 4 ms.** If its verdict went straight to the escrow, rounds of 5.3 ms would have the same p99. Rounds of 5.5 ms took 17 µs less than those of 4 ms, and 23 µs less with a later sync.
- **A grid needs fewer hops, and not fewer rounds.** At 60,000 swaps/s, direct links would take about as many frames as the grid does, but 20,000 connections and a packet for each message of a hot agent.
- **Merges are not paced.** At `--scale 1` on one host, those that follow the set-up fill the shared disk, and the p99 is 160 ms until they pause, and 51 ms then.
