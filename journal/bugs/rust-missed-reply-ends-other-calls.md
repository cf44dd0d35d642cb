# A missed reply ended all awaited Rust calls

**Found by** an independent test of the clients.

**Symptom.** Process A awaited an offer. Process B resumed the session and awaited its own. When A got and confirmed its receipt, B's open offer failed with
`OutcomeUnknown`, in 13 of 50 rounds. B's receipt later arrived as an event.

**Cause.** Events go to the connection of the latest request, so B could miss A's receipt. B cannot tell which call a missed event has answered, and gave up
all that were admitted, so that none would hang.

**Fix.** B sends a `QueryCall` for each of them, 1,024 at a time, and repeats it with each `Resume`. A call continues if a query since the last missed event reports it as
`Unanswered`. An answered one ends once the events have arrived that could hold its reply. The same 50 rounds had no failure.

**Tests.** `successors_call_gets_its_reply_after_a_predecessor_has_confirmed_another`, and `call_whose_reply_was_missed_ends_although_its_query_is_lost_and_events_keep_arriving`.
An independent test showed that a first version gave up the calls beyond the oldest 1,024, and those whose replies were still to be resent.
`missed_replies_end_only_their_own_calls_among_thousands` and `queried_call_waits_for_a_saved_reply_behind_many_events` failed with it.
The randomized test of resumes now requires that an admitted and unanswered call of the latest client does not end.

**Cost and limits.** After a missed event, each awaited call takes one request, and one whose reply is lost fails one round trip later. A call still ends with
`OutcomeUnknown` if the other process confirms its reply first; behind a full inbox, only once the application has confirmed events.
A predecessor that keeps polling with 5,000 awaited offers repeats its queries, which about halved its successor's throughput.
