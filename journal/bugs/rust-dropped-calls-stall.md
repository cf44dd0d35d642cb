# The replies to dropped calls kept the later ones from running

**Found by:** an independent test of [the fix for dropped calls](rust-dropped-call.md).

**Symptom:** Of 700,000 calls whose futures and `Session` were dropped, 471,760 ran. A smaller `max_session_event_bytes` stops them earlier.

**Cause:** Their replies stay unconfirmed for the next resume. A full session admits no further call until a resume confirms its events.

**Tried and undone:** confirming such replies beyond 256 KiB while later calls awaited their admission. That [lost receipts](rust-resume-loses-receipts.md), which is
worse than a delay: the client cannot tell which replies a later resume needs. Calls also still stalled if the account had less than 256 KiB left, or after a
resume that confirmed nothing.

**A second attempt, with [session epochs](../session-epochs.md).** Bounded storage, a saved reply for every call and the delivery of every call conflict, so each option gives up one:

| Option | Why not |
|---|---|
| The shard stores the unadmitted commands | It moves the bound from the replies to the commands. |
| The background task confirms the replies and keeps them in memory | They are lost when the process exits, which is when a session is dropped. |
| Discard the replies of futures that were never polled | A dropped `make_offer` whose receipt a later process reads is such a future. |

**Fix.** The bound gives way, slowly, as it does for [results](../stops.md#results). A client that drops or detaches a session releases its pending commands. The session's own limit of 64 MiB does not apply to those, and beyond the
account's quota 1,000 of them per second are admitted on a shard. Only a disk's allowance still stops them. The price is that any token can exceed the quota at that rate.

**Tests:** `released_calls_are_admitted_although_their_replies_fill_the_session`, `flush_detach_and_drop_deliver_the_calls_whose_replies_fill_the_session`,
`released_commands_pass_the_event_quota_at_a_limited_rate`.
