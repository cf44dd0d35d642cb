# Dropping a `Session` discarded its confirmations

**Found by:** an independent test of the clients.

**Symptom:** A handler resumed a session, awaited a call and returned. Each reply stayed saved, and came back in every later resume. With
replies of 250 KB, request 270 found the session full.

**Cause:** A confirmation waits up to 3 s for a request to carry it. The last handle removed the session before that.

**Fix:** The task that [delivers dropped calls](rust-dropped-call.md) also delivers confirmations, including those of early replies, whose events
are still to come. It gives them up once the shard has been silent for `request_timeout`. The HTTP API's cache does not use it, because an eviction
must free the session's memory at once.

**A regression of this fix,** found by an independent test: the task confirmed an early reply 20 ms later. That request took the events from the client that had
resumed the session meanwhile, whose call then waited 300 ms for a probe. The confirmation now follows the reply's event at once. One that the network delays can still do this.

**Tests:** `awaited_reply_is_confirmed_although_its_session_and_client_are_dropped`, `dropped_session_confirms_an_early_reply_without_a_delay`.

**Cost:** Such a drop sends one or two more requests, and keeps the client's connections until they are answered.
