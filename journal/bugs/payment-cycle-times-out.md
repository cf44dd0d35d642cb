# Payments in a cycle time out under a policy that reads balances

**Found by** an independent test of the ledger for two purses, and by reading the code for more. Version 0.2.0 has it too.

**Symptom.** Purses pay each other in a cycle, and `approve` awaits `get_balance` of each destination. No payment ends before `policy_timeout_us`.

**Cause.** Each read waits for the verdict on its purse's payment, which awaits the next read.

**Failed fix.** A waiting read followed that chain. If it closed, or left the partition and lasted for half of the timeout, one read overtook its purse's payment.
But the ledger cannot tell whether a verdict awaits a read. In an independent test, a policy that only recorded balances read 100 where 0.2.0 gives 10.
A wrong answer is worse than the timeout, so the fix was undone.

**Tests.** `known_issue_policy_cannot_read_the_destinations_of_payments_in_a_cycle` and
`known_issue_policy_cannot_read_the_destinations_of_a_cycle_of_its_own_payments` are expected to fail.
`reads_of_the_policy_do_not_wait_for_the_payments_of_a_cycle` and `read_of_the_policy_does_not_wait_for_another_callers_slow_verdict` guard the order.

**Closed** by the [native ledger](../native-ledger.md), which lets no caller wait for another's verdict.
