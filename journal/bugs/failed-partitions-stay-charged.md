# Partitions that did not start stayed in `max_vats`

**Found by** a review of the creation of partitioned ledgers.

**Symptom.** After a loss of state, all partitions of a ledger with a [recurring id](recurring-id-replaces-partition.md) are refused. Of five reserved vats,
three stayed charged to the account.

**Cause.** The first failure released its own vat and that of the first partition, and ended the task. The later failures found no task.

**Fix.** The first failure answers the caller, and the task waits for the other answers. Each failure releases its vat. A partition that has started exists, and stays charged.

**Test.** `partitions_that_do_not_start_count_as_no_vats` failed before.
