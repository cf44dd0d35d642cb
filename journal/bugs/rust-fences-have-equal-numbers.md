# Two Rust clients took each other's fence for their own, and swapped replies

**Found by** an independent test of the clients, and by a randomized test of resumes. 0.2.0 has it too.

**Symptom.** During an outage, process A called on a resumed session, and process B resumed it and called. Both got the reply to one of the calls, and the other
call never ran, in 7 of 36 rounds. A call that waited behind partly admitted dropped calls could also get a successor's reply.

**Cause.** Both had read the same position, or nearly the same, and computed their numbers from it. Each took a position at its second fence for the admission of its own.

**Fix.** The second fence skips a random count, out of about a million. A client sends its calls only if the position is exactly that number, and no call has
followed another second fence. Any other position in that range ends its held calls with `OutcomeUnknown`. The first fence is longer, so that both still skip 4,194,304 numbers.

**What remains.** Two clients that race in this way share numbers if their random counts differ by less than the number of their unanswered calls: for single calls, in about one
race of a million, as `known_issue_racing_clients_with_equal_random_fences_share_no_reply` shows. [Either can prevail](rust-takeover-has-no-order.md), and sometimes the calls of both end with `OutcomeUnknown`.

**Tests.** `only_one_of_two_clients_whose_fences_arrive_together_sends_its_call` and `call_behind_partly_admitted_dropped_calls_shares_no_number_with_a_successor` fail with a
constant count. `held_call_does_not_run_if_its_second_fence_arrives_after_a_successors_call` fails without the check for other calls.

**Cost.** About 1 million dropped calls fit between the two fences, instead of 2 million. Further ones can share numbers with a client that has read the same position.

**Closed by** [session epochs](../session-epochs.md). See `racing_clients_share_no_reply`. The client has no fences any more.
