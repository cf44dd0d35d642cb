# A replaced administrator token fenced a running node for good

It was a documented limit, and an independent test showed its effect: after the declaration on one outdated node, the cluster no longer survived a failure.

**Cause.** A cut-off worker cannot know of a rotation, and never took a declaration back.

**Fix.** A worker withdraws a declaration when a map shows that its token was replaced and the node is not removed. Its replicas then rejoin
with that node's reports. While it has an unconfirmed declaration, it takes only the map from a peer whose map is newer, so no replica acts on the
declaration together with a peer that knows better. It takes maps from the fenced node too. The problem kind `unconfirmed_lost_node` is gone.

Two replicas that have both missed the rotation still obey the old token until one reaches a third node. Preventing that would make
`declare-lost` need the control group, which may itself be waiting for it. A cut-off node's state is the same whether the
others have rotated the token or are destroyed, and in the second case it must obey. `known_issue_node_that_has_missed_a_rotation_refuses_the_replaced_token`
shows it.

**Tests.** `declaration_with_a_replaced_token_has_no_effect_once_the_nodes_reconnect`, `worker_with_an_old_map_lends_no_authority_to_a_replaced_token`.

**Closed.** `declare-lost` takes the join token, and the administrator token needs a lease ([admin-token-lease](../admin-token-lease.md)). `node_that_has_missed_a_rotation_shows_the_replaced_token_only_its_health` tests it.
