# A token's delayed calls could use its account's whole `max_shard_ledger_bytes`

**Found by** checking whether the turn of a policy's answer, which has no heap limit, can grow a ledger without bound. It cannot, because an account
at its quota gets no operation admitted.

**Symptom.** In a ledger with a policy or with partitions, a token for one purse could withdraw, or move items, until its account had no ledger bytes left. The owner's
own purses and offers were then refused.

**Cause.** The kernel applies a token's half only to the turn that receives the token's call. These operations grow the heap in a later turn: that of the approval, of the
destination's partition, or of the queue.

**Fix.** The ledger checks the token's half itself, before such a turn creates a purse, and before an operation with items waits. Payouts are not checked.

**Test.** `purses_that_a_policy_or_a_partition_delays_leave_the_owner_half_of_the_ledger_bytes` and `items_that_a_policy_delays_leave_the_owner_a_quarter_of_the_ledger_bytes`
failed before.

**Cost.** Beyond its half, a token's delayed operation of these kinds is refused even if the heap has room for it, as its owner's is at the whole quota.
