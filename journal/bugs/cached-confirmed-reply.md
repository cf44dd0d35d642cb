# A node returned a reply that was confirmed through another node

**Found by** an independent test of the clients. After `confirm_replies` through one node, another node that had cached the reply
still listed it, and answered a repeat of its call with the reply instead of 409. Nothing ran twice.

**Cause.** The shard reported deleted events only among those that a node had not received yet.

**Fix.** `Resumed` has `last_possible_gap`, after which no single reply was deleted. Before a node returns cached replies through that
index, it asks the shard with `QueryReplies`, and discards the confirmed ones. The shard needs no new state for that. A log of recent
confirmations would have saved the query, but needed a second mechanism for its overflow and for failovers.

**Test.** `node_returns_no_reply_that_was_confirmed_through_another`,
`node_skips_more_than_a_page_of_replies_that_were_confirmed_through_another` and `single_confirmed_replies_are_skipped_and_counted_once`.

**Cost.** Wire version 3 has a further request, response and field. A reply that precedes a singly confirmed one, or the session's
load by its shard, takes one more exchange with the shard.
