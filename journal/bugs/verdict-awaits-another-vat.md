# A verdict that awaits another vat's read times out

**Found by** reading the changes since 0.2.0, which does not have it. The [order of one caller's calls](partition-reorders-calls.md) introduced it.

**Symptom.** In an ordinary ledger, a caller pipelines a transfer and a read or debit of its destination. The policy asks another vat, which reads
that destination. The transfer fails after `policy_timeout_us`.

**Cause.** The caller's second call waits for its payment, and all other callers of the purse wait for that call. Only partitions, and the policy's own vat,
[can overtake it](waiting-call-blocks-other-callers.md).

**Failed fix.** Such a call left the purse's shared order after a tenth of `policy_timeout_us`. In an independent test, a verdict of 5 s then let another
caller's later debit take the funds, against the order that 0.2.0 promises. The delays also added up along a chain of payments, and their timers were never cancelled.
The fix was undone. A variant in which only reads and covered debits overtake was dropped, because a read then misses an earlier debit.

**No rule of the ledger can fix it**, with or without timers. Take a purse with 10 units. Its caller pipelines a payment of 5 into it and a debit of 12,
and another vat then reads it.

1. The debit follows its caller's payment. Otherwise it lacks funds, which is the wrong answer of 0.2.0.
2. The read follows the debit, because 0.2.0 promises call order to all callers of a purse. That order is visible while the debit waits: the policy has
   its request, and the ledger answers the caller's later calls, such as `get_id`.
3. The read must therefore answer 3 if the payment is approved, and 10 if it is vetoed.

The ledger gets the same messages whether the verdict awaits that read or is only slow. A rule that answers the read before the verdict does so in both
cases, and either answer is wrong for one verdict. A rule that does not has this timeout. Letting only a waiting read be overtaken fails likewise:
that read answers 15, and the later one 10, with no debit between them. The test of this issue expects such answers, so it can pass only under a weaker order.

A policy avoids the cycle by reading the purse from its own vat, whose calls are exempt from that order. The changelog has this step.

**Tests.** `read_behind_another_callers_pipeline_depends_on_the_verdict` runs that example.
`known_issue_verdict_of_an_ordinary_ledger_cannot_await_another_vats_read_behind_a_pipeline` is expected to fail.
`slow_verdict_keeps_the_order_of_two_callers_debits` and `read_that_has_waited_for_its_callers_payment_leaves_no_timer` guard against those regressions.

**Closed** by the [native ledger](../native-ledger.md), which lets no caller wait for another's verdict.
