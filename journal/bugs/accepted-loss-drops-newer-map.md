# An accepted loss drops a newer map that only stopped nodes hold

**Found by** an independent test of the operator's tools.

**Symptom.** The loss of the control group is accepted while every node with the newest cluster map is stopped. The shards and nodes that the
older map lacks stay lost when those nodes start, although their disks are intact. A shard whose replica had moved in the newer map can also stay without a leader: the older one removes
that replica, while the shard's log still names it. On six nodes this followed one `drain`. With every node started before the command, all shards continued.

**Cause.** A map of the new [era](returning-disk-replaces-later-turns.md) replaces every earlier one.

**Why it is open.** If the newer map won, a returning directory could undo a later rotation or erase a later shard, as it did before maps had
eras. The two maps cannot be merged, since both may have assigned the same ids. Nor can the command wait for every node, because the older map does
not list the nodes that were added since.

**Workaround.** Start every remaining node before `accept-data-loss --yes`.

**Test.** `known_issue_accepted_loss_drops_a_newer_map_that_only_stopped_nodes_hold` is expected to fail.

**Closed** with the [salvage](../salvage.md). It reads every collected map, and refuses while a node that any of them names is neither collected nor declared missing. Test: `salvage_keeps_the_shards_of_a_newer_map_than_the_last_control_replica_has`.
