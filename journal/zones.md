# Zones

## Problem

Placement followed the order of joining. With nine nodes in three zones, 11 of 19 groups had two replicas in one zone, and losing a zone stopped the control group and 4 of 18 shards. Naming zones as
`machine` survived that, but balancing never moved a replica within a machine, so added nodes stayed empty.

## Moving a replica

With three zones, every move is within one: D replaces C, beside A and B.

| Option | The shard stops, during the move, at the outage of | |
|---|---|---|
| Promote D, then demote C (before) | The zone of C and D, since a quorum is 3 of 4 | If C leads, that lasts through a prepared hand-over. If the zone is gone for good, only a salvage helps. |
| Demote C, then promote D | Either other zone, since A and B are the only voters | It was the first plan, and is worse for two of three zones. Not built. |
| A joint configuration of ABC and ABD | None | Chosen |

The joint step has the entries and the electors of the first option, and only adds the quorum AB, so the rejoin rule is unchanged. It may end only by the demotion of C or D. The model loses an entry if a silent A
is demoted instead, because CD and AB do not overlap.

The `raft` crate advances the commit index after each single change. Going back from the joint configuration to ABC passes through ABD, so the changes are applied to its tracker, and the index is advanced once.

The leader must know the zones. If A is demoted, a plain promotion of D gives the voters BCD, and commits within one zone. So that promotion waits, and with it a drain during another zone's outage.

## Five control replicas

They survive any two nodes, and the placement 2, 2, 1 survives a zone. When a zone with two is down, the leader could demote just those. The voters 2, 1 would survive a further node in most cases, but commit within one
zone, and the loss of that zone would need a salvage although every shard could continue. Keeping a silent voter would block every rejoin. So the group also demotes one of the pair, and is then as available as a shard.
That learner at first made its healthy node unready for the whole outage, as the simulator showed.
Four voters in two zones cannot shrink at all, since any three have a majority in one. The simulator found that step, and a test now visits every membership of six workers.

| Model of five replicas, with one campaign and one disk fault | States |
|---|---|
| A batch that only a quorum has (in CI) | 1,267,304 |
| A proposal | 10,710,094 |
| A demotion | 18,339,130 |
| The promotion of the fifth voter | 8,138,994 |

All pass. Only the disks of the leader and of one follower fail, since the followers are interchangeable; with all five, a proposal has 24,892,877 states, and passes too.

A new group of five is not modelled: its sets of reports alone are 2^20 states. The random fault tests of replication and the simulator cover it.

## Outages

A zone is in an outage when over a third of its nodes have missed 5 s of reports. Counting only nodes that have reached the 40 s would rebuild the first of several that fail seconds apart. The timeout starts again
when the outage ends, or the last nodes to boot would be rebuilt at once.

A zone that is declared lost still counts as a zone until its replicas are rebuilt. Otherwise the cluster would have two zones, drop the rule, and copy a third of all data onto the survivors.

Zones take effect only once every node with a replica has one. Nodes get theirs in a rolling restart, and replicas would crowd onto the first three.

## Routing

With rows in id order, a ninth of the remaining pairs lose both relays with a zone. With each row in one zone, a relay is in the zone of the sender or the receiver. 200 workers have 15 rows of up to 14, and
27 links each instead of 28. A client uses one row, so a third of the clients lose all their gateways; each has a second row in another zone.

## Leaders

On 200 machines, the survivors of a zone led 1 to 4 shards each instead of 3. The ring's order is even, but an election goes to the longer log, and balancing skipped every shard that lacked a replica. Now the
leader is the first replica of the placement that is up, and balancing continues. It swaps only the two replicas that are up, so the zone gets its leaderships back when it returns.

Cordons, maintenance and leader zones only reorder placements, so the hand-over is the prepared one of balancing. An unhealthy worker also resigns by itself, because it must not need the control group. All
four are one ordered `LeaderExclusion`, so a distant zone leads in place of a cordoned node, and a cordoned node in place of an unhealthy one.

## Large clusters

The simulator cuts the power of one of three zones. A probe is a burst of messages between vats and a read of every purse, one for eight nodes, all at once. Times are simulated, from one seed.

| Nodes | Probes before | Probes that start with the outage | 5 s later | Most shards led, with a mean of 3 | Most links in use |
|---|---|---|---|---|---|
| 66 | 0.33 s | 0.98 s | 0.38 s | 3 | 13 |
| 200 | 0.59 s | 1.11 s | 0.66 s | 4 | 24 |
| 1,000 | 2.23 s | 2.74 s | 2.27 s | 4 | 52 |

The fourth shard arises where the ring lacks a worker of a smaller zone.

The control leader's longest tick in 200 s, with four shards per worker (`measure_ticks_of_large_clusters`). It is one run of a release build on an overloaded host, so each is an upper bound.

| Nodes | Steady, ms | Outage of a zone | Zone declared lost | Zone replaced | Zone doubled | Map, kB |
|---|---|---|---|---|---|---|
| 200 | 9.6, probably a wait for a core | 1.2 | 1.3 | 2.0 | 2.5 | 17 |
| 1,000 | 8.4 | 7.1 | 9.3 | 36 | 20 | 90 |

Repair and balancing at first tested every worker for every shard, which took up to 193 ms in a development build. They now skip the zones that have no room for the shard.

A later run on a loaded host took up to 12 ms in the steady state and 43 ms for the replacement. With hash tables, and at most 128 moves per round, the replacement took 11 ms, and the longest phase 22 ms.

With [successors](slow-nodes.md#weights-and-successors), the best of three runs on a noisy host took 10 ms in the steady state at 1,000 nodes, and up to 30 ms in the other phases. The code before took 9 and 29 ms beside it.

The simulated outage then seemed to have become slower. At 200 nodes its first probes took 2.02 s, and at 1,000 they exceeded the timeout of 3 s. Retry timers and leader discovery were wrong guesses. In the trace at 200 nodes, every shard
had a leader after 0.48 s, every first offer had its answer after 0.79 s, and no channel retried. The probe had gained a swap, whose keyed offer the workload repeats after a random sleep of up to 3 s, and one probe slept for 1.1 s.

A timed probe now sleeps for at most 50 ms. The untimed probe after it, and the random runs, still repeat late. With the swap:

| Nodes | Probes before | Probes that start with the outage | 5 s later | Most shards led | Most links in use |
|---|---|---|---|---|---|
| 66 | 0.36 s | 0.94 s | 0.43 s | 3 | 15 |
| 200 | 0.65 s | 1.40 s | 0.71 s | 4 | 26 |
| 1,000 | 2.30 s | 2.78 s | 2.36 s | 4 | 54 |

So the simulator does not explain the stalls of 1.4 and 2.0 s on 200 machines. In the later of those runs, the elections ended within 0.5 s of the first overdue heartbeat. Its logs do not show what took the remainder.

## The loss of a zone under load

`scripts/bench-zone-loss target/release/kenvat` measures it on nine nodes at 40,000 swaps/s. That has not been run on a quiet host. A development build on an overloaded one, at 1,370 swaps/s, stalled for 617 ms
after a kill and 556 ms after a partition, and rejected nothing.

## The return of a zone

On 200 machines, TLS cost three times as much during the outage, and the cluster paused for five of the ten seconds after the return. One host shows neither. A later run logged 6,038 failed links in the outage's second 2, where the grid has about 700 to that zone. The causes are from reading the code:

| Cause | Change |
|---|---|
| A channel's timeout asks all replicas for their leader. The query for the failed one came back from its relay and took a direct link, which was then dialed twice a second for good. Up to 9,000 such links would complete their handshakes at the return. | Only every fourth successive query leaves the grid, and an unused failed link is forgotten. |
| Clients went back to a gateway as soon as it accepted a connection, while it knew no leader and was downloading snapshots. | They keep the other row for 30 s. |
| Every survivor still dialed all failed nodes. Packets for their shards, and responses for their clients, come back from the relays too. | A worker whose column has no working link to a zone sends such records through a third zone, whose relay drops them if it has none either. |
| The server kept dialing a link that the router had forgotten, and each failure revived it. | The server stops 5 s after the last frame, and the router ignores such failures. |

With both changes, 200 machines logged 1,025 failed links in a zone's outage, against 8,744 on other machines before.

Bypassing the grid only if no replica answers a query was not built. Replicas answer only with news, so it needs more records, and it would spare only the dials of a single failed node.

Pacing the downloads or the hand-overs was not built. On a quiet host, nine nodes at 40,000 swaps/s returned by 38 snapshots and 13 hand-overs, and the p99 rose in one or two single seconds: from 30 to 58 ms on a disk, and from 24 to 44 ms on a tmpfs.

Cutting off a zone of 66 local nodes, with clients still reaching it, stalled calls for 7 s although the shards had moved within 200 ms. A client's gateways are one row, and so nearly all in one zone. Each shard tried them in turn,
and started again whenever their list changed. A client now avoids all silent gateways of that zone at once.
The longest stall was then 0.5 s, on a loaded host and at an eighth of the load.

At 1,000 nodes, a worker's 62 links were left as they are. At 60,000 swaps/s it has the load at which [36 machines](grid-rounds.md#direct-links-and-no-pacing) needed no pacing, so its frames should follow
its records and not its links. That is an estimate.
