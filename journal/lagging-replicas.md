# A replica that cannot catch up

## Problem

A demoted replica was promoted only once the leader had sent it every committed entry. With saturated disks, the history
checker twice found one that was [still a learner after 90 s](recovery-latency.md#catch-up). Such a shard has two voters.
If one fails, the shard waits for it or for an operator, although two of its replicas are running.

## Options

| Option | Result |
|---|---|
| The leader proposes less than the learner accepts | Not built. Only this guarantees a catch-up, and it gives the shard the speed of its slowest disk. |
| The same with a lower bound, such as half of each tick | Not built. It guarantees nothing for a disk below the bound. Batches grow while they wait, so the rate falls only once calls are refused. One account's large writes could start it, and each of a swap's seven commits could then wait for a pause. The learner's disk also serves other leaders, which would not slow down. |
| More catch-up budget | Tried earlier: the slowest recovery took 55 s. It cannot help once the follower's disk is the limit. |
| Promote the learner once it has stored everything that was committed when it returned | Chosen. |

The first guess was that the catch-up itself had to be guaranteed. But a replica that is slower than the shard's writes falls
behind again right after its promotion, and a voter that does so was always tolerated. What differed was only whether it could
vote when another replica failed.

Two voters and three have the same quorum, so the promotion delays no commit. From three to four the quorum grows, so a
move still waits for its new replica. Safety never depended on a promoted replica's log: the model's leader has always taken
replicas to be in sync whatever they held. The first version therefore promoted any learner that responded. That let a
replica vote before it had copied its backlog, so the target is now the commit index at its return, which does not move.

## Result

In the replication tests' virtual time, a follower accepts one 1,000-byte append per 50 ms while the leader proposes every 5 ms.
After a pause it is promoted, is still behind 20 s later, and no gap between commits reaches 15 ms. When either other voter is
killed, commits resume without an operator. The effect on real disks was not measured.

Three voters no longer imply three current copies, and for a slow voter they never did. The leader now reports followers that
have been behind for 5 s, and `kenvat status`, the benchmark and the checker do not count them. A new leader needs 5 s to notice
one. `/readyz` knows only its own node, and answers 200 once the replica has stored its promotion.

## What remains

The time until the third copy is current has no bound while the load exceeds that replica's speed. A learner that loses the
log behind each of its snapshots before it has installed that snapshot accepts no append, and is not promoted. That takes
768 MiB of the leader's log during one transfer.
