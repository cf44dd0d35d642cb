# A policy's issue overtook its own debits and reads of the treasury

**Found by** random pipelines whose calls all succeed in call order.

**Symptom.** A policy paid from the treasury and then issued. If the treasury did not cover both, the earlier payment failed for lack of
funds. A waiting `get_balance` of the treasury also saw the later `issue`. No units were lost.

**Cause.** A policy's covered `issue` waited for no approval, because `approve` may await it.

**Fix.** The ledger sums the policy's waiting debits of the treasury, and indexes their items. An `issue` that could change one of those, or a waiting read,
now follows them, and the policy's reads of its destination follow the `issue`. The waits that could block a policy of 0.2.0 whose calls all
succeeded end after a tenth of `policy_timeout_us`: behind a read, behind the policy's own payment into the treasury, and that of the destination's reads.

Correcting a waiting read by the amount that had overtaken it was rejected: if the payee returns the units first, the result exceeds the supply.

**Tests.** `issue_of_the_policy_follows_its_transfer_if_the_treasury_does_not_cover_both`,
`issue_of_the_policy_follows_only_its_withdrawal_of_the_same_item_also_through_an_upgrade`,
`debits_and_reads_of_the_treasury_by_the_policy_have_the_results_of_call_order`.
`verdict_can_await_an_issue_that_follows_a_read_or_an_unfunded_debit_of_the_treasury` and
`random_calls_of_the_policy_and_of_others_are_all_answered_after_slow_verdicts` guard against deadlocks.

**Cost.** If the verdict on the policy's own debit of the treasury awaits an `issue`, and the treasury does not cover both, the debit times out
where it lacked funds. A verdict that awaits one of the other calls takes 3 s longer by default. The exported state has three more kinds of call.

## What remains

A slower verdict lets the `issue` overtake in the cases with a time limit.

The policy's read overtakes its waiting payment into that purse, and its payment overtakes its waiting debit. The ledger cannot order these. An `approve` that
reads the destination, or that tops up the source, works in 0.2.0, and sends the same messages as such a pipeline until it is answered.
A time limit would delay each of that policy's own payments. `known_issue_read_of_the_policy_overtakes_its_own_payment` and
`known_issue_payment_of_the_policy_overtakes_its_own_debit` are expected to fail.

One case has no such ambiguity, and no fix has been tried for it: in a partitioned ledger, the policy's `redeem` overtakes its `issue` that lacks
funds and waits only for a transfer in flight. That `issue` then succeeds, where call order would have failed it.
