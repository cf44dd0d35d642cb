# A new machine at a freed address superseded the intact node that was moving

**Found by** an independent test of the operator's commands (case `new_node_supersedes_moved_node`).

**How it showed.** Two empty nodes with other `--machine` names took the ids of two stopped ones. Those exited as superseded when they
started at their new addresses, and the manual said to erase their directories.

**Cause.** A join was matched to a member by its address alone.

**Fix.** An empty node replaces a member only if it names no other machine. Otherwise it gets a new id, and the two share the address until the
member has moved or is removed. Refusing it, as 0.3.0 did, would have broken the replacement of a zone at its old addresses. The manual and the
message now say to keep a superseded directory until the cluster is healthy.

**What remains.** Without `--machine`, the join is the same as that of a member whose disk was replaced, which must get its id without the
control group. The shards then wait, and lose nothing: stop the empty nodes, delete the markers, and start the moved ones. Letting the intact process
win while its replacement waits for lost disks would be safe, but fencing decides for each worker alone, and one worker's verdict ends the process.

**Tests.** `other_machines_at_the_addresses_of_moving_nodes_get_new_ids`, and
`known_issue_unnamed_machines_at_the_addresses_of_moving_nodes_get_new_ids`.
