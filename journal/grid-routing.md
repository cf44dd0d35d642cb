# Routing and pacing on many small machines

All runs used two-core AMD EPYC virtual machines whose traffic is tunnelled in software on those same cores. Each row is a
single run, so differences below about 10% mean nothing. Current figures are in `docs/performance.md`.

## Problem

With 200 workers, a direct link carries one message per packet, and a packet costs as much as dozens of turns. The grid
sends a message through one relay, so a worker has about 27 links with full frames. The price is latency: a swap has 7
commits and up to 12 paced hops in sequence, and 9 and 16 if an issuer has a policy. Those swaps set the p99.

Under load a commit took 8 ms and TCP measured a round trip of 5 to 8 ms, against 1.2 ms when idle. The median machine was
two thirds busy, and the tunnel used at least as much CPU as the node. A hop therefore costs about 4 ms in the network plus
half the interval between a link's frames. Sending more often shortens the second part and lengthens the first.

## The frame rate

200 machines, 122,000 settled swaps/s. Scale 0.05 runs were 5 s long, on a fresh cluster.

| Scale | Shards per worker | Loop period, ms | Batches in flight | Routed frames/s | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 4 | 1 | 2 | 2,000 | 178 | 291 |
| 1 | 4 | 1 | 1 | 4,000 | 185 | 365 |
| 0.05 | 4 | 1 | 2 | 2,000 | 179 | 3% unfinished |
| 0.05 | 4 | 3 | 4 | 3,000 | 191 | 313 |
| 0.05 | 2 | 2 | 4 | 3,000 | 182 | 313 |
| 0.05 | 1 | 2 | 4 | 3,000 | 169 | 1,761 |
| 0.05 | 2 | 4 | 8 | 8,000 | 215 | 4,882 |

Then two changes, which were measured only together. Paced frames leave one at a time instead of in a burst to all peers.
A client connects to one grid row and sends each request into its leader's column, which saves two hops.

| Scale | Shards per worker | Loop period, ms | Batches in flight | Routed frames/s | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 0.05 | 4 | 1 | 4 | 6,000 | 204 | 344 |
| 0.05 | 4 | 1 | 2 | 3,000 | 170 | 362 |
| 0.05 | 2 | 1 | 2 | 5,000 | 171 | 287 |
| 0.05 | 2 | 1 | 2 | 2,000 | 153 | 315 |
| 1 | 2 | 1 | 2 | 1,700 | 165 | 293 |

The guess that doubling the frame rate would save 45 ms was wrong: more frames never lowered the median. The last row became
the first default. A second wrong guess was BBR's pacing; its rate was 4 Gbit/s on these links.

Every 2.0 s, all swaps in flight take 45 ms longer, so the p99 of single seconds alternates between about 255 and 310 ms.
kenvat has no synchronized timer of that period. The tunnel's idle connections send one segment every 2 s, so that is the
likely cause, but it was not proven.

## Direct links

On 20 machines at 12,000 swaps/s, direct links gave a p50 and p99 of 99 and 169 ms, and the grid 91 and 151 ms. A direct
mesh of 200 machines did not complete a run in the 32 s that sufficed for five of six grid runs; the cause was not examined.

## Relays for hot destinations only

Commit `8911601` uses direct links, except to a worker that gets four times the mean share of the sender's records. A temporary
switch changed the routing within one run on 200 machines, at scale 0.1 and `--rate 135000`:

| Routing | Routed frames/s | Seconds | Settled/s | p99 of each second |
|---|---|---|---|---|
| Grid | 2,200 | 1 to 8 | 122,000 | 182 to 255 ms |
| Relays for hot destinations | 4,000 | 14 to 22 | 113,000 | Over 1% rejected |
| The same, with a loop period of 2 ms | 8,000 | 25 to 30 | 109,000 | Over 1% rejected |
| Direct links | 4,000 | 33 to 39 | 120,000 | Over 1% rejected |

Opening the 20,000 links took seconds 9 to 13. The median of the whole run was 283 ms, twice the grid's. At 4,000 frames/s each
of 199 links gets one frame per 50 ms, which is a longer wait than two hops of the grid, and the machines had no CPU left for
more frames. The later rows inherit a backlog, so they do not rank against each other. The option was removed.

## Credit limited the hot mint

With 1,000 nodes, five to a machine, 68,000 swaps/s were offered:

| Change | Settled/s | p50, ms | Hot mint's turns/s |
|---|---|---|---|
| First run: loop period 8 ms, 300 frames/s | 40,000 | 5,100 | 18,700 |
| The client's probe timeout follows the round trip; 340 frames/s | 43,200 | 1,010 | 19,200 |
| Loop period 20 ms, 200 frames/s, longer link timeouts | 30,600 | 8,600 | 11,600 |

The first explanation was that five nodes starve each other of CPU, and the third row was meant to relieve that. It used less
CPU and was slower, which gave the cause away: throughput fell with the round trip. A worker granted 2 MiB of credit in all,
about 6,000 messages, so the hot mint received at most that many per round trip. That probably also explains the multi-second
p99 values in the first table. A channel's share now stops shrinking at 1/128 of the budget. This is half of what an idle
channel may send unasked, so the bound on memory is unchanged. With that, credit weighted by demand and a loop period of
10 ms, the 1,000 nodes settled 58,000 swaps/s and the hot mint ran 25,000 turns/s. The budget now also grows with
long round trips ([overload.md](overload.md#refusals-below-capacity)).

## From a p99 of 285 ms to below 250

The slowest swaps were those with a policy, which was on another machine than its ledger. Placing the ledger on its policy's
shard removes four of their 16 hops. Two further changes save packets: appends to the second follower wait for a paced frame,
and a client connection carries one frame per 5 ms. Switches changed every 6 s within one run on 200 machines at scale 0.1.
Each row is eight seconds from two phases. "Pause" is the delay of 45 ms that every other second contains.

| Settled/s | Routed frames/s | Deferred appends | Paced clients | p50, ms | p99 without a pause | p99 with a pause |
|---|---|---|---|---|---|---|
| 122,000 | 1,700 | No | No | 142 | 178-188 | 224-244 |
| 122,000 | 1,700 | Yes | No | 144 | 181-199 | 221-232 |
| 122,000 | 1,700 | No | Yes | 142 | 181-191 | 219-227 |
| 122,000 | 2,600 | No | Yes | 130 | 172-194 | 217-258 |
| 122,000 | 2,600 | Yes | Yes | 129 | 167-178 | 214-234 |
| 122,000 | 3,500 | Yes | Yes | 133 | 182-195 | 232-266 |
| 181,000 | 1,700 | No | No | 153 | 200-209 | 240-287 |
| 181,000 | 1,700 | Yes | Yes | 151 | 193-207 | 240-244 |
| 181,000 | 2,200 | No | No | 145 | 199-208 | 243-264 |
| 181,000 | 2,200 | Yes | Yes | 143 | 188-201 | 238-254 |

The last row is the default. The placement is nearly the whole gain: the first row differs from the earlier 255 and 310 ms only
by that, the scale and the particular machines. The expectation that a third fewer packets would save 30 ms was wrong. They
save about 10 ms of p99, and only near the limit. On 25 machines with the same load on each, where the grid's waits are short,
either change cost 6 to 7 ms of an 87 ms median.

On those 25 machines, loop periods of 500 to 1,000 µs with 2 to 4 batches in flight all gave 85 to 95 ms. Without any pacing,
and with 16 batches, the median was 108 ms: the tunnel then competes with the worker for the two cores.

## The hot mint on two cores

With issuer 0 in every swap, 25 machines and 200 shards, the balancer left the mint's shard alone on its worker. It ran 47,000
turns/s at a p99 of 193 ms, and saturated at 80,000 to 89,000. The worker then had 70% of a core, or 8 µs per turn, and the
tunnel about 60%. Of the worker's time, guest code took 20%, the Linux kernel 21%, `memmove` 8% and allocation 4%; no other
function had more than 3.5%. Excusing a hot worker from relaying was considered and not built: its row sends it the same
frames anyway, and a relayed record is one copy.

After the work in `one-host-speed.md` and `overload.md`, and built with link-time optimization, the mint ran 105,000 turns/s on
200 machines. That was another machine, so the gain cannot be attributed.

## Failure detection

Heartbeats on every grid link would cost an idle node 2√N packets per interval. Instead, a frame with routed records expects
any frame in return, so a busy link is checked for free, and an idle worker probes one neighbour per second. The simulator
found three ways in which the first version stalled; they are in `simulator.md`.

## Five commits did not shorten a swap on 200 machines

At c00e5b3, 122,000 swaps/s had a p50 of 137 ms and a p99 of 228 ms, against 130 to 151 and 213 to 257 with seven commits on other machines of that size. The last swaps of a run, on an
idle cluster, take about 25 ms, so the rest is load. The node uses 42% of one core at that rate, and the machines' software tunnel runs on the same two cores.

Shorter paths by less pacing made it worse. With `--hot-share 1 --partitions 128` at 204,000 swaps/s, one run each, the second after a restart:

| `max_grid_frames_per_s` | p50, ms | p99, ms | Rejected |
|---|---|---|---|
| 2,200 | 172 | 371 | 287 |
| 4,400 | 188 to 240 by second | 467 | 2,225 |

Fewer frames trade the other way. With 48 partitions, 1,300 gave 408,000 swaps/s for 30 s with a p99 of 348 ms and 8 rejections, against 377 ms in the median second of five minutes at 2,200. At
122,000 its p50 was 159 ms, against 137 without partitions. So the best rate falls as the load rises, and should follow the worker's idle time. [grid-rounds.md](grid-rounds.md) continues from here.

At 407,000 swaps/s with 32 partitions, the median machine is at 98% of its CPU time, and two stand out. One leads the busiest agent and runs 65% more turns than the median; it
accounts for three quarters of the declines for a full inbox. The other needs twice the median's time for ordinary work, and refuses most of the calls that wait too long. The balancer moved neither ([balancing.md](balancing.md#turns-are-not-time)).
