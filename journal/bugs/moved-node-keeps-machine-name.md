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

**Fix.** Two members on one host are colocated if each one's name is that host or an IP address. New shards, rebuilds and the balancer avoid such a pair, a shard
that has one is degraded until a replica has moved, and a drain must leave three hosts. Different stored names remain the only strict rule of placement, so no rebuild
is prevented. The stored names do not change, because a worker takes a map with another name for its node as a conflict of ids. So existing maps are covered, and a node
that moves away counts separately again. Two members with the same address and port are no pair, since one has yet to change it. Nor are those of a cluster with a single host.

**What failed.** Independent tests broke two versions that computed one machine for each node. Renaming the nodes of a shared host separated two nodes with one explicit name.
Merging their names also merged nodes on other hosts, so that after an exchange of addresses a dead node's replicas were not rebuilt.
Separating moves at first ran beside repairs, and delayed some by 40 s when they replaced the controller. They now wait until every replica is on an active node that responds
(`no_replicas_are_separated_before_a_silent_nodes_are_rebuilt`).

**Cost.** No format changes. Machines that share one host's address through a proxy need `machine` names that are not IP addresses, unless all nodes are behind it.
A shard stays degraded if no single move separates its replicas, until a node is added.

**Tests.** `separates_replicas_on_the_host_to_which_a_node_has_moved` and `shared_host_counts_as_one_machine_until_the_node_moves_away` failed before.
`exchange_of_addresses_separates_replicas_on_three_hosts` and `exchange_of_addresses_prevents_no_rebuild` failed with merged names.
`reports_replicas_on_the_host_to_which_a_node_has_moved` covers `status`.

**What remains.** The map does not record whether a name is explicit, so the former host name of a moved node looks like an explicit `machine`, which must hold.
Drain that node, and join it again. `known_issue_node_that_joined_by_host_name_shares_the_machine_of_its_new_host` shows it.
The vote on the cluster's time uses the stored names, so a shared host can count as two clocks (read, not run).

**Closed.** The map now stores only a configured machine, and the default is the current host, so there is one rule of placement. An upgraded node without `machine` drops its
stored name if that is its host, or if the cluster has several hosts and the name is an IP address or is shared with no member on another host. Keeping the name as a second label would have made every test cluster on one host a single machine.
A cluster that moves to one host is degraded, so two replicas on one machine count each other's clocks, or their shard would never start.
`node_that_joined_by_host_name_shares_the_machine_of_its_new_host` and `cluster_that_is_left_with_one_machine_serves_and_is_degraded` test it.
