# `detach` did not confirm single replies

**Found by** an independent test of the clients. Behind an unread event, `confirmReply` and then `detach` left the reply saved.

**Cause.** `detach` ended the loop that sends `confirm_replies`, and sent only `confirm`.

**Fix.** It also sends the queued indexes and those of unanswered requests, at the cost of one request for every 256.

**Test.** "detach confirms the handled replies and no others".
