# A replica waits on a disk that is too full for its snapshot

**Found by** an independent test of the operator's commands. Version 0.2.0 has the first case too.

**Symptom.** A node returned with 20 MiB available, and its replicas needed snapshots. Their shards kept two copies although a machine was spare. `status` reports
`storage_fault`, and a drain ends it. A move or a rebuild onto such a disk waits too. In one run with four nearly full disks, the rebuild of a dead node's replicas filled the others, and every
shard stopped until space was freed. No turn was lost.

**Cause.** Only a pending log write counts as [a stalled disk](stalled-disk-never-evacuated.md), and a replica that downloads a snapshot appends no entry. The controller knows
neither the disks' space nor the shards' sizes, and an install writes until the disk is full and keeps its partial tables.

**What was tried.** A worker also reported a stall while a full disk blocked the snapshot of a shard that was not moving. That repaired the first case. But an independent test showed that
the evacuation then filled the other nearly full disks and stopped all shards, which had kept serving without it. The change was undone.

**Why it is open.** A fix needs the space and the sizes in the workers' reports, and installs that leave the log's reserve free.

**Tests.** `known_issue_replicas_leave_a_node_whose_disk_is_too_full_for_their_snapshots` and `known_issue_rebuild_avoids_a_disk_that_is_too_full_for_the_snapshot` are
expected to fail. Neither shows the stop of other replicas, since the simulated disk has no size.

**Closed.** Each chunk states the bytes that remain, and the receiver refuses a snapshot that would take the log's reserve, or whose write fails. That reserve is half of the quotas', because a disk whose quotas are exhausted
must still receive snapshots. Reports carry the spare space and the shards' sizes, and the controller moves a replica only to a node with room. Both tests above pass, and
`snapshot_that_does_not_fit_leaves_the_disk_to_the_other_replicas` uses a simulated disk with a capacity.
