# A full session admitted a handler's call, but not its reply

**Found by** an independent test of [event-handler-deadlock](event-handler-deadlock.md). After one-way calls had filled a session,
the handler of the first never got a reply of 1,000 bytes.

**Cause.** Only commands had the reserve. The stop of the account's flow to the session also held every reply of over 512 bytes.

**Fix.** A stop tells its senders whether replies may pass, which they may while the session admits commands.

**Test.** `large_reply_passes_the_stop_of_a_session_that_calls_have_filled`. **Cost:** one more field in a stop, in wire version 3.

## Three more ways to the same hang

| Cause | Fix | Test |
|---|---|---|
| The handler called the sender of its events. The reply followed that sender's stopped calls. | A queue saves the position of its last reply to a session. The calls before it pass the stop too, in order. | `reply_releases_the_stopped_calls_of_its_sender` |
| Accepted calls are saved beyond the limit, and had used up the reserve. | The reserve counts from the size after the newest such call, and falls as events are confirmed. | `handler_is_answered_after_accepted_calls_have_exceeded_the_reserve` |
| The reserve required a confirmed event, but the call was event 1. | Such a session needs none. | `handler_of_the_first_event_can_make_a_call` |

**Cost.** A session's and a queue's record have new last fields. A contract that a full session calls can add its whole queue to that session,
up to the account's quota and its margin.

**Open.** Large replies, and those behind calls, wait while the account's events exceed `max_session_event_bytes` by an eighth and by 4 MiB:
`known_issue_handler_is_answered_far_beyond_the_event_quota`. The order requires saving the earlier calls, so only an unbounded disk would
avoid it. A raised quota ends the wait (`raised_quota_releases_a_reply_that_has_waited_through_a_failover`).

## Closed by [stops that hold no message](../stops.md)

Accepted messages now pass every stop. The expected failure above is now the passing test `handler_is_answered_far_beyond_the_event_quota`.
