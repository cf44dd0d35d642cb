# The replies to an event handler's calls filled its session

**Found by** an independent test of [event-handler-deadlock](event-handler-deadlock.md). A loop that awaited a statement of 17 KB for
each of 10,000 waiting deposits stopped for good at deposit 3,878, as in 0.2.0.

**Cause.** Confirmation was only cumulative. Each handled reply lay behind the unhandled deposits, so it stayed saved. No fixed
reserve suffices if the replies are larger than the events.

**Fix.** A client can confirm single replies, and both libraries do so by themselves. The shard deletes them, and reports the gaps to
a client that resumes.

**Tests.** "the replies to an event handler's calls do not fill its session",
`replies_to_the_calls_of_an_event_handler_do_not_fill_its_session`, `single_confirmed_replies_are_skipped_and_counted_once`.

**Cost.** One new request and two new responses in wire version 3, and the HTTP parameter `confirm_replies`. A session's saved events
can have gaps. While handled replies stay behind an unconfirmed event, the TypeScript client makes one more request every 25 ms, or
for every 256 replies.
