# One `enable_journal` made empty disks nearly full for good (partly open)

**Found by** an independent test of the ledger.

**Symptom.** A journal of 16 million entries in each partition, within the default quota, left a disk of 24 GiB with nothing
to spare. Large accounts could create no more purses or offers, and the operator could not undo it.

**Cause.** A journal's whole size counts as granted space, so that its entries always fit, and nothing releases it.

**Fix.** An account's granted ledger space now ends at its `max_shard_ledger_bytes`, so the operator takes it back by lowering
that quota, and freezes the ledger to keep it from filling.

**What remains.** Until then the call has the same effect. Counting only written entries would let a journal fill a nearly full
disk, unless its ledger refused debits, and a shard does not know the free space of disks that are not nearly full. Reserving in steps
has the same problem: a refused step must drop entries that are promised, or refuse debits while it keeps room for the payouts of all open holds.
An account's stored usage also has one number for its heap growth and its journals. Neither design was built.

**Tests.** `lowered_quota_takes_back_the_disk_space_of_a_journal`. `known_issue_empty_journal_takes_its_whole_size_from_the_disks`
is expected to fail.
