# Slow nodes on a grid

## Problem

On 200 machines, 600,000 swaps/s had a p99 of 393 to 602 ms ([where-the-time-goes.md](where-the-time-goes.md)). A tenth of the machines lost 0.6 to 1.2 cores to the hypervisor, and read their frames after
9 ms instead of 3. A swap touches three or four leaders, about eight relays and its clients' gateways, so most swaps met one. Nothing moved: the machines were far from `cpu_starvation`, and
with two shards per worker, balancing by time relieves no worker within 1.8 times the mean.

## The signal

| Option | Why not, or result |
|---|---|
| Stolen time | Not built. It misses a slower processor and a starved network stack, and a container reads its host's. |
| Commit delay | Not built. It includes the followers' delays, and a node that leads nothing has none by which to recover. |
| The delay of frames on the round clock | It includes the distance, so a distant zone would be slow. A node without routed records gets frames only from other zones, and would never recover. |
| That, less the fastest frame of the same link and second | Chosen |

A saturated worker is late too. Moving its shards would only make their next workers late, so the delay is divided by the node's rate of turns over the median's, and a leadership moves only if
its target stays within twice the mean load, or below what the shard took on the slow worker. A hot shard thus stays, and its worker stops relaying.

The control leader decides, since only it knows the median, and clients need the result too. A mark ends 60 s after its symptom. The symptom may end only because the work did, so each relapse makes that four times as long.

## Avoiding a relay

| Option | Why not, or result |
|---|---|
| The other corner | Not built. The columns' burst follows the rows', so column and then row takes a further round. |
| A grid without the slow nodes | Not built. Each mark would shift the rows and replace most links of a zone. |
| Another worker of the destination's column, in the sender's zone | Chosen. It takes one link per sender, the senders of a row choose different ones, and no two workers need to agree. |

The same rule serves the senders of a short row, 3.5% of all pairs among 200 workers, whose records took the other corner and its further round.

Zones save no hop. The hop along the row stays in the zone, so a record already crosses between zones at most once. One hop needs a link to every worker, which was [twice as slow](grid-routing.md#relays-for-hot-destinations-only).

## Jumps of the round clock

A worker compared a frame's stamp with the start of its iteration. If it stalled between that and the read, the stamp seemed to be from the future, and every round clock of the cluster jumped ahead by the stall. The comparison now uses
the time after the read. This was found by reading the code, and its share of the gain was not measured.

## Result

`scripts/bench-slow-nodes BINARY SLOW_COUNT 33000` on a 32-core host: 66 nodes in three zones settle 30,400 swaps/s. Builds had no link-time optimization. No run had a rejection or a violation.

| Nodes that are stopped for 40% of the time | Before: p50 / p99, ms | After | Hand-overs after |
|---|---|---|---|
| 0 | 26 / 125 | 26 / 44 | 0 |
| 7 | 34 / 111 | 25 / 44 | 11 |
| 7 | 29 / 83 | 24 / 40 | 8 |

The first figure of 125 ms fell steadily during its run, from 131 to 109. That was probably [a lag of the cluster's time](cluster-time.md#a-stall-set-the-time-back), which
may be part of the other two as well. It was fixed after these runs.

## What 200 machines changed

The first version marked nodes from twice the median's delay, up to a fifth. At 60,000 swaps/s, the p99 was 150 ms, against 177 on other machines before. At 600,000, other limits hid any gain, but the logs showed:

| Observation | Change |
|---|---|
| All 40 marks were taken within 20 s of the set-up, half of them below 2.5 times the median. Nodes at 8.6 and 8.9 times waited for a free one. | The threshold is 2.5 times, the limit an eighth, and a clearly slower node takes the mark of another. |
| The machine that lost a whole core was released between two loads. | Idle seconds do not count. |
| Slow machines had joined last, and so were neighbors on the ring. A healthy one among them led six shards. | Consecutive machines are scattered over the ring. A follower takes a slow node's shard only up to 1.75 times the mean number. |
| Five of the eight busiest workers had ids from 50 to 56. The busiest vats were on consecutive shards, whose leaders were each other's only followers. | Consecutive shards are scattered too. |
| Marks kept moving leaderships, and a worker that has gained one takes no part in balancing for 10 s. | That does not hold back a source above twice the mean. |

The new placements made one of 20 modelled clusters move a shard twice. It had shared a worker with an expensive contract, and so was expected to be twice as fast elsewhere. A leader now counts as no slower than the moved shard's own turns show.

## Weights and successors

The next 200 machines had [more slow ones than marks](where-the-time-goes.md#causes-at-806ded0d), a fast one that kept four shards, and shards with two slow survivors. A leadership could move only to one of
its two followers, and during a zone's outage to one.

The controller alone ran a model of them (`tests/controller/uneven_machines.rs`, three seeds). Processors differ by 2 times, a fifth of the machines are starved, loads follow two Zipf distributions, a node's delay grows
with its work, and a copy takes 15 s. A node is saturated if its kernel thread has more than a second of work per second.

| After 240 s of load | Before | After |
|---|---|---|
| Shards that starved machines lead | 37 to 44 | 10 to 13 |
| Shards with two starved replicas | 42 to 61 | 0 or 1 |
| Saturated nodes at the moment a zone is lost | 8 to 15 | 0 to 3 |
| Replicas moved so far | 4 | 100 to 112 |
| Leaderships moved per minute, 20 minutes later | 7 to 12 | 2 to 4 |
| Saturated nodes 15 s into an outage, then | 4 to 9 | 0 or 1 |

With equal machines and loads, and noise of 20 to 40%, nothing moves. What was tried, in order:

| Step | Result |
|---|---|
| A node's smoothed delay multiplies its weights, and a shard without a successor gets one | 200 copies in 540 s. The balancing of replica counts answered each with a second one. |
| Under load, that balancing tolerates one missing replica. Only a sustained delay causes a copy, not a mark, and only after 20 s. | 120 copies. Nodes that were late only under load still gained and lost a shard every 100 s, as they had before. |
| The delay counts twice for a shard that a node gains | Moves after 20 minutes fell from about 6 per minute to 0 to 2. |
| A worker that leads nothing keeps its former shards' timings | It had counted as average, and so as a good successor. The worst load after a zone's loss fell from 1.57 to 1.24 in one seed. |
| Those timings fade within ten minutes | A machine that had once been slow would otherwise not get its shards back. It costs about two moves per minute. |

A shard that itself makes every leader late then moved every 17 s for ever, and took replicas with it. It had also moved before these changes. There were three causes:

- A marked node handed over a hot shard without any margin, so noise sufficed.
- A shard with long turns made its leader look slow, and so was expected to be twice as fast on every new worker. A leader's speed now comes from its other shards.
- The delay of a hot worker counted against its machine.

A shard with short turns and large messages could still do it, and no signal tells it from a slow machine. Each shard therefore has a budget of moves.

### On 200 machines

One run at 660,000 swaps/s for 230 s, with a zone off for 60 s. The longest stall was 1.4 s, against 13.9 s on other machines before. Under load, about one leadership, one successor and 0.8 replicas moved per second,
since real loads and delays fluctuate more than the model's. A copy took 0.4 to 4 s. Refusals hid any effect of the moves on the p99.

The hottest shard still spent the outage on a starved machine. Its other survivor was slow too, but only one of them counted as slow, because a hot worker's delay is ignored. A hot shard now keeps no slow follower.

In the next run, the hottest shard got three new followers, and still stayed on its leader for the whole time before the outage, while it refused requests. A follower that has shards of its own rarely meets the margin
for a hot one. Emptying a fast worker for it was not built. That run moved 205 replicas, 95 of them off slow nodes.

Those copies did not converge. They ran at about 50 per minute from the first minute of load to the last, because 64 different machines were slow at some time. Of the 147 workers involved, 72 both lost and gained replicas.
None started while the zone was down. Twelve started during its catch-up, beside 420 downloads of snapshots, and eleven of those went to workers that earlier copies had relieved.

A model in which 30 random machines are slow for a minute each made 40 to 52 copies in every minute. The cluster now has a budget of copies, from which only heavy shards are exempt, and the model makes 4 to 8 from its sixth minute.
That has not run on real machines. A smaller budget per shard would not help, since 115 of 154 shards were copied only once. Returning no replica to a relieved worker for ten minutes saved only about two more copies
per minute, and was not kept.

Copying only above 2.5 times the mean load instead of 2 saved a fifth of the model's copies, and left up to 4 saturated nodes. It was not kept.

Taking all replicas off slow machines was not built. In an outage a commit
needs both survivors, so it would help there too, but it would copy a fifth of all data, and again whenever other machines become slow.

## Congestion, and machines that become starved

At 0.4.0 the slowest tenth of the machines set the p99, and the busiest trader's shard stayed on a starved one. One host has equal cores, so the question for many machines was which leaders delay which swaps, and by what signal
the controller could know. 100 two-core machines in three zones ran `--scale 0.1` at `--rate` 300,000 to 380,000, which gives the busiest shards about their load of 200 machines. The builds had no execution profile. Temporary
log lines recorded every report, and the latency of every shard's swaps.

The percentage points by which more of a shard's swaps exceeded 250 ms than of all swaps, with 0.4.0's balancing. The median delay was 1.5 ms.

| Its leader's delay of frames, ms | Kernel thread busy below 60% | 60 to 70% | 70 to 80% | Above 80% |
|---|---|---|---|---|
| Below 2.5 | -2 to -1 | -1 | -1 to 0 | 0 to 6 |
| 2.5 to 4 | 0 | 1 | 4 | 16 |
| 4 to 6 | 2 to 3 | 7 | 10 | 36 |
| 6 to 10 | 9 to 12 | 18 | 25 | 43 |
| Above 10 | 11 to 52 | 60 | 74 | 78 |

So the tail is a machine that is both starved and busy. The controller underrated both:

| Observation | Change |
|---|---|
| Busy time saturates. Without stolen time, 29,000 turns/s took 34%, 65,000 took 77%, and 113,000 took 91%, because longer slices have cheaper turns. In an outage, a saturated worker with six shards looked like the fastest machine, and two leaderships moved in 6 s. | On a grid, a worker reports −ln(1 − busy) instead, which is about proportional to its turns. Waits for a core are part of the busy time, and so count more the busier it is. |
| Stolen time rose from 20 to 58% within 10 s. A starved worker counted as hot because its turns took longer, so its delay was ignored. Healthy workers kept a delay of 1.3 to 2.5 ms at 100,000 turns/s. | Only one hot shard excuses a delay, and not if the same rate of turns was faster before. A node's sustained delay rises 2.5 times as fast. |
| Nodes with delays of 23 and 30 ms kept three shards for 10 s, since no follower had room. | An urgent relief takes 2 s instead of 5, and is a chain of up to five moves. A shard of a starved leader gets a new follower after 3 s instead of 20. |
| With those, two to five leaderships moved per second. Each costs 3% of its shard's swaps of 2 s their limit of 250 ms. | On a grid, an ordinary move needs 1.5 times the mean load instead of 1.25. |

One run each, in this order, on the same machines, with a warm-up of 20 s. Stolen time changes from minute to minute, so only large differences count. The changes were not measured one by one.

| `--rate` | Balancing | p99, ms | Rejected |
|---|---|---|---|
| 380,000 | 0.4.0 | 651 | 5,523 |
| | Chains and reserved machines (below), without the other changes | 1,139 | 15,944 |
| 320,000 | The first three rows without the faster copy, and reserved machines | 367 | 0 |
| | 0.4.0 | 3,129 | 5,107 |
| | The first three rows without the faster copy | 239 | 226 |

In the run of 3,129 ms, the busiest agent's shard had two starved leaders in turn, and stayed on each for over 10 s. With a zone lost at 300,000, by the median second:

| Balancing | p99 before, ms | From 10 s after the loss | Rejected | Longest stall at the loss, ms |
|---|---|---|---|---|
| All rows | 243 | 580 | 10,530 | 860; 1,435 later, at a hand-over |
| All rows, and reserved machines | 250 | 410 | 0 | 1,025 |

### Reserved machines for the heaviest shards

A shard above 1.25 times the mean worker's load was copied to the machine with the shortest turns, and its weight counted as load of its successor, whose own shards then left. In the controller's model it took the three heaviest
shards from 0.75 to 1.0 of a thread to 0.52 to 0.60. It was not kept:

- On machines its gain was within the noise. The worse outage above came from one starved worker with six ordinary shards.
- The time per turn does not find the fastest machine. An agent's turn takes twice a trader's, so it mostly shows which contracts a worker runs. One shard was copied three times in 7 s.
- The best machine does not stay the best. One went from no stolen time to 33% while it led the busiest trader.
- It doubled the moves, on machines and in the model.

A hand-over from the winner of an election to the planned successor, before either serves, was not built. It would add an election to half of all failovers, and the longest stalls at the loss were already near 1 s.
