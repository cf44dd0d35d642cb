# A node ignored `confirm_replies` beyond its full inbox

**Found by** an independent test of the clients. A node answered 200, yet 6 of 15 listed replies stayed saved.

**Cause.** A node confirms only the replies in its inbox. If their removal unblocked a full inbox, no 503 made the client repeat
the other indexes.

**Fix.** When a confirmation unblocks an inbox that lacked the last listed index, the node fetches the later events and confirms
the list again.

**Test.** "confirm_replies discards replies beyond a node's full inbox".

**Cost.** Further exchanges with the shard, only when the inbox was full.
