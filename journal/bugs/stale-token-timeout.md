# After an outage, `openSession` failed at one paused node

**Found by** an independent test of [the timeouts by session](session-load-restarts.md), which caused it. The call waited 48 s for one
node, and tried no other.

**Cause.** Only an answer for the same secret reset a count of timeouts. A token therefore kept its count from an outage.

**Fix.** Once a request is no longer retried, any success of the `Client` resets the count of its secret.

A client without an active session has no such success, and after an outage of over 130 s it still waited 48 s at one paused node. So did
its `resumeSession`. Each opening, resuming or closing now starts with the initial timeout. The one that earlier requests have raised applies only to an attempt that
would reach `timeoutMs` anyway, so repeated resumes still give a slow load more and more time.

The Rust client does not have the mistake. Its delays between probes grow, but it leaves a silent node after a ping timeout that outages do not raise.

**Test.** "openSession has its initial timeout again after an outage", and "an idle client passes a paused node after an outage".

**Cost.** During a long outage, such a request can fail up to `timeoutMs` later than before.
