# Two starting nodes with disagreeing clocks waited although other machines ran

**Found by** reading the code, and reproduced in the simulator.

**How it showed.** Two replicas of a shard restarted, one with a wrong clock, while the other nodes that share shards with them were
down. The shard served nothing, although further machines were running.

**Cause.** A worker asked other machines only once, when a link opened, and ignores a slow first answer.

**Fix.** While two clocks are tied, a worker asks one further node at each tick, in turn.

**Test.** `two_starting_replicas_whose_clocks_disagree_ask_a_node_outside_their_shards` failed before.

**What remains.** With no third machine the two still wait, and `kenvat status` says why. They cannot know whether one clock is ahead or the
other behind. The later time could end offers early, and the earlier would shorten every timeout that is running when a third clock corrects
it, so either choice would break the promise that one wrong clock makes nothing expire early.
`known_issue_two_starting_nodes_whose_clocks_disagree_serve_without_a_third` shows the wait.
