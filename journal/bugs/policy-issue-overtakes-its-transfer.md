# A policy's issue overtakes its own debits and reads of the treasury

**Found by** random pipelines whose calls all succeed in call order.

**Symptom.** A policy pays from the treasury and then issues. If the treasury does not cover both, the earlier payment fails for lack of
funds. A waiting `get_balance` of the treasury also sees the later `issue`. No units are lost.

**Cause.** As in 0.2.0, a policy's covered `issue` waits for no approval, because `approve` may await it. The ledger cannot tell whether it does.

**Failed fix.** The ledger summed the policy's waiting debits of the treasury. An `issue` that could change one followed it, and one that could change a
read waited for up to a tenth of `policy_timeout_us`. An independent test found three regressions, and the fix was undone:

- `approve` awaited an `issue` for another caller's payment, behind which the policy had an unfunded debit. That payment, which succeeds in 0.2.0, timed out.
- Issues keep their order, so each delayed one delayed the next. After one read, every payment took 3 s for as long as traffic lasted.
- An `issue` whose delay ended during a transfer to another partition waited without a limit. Its payment timed out, and the `issue` then ran.

A wait without a limit can block a verdict, and one with a limit still reorders behind a slow verdict. Correcting a waiting read by the amount that
had overtaken it was rejected too: if the payee returns the units first, the result exceeds the supply.

**Tests.** `known_issue_issue_of_the_policy_overtakes_its_transfer_from_the_treasury` is expected to fail.
`covered_issue_of_the_policy_waits_for_none_of_its_calls_behind_another_callers_payment` guards against those waits.

## Related cases

The policy's read overtakes its waiting payment into that purse, and its payment overtakes its waiting debit. The ledger cannot order these. An `approve` that
reads the destination, or that tops up the source, works in 0.2.0, and sends the same messages as such a pipeline until it is answered.
A time limit would delay each of that policy's own payments. `known_issue_read_of_the_policy_overtakes_its_own_payment` and
`known_issue_payment_of_the_policy_overtakes_its_own_debit` are expected to fail.

One case has no such ambiguity, and no fix has been tried for it: in a partitioned ledger, the policy's `redeem` overtakes its `issue` that lacks
funds and waits only for a transfer in flight. That `issue` then succeeds, where call order would have failed it.

**Closed** by the [native ledger](../native-ledger.md), which treats the policy as an ordinary caller.
