# `statement --since` assumed sorted times

**Found by:** reading the code.

**Symptom:** After `cluster reset-time`, entries from before the period could be printed.

**Cause:** The end of the period was found by binary search, but a reset leaves older entries with later times.

**Fix:** The period ends at the first entry that precedes it.

**Test:** `entries_from_before_a_reset_of_the_time_do_not_extend_the_period`.
