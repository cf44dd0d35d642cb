# `with_timeout` returned `QuotaExceeded` after it had sent its call

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** At `max_timers`, a transfer with a timeout returned `QuotaExceeded`, which promises no effect, and paid.

**Cause.** `with_timeout` started its future before it set its timer. Similarly, a promise that no task had polled yet returned `TurnFailed` if the
*caller's* turn for the reply failed.

**Fix.** Both errors are `Application`, which does not promise that the call had no effect.

A first fix set the timer before the future started. An independent test found that a ready future then cost 4,400 syscall fuel, so a loop over 3,000 queued items
failed its turn. It also still returned `QuotaExceeded` for a borrowed promise.

**Tests.** `refused_timeout_does_not_report_a_sent_call_as_without_effect`, `timeout_of_a_ready_future_sets_no_timer`,
`failed_reply_turn_is_not_reported_as_a_failure_of_the_callee`. `sleep_finishes_before_a_timeout_with_the_same_deadline` guards the order of timers.

**Cost.** At `max_timers` the call is sent and its result is discarded, as in 0.2.0. Contracts must be rebuilt.
