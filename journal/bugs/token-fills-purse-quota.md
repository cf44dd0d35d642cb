# A token could use its account's whole `max_purses`

**Found by** an independent test of the ledger.

**Symptom.** Each of its payouts or fees to an unusable destination created a purse, up to the full quota.

**Cause.** A payout did not say that a token had caused it. Neither did the request of a `deposit` to another partition.

**Fix.** Both now do. Beyond half of the quota, such a payout goes to the overflow purse.

**Test.** `payouts_of_a_token_leave_its_owner_half_of_the_purses`.
