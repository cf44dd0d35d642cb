# Dropping a `Session` discarded its confirmations

**Found by:** an independent test of the clients.

**Symptom:** A handler resumed a session, awaited a call and returned. Each reply stayed saved, and came back in every later resume. With
replies of 250 KB, request 270 found the session full.

**Cause:** A confirmation waits up to 3 s for a request to carry it. The last handle removed the session before that.

**Fix:** The task that [delivers dropped calls](rust-dropped-call.md) also delivers confirmations, including those of early replies, whose events
are still to come. It gives them up once the shard has been silent for `request_timeout`. The HTTP API's cache does not use it, because an eviction
must free the session's memory at once.

**Test:** `awaited_reply_is_confirmed_although_its_session_and_client_are_dropped`.

**Cost:** Such a drop sends one or two more requests, and keeps the client's connections until they are answered.
