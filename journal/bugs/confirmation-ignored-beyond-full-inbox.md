# A node ignored `confirm_replies` beyond its full inbox

**Found by** an independent test of the clients. A node answered 200, yet 6 of 15 listed replies stayed saved.

**Cause.** A node confirmed only the replies in its inbox, because only there could it tell replies from messages.

**Fix.** The node also forwards the indexes that it has not received, and the shard ignores those of messages. A first fix fetched the
later events instead. That still ignored the indexes if saved events alone filled the inbox, which a test of the client's state
machine showed.

**Test.** "confirm_replies discards replies beyond a node's full inbox", `reply_beyond_a_full_inbox_can_be_confirmed` and
`confirm_replies_ignores_the_index_of_a_message`.
