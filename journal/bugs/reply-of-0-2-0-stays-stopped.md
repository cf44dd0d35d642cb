# A reply that 0.2.0 had queued behind stopped calls still waited

**Found by** an independent test of [handler-reply-stopped](handler-reply-stopped.md). After the update, a full session got 33 of its 51 replies.

**Cause.** A queue's record of 0.2.0 lacks the position of its last reply, which was read as none.

**Fix.** Such a queue for a session counts as ending with a reply.

**Test.** `queue_of_0_2_0_for_a_session_may_hold_a_reply`. **Cost:** its calls may enter the session's reserve although no reply follows.
