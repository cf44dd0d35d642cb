# `with_timeout` returned `QuotaExceeded` after it had sent its call

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** At `max_timers`, a transfer with a timeout returned `QuotaExceeded`, which promises no effect, and paid.

**Cause.** `with_timeout` started its future before it set its timer. Similarly, a promise that no task had polled yet returned `TurnFailed` if the
*caller's* turn for the reply failed.

**Fix.** The timer is set first. If it is refused and the future owns a call that was already sent, the error is `Application`. So is that of a failed reply turn.

**Tests.** `refused_timeout_reports_no_effect_only_if_nothing_was_sent`, `failed_reply_turn_is_not_reported_as_a_failure_of_the_callee`.
`sleep_finishes_before_a_timeout_with_the_same_deadline` guards the order of timers.

**Cost.** A future that is ready at once needs a timer too. Such a future, or one whose first poll sets a timer, costs 4,400 more syscall fuel. Contracts must be rebuilt.
