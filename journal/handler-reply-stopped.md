# A full session admitted a handler's call, but not its reply

**Found by** an independent test of [event-handler-deadlock](event-handler-deadlock.md). After one-way calls had filled a session,
the handler of the first never got a reply of 1,000 bytes.

**Cause.** Only commands had the reserve. The stop of the account's flow to the session also held every reply of over 512 bytes.

**Fix.** A stop tells its senders whether replies may pass, which they may while the session admits commands.

**Test.** `large_reply_passes_the_stop_of_a_session_that_calls_have_filled`. **Cost:** one more field in a stop, in wire version 3.

**Open.** The handler still waits for good if it calls the very contract whose one-way calls are stopped:
`known_issue_reply_waits_behind_the_stopped_calls_of_its_sender`. A sender's messages arrive in order, so that reply follows calls for
which the session has no room. To deliver it would break that order, or the session's limit by as much as the sender has queued.
