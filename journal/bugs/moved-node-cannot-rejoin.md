# A moved node without its identity could not join again

**Found by** an independent test of the operator's procedures.

**How it showed.** After a change of address, a node with a damaged `identity` exited with `address ... belongs to node 3, with
machine ...`.

**Cause.** A join had to repeat `machine` and `workers`, even where these were only defaults. The first is derived from the address,
and the second from the number of cores.

**Fix.** A seed recognizes a member by its address alone. The node takes both values from the map, and refuses only explicit settings
that differ, as it does with an intact `identity`.

An independent test then moved a node to the address of a stopped member, whose id it got. Of several members at one address, a node now
takes the one whose files it has, or else the one with its `machine`.

**Tests.** `node_at_the_address_of_a_stopped_member_joins_again_with_its_own_id` and `node_without_its_identity_takes_the_settings_of_its_first_join_instead_of_the_defaults` failed before.

**Cost.** None.
