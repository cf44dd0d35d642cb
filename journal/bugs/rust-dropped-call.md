# Dropping a call together with its `Session` cancelled it

**Found by:** an independent test of the clients.

**Symptom:** 0 of 10 transfers ran when a handler resumed a session, started a call and returned.

**Cause:** The last handle removed the session from the client, with the commands that still waited behind the fence or
for a resend.

**Fix:** A background task holds the session and its client until those commands are admitted. Their replies stay
unconfirmed. The session may be resumed elsewhere meanwhile, and the successor would choose the same fence and the same
numbers after it. So a resumed session now skips the old numbers with two fences in turn. One that is dropped before it
has sent the second uses numbers between the two, which every successor skips.

**Test:** `call_runs_although_its_future_session_and_client_are_dropped` and
`call_of_a_released_session_never_replaces_a_call_of_its_successor`.

**Cost:** The first ordinary call after `resume_session` takes one more commit.
