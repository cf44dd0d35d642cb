# After an outage, `openSession` failed at one paused node

**Found by** an independent test of [the timeouts by session](session-load-restarts.md), which caused it. The call waited 48 s for one
node, and tried no other.

**Cause.** Only an answer for the same secret reset a count of timeouts. A token therefore kept its count from an outage.

**Fix.** Once a request is no longer retried, any success of the `Client` resets the count of its secret.

**Test.** "openSession has its initial timeout again after an outage".

**What remains.** Only a success resets the count. After an outage of over 130 s, a client without an active session therefore still waited 48 s at one paused
node, as that of 0.2.0 does. No test shows it.
