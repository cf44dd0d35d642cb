# After an outage, a closing timer preceded earlier periodic ticks

**Found** by reading [the fix that caused it](past-deadline-starves-timers.md).

**Symptom.** It ran after 1 of 10 ticks with earlier deadlines.

**Cause.** A deadline that had passed counted as now, also that of a periodic timer's next missed period.

**Fix.** A timer's turn can set a later deadline that keeps its position, if that had already passed when the current run of overdue timers began. A first
version stopped there, and a chain with a period of 1 µs then delayed the other timers for 500,000 turns. So the exception also ends once the run is
twice as late as at its start. A chain that began in the past counts as now, like before.

**Test.** `periodic_timer_catches_up_before_a_later_one_after_an_outage`, `chain_of_passed_deadlines_that_falls_behind_starves_no_other_timer`.
