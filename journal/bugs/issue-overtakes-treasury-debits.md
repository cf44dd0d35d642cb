# Under a policy, `issue` overtook earlier debits of the treasury

**Found by** an independent test of the ledger.

**Symptom.** A pipelined transfer from the treasury failed for lack of funds, and the later `issue` succeeded.

**Cause.** An ordinary ledger issued at once, outside the treasury's queue.

**Fix.** `issue` is queued like `redeem`, with its metadata.

**Test.** `issue_follows_the_earlier_debits_of_the_treasury_under_a_policy`.

**Cost.** An issue waits for the approval of earlier operations of the treasury.
