# A verdict that awaited another vat's read timed out

**Found by** reading the changes since 0.2.0. The [order of one caller's calls](partition-reorders-calls.md) had introduced it.

**Symptom.** In an ordinary ledger, a caller pipelined a transfer and a `get_balance` of its destination. The policy asked another vat, which read
that destination. The transfer failed after `policy_timeout_us`.

**Cause.** The caller's read waited for its payment, and all other callers of the purse waited for that read. Only partitions, and the policy's own vat,
[could overtake it](waiting-call-blocks-other-callers.md).

**Fix.** In an ordinary ledger, such a call leaves the purse's shared order after a tenth of `policy_timeout_us`, and its caller's later calls leave with it.
Leaving at once, as in a partition, would reorder different callers' calls also under a policy that awaits nothing.

**Test.** `other_vat_can_read_a_purse_whose_calls_wait_for_the_verdict_on_a_payment_into_it`.

**Cost.** That transfer takes 3 s by default, which it did not in 0.2.0. After a verdict has taken as long, another caller's later call of the purse can run first.
Each such call sets a timer.
