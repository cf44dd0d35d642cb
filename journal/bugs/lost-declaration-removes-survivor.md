# A returning directory repeated a lost `declare-lost`

**Found by** an independent test of the operator's tools.

**How it showed.** A node was declared lost, and the cluster later continued from that node's disk alone. When another node's old
directory returned, the survivor was removed for good, and all shards stopped.

**Cause.** A worker stores its declarations, and repeats them for every node that its map shows as a member.

**Fix.** A declaration holds for one [era](returning-disk-replaces-later-turns.md) of the map. A worker that installs a map of a later era
keeps fencing only the nodes that this map shows as removed. Messages with declarations name their era, and those of an earlier one are
ignored. The first map of an era removes the nodes that were declared lost on the control group's leader, since the recovery may depend on that.

**Test.** `directory_that_returns_after_an_accepted_loss_repeats_no_lost_declaration`.

**Cost.** Two messages between nodes have another field. A declaration that had not reached that leader must be repeated.
