# Wrong clocks shortened an archive, doubled its interval, and changed what a time restored

**Found by** independent tests with wrong clocks (cases `clock_step_shortens_archive`, `clock_step_doubles_archive_interval` and `archive_stop_with_wrong_clock`).

| Symptom | Cause | Fix |
|---|---|---|
| A forward step deleted times within the retention. Afterwards, objects were kept up to 120 times too long. | The retention and the age of a base took cut numbers for seconds. | It adds up the segments' durations, each at most that of its two predecessors. |
| A restore had two intervals of later turns. | A number that was ahead increased once in two intervals, so that the time would catch up. | It increases in each interval. Nothing needs it to equal the time any more. |
| A time within a stop or a period of wrong clocks restored the state at the clocks' jump. | The cut of the jump seemed to cover all times up to its own. | A jump that a later cut takes back covers no earlier time. Nor does the repair of clocks that were behind when a stop ended. |
| An archive that ended while the clocks were behind refused all later times. | The search took the last period for the correct one. | It takes the earlier period if the last one has not reached the time. |

**Cost.** Each pass of the retention lists shard 1's segments: about 100 requests for each day of retention at an interval of 1 s.

**Limit.** A time that the cluster's clock has shown twice restores its later occurrence, which has every turn of both.

**Tests.** `step_of_the_clocks_of_any_size_shortens_no_retention`, `retention_counts_seconds_while_the_cut_numbers_are_ahead`, `follows_the_time_and_keeps_increasing_after_a_clock_was_ahead`,
`refuses_a_time_that_clocks_which_were_ahead_have_skipped`, `refuses_a_time_of_a_stop_that_has_ended_while_the_clocks_were_behind`.
