# The replies to dropped calls kept the later ones from running (partly open)

**Found by:** an independent test of [the fix for dropped calls](rust-dropped-call.md).

**Symptom:** Of 700,000 calls whose futures and `Session` were dropped, 471,760 ran.

**Cause:** Their replies stayed unconfirmed for the next resume. At 64 MiB, the session admitted no further call.

**Fix:** Beyond 256 KiB, such replies are confirmed while later calls still await their admission, as they are while the `Session` exists.

**Test:** `dropped_calls_are_admitted_although_their_replies_exceed_the_event_quota`.

**Cost:** A later resume does not get those replies.

**What remains:** If the account has less than 256 KiB of `max_session_event_bytes` left, the replies that are kept fill the session, until a resume confirms them.
Keeping none would lose the receipts of small handlers. `known_issue_released_calls_are_admitted_within_a_small_event_quota` is expected to fail.
