# A token could use its account's whole `max_shard_ledger_bytes`

**Found by** an independent test of the ledger.

**Symptom.** Its keyed transfers made the owner's calls fail.

**Cause.** Only the ledger halved quotas for tokens, and the kernel enforces this one.

**Fix.** The kernel halves it too.

**Test.** `token_leaves_its_owner_half_of_the_ledger_bytes`.
