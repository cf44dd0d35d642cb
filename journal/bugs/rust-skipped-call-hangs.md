# A Rust call that a successor had skipped never ended

**Found by** a randomized test of resumes, and by an independent test of the clients. 0.2.0 has it too.

**Symptom.** Process B resumed A's session, awaited a call and exited. A's next call never ran, and was still pending after 100 s.

**Cause.** The shard sends saved events before the position. B's reply advanced A's last number, so the position then showed no takeover.

**Fix.** Each position lists the numbers that fences have skipped. An awaited call among them ends with `OutcomeUnknown`.

**Tests.** `awaited_call_that_a_successors_fence_has_skipped_ends` and
`clients_that_use_a_session_in_turn_get_their_own_replies_and_keep_their_order` failed before.

**Left by that fix,** found by an independent test: the shard lists only the last 64 runs of skipped numbers. A reply to a number beyond the client's own now also ends the
awaited calls that were not known to be admitted. `skipped_call_ends_although_the_shard_has_forgotten_its_fence` failed before.

**Left by the second fix,** found by an independent test: if later calls of A waited behind fences, B's numbers were not beyond A's own, and 4 of 12 cut-off backends
still had calls that hung. When the position advances to a number that A has not sent, A now [asks the shard](rust-missed-reply-ends-other-calls.md) about each awaited
call that it passes. The same run then had no hang. `skipped_call_before_held_calls_ends_although_the_shard_has_forgotten_its_fence` failed before.
`clients_that_use_a_session_in_turn_do_not_depend_on_old_replyless_runs` had 9 hangs in 300,000 seeds before, none among the 20,000 that CI runs, and has none now.
