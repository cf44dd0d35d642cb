# One slightly late clock can shorten timeouts (open)

**Found by** reading the tolerances of the simulator's and the checker's tests for early expiry.

**How it shows.** Two nodes start while the third is down, and one's clock is up to 0.5 s late. When the third answers, the cluster's time jumps
forward by that much, and offers with a `timeout_us` expire early by as much.

**Cause.** Two clocks that differ by at most 0.5 s count as agreeing, and the earlier is taken.

**Considered, not built.** Taking the later clock would pass absolute deadlines early instead. Waiting for a third clock would stop a cluster that has a
quorum whenever two clocks differ slightly. A fix must measure timeouts on a monotonic time, which changes the escrow's records.

**Test.** `known_issue_third_clock_causes_no_jump_after_a_start_with_one_slightly_late_clock` is expected to fail.
