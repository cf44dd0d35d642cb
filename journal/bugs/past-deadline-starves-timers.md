# A loop of `sleep_until(0)` starves its contract's other timers

**Found** by reading the code, and reproduced in a test. 0.2.0 has it too.

**Symptom.** While a contract sets a timer with a fixed, past deadline in each timer turn, none of its other timers fires, and so no timeout.

**Cause.** The earliest deadline always runs next.

**Two fixes were built, and undone.** Independent tests of the kernel showed that each broke the order of deadlines, on which contracts of 0.2.0 rely:

| Fix | Regression |
|---|---|
| A timer whose deadline does not advance waits for those that are due. | After an outage, a closing timer ran before 9 of 10 earlier ticks. |
| It waits only once such timers have overtaken others for 1 s. | In a schedule that started in the past, a closing timer ran after 620 of 3,650 earlier timers, and the deferred ones filled `max_timers`. |

The kernel cannot tell an endless loop from a long, finite chain, whose order it must keep. Raising a past deadline to the current time in the SDK would reorder
periodic timers that catch up, and would cover neither `set_timer` nor deployed code.

**Fix.** A deadline that has passed counts as now. The kernel stores that time beside the deadline, which still identifies the timer and breaks ties.
This accepts the first regression above: a periodic timer that catches up after an outage no longer precedes an overdue closing timer. Unlike the undone
fixes, the rule does not depend on how long a chain has run. Ledgers keep the order of deadlines.

**Tests.** `timer_that_is_set_again_in_the_past_starves_no_other_timer`, `passed_deadline_counts_as_the_time_at_which_it_is_set` and
`timers_that_are_set_in_the_past_keep_their_order_and_can_be_cancelled`.
