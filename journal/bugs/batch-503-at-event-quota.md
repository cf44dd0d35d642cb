# An HTTP batch got 503 for ever at the account's event quota

**Found by:** an independent test of the core. Version 0.2.0 has the bug too.

**Symptom:** An abandoned session held `max_session_event_bytes`. Another session, with one unread reply of 40 kB, got 503
for every batch, and never the event that it had to confirm.

**Cause:** The gateway answered 202 only with a full page of events, which assumes the session's own limit of 64 MiB. At the
account's quota, far fewer events block a session.

**Fix:** A batch gets 202 with any unread events if no earlier command is missing, and the shard answers but does not admit it.

**Test:** `batch_at_the_event_quota_gets_the_events_that_block_it`. **Cost:** A batch that waits sends one more `Resume` a second.
