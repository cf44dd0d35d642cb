# `session close --idle` ended a waiting session

**Found by:** an independent test of the clients (case `idle_close_ends_waiting_call`).

**Symptom:** `--idle 5s` closed a `kenvat call` that awaited its receipt.

**Cause:** A waiting Rust client makes a request every 20 s.

**Fix:** `idle_ms` is 0 below 30 s, which also covers released clients. Refusing short durations would have broken scripts.

**Test:** `session_is_not_idle_between_the_requests_of_a_waiting_client`.
