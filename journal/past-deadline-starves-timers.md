# A loop of `sleep_until(0)` starved its contract's other timers

**Found** by reading the code, and reproduced in a test.

**Symptom.** While a contract set a timer with a fixed, past deadline in each timer turn, none of its other timers fired, and so no timeout.

**Cause.** The earliest deadline always ran next.

**Fix.** Once timers that are set in the past have overtaken other due timers for 1 s, in which no later deadline was reached, the next of them waits for
those that are due. A timer whose deadline is after that of the last one, like a periodic timer that catches up after an outage, never waits.

**A regression of the first fix,** found by an independent test of the kernel. That fix deferred the first such timer, and all due ones that were set meanwhile.
One timer with a repeated deadline thus made a closing timer run before 9 of 10 earlier ticks.

**Considered.** Raising a past deadline to the current time in the SDK would reorder such periodic timers, and would cover neither `set_timer` nor deployed code.

**Tests.** `timer_that_is_set_again_in_the_past_starves_no_other_timer`, `timers_that_are_set_in_the_past_keep_their_order_and_can_be_cancelled`,
`short_chain_of_timers_in_the_past_runs_before_later_deadlines`, `loops_of_timers_in_the_past_starve_neither_each_other_nor_a_later_deadline`.

**Cost.** Such a loop delays other timers by about 1 s. 72 bytes per resident vat with timers. Nothing more is stored, so a reloaded vat starts with its earliest deadline.
