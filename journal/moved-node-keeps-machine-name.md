# A new machine counted as the moved node that had had its address

**Found by** an independent test of the operator's tools.

**Symptom.** A node moved to another IP address, and a new machine joined at the former one. After the loss of a third node, no replica was rebuilt and no drain was permitted.

**Cause.** The default `machine` is the host of the address, and a moved node keeps its name.

**Fix.** A node without `machine` sends none, and the control group chooses it: the host, with a suffix if only members on other hosts have that name. Later nodes on the host share it.

**Cost.** A node without `machine` counts as another machine if an earlier one at another address was given its host as `machine` explicitly. A node that has already joined with
such a name keeps it; drain it and join it again.

**Test.** `node_at_the_former_address_of_a_moved_node_is_another_machine` failed before.

**What remains.** A node keeps its machine when it moves to the host of another member, so a shard can have two replicas there while `status` is healthy. Since this fix that
includes the return to its own former host, if a node has joined there meanwhile. Drain one of the two, and join it again with the other's `machine`. An independent test
found it, and `known_issue_node_that_returns_to_a_reused_host_shares_its_machine` shows it.
