# Small calls let a session grow beyond its limit

**Found by** an independent test of [handler-reply-stopped](handler-reply-stopped.md), which had introduced it.

**Symptom.** A client that confirmed nothing, and received a tiny one-way call before each large reply, held 216 MiB of events instead of 72.

**Cause.** Each call started the reserve anew at the size of all events, including the replies that had used it.

**Fix.** Beyond the session's limit, a call adds only its own size.

**Test.** `small_calls_do_not_renew_the_reserve_of_a_session`

**What remains.** Replies that follow an unhandled call can use up the reserve, and a handler's call then waits until the client confirms them. Version 0.2.0
has that hang too, and so does any bounded reserve. `known_issue_handlers_are_answered_beyond_the_reserve_of_their_session` is expected to fail.

## Closed by [stops that hold no message](../stops.md)

A handler's call beyond the reserve is now refused instead of waiting. The expected failure above is now the passing test `handlers_are_answered_beyond_the_reserve_of_their_session`.
