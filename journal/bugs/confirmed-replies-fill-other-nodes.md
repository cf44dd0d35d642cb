# Replies that were confirmed through one node filled the caches of the others

**Found by** an independent test of [handled-replies-fill-session](handled-replies-fill-session.md). Behind round-robin nginx, a
session with one unread event stalled after 360 replies of 500 kB.

**Cause.** Only the node that serves `confirm_replies` removes those replies from its inbox. The others kept them, and at 128 MiB
discarded all later events.

**Fix.** If a request needs events beyond a full inbox, the node evicts the session and answers 503. The repeat loads only the events
that the shard still has. A session whose saved events fill the inbox at once is reloaded at most every 20 s.

**Test.** "replies that were confirmed through another node do not block a node".

**Cost.** For every 128 MiB of such replies on a node, the session's current requests there get 503, and the session is reloaded.
