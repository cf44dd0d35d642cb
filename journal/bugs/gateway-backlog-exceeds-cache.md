# A session's backlog could exceed a node's HTTP cache

**Found by:** an independent reading of the clients. It was not reproduced on real nodes.

**Symptom:** Replies are always saved, so a session can hold more than the cache's 256 MiB. Every request would then be
evicted before it could read or confirm an event.

**Cause:** A node fetched all of a session's events before it served a request.

**Fix:** It fetches up to 128 MiB, and the rest as events are confirmed.

**Test:** `backlog_beyond_the_inbox_limit_is_read_in_parts`.
