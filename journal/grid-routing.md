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
the default. A second wrong guess was BBR's pacing; its rate was 4 Gbit/s on these links.

Every 2.0 s, all swaps in flight take 45 ms longer, so the p99 of single seconds alternates between about 255 and 310 ms.
kenvat has no synchronized timer of that period. The tunnel's idle connections send one segment every 2 s, so that is the
likely cause, but it was not proven.

## Direct links

On 20 machines at 12,000 swaps/s, direct links gave a p50 and p99 of 99 and 169 ms, and the grid 91 and 151 ms. A direct
mesh of 200 machines did not complete a run in the 32 s that sufficed for five of six grid runs; the cause was not examined.
Relays for hot destinations only were not built. A traffic model had them no better than the grid at the p99.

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
10 ms, the 1,000 nodes settled 58,000 swaps/s and the hot mint ran 25,000 turns/s.

## What remains

At 122,000 swaps/s the p99 is 285 ms against a limit of 250, and only a tenth of the seconds are within the limit. Half of a
worker's frames are replication, so the next thing to try is to send to the second follower lazily. At 240,000 swaps/s the
hot mint needs 106,000 turns/s and ran 43,000; it was not profiled on these machines. It also still relays for its row and
column. Returning the hot shard to its restarted, cold node costs more latency than the failover did.

## Failure detection

Heartbeats on every grid link would cost an idle node 2√N packets per interval. Instead, a frame with routed records expects
any frame in return, so a busy link is checked for free, and an idle worker probes one neighbour per second. The simulator
found three ways in which the first version stalled; they are in `simulator.md`.
