# The replies to dropped calls keep the later ones from running (open)

**Found by:** an independent test of [the fix for dropped calls](rust-dropped-call.md).

**Symptom:** Of 700,000 calls whose futures and `Session` were dropped, 471,760 ran. A smaller `max_session_event_bytes` stops them earlier.

**Cause:** Their replies stay unconfirmed for the next resume. A full session admits no further call until a resume confirms its events.

**Tried and undone:** confirming such replies beyond 256 KiB while later calls awaited their admission. That [lost receipts](rust-resume-loses-receipts.md), which is
worse than a delay: the client cannot tell which replies a later resume needs. Calls also still stalled if the account had less than 256 KiB left, or after a
resume that confirmed nothing.

**Test:** `known_issue_released_calls_are_admitted_although_their_replies_fill_the_session` is expected to fail.

**A second attempt, with [session epochs](../session-epochs.md).** Bounded storage, a saved reply for every call and the delivery of every call conflict, so each option gives up one:

| Option | Why not |
|---|---|
| The shard stores the unadmitted commands | It moves the bound from the replies to the commands. |
| The background task confirms the replies and keeps them in memory | They are lost when the process exits, which is when a session is dropped. |
| Discard the replies of futures that were never polled | A dropped `make_offer` whose receipt a later process reads is such a future. |

The caller now chooses. `Session::flush` delivers every call and discards the replies of dropped futures. `Session::detach` keeps them, and fails with the cause if they fill
the session. `flush_delivers_the_dropped_calls_that_detach_reports_as_blocked` tests both. A plain drop still waits.
