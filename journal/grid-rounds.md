# Rounds on a grid

## Problem

On 200 two-core machines, 122,000 swaps/s had a p50 of 137 ms and a p99 of 228 ms. A swap has five commits and ten paced hops. Each link had a
frame every 12 ms, at a time unrelated to any other link's, so a record waited 6 ms at its sender and 6 ms more at its relay. More frames made it
worse, because a packet costs 200 µs of CPU time there, and the best rate fell as the load rose ([grid-routing.md](grid-routing.md)).

With one frame per link and period, the floor for a message is one period: a commit, a hop along the row and a hop along the column. Unaligned frames take
the period and those three times.

## Method

The machines are two-core AMD EPYC virtual machines whose traffic is tunnelled in software on the same cores. Their speeds differ by up to a factor of two.
Temporary switches changed every 3 to 5 s within one run, and the first second of each phase was dropped. A cell is the median of the remaining two to eight
seconds, so differences below 5% mean nothing. Builds had neither link-time nor profile-guided optimization. Smaller clusters had the load per machine of
200, and sent empty frames to further workers so that each had at least 26 links. No run had a violation. Commit `753a3db` has the first set of switches, as a patch.

## Options

36 machines at scale 0.05. "Low" is the load of 122,000 swaps/s on 200 machines, and "high" that of 408,000. Frames are those that a worker sends to its peers.

| Variant | Low: p50 / p99, ms | Frames/s | Idle, % of the machine | High: p50 / p99, ms |
|---|---|---|---|---|
| Unchanged: 2,200 paced frames/s, loop period 1 ms | 109 / 159 | 3,700 | 35 | 137 / 200 |
| The second follower's acknowledgments paced too, as in all rows below | 110 / 155 | 3,400 | 38 | |
| 1,300 paced frames/s | | | | 160 / 225 |
| 3,300 | 104 / 148 | 4,400 | 34 | 140 / 221 |
| 4,400 | 112 / 169 | 5,400 | 29 | |
| No loop period | 103 / 144 | 3,900 | 30 | 121 / 168 |
| Aligned bursts every 12 ms, and a loop that polls every 0.8 ms | 102 / 145 | 3,300 | 46 | 132 / 180 |
| Aligned bursts every 12 ms, and one batch per round | 90 / 132 | 2,600 | 55 | 121 / 176 |
| The same every 8, 10, 14, 16 and 20 ms | 88, 91, 96, 105, 126 | 3,800 to 1,600 | 42 to 61 | 126 at 16 ms |
| Aligned bursts every 12 ms, no loop period, turns at once | 88 / 137 | 3,700 | 37 | 113 / 168 at 16 ms |
| That, and clients do not wake the worker | 85 / 123 | 3,600 | 38 | 117 / 173 at 16 ms |
| That, and no turns for 2.5 ms after the columns' burst | 86 / 126 | 3,400 | 40 | 111 / 159 at 16 ms; 105 / 164 at 13 ms |

Neither the bursts nor the unpaced loop gains much alone. A commit takes 4.9 ms in a paced loop and 3.1 ms without, and only the shorter one fits between the bursts.

The earlier guess that a burst to all peers would queue in the network was wrong for aligned bursts: a frame took 1.4 ms in the median and 2.4 ms at
the 90th percentile, against 1.9 and 3.9 ms when frames were spread evenly.

Without effect, or worse: `SCHED_BATCH` for the worker, syncs on its thread (a tenth less CPU time, but 96 against 90 ms), sleeping until the columns have arrived (103 against 96 ms),
700 further frames/s for late records (83 against 84 ms), and four batches in flight. Pacing the second follower's acknowledgments saves a tenth of the frames but no time, and would
make a leader slower to leave a slow partner, so it was left out.

### Direct links, and no pacing

36 machines without empty frames, so 10 links on the grid and 35 without:

| Variant | 2,200 swaps/s: p50 / p99, ms | 22,000 swaps/s |
|---|---|---|
| Unchanged | 44 / 63 | 78 / 109 |
| No loop period, and no frame pacing | 35 / 58 | 97 / 155 |
| That, over direct links | 30 / 51 | 102 / 165 |

Unpaced frames gain only while a worker has fewer records than its budget has frames, which is what the token bucket already permits. The loop period is now off on a grid; at the lower
load that costs 371 against 312 ms of CPU time per second. Direct links gain 5 ms more at a tenth of the load and lose at the full load, even among 36 machines. Among 200 they would need
20,000 connections, which took 4 s to open, and a change of route reorders a channel's packets. They were not kept.

### Output from the follower with the second copy

The prototype sent a batch's packets along with its append, and the follower passed them on once its log was durable. It did not wait for the leader's own sync or check the term, so
it is unsafe, and an upper bound.

| Schedule | From the leader: p50 / p99, ms | From the follower |
|---|---|---|
| Unaligned, low load | 110 / 155 | 102 / 192 |
| Bursts every 12 ms, low load | 86 / 126 | 83 / 124 |
| Bursts every 10 ms, low load | 84 / 125 | 75 / 115 |
| Bursts every 13 ms, high load | 105 / 164 | 100 / 159 |

It saves the acknowledgment's way back, about 1.2 ms per round, and so 3 to 11%. A safe version must first sync on the leader, which takes back part of that. It would also make a second
place that decides what has committed, beside Raft and the rejoin rule, and put the output gate on two machines. It was not built.

## The length of a round

All workers must agree on it, so it cannot be a local decision.

| Signal | Why not, or result |
|---|---|
| The worker's idle time | Not built. The tunnel's CPU time is not the worker's, and a worker that was busy half of the time had a machine without a spare cycle. |
| The machine's idle time | Not built. In a container it is the host's, and the simulator has none. |
| The share of late frames | Not built. A pause of the network would lengthen the rounds, although no length avoids it. |
| The measured commit and hops | Chosen. They include every wait for a core, and grow when the rounds are too short. |

Wall clocks on those machines differ by tens of milliseconds, so the frames carry a clock. Adopting the later reading (Lamport's rule for physical clocks) needs no round trip and no master,
and also gives the one-way delay of each frame.

200 machines at scale 0.25 with 48 partitions, and two batches in flight. Every other second has a pause of the tunnel, which adds 45 ms to its p99, so that is given for the best and the median second.

| Length | 122,000/s: p50, ms | p99, ms | Frames/s | 445,000/s offered: p50, ms¹ |
|---|---|---|---|---|
| 10 ms | 137 | 193, 242 | 4,500 | |
| 13 or 14 ms | 123 | 170, 220 | 4,000 | 198 |
| 17 or 19 ms | 123 | 178, 213 | 3,400 | 182 |
| 22 or 25 ms | 148 | 206, 228 | 2,900 | 203 |
| 1.1 times the delays | 127 | 185, 227 | 4,300 | |
| 1.7 times | 125 | 180, 216 | 3,600 | |
| 1.4 times, which gave 13 and 16 ms | 123 | 172, 221 | 4,100 | 181 |
| That, with one batch in flight | 114 | 165, 211 | 3,800 | 174 |

¹ Two workers were saturated from the warm-up on, and over 1% of the swaps were rejected in nearly every second. The cause was not established. The busiest agent has a larger share at that scale, and
that commit also had a fault in flow control that throttled honest accounts.

## Holding the batches

The emulation had shown no gain from fewer batches, but 200 real machines were shorter of CPU time. With one batch in flight, one that starts during the bursts also delays the batch that matters.
100 machines at scale 0.2 with 24 partitions, two phases of 5 s for each row:

| Batches in flight | None starts from the rows' burst until | 61,000/s: p50 / p99, ms | Round, ms | 183,000/s |
|---|---|---|---|---|
| 2 | No limit | 105 / 172 | 11.9 | |
| 1 | No limit | 99 / 170 | 10.6 | 132 / 233 |
| 2 | 0.75 hops after the columns' | 89 / 147 | 9.9 | 122 / 217 |
| 1 | 0.75 hops | 89 / 150 | 9.9 | 122 / 205 |
| 2 | One hop | 87 / 148 | 9.6 | |
| 1 | One hop | 87 / 156 | 9.4 | |

The last row is the default: it leaves the most idle time, and needs no further constant. The higher load rejected 2,954 swaps in all.

## One batch per round

At 604,000 swaps/s a swap's p50 was 7.2 rounds, against about 4.3 if nothing is late. A shard had one batch in flight, so it started a second one when the first had committed. That one committed after the rows' burst, and
its messages left no earlier than those of the next round's batch. It still took its packets and syncs, and blocked the next batch if it was slow.

100 two-core machines at scale 0.1, without an execution profile. Switches changed every 6 s. Run 1 offered 300,000 swaps/s and run 2 240,000. A p50 is that of the median second of one phase. The other columns are of the median machine in run 1, or
in run 2 (¹). **The machines' speed drifted by a third within each run, so only consecutive phases compare.** The rows are in the order of run 1.

| Variant | Round; commit, ms | Batches; frames per round | Late commits; rows; columns, % | Run 1: p50, ms | Run 2 | Kept |
|---|---|---|---|---|---|---|
| Unchanged | 12.6; 5.0 | 3.4; 27.5 | 57; 17; 34 | 102, 90 | 114, 132, 92 | |
| One batch per shard and round, and both followers get it at once | 12.4; 5.1 | 2.0; 27.2 | 31; 12; 36 | 94, 84 | 109, 100 | Yes |
| That, and the rows leave when the batches have committed, as in the next two rows | 13.3; 5.8 | 2.0; 26.9 | 32; 13; 39 | 92, 83 | 108, 124 | No |
| A late commit gets a second burst along the rows | 14.8; 6.1 | 2.0; 27.5 | 30; 19; 40 | 108, 82 | | No |
| A slack of 1.1 instead of 1.4 | 13.0; 6.7 | 2.0; 26.8 | 45; 20; 47 | 139, 117 | | No |
| The second row, with further batches as before | 14.6; 5.2 | 3.8; 32.7 | 54; 14; 34 | 127, 111 | | No |
| The third, but the slower follower's append waits for the rows, as before | 13.7; 5.6 | 2.0; 25.5 | 29; 12; 30 | 111, 98 | | No |
| The third, and the worker has the shortest time slice | 13.4; 5.6 | 2.0; 27.1 | 27; 10; 35 | 113, 93 | | No |
| The second, with a slack of 1.75¹ | 16.5; 5.6 | 2.0; 27.0 | 22; 9; 34 | | 120, 97 | No |
| The third, with a slack of 1.75¹ | 17.2; 6.0 | 2.0; 27.2 | 20; 8; 33 | | 107, 113 | No |

In all four changes from the first row to the second or third, the p50 fell by 4 to 8%. No variant changed the p99 by more than its noise, which was 200 to 900 ms from second to second. All variants also sent clients' frames only with the
steps of a round. That was left out, because a response that misses the step then waits longer than before; the kept variant was not run without it.

A sixth more frames cost a fifth of the p50, and a shorter slack made the delays grow until the round was as long as before. So the machines' time for packets still sets the round.

**Direct links for the busiest pairs were not built.** The busiest agent has 3% of the swaps, and its partners are on all workers, so no pair has more than about a thousandth of the messages. Links to that agent would give its machine, which is already the slowest, 200 frames per
round instead of 27. [An earlier trial](grid-routing.md#relays-for-hot-destinations-only) doubled the median.

## Not solved

A swap still takes six to seven rounds instead of four. At each of its three stages, a third of the commits, an eighth of the rows' frames and up to a third of the columns' are late, and each costs a round. Longer rounds are late less often, and
no faster. The tail is a few leaders: one with 72,000 turns/s committed in 23 ms and 0.7 times per round, because its input and the output of its commits both wait for a slice of turns to end. Slices that end before the rows' burst were not tried.

1,000 one-core machines were not run. A worker has 62 links there, so a round lasts 14 to 56 ms. A burst of 31 frames takes about 4 ms of the core, which suggests rounds near 20 ms and a
p99 near 300 ms. Even the longest round keeps a channel's acknowledgment, two rounds and a tick of 50 ms, within its probe timeout of 200 ms, though not if a frame is late.
