# `getReply` reported `ReplyConfirmed` for calls that never ran

**Found by** an independent test of the clients. Of 70,000 unsent transfers, 4,463 got `ReplyConfirmed` instead of `NeverArrived`.

**Cause.** A resume left the numbers beyond 65,536 to its fence, and then asked for each. The shard remembers only 64 runs of numbers
without a reply, so the application's releases made it forget the fence meanwhile.

**Fix.** The client asks in ascending order. Once one number was skipped, so were all later ones before the fence. New commands
wait until that first number is known. The client cannot assume it, because the earlier process may still run and confirm calls.

**Test.** "calls that a fence has skipped get NeverArrived after later releases".

**Cost.** After such a resume, the first command waits for one request, or one for each unanswered call that was not skipped.
