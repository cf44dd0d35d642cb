# The TypeScript client confirmed the reply to a refused call despite `retainsReplies`

**Found by** an independent test of the clients. After a crash, `getReply` gave `ReplyConfirmed` for a number that the program had
never confirmed, so it could not learn that the call had not run.

**Cause.** A placeholder replaces a call that cannot be sent. The code for its reply returned before it had retained the event.

**Fix.** That reply takes the same path as any other. The next process gets `NeverArrived`.

**Test.** "the reply to a refused call is retained until confirmReply". **Cost:** none.
