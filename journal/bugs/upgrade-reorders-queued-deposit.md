# The upgrade from 0.2.0 reordered a waiting deposit

**Found by** an independent test of the ledger.

**Symptom.** A `deposit` that waited in its partition during the upgrade ran before the purse's earlier `get_balance`. A new deposit
could also end the wait for one that the old code had started.

**Cause.** The new code orders a deposit by its caller, which the old state does not have. The notice that ends an old deposit names only the purse.

**Fix.** An imported deposit is ordered with all calls that need its destination's balance. A new one waits until the purse's old ones have ended.

**Tests.** `deposit_that_waited_in_the_old_code_keeps_its_position`, `new_deposit_does_not_end_the_wait_for_one_of_the_old_code`.
