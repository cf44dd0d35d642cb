# A new machine at a freed address superseded the intact node that was moving

**Found by** an independent test of the operator's commands (case `new_node_supersedes_moved_node`).

**How it showed.** Two empty nodes with other `--machine` names took the ids of two stopped ones. Those exited as superseded when they
started at their new addresses, and the manual said to erase their directories.

**Cause.** A join was matched to a member by its address alone.

**Fix.** An empty node replaces a member only if it names no other machine. Otherwise it gets a new id, and the two share the address until the
member has moved or is removed. Refusing it, as 0.3.0 did, would have broken the replacement of a zone at its old addresses. The manual and the
message now say to keep a superseded directory until the cluster is healthy.

**Without `--machine`.** The join is the same as that of a member whose disk was replaced, which must get its id without the control group. Two such nodes waited for the intact disks, and superseded
the processes that had them. Now a process does not show that it is running while one of its replicas has lost its data with the disk, and waits for its peers. It tells its other workers, since one worker's
verdict ends a process. The intact one then takes over as from a stopped replacement, which is safe for the same reason, and the empty one exits. Once one of the two is back, the other's replacement can be rebuilt,
and may keep its id, as any single replacement does.

**Tests.** `other_machines_at_the_addresses_of_moving_nodes_get_new_ids`, `intact_directory_takes_over_from_a_running_replacement_that_waits_for_it`, which failed before, and
`unnamed_machines_at_the_addresses_of_moving_nodes_yield_to_the_intact_directories`.
