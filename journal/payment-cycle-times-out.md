# Payments in a cycle timed out under a policy that reads balances (partly open)

**Found by** an independent test of the ledger for two purses, and by reading the code for more. Version 0.2.0 has it too.

**Symptom.** Purses paid each other in a cycle, and `approve` awaited `get_balance` of each destination. No payment ended before `policy_timeout_us`.

**Cause.** Each read waited for the verdict on its purse's payment, which awaited the next read.

**Fix.** A waiting read of the policy follows that chain for up to 16 purses. If it closes, the read behind the newest payment of another caller runs.
A partition cannot follow a payment to another one, so it assumes a cycle after half of the timeout, as for a longer chain.
Letting every such read overtake was rejected, because a policy of 0.2.0 can rely on seeing the earlier debits.

**Tests.** `policy_can_read_the_destinations_of_payments_in_a_cycle`, `policy_can_read_the_destinations_of_a_cycle_that_is_long_or_spans_partitions`.
`read_of_the_policy_waits_for_a_slow_verdict_outside_a_cycle` guards the order.

**Cost.** That read does not see the payment that it overtakes, also if the assumed cycle was only a slow verdict.

**What remains.** A read never overtakes the policy's own debit, which would be a wrong answer to a pipeline.
`known_issue_policy_cannot_read_the_destinations_of_a_cycle_of_its_own_payments` is expected to fail.
