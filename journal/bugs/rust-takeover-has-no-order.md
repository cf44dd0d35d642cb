# A Rust client cannot tell its predecessor from its successor

**Found by** an independent test of the clients, and by a randomized test of resumes.

**Symptom.** Process A has resumed a session, is cut off, and awaits its first call. Process B resumes the session meanwhile.

- If A's call runs before B's first calls are sent, those end with `OutcomeUnknown`, and dropped ones never run. In 0.2.0, B's first call shared its number with A's.
- If B drops its first call and its `Session`, that call runs between the two fences, and A's call runs after it.

**Cause.** The shard does not record a resume, so both clients read the same position. In the first case, B receives the same responses as a client that
[was superseded](rust-held-call-outlives-takeover.md), whose calls must not run. In the second, A receives the same as the successor of a client that
[dropped its calls](rust-dropped-call.md), whose call must run.

**Why it is open.** No rule in the client is right for both of each pair. Renumbering the held calls would run a superseded client's call after its successor's. A fix needs the
shard to save the order of resumes, which changes the protocol and the stored session. [Random fences](rust-fences-have-equal-numbers.md) remove only the swapped replies.

**Tests.** `known_issue_successors_call_runs_after_a_predecessors_held_call` and `known_issue_held_call_does_not_run_after_a_successors_dropped_call` are expected to fail.

**Closed by** [session epochs](../session-epochs.md). See `successors_call_runs_after_a_predecessors_delayed_call_has_arrived` and `delayed_call_does_not_run_after_a_successors_dropped_call`.
