# `ledger upgrade` always failed once a ledger had lost a partition

**Found by** reading the code, and reproduced on a cluster.

**Symptom.** Each run failed with `VatDeleted` and asked for another, even if the remaining partitions were current.

**Cause.** The command required a description of every partition, and the upgrade of a whole ledger stops at a missing one.

**Fix.** The command upgrades the remaining partitions of such a ledger one by one.

**Test.** `upgrade_reaches_the_remaining_partitions_of_a_ledger` failed before.
