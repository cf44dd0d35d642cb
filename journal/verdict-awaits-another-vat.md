# A verdict that awaits another vat's read times out (open)

**Found by** reading the changes since 0.2.0, which does not have it. The [order of one caller's calls](partition-reorders-calls.md) introduced it.

**Symptom.** In an ordinary ledger, a caller pipelines a transfer and a read or debit of its destination. The policy asks another vat, which reads
that destination. The transfer fails after `policy_timeout_us`.

**Cause.** The caller's second call waits for its payment, and all other callers of the purse wait for that call. Only partitions, and the policy's own vat,
[can overtake it](waiting-call-blocks-other-callers.md).

**Failed fix.** Such a call left the purse's shared order after a tenth of `policy_timeout_us`. In an independent test, a verdict of 5 s then let another
caller's later debit take the funds, against the order that 0.2.0 promises. The delays also added up along a chain of payments, and their timers were never cancelled.
The fix was undone. A variant in which only reads and covered debits overtake was dropped, because a read then misses an earlier debit.

**Tests.** `known_issue_verdict_of_an_ordinary_ledger_cannot_await_another_vats_read_behind_a_pipeline` is expected to fail.
`slow_verdict_keeps_the_order_of_two_callers_debits` and `read_that_has_waited_for_its_callers_payment_leaves_no_timer` guard against those regressions.
