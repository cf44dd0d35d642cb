# Resuming without a replica

## Problem

A restarted replica waits for every voter, because its disk may have been rolled back. After SIGTERM to 8 nodes and the return of 7, 7 of 18 shards
waited. The only remedy was `declare-lost`, which is permanent. Since a pause of over 2 s counts as a restart, two paused followers and a lost leader needed it too.

## Options

| Option | Result |
|---|---|
| A setting that trusts disks, or a timeout | Not built. It would turn every rollback during an outage into a silent loss. |
| A record of the clean stop on the own disk | A copy of a stopped node's directory, the most likely thing to be restored, has that record too. |
| That record, and the peers confirm that they have met no later process | My first design. It fails: B resumes with A while C is absent, is rolled back, and resumes with C, which has never met the lost process. The model finds that. |
| **The same, and the control group records each resumption first** | Kept. It costs one field per node in the map, and one round of reports. |
| **The operator vouches** | Kept, for power losses, pauses and clusters whose control group has three replicas. |

The two interact, which I missed at first. A resumption by the operator also bypasses a peer, so a later rollback could resume from the clean stop before it. The command
therefore waits for the same record. The price is that it cannot resume a shard while the control group has no quorum.

A review found a third way to bypass a peer, which the model lacked: a stalled disk reports without storing the epoch, and keeps its own record of a clean stop. After a power loss
it confirmed a rolled-back disk, and confirmed entries were lost. Such a rejoin now waits for the record too. Withholding the report instead would let one full disk block a cluster's start.

The model also passed once with one more restart than CI uses: four for three replicas, and three for four or five. With one stalled disk, it passed once with the
budgets that CI uses without one. Several stalled disks among five control replicas are not modelled.

## What stays impossible

**Two pauses and a lost leader.** I looked for a proof that a paused process is no resumed snapshot, such as an unbroken connection to the other follower. But a follower can run after
its snapshot while it is cut off from that follower, and acknowledge entries to the leader. Only the leader has seen that. This is the model's counterexample to reports from a majority, so the command covers the case.

**Five voters without one report, after a crash.** Any quorum has an intact member besides the absent one, which looks sufficient. But the absent one may be a leader that holds a forgotten acknowledgment, and
commits with a follower after that one has reported. Argued only.

**Two voters.** The survivor could replace the absent voter by the learner, as after `declare-lost`. But the returning voter's membership does not name the learner. If the survivor is rolled
back while the learner is down, the two old voters rejoin and lose everything since. Making them await the learner would stop every restart of a cluster with one demoted node. Argued only, and not built.
