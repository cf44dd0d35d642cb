# A transfer into a partition that had not started destroyed its units

**Found** by an independent test of the kernel.

**Symptom.** `recover_mint` with a predicted id returned the mint before `create_ledger` had answered. A withdrawal into the
second partition failed and stayed debited: the audit counted 900 of 1,000 units.

**Cause.** All partitions started at once, and the first could be called by its id. Its transfer overtook the second
partition's start, and was refused there.

**Fix.** The first partition, which has the supply and is the only one that an id can name, starts once all others have. The
units of a transfer that version 0.2.0 refused in this way are not restored, because no record of that message remains.

**Test.** `mint_is_unreachable_until_every_partition_has_started`.

**Cost.** Creating a partitioned ledger waits for one more `Start` turn in sequence. A pending call has a new stored variant.
