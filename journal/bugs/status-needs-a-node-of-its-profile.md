# `status` depended on the first nodes of its profile

Reading the code showed that `kenvat status` failed when the nodes of its profile were down, although others served; a test had been changed to keep one
running. In a partition it also reported the majority as unreachable if both its connections went to the minority.

**Cause.** The command knew only the profile's addresses, and connected to two of them.

**Fix.** It remembers the members' addresses in `~/.kenvat/known-nodes`, and asks those after 2 s of silence. Operators' commands connect to up to six nodes.
A request for a worker starts at the connection that last reached it, so a backup's holds do not wait for a node that is cut off.

**Tests.** `status_asks_the_nodes_that_it_has_seen_when_those_of_its_profile_are_down`, `status_and_backup_bypass_the_nodes_of_their_profile_that_are_cut_off`,
`operator_request_starts_at_the_gateway_that_last_reached_its_worker`. `swaps_and_failover_continue_without_a_control_quorum` may again stop all three of the profile's nodes.
