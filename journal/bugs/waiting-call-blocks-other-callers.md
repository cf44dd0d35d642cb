# A call that waited for one purse blocked the other callers of another

**Found by** an independent test of the ledger. The [order of one caller's calls](partition-reorders-calls.md) had introduced it.

**Symptom.** A shop's deposit from an unavailable partition waited. Each customer whom the shop then charged, or whose balance it
read, could not use their own purse. Likewise, a policy that read a transfer's destination timed out if the caller had pipelined a read of it.

**Cause.** A call that waited only for its own caller was also in the lane that all callers of its balance share.

**Fix.** In a partition, a call joins that lane only once it waits for nothing outside it. In any ledger, the policy's calls overtake
an operation that waits for anything but its own approval, as deposits between two partitions already did. A ledger cannot tell the policy's
pipelined call from one that `approve` awaits, and further tests found deadlocks with a full order and wrong errors with none. The
policy's debit therefore follows its own payments only if it lacks funds, and its covered `issue` runs at once, as in 0.2.0.

**Tests.** `call_that_waits_for_another_purse_delays_no_other_caller_of_its_own`, `policy_can_read_a_purse_whose_calls_wait_for_its_verdict`,
`issuer_that_is_the_policy_keeps_the_order_of_its_payments`, `purses_that_the_policy_deposits_from_each_other_do_not_deadlock`,
`remote_redemption_of_the_policy_delays_none_of_its_covered_calls`, `random_calls_of_several_callers_are_all_answered_after_an_outage`.

**Cost.** In a partitioned ledger, another caller's later call of a purse can overtake such a call.

**What remains.** The policy's own calls are only partly ordered, as in 0.2.0. `known_issue_read_of_the_policy_overtakes_its_own_payment`
is expected to fail.

**Closed** by the [native ledger](../native-ledger.md), which treats the policy as an ordinary caller. Test: `read_of_the_policy_follows_its_own_payment`.
