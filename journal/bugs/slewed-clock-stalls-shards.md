# A slewed clock made running nodes rejoin

**Found by** an independent test of the assumptions about the operating system.

**How it showed.** A time service corrected one clock by slewing it by 3.5 s. Later another node died, and the link between the two
others was reset. They took that for a resumed snapshot and rejoined, which needed the dead node, so no shard served.

**Cause.** Fencing allows monotonic clocks to differ in rate by 0.1%, but `Instant` is `CLOCK_MONOTONIC`, which chrony slews by up to
8.3%. The bound on a peer's clock offset was also never raised, even while a working link showed the new offset.

**Fix.** The process reads `CLOCK_MONOTONIC_RAW`. Other causes of lost time, such as a short suspension that the link survives, are
covered by the rounds: a peer starts a round only after its previous one has arrived, which gives a lower bound of the offset that no
delay raises. If that exceeds the upper bound, the offset is measured again.

**Tests.** `time_that_a_clock_loses_on_a_working_link_is_not_held_against_the_next_link` failed before.
`delays_of_a_slow_link_excuse_no_lost_time` guards the detection of snapshots. No test covers the choice of the system clock, because
slewing it needs privileges.

**Cost.** Timeouts follow the uncorrected rate of the machine's oscillator.
