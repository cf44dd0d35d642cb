# A Rust resume sent no fence while its client had unadmitted calls

**Found by** a randomized test of resumes, against the model of a shard.

**Symptom.** Clients A, B and A used a full session in turn, and dropped it with unadmitted calls. B's dropped calls ran after A's next call, or B's fence
skipped that call. In 2 of 200,000 seeds, A's call got the reply to one of B's.

**Cause.** A took its own unadmitted calls as proof that no other process had used the session.

**Fix.** Every resume requires fences, unless unsent ones are pending. They [wait](rust-resume-of-full-session.md) for the admission of the earlier calls.

**Tests.** `client_that_resumes_with_unadmitted_calls_skips_those_of_the_client_in_between` and
`clients_that_use_a_session_in_turn_get_their_own_replies_and_keep_their_order` failed before.

**Cost.** The first call after such a resume waits for that admission and two more commits.

**A regression of this fix,** found by an independent test: A took B's first fence for a takeover, and gave up its held calls. The threshold for a takeover now starts
from the position at which the fences are numbered. `first_fence_of_a_predecessor_ends_no_call_behind_unadmitted_calls` failed before.
