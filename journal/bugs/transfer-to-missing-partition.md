# A transfer to a partition that does not exist destroyed its units

**Found by** an independent test of the kernel, through a partition that had not started yet.

**Symptom.** The transfer failed with `VatDeleted`, but its debit stayed, and the purse's `get_balance` waited for ever.

**Cause.** The kernel refused the ledger's `receive`, which carries the units, like any other call.

**Fix.** The kernel answers a refused `receive` with the `reverse` that the partition would have sent. Partitions now start before
the ledger can be called, so only a shard's loss of committed state still leads there.

**Test.** `transfer_to_a_partition_that_does_not_exist_returns`.
