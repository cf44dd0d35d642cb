# One 413 of a proxy for a poll ended a session

**Found by:** an independent test of the clients (case `proxy_413_ends_session`).

**Symptom:** Both HTTP clients failed an awaited receipt with `LimitExceeded`.

**Cause:** A 413 was final for every request with a body.

**Fix:** It is final only for a batch that can shrink. Every other request is repeated.

**Test:** `test_poll_is_repeated_after_a_413`.
