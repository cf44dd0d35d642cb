# A new machine counted as the moved node that had had its address

**Found by** an independent test of the operator's tools.

**Symptom.** A node moved to another IP address, and a new machine joined at the former one. After the loss of a third node, no replica was rebuilt and no drain was permitted.

**Cause.** The default `machine` is the host of the address, and a moved node keeps its name.

**Fix.** A node without `machine` sends none, and the control group chooses it: the host, with a suffix if only members on other hosts have that name. Later nodes on the host share it.

**Cost.** A node without `machine` counts as another machine if an earlier one at another address was given its host as `machine` explicitly. A node that has already joined with
such a name keeps it; drain it and join it again.

**Test.** `node_at_the_former_address_of_a_moved_node_is_another_machine` failed before.

## A moved node on the host of another member

**Found by** an independent test of the fix above.

**Symptom.** A node moved to the host of another member, or back to its own former one. Shards had two replicas there while `status` was healthy.

**Cause.** Placement compared only the stored names.

**Fix.** `resolve_machines` merges the names of members on one host, if each is that host or an IP address. Placement and drains use the result.
The balancer moves a replica that shares a machine, and the shard is degraded until then. The stored names do not change, because a worker takes a map with
another name for its node as a conflict of ids. So existing maps are covered, and a node that moves away counts separately again. Two members with the same address
and port are not merged, since one has yet to change it. Nor are those of a cluster with a single host. If fewer than three machines would remain, placement
uses the stored names, and `status` still reports the shared host.

A first version renamed only the nodes of the shared host. An independent test showed that this separated two nodes with one explicit name, that an exchange of
addresses left three hosts as two machines, and that a stopped member hid a shared host.

**Cost.** No format changes. Machines that share one host's address through a proxy need `machine` names that are not IP addresses, unless all nodes are behind it.
A merged name includes its nodes on other hosts, so a drain can be refused although three hosts would remain. Replacing the moved nodes ends that.

**Tests.** `separates_replicas_on_the_host_to_which_a_node_has_moved` and `shared_host_counts_as_one_machine_until_the_node_moves_away` failed before.
`move_separates_no_nodes_with_one_name`, `exchange_of_addresses_leaves_enough_machines_for_a_shard` and
`node_at_a_stopped_members_address_shares_the_machine_of_that_host` failed with the first version.
`reports_replicas_on_the_host_to_which_a_node_has_moved` covers `status`.

**What remains.** The map does not record whether a name is explicit, so the former host name of a moved node looks like an explicit `machine`, which must hold.
Drain that node, and join it again. `known_issue_node_that_joined_by_host_name_shares_the_machine_of_its_new_host` shows it.
The vote on the cluster's time uses the stored names, so a shared host can count as two clocks (read, not run).
