# A resumed TypeScript session got replies that were confirmed

**Found by** an independent test of [the fix for cached replies](cached-confirmed-reply.md). Behind 1,500 unread messages, over 100 of
200 confirmed replies arrived again. Nothing ran twice.

**Cause.** A `pipelined` batch within 100 ms of the node's last answer skipped the verification, so only the first page had it.

**Fix.** Every batch verifies its page. If it has to query the shard and the node answers no other batch meanwhile, it returns the page
although a newer batch has arrived. Otherwise a steady stream of batches would get no events.

Within those 100 ms, a node still verified only through the `last_possible_gap` that it already knew. Now
[every batch asks the shard](immediate-resume-repeats-events.md) for its position.

**Test.** `later_page_of_a_pipelined_client_has_no_reply_that_was_confirmed_through_another_node`, and the same with `immediate_page`.

**Cost.** An exchange with the shard for each page with replies through `last_possible_gap`. Overlapping batches can both return it.
