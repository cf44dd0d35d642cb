# A policy's freeze overtook and failed its earlier issue

**Found by** an independent test of the core. It followed from [letting a policy's calls pass its remote redemption](waiting-call-blocks-other-callers.md).

**Symptom.** An issuer that was its own policy pipelined a `redeem` from another partition, an `issue` of those units and `set_frozen`. The
`issue` failed because the ledger was frozen.

**Cause.** The redemption held no lock in the stage in which a freeze waits. Restoring that lock was not enough: an `issue` that had waited in
both stages got a higher id than the freeze, and the woken operations ran in the order of their ids.

**Fix.** The redemption locks the lane that only `set_frozen` and `enable_journal` await, and the woken operations of the policy's stage run
before the calls that are not yet decoded.

**Tests.** `freeze_of_the_policy_follows_its_issue_that_waits_for_a_remote_redemption`.
`policy_can_freeze_before_the_verdict_that_its_remote_redemption_awaits` guards against a deadlock.

**Cost.** A policy's freeze waits for its unfinished redemption for up to 3 s, like any other caller's.
