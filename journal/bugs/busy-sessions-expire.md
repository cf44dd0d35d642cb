# Busy and waiting sessions expired as idle

**Found by:** an independent test of the clients (cases `rust_busy_session_expires`, `rust_event_wait_expires`, `typescript_backlog_expires_session`).

**Symptom:** A listener got `SessionEnded` after its idle timeout, and missed later deposits.

**Cause:** A shard counts only requests. In Rust each event postponed the next one, and `wait_for_events` started none. TypeScript made none during a backlog, and neither did Python behind a retained reply.

**Fix:** A Rust session has a deadline for its next request that only a request resets, and a wait makes it listen. In the HTTP clients, each handled event is followed by a request within 0.25 s.

**Test:** `session_makes_requests_while_events_keep_arriving`, `wait_for_events_makes_requests`, `test_handled_events_are_confirmed_while_a_backlog_remains`, `test_backlog_behind_a_retained_reply_still_causes_requests`.
