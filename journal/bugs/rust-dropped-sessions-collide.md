# Two dropped Rust sessions used the same numbers

**Found by** an independent test of [the fix for dropped calls](rust-dropped-call.md).

**Symptom.** Two clients in turn resumed a session, made a call and dropped both. The second then resumed again, and its awaited call got the reply to a
dropped call of the first, in 13 of 100 rounds.

**Cause.** If both read the position before either fence is admitted, both withdraw their second fence and use the numbers after the first. A further resume
sent no fence while its own dropped calls were unadmitted.

**Fix.** A withdrawal makes the next call send new fences. They [wait](rust-resume-of-full-session.md) for the admission of the dropped calls, which they would skip.

**Test.** `call_after_a_release_takes_no_number_of_another_released_client`, and `resume_directly_after_a_dropped_call_accepts_calls_behind_it` for the wait.

**Cost.** The first call after such a resume takes one more commit.

**What remains.** The dropped calls of the two clients still share numbers, and only one runs under each. A client cannot tell its own fence from another
with the same number, so a fix needs an owner for each fence in the protocol. `known_issue_calls_of_two_released_clients_have_different_numbers` is expected to fail.
The delayed first fence of a client that has crashed likewise skips the dropped calls that another has added to a full session after its own resume:
`known_issue_dropped_call_runs_after_a_predecessor_has_crashed_with_a_held_call` is expected to fail too.

**Closed by** [session epochs](../session-epochs.md). See `calls_of_two_released_clients_have_different_numbers` and `dropped_call_runs_after_a_predecessor_has_crashed_with_a_delayed_call`.
