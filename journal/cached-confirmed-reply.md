# A node can return a reply that was confirmed through another node (open)

**Found by** an independent test of the clients. After `confirm_replies` through one node, another node that has cached the reply
still lists it, and answers a repeat of its call with the reply instead of 409. The reply is the right one, and nothing runs twice.

**Cause.** The shard reports deleted events only among those that a node has not received yet. The copy stays until `confirm` passes
it or the session leaves that node's cache.

**Why it is open.** A fix needs the shard to report single confirmations to every client of the session, which changes the protocol.

**Test.** `known_issue_reply_confirmed_through_another_node_stays_cached`.
