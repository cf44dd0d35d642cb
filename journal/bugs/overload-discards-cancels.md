# An overload discards cancels

**Found by** a study of the collapse in `burst_outlasts_its_end`, which counted up to 27 discarded urgent commands per second.

**Symptom.** A cancel was not answered while its account's other calls were being refused.

**Cause.** Each refusal for overload used the account's budget for session requests, which covers 25,000 per second. Without a budget, the shard discarded every command of the account, also urgent ones of
other sessions. A full request queue dropped urgent calls like any others.

**Fix.** Refusals for overload use no budget, since the fair queue already limits them like admitted calls. An urgent call has half as much budget again, and twice the account's share of the queue.
It still does not pass the earlier calls of its own session.

**Tests.** `cancel_is_answered_at_once_behind_calls_that_overload_refuses`, `cancel_passes_when_invalid_commands_have_used_up_the_budget_of_its_account` and `full_queue_still_takes_an_urgent_request`.
