# A node served a session from a stale cache

**Found by:** reading the code.

**Symptom:** A batch returned events that were confirmed through another node. A batch or a repeated call got 200 after
the session was closed there.

**Cause:** Cached events ended the wait before the shard was asked.

**Fix:** Such a request first synchronizes with the shard. An exception for pipelined batches
[was wrong too](immediate-resume-repeats-events.md).

**Test:** `cached_events_are_not_served_after_a_confirmation_or_a_close_elsewhere`.

**Cost:** Those requests take one round trip to the shard, and get 503 while it is unavailable.
