# A resume of a full Rust session blocked, and its calls were refused

**Found by** an independent test of [the fix for colliding dropped sessions](rust-dropped-sessions-collide.md), which had caused it. No release has it.

**Symptom.** A handler's call timed out in a full session, which it then dropped. The next `resume_session` of that client took 30 s, and the next call failed with
`InvalidArgument`. With a deadline of 2 s, 0 of 25 handlers succeeded.

**Cause.** The resume waited for the admission of the dropped call, which new fences would skip. Only its caller could make room for that call.

**Fix.** The resume does not wait. The new fences and calls are numbered at once, and sent after the dropped calls are admitted. If the session is dropped again
before that, both fences are withdrawn: its calls then follow the earlier dropped ones, among the numbers that every successor skips.

**Tests.** `full_session_with_a_dropped_call_can_be_resumed_and_emptied`, `calls_wait_behind_the_released_calls_of_a_full_session`,
`released_calls_run_in_order_at_any_stage_of_their_fences`, `release_sends_the_calls_behind_withdrawn_fences_at_once`.
