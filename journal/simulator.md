# The whole-cluster simulator

## Problem

100,000 seeds must run, so a seed may cost about 0.2 CPU-seconds, and must still reach snapshots, eviction and replacement.

## Choices

- **Small limits instead of long runs.** Each seed lowers a random half of the limits and enables a random subset of the
  faults. A seed is about 16 simulated seconds and 50 swaps. It took 0.19 to 0.25 CPU-seconds in the `dev` profile on a
  shared machine. The first 80 seeds installed 551 snapshots and evicted 7,793 vats.
- **Workloads and faults are `async` functions** on the simulator's own clock. A swap or a drain then reads as a sequence.
- **Direct checks where chance is too weak.** Output before commit is visible only if a leader fails within one commit. A
  phase that stalls all disks but one needs no such luck. A vote from a rolled-back disk needs three faults in order, so
  that order is one fault, `RollbackOfQuorum`.

Seeds of 60 that caught each defect in the first version:

| Defect | Seeds |
|---|---|
| Skipped sync | 53 |
| Output before commit | 35, of which 26 by the stalled disks |
| Dedup disabled | 58 |
| Vote from a rolled-back disk | 5 |
| Dropped payout | 60 |

## What was wrong at first

The first version stopped at a node's own alarm. All 53 skipped syncs were reported by storage itself, which proved nothing
about the checks of the promises. An alarm now fails a run only at its end.

It also checked liveness only after all faults had stopped, and only 3 of 15,000 seeds failed. A final phase in which one
node or link stays faulty found far more.

## What it found

No seed of the first runs violated P1 to P5, and all their findings were stalls. A [later run](#two-runs-of-100000-seeds)
found one safety failure.

| Stall | Seeds | Fix |
|---|---|---|
| The founder reported the control group as led before it existed, so the group never formed | 20% | It reports the group only once it is placed. |
| Both grid relays were on one dead node, or the incomplete last row left only one | 5% | The direct link is the fallback. |
| A relay that could send but not receive was never abandoned | 24 of 800 | Only a frame marked as an answer proves a link. |
| A worker that missed an announcement sent acknowledgments to the dead leader for good, through a healthy relay | About 3 of 8,000 | The relay redirects the record and corrects its sender. |
| The link from a relay to a healthy destination was broken | 28 of 1,500 | See below. |
| A client's known nodes were replaced within its 30 s refresh interval | 1 of 1,200 | It refreshes the list when nodes change. |
| A leader demoted a stalled voter just after the other one was isolated | 1 of 8,000 | A demotion needs a fresh acknowledgment. |
| A node with an outgoing replica never became ready | 1 of 15,000 | Readiness ignores such replicas. |

## Routing around a broken link

The sender sees only its first hop, so it kept choosing the relay whose second hop was broken. Each row adds to the one
before:

| Attempt | Failing seeds |
|---|---|
| The relay detours through its own row or column | 28 of 1,500 |
| The relay returns the record, and the sender uses the direct link | 29 of 1,500 |
| A detour may use any neighbour | 22 of 1,500 |
| Or any worker of a third node | 5 of 1,000 |
| The last hop of a detour is direct, instead of re-entering the grid | 0 of 2,000 |

The price is extra links. While a worker stays unreachable and its shards have no new leader, each of its senders ends up
dialing it directly.

## A detour through a follower that crossed the broken link again

Later, about 0.05% of the seeds failed the availability check. The last 4,000 seeds had passed at 6f2d0b1, so the first
suspects were the changes since: client timeouts, column gateways, staggered frames, earlier syncs and credit weights. The
fix touches none of them. At this rate, 4,000 seeds pass by chance about one time in seven.

All 20 seeds had a broken link between two nodes, in a cluster of 5 to 9 workers with two on one node. A sender with no
working hop to a leader addressed a follower instead, always the same one. In the grid `1.0 1.1 2.0 / 2.1 3.0 3.1` with nodes
1 and 2 cut apart, a record from 2.0 for 1.0 then goes to relay 3.1, follower 3.0 and relay 2.1. Its last hop must be direct,
and is the broken link. This path was derived from the code and the topologies, not from a packet trace.

A sender now addresses a follower only until its links towards the leader are down. Then it bypasses the grid through a
third node, which also redirects the record if the leader has changed. All 20 seeds pass. Eleven of them still reach the
same final fault at the same microsecond; the other nine diverge earlier and prove nothing.
Seeds 0 to 5,999, of which four failed before, pass too.

The detour through a follower was later removed altogether (`aa5641a`), and a record now names its route instead of implying it
by its hop count. A broken link then stalls its traffic until it counts as down, 750 ms longer. 3,000 seeds passed, and a unit
test follows a record between every pair of nine workers past every single broken link.

## Two runs of 100,000 seeds

The first, at e9b30f4, had 44 failures: 39 of the availability check above, and these five.

| Seed | Cause | Change |
|---|---|---|
| 70 | The balancer moved a replica between two workers of one machine, which then held two of four voters and was destroyed. | Balancing never moves a replica within a machine. |
| 37015 | The simulated operator switched off a machine that had meanwhile joined as a new member. | The scenario was wrong, and now keeps that machine. |
| 42547 | A founder rolled back to its first state formed a second cluster with two new nodes. This was the only safety failure. | Formation is an operator's request (`cluster-formation.md`). |
| 56599 | Such a founder gave a new node an id that was in use. | [Fixed later](#after-the-membership-fixes). The first guess, a deadlock in the log's backpressure, was wrong: a change there left the failure as it was. |
| 71438 | A new shard was placed on a node that joined and then did not run. | [Fixed later](#after-the-membership-fixes): shards go only to nodes that have reported. |

The second, at 573fd02, had four liveness failures, all of the last two kinds. A change shifts the schedule of a seed, so a
seed that passes afterwards proves little. The fixes for 70 and 42547 have directed tests.

## After the membership fixes

The last two kinds are fixed in the system, and have scripted tests (`cluster-formation.md`). Seeds 0 to 75,999 then ran in
seven consecutive ranges, each on the newest commit, from 7a60d0f to acd7b17. One failed.

In seed 53555 (at 5223a43), with 8 KiB of credit, a backlog from faults started load shedding, and the workload took the
documented refusal for an error. The four kinds of call that must succeed during the load now repeat after `Overloaded`, and
must still give their expected results.

The profile is flat: disk jobs are about 21%, turns 13% and page faults 12%. `MIMALLOC_PURGE_DELAY=-1` removes about half of the
system time. In two alternating pairs on a shared machine, 60 seeds took 11.9 CPU-seconds with it, and 13.2 and 13.0 without.

Seed 22794 (at 0429255) drained the founder before the formation, and removed it in the same map change that formed the cluster.
No other node ever received that map. The founder now stays until the control group runs. That run was stopped for the fix.
Seeds 0 to 99,999 then passed at 089a612: 15 simulated days, in 16 minutes.

## 100,000 seeds at `afcfc53`

No seed broke one of the five promises, and two stalled.

- **31961** was the simulator's error. A wiped machine's join was in flight when the operator removed it, so it became a member that never ran.
- **5191** was a fault of the system. While one link was broken, a move demoted the outgoing voter 20 ms after it began, before the new replica had data. Serving the snapshot
  then exposed older damage on one of the two remaining voters, and the shard waited. That is two faults, but without the demotion it would have had a
  quorum. Excluding broken links from that check was rejected as less strict. A voter that the leader cannot reach is now
  demoted only if the remaining follower misses it too, whether or not it is outgoing. A longer timeout would only have moved the failure.

Seeds 1,000 to 8,999 at 955078b, with duplicated nodes and unmounted disks, found that a worker could report to a removed control leader for good,
so that repairs stopped. It now addresses another replica. Two findings were the simulator's errors: it destroyed a disk while another node was still
rebuilding unreadable replicas, and it did not end a read fault on a disk that had been swapped out meanwhile.

Earlier, seed 9969 met two faults in the single-fault check: a crash point that no recovery had reached was still armed. The check now disarms them.

## Stalls and early deadlines after partitions, fencing and cluster time

Each fix has a directed test, because a change shifts the schedule of a seed.

| Seeds | Cause | Change |
|---|---|---|
| 31686, before 0c0a470 | With one agreeing peer, a starting worker's median had no lower bound until its next tick. Its own clock jumped back by hours, a kernel opened on its stored time, and the correction cut 1.5 s from a timeout. | The lower of the two agreeing clocks is the bound. |
| 3919 at 47be168 | A second upgrade of a partitioned ledger followed the first, caught up with it, and failed with one partition upgraded. | It is refused as `vat_busy` before it has an effect. Retrying the busy partition was rejected: two waiting upgrades could pass each other, and both succeed with mixed code. |
| 7135, 32323, 79251 at f1d477c | Six or more downloads shared one sender's budget of 1 MiB/s. Each timed out before its next chunk and began again; one sender sent 125 MB for 3 MB of tables. | The sender answers a repeated request with `ChunkDelayed`. A longer timeout would fail with more downloads. |
| 8154, 86093, 88720 at f1d477c | A new node announced its disk's id while its first sync stalled, crashed, and drew another. Its peers counted it as having lost data, so one real loss stopped the shard. | None. Announcing the id only once it is durable caused the next row, and was reverted. |
| 14239 at 2d9d902 | With that change, a replica that was cut off when a peer's first sync ended took the peer's second disk for its first. Two empty disks then did not stop the shard, and one term had two leaders. | The id is announced at once again. The witness cannot tell the two cases apart, so the shard waits for `accept-data-loss` in both. To end that wait, a replica would have to join only after its peers confirm its durable id. |
| 21177, 77344, 82388 at 2d9d902 | A corrected own clock made the cluster's time known on a tick, but the worker kept time 0 for that iteration, and opened a kernel. | The tick updates the worker's time. |

The simulator's slow disks always recover, so it cannot find a stall that needs them to stay slow. The history checker once saw a drain that
did not end in 90 s on a busy host. Five further runs passed, so its cause is not proven. A replication test then showed one such stall: with every sync
at 300 ms or more, an outgoing leader abandoned over 50 hand-overs in 60 s, each before its successor could campaign. It now also waits for three
commit latencies, and the first hand-over succeeds with syncs of 50 to 900 ms.

Two stalls at 2d9d902 are not fixed:

- **77309:** Reads failed on two nodes at their first start, before any group had formed. Two damaged replicas no longer count as a forming group, so every shard waits for an operator.
- **98190:** Nodes 1 and 2 had just been removed, and node 3 paused. Every shard had a leader after 250 ms, but the client got no reply. It probably knew no other node; that is not confirmed.

## The seeds that fail at 98cc0fe

Seeds 8,334 to 100,007 ran, and some of those below. 173 and 43141 lose data ([damaged-files](damaged-files.md#two-damaged-replicas-of-a-new-shard)). 77309, 86093 and 88720 stall, as described above. 34469 and 66145
stall in the load phase.

| Seeds | Cause | Change |
|---|---|---|
| 173, 43141, 77309, 86093, 88720 | The rejoin rule guessed whether an empty replica of a new shard had lost data. | [Disk ids](disk-ids.md) that outlast the log. |
| 34469 | A drain was undone and another began, so a replica moved from worker 3.0 to 4.1, and a second one to 3.1. Worker 3.0 still voted. Node 3 then held two of four voters, and was destroyed. | A move avoids the machines of outgoing replicas, or returns to the outgoing worker itself. |
| 66145 | A node was rebuilding an outgoing replica that was still a voter, and reported itself ready. The simulator, like an operator, then took it for safe to lose another disk. Readiness also releases the kept files. | A rejoining replica makes its worker unready even if it is outgoing. |
| 98190 at 2d9d902 | Not reproduced. The client asked for the node list only on a session's response, at least a second after a sign of change. A directed test confirms that it then strands if its known nodes stop. | It asks at once, also after the announcement of an unknown leader. |
| 102550, 104991, 105535 at df4f596 | A new leader parks every saved queue until its receiver answers. A spawn behind such a queue was refused for unconsumed replies, although a kernel consumes them all. | That refusal applies only to calls to contracts and sessions. Making the workload retry would have hidden it. |

After these fixes, seeds 400,000 to 419,999 passed at bc529d0, and 420,000 to 459,999 at 2e4a081. Only 2% of the seeds had reached two unmounted
disks; with an extra attempt at the start of the faults, 22 of 400 do. About 1% reveal the defect that this fault is meant to catch.

To reproduce an old seed, build the old commit in a target directory of its own. With a shared one, Cargo kept newer artifacts, and the seeds passed.

## The run of 100,000 seeds

Seeds 0 to 99,999 had no violation with the code of 2aa6163. They took about 11 core-hours.
