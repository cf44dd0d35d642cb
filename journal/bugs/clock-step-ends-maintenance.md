# Clocks that were briefly behind ended a maintenance

**Found by** an independent fault test (case `clock_step_ends_maintenance`). No release has the bug.

**How it showed.** The clocks were 2 h behind for 6 s. A maintenance of 1 h ended at their correction.

**Cause.** The end of a maintenance moved back with a backward step of the cluster time, but not forward with the correction.

**Fix.** The control leader compares the cluster time with its monotonic time, and moves the ends with each step of at least 1 s, in either
direction. A forward step that falls between two leaderships cannot be told from elapsed time, and still shortens a maintenance.

**Test.** `maintenance_keeps_its_duration_when_a_clock_step_is_corrected`.
