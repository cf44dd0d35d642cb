# Waiting for many numbered calls took quadratic CPU time

**Found by:** an independent test of the clients, in the unreleased fix of [confirmed-reply-hangs](confirmed-reply-hangs.md).

**Symptom:** An idle Rust client with 40,000 tasks in `wait_for_reply` used 93% of a core. The HTTP gateway did likewise.

**Cause:** Each waiter queried the shard for ever, and each report woke all waiters of the session.

**Fix:** A report goes only to the caller of its query. A waiter repeats its query only if the session's position or the
client's confirmation has changed.

**Test:** `query_wakes_no_other_waiter` and `wait_fails_once_another_client_has_confirmed_the_reply`.

**Cost:** A waiter can take 40 s instead of 20 s to learn that another process has confirmed its reply.
