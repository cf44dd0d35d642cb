# One slightly late clock shortened timeouts

**Found by** reading the tolerances of the simulator's and the checker's tests for early expiry.

**How it showed.** Two nodes start while the third is down, and one's clock is up to 0.5 s late. When the third answers, the cluster's time jumps
forward by that much, and offers with a `timeout_us` expired early by as much.

**Cause.** Two clocks that differ by at most 0.5 s count as agreeing, and the earlier is taken. The later one would pass absolute deadlines early.

**Fix.** While a worker has read only two clocks, an offer's timeout starts at the later one. Its deadline is still compared with the earlier.

**Test.** `third_clock_ends_no_offer_early_after_a_start_with_one_slightly_late_clock` failed before. The simulator's check for early expiry no
longer tolerates a clock's lag.

**Cost.** Meanwhile an offer can end late by the difference of the two clocks.

**What remains.** The jump still shortens a duration that a contract measures itself, such as a `sleep` or a ledger's `policy_timeout_us`. A contract
reads one time, and both compares it with deadlines and adds durations to it, so either clock breaks one of those uses. Waiting for a third clock would
stop a cluster that has a quorum whenever two clocks differ slightly, and a slower correction would shorten the longer timers instead.
`known_issue_third_clock_causes_no_jump_after_a_start_with_one_slightly_late_clock` is expected to fail.

**Closed.** A correction of up to 0.5 s is slewed at 0.1%. A worker also adopts the time of a peer that is still slewing, or a shard that moves to it would see the step. Deadlines can thus be
0.5 s late for 500 s. `third_clock_causes_no_jump_after_a_start_with_one_slightly_late_clock` and `starting_or_running_worker_adopts_the_time_of_a_peer_that_is_slewing` test it.
