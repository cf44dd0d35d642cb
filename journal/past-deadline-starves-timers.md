# A loop of `sleep_until(0)` starved its contract's other timers

**Found** by reading the code, and reproduced in a test.

**Symptom.** While a contract set a timer with a fixed, past deadline in each timer turn, none of its other timers fired, and so no timeout.

**Cause.** The earliest deadline always ran next.

**Fix.** A contract's new timer whose deadline is not after that of the last timer waits for those that are due when it is set. Timers that are
set meanwhile and are due too wait with it, so they keep their order. A periodic timer that catches up after an outage advances its deadline, and is not affected.

**Considered.** Raising a past deadline to the current time in the SDK would reorder such periodic timers, and would cover neither `set_timer` nor deployed code.

**Tests.** `timer_that_is_set_again_in_the_past_starves_no_other_timer`, `timers_that_are_set_in_the_past_keep_their_order_and_can_be_cancelled`.

**Cost.** 48 bytes per resident vat with timers. Nothing more is stored, so a reloaded vat starts with its earliest deadline.
