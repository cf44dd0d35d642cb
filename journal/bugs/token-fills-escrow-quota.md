# A token could use its account's whole quota in an escrow

**Found by** an independent test of the ledger.

**Symptom.** Its offers with large `data` got the owner's offers declined.

**Cause.** The escrow weighs offers differently from the ledger, and did not know that a token had made one.

**Fix.** `add` says so, and the escrow halves the quota.

**Test.** `token_leaves_its_owner_half_of_the_quota_in_an_escrow`.
