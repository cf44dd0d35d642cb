# One account's exhaustion attacks slow other accounts (open)

**Found by** the exhaustion tests, once they required three honest swaps during each attack.

**How it shows.** These are sequential swaps of a debug build on a loaded host. With endless upgrades, ledgers, sessions and connections, 50 were paid in 30 s, against
3,600 under the mildest attacks. A [flood of log entries](log-flood-slows-other-workers.md) was worse, and is fixed.

**Cause.** Not profiled. A client's large calls are not paced, and an empty window admits a message of any size.

The smaller [pool](pool-doubles-the-load.md) slows the attacks by contracts, but was not measured with them. The [large calls of clients](large-client-calls-start-at-once.md) remain.

**Test.** That of those large calls is expected to fail. `no_attack_exceeds_the_memory_bound` and `no_attack_fills_a_small_disk`
require three swaps during each attack, so they fail if swaps wait for its end.
