# Balancing, repair and the cost of an idle node

All process figures are single runs on a shared machine.

## The margin of a leadership move

A move needed `target + 2 × shard <= source`. Two equally hot shards on one worker therefore never separated, and a light shard
had a margin far below the noise of a hot neighbour. The rule is now `target + shard <= 0.8 × source`.

The controller alone ran 40 clusters of 6 to 200 workers for 300 s, with Zipf 0.8 loads and ±30% noise each second:

| Rule | Most moves of one shard | Clusters in which a shard moved more than once | Hottest shard alone on its worker |
|---|---|---|---|
| Twice the shard's load | 4 | 10 | 39 |
| 0.8 of the source's load | 2 | 5 | 39 |

## Turns are not demand

That test missed a feedback loop, because its loads did not depend on placement. At scale 1, a cold or saturated worker ran few
turns, looked underloaded, and got about one more leadership per second, each of which started cold.

Excluding workers with a backlog as targets was rejected on paper: one account that floods every shard would stop all balancing.
Instead, waiting messages count as load, an imbalance must last five rounds, and a worker with a new leadership is left alone for
ten. Controller tests cover the first two. Their separate gains at scale 1 were not measured.

## Turns are not time

At 407,000 swaps/s on 200 machines, one machine needed twice the median's time for ordinary work and refused most of the calls that
waited too long. By turns it was average, so nothing moved. Each leader now times its shards' turns and batches on the monotonic
clock, so a wait for a core counts too.

| Option | Result |
|---|---|
| The whole loop's busy time | Not built. Most of it on a grid is relaying and following, which no move changes, and an unpaced loop is busier when it has less to do. |
| A shard's time, the same on every worker | Not built. With two equal shards on a machine of half the speed, a move is predicted to make its target as busy as its source, and never happens. |
| That, scaled by the two workers' times per turn | A worker with one expensive contract looks slow, so the shard would be expected to gain from every move. |
| That, within a factor of two, and a shard remembers its time on each replica that has led it | Chosen. A wrong prediction costs one move. |

The controller alone ran 20 clusters of 50 workers for 300 s. Machines differed by up to 2 times, shards' turns by 1.5 times, one shard's were 4 times
as long, and all rates of turns were equal within ±30% of noise, so that counting turns would move nothing. The mean load was about 7.6. The busiest worker's
fell from 9.6 to 15.2 to 9.1 to 11.1, with 0 to 7 moves in a cluster and none of a shard twice. What remains is the size of a shard: with two per worker, a
move adds half to its target's load, so a worker within 1.8 times the mean is relieved only by a faster follower.

## Repair and membership under load

Eight nodes ran 4,000 swaps/s at scale 0.04 and 25,000 transfers/s on one mint, before the changes of the previous section.

| Event | Result |
|---|---|
| Load starts | One leadership move, which left one worker with a single shard, and no other for 55 s |
| A node is killed for good | Three healthy replicas of every shard after 45.5 s, of which 40 s are the replacement timeout and 3 s the last poll |
| A node and two shards are added, and another node is drained | The drain took 4.8 s. The load ended during it. |

There was no violation, and 194 transfers were rejected. Balancing then copied a replica to the worker with the single shard, because it counted
only replicas. Workers above twice the mean load are now the last choice.

## An idle node

Median and maximum over the nodes. Process bytes include TLS; simulated bytes do not.

| Nodes | CPU, ms/s | Packets or frames/s | Bytes/s | Connections |
|---|---|---|---|---|
| 10 processes | 11.9, 13.8 | 43, 50 | 1,697, 1,885 | 9, 9 |
| 100 processes | 11.6, 28.8 | 43, 86 | 1,695, 3,114 | 18, 20 |
| 10 simulated | | 43, 50 | 570, 600 | 9, 9 |
| 100 simulated | | 43, 59 | 572, 957 | 18, 20 |
| 1,000 simulated | | 43, 105 | 574, 1,941 | 61, 64 |

The control leader's work is linear, since it reads one report per worker and examines every shard each second.
