# A node whose disk was too full for a snapshot kept its replicas

**Found by** an independent test of the operator's commands.

**Symptom.** A node returned with 20 MiB available, and its replicas needed snapshots. Their shards kept two copies for good, although a machine was spare.

**Cause.** Only a pending log write counted as [a stalled disk](stalled-disk-never-evacuated.md). A replica that downloads a snapshot appends no entry.

**Fix.** A worker also reports a stall while its disk is full and it has snapshot chunks to write for a shard that is not moving.

**Test.** `replicas_leave_a_node_whose_disk_is_too_full_for_their_snapshots` failed before.

**Cost.** As with any stall, all of the node's replicas may leave it, and it counts towards the third of silent nodes that stops evacuations.

**What remains.** The controller does not know the disks' space, so it can move a replica to a node that has no room for it. That move waits until the
operator frees space or drains the node. Its outgoing replica stays, so the shard has two copies only if that one has failed.
`known_issue_rebuild_avoids_a_disk_that_is_too_full_for_the_snapshot` is expected to fail. Reporting a stall for moves too was not tried: by the code, the
balancer would repeat the move after each evacuation, and in a cluster of five the second silent node would stop the evacuation of a dead one.

A node that has room for some of its share can be filled and evacuated repeatedly: with a 128 MiB disk under load, that happened twice in 110 s, and two shards had two copies for about 40 s each time.
