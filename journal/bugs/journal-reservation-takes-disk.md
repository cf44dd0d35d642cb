# One `enable_journal` made empty disks nearly full for good

**Found by** an independent test of the ledger.

**Symptom.** A journal of 16 million entries in each partition, within the default quota, left a disk of 24 GiB with nothing
to spare. Large accounts could create no more purses or offers, and the operator could not undo it.

**Cause.** A journal's whole size counts as granted space, so that its entries always fit, and nothing releases it.

**First fix.** The granted space ended at `max_shard_ledger_bytes`, so the operator could take it back by lowering that quota. Until then the call had the same effect.

**Fix.** A journal still counts in full towards its issuer's quota, but takes [disk space](../disk-pool.md) in steps of 512 entries. No entry is refused. Once the issuer has reached its
allowance, the journal's shard stops the shards that send entries, and they refuse the ledger's debits. What can follow is the payouts of the open holds.

**Tests.** `empty_journal_takes_no_space_from_the_disks`, `journal_without_disk_space_refuses_debits_until_it_has_some`.
