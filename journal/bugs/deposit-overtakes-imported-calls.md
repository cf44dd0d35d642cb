# After an upgrade from 0.2.0, a deposit overtook its caller's waiting calls

**Found by** an independent test of the operator's tools.

**Symptom.** Reads and an unfunded transfer of a purse waited during `ledger upgrade`. The same session's later `deposit` from another partition ran
first, so the reads were too high and the transfer succeeded. No units were lost.

**Cause.** The code of 0.2.0 recorded no sender, and a new deposit waits only for its sender's calls.

**Fix.** While such calls of its destination wait, a `deposit` or `redeem` from another partition follows all calls of that balance, as in 0.2.0.

**Test.** `new_deposit_follows_the_calls_that_waited_in_the_old_code`.

**Cost.** One index in the heap. The imported calls keep only the order of 0.2.0, in which a payment within the partition, or under a policy, can overtake them.
