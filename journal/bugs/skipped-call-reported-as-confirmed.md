# `getReply` reported `ReplyConfirmed` for calls that never ran

**Found by** an independent test of the clients. Of 70,000 unsent transfers, 4,463 got `ReplyConfirmed` instead of `NeverArrived`.

**Cause.** A resume left the numbers beyond 65,536 to its fence, and then asked for each. The shard remembers only 64 runs of numbers
without a reply, so the application's releases made it forget the fence meanwhile.

**Fix.** A resume [leaves no listed number to its fence](skipped-call-after-second-resume.md).

**Test.** "calls that a fence has skipped get NeverArrived after later releases".
