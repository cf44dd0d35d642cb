# An outdated seed gave away the id of a lost or moved node

**Found by** an independent test that saw it once, and by reading the code.

**How it showed.** A node with an empty directory got the id of a node that was declared lost, and could never serve. At the old address
of a moved node it got that node's id, with the right to supersede it.

**Cause.** Any seed answers the join of a known address from its own map, because the control group may be waiting for that node. A seed
that was cut off has an old map.

**Fix.** Before it stores its id, the node asks the control group's nodes and those with which it shares a shard. One that has fenced
the id, or whose newer map has it at another address, objects, and the join is repeated through that node.

This uncovered a second fault. A node that had lost its disk had also forgotten `declare-lost`, and without a control group nothing
told it again, so it waited for the lost node. A test of that recovery had passed only because the lost node came back under its old
id. Workers now pass their declarations on whenever a link opens.

**Tests.** `outdated_seed_gives_away_the_id_of_no_lost_or_moved_node` failed before.
`declaration_that_would_end_the_control_group_is_refused` failed with the first part of the fix alone.

**Cost.** A member that hangs or is cut off delays such a join by 2 s. There is one new operator request, and one new link message.
