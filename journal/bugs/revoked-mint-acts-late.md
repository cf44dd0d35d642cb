# A revoked mint unfroze a purse, and its calls got two replies

**Found by** independent tests of accounts and of recorded histories (cases `revoked_mint_unfreezes_purse` and `revoked_mint_answers_twice`).

**Symptom.** A `set_purse_frozen` that had waited for its purse's shard took effect after `revoke_mint` was answered. And such a call or an unkeyed `seize` through a revoked mint could get `Retired` twice.

**Cause.** The home checked the mint before the call waited, and the purse's shard had only a copy of the epoch, which older settings could even set back. Both that shard and the entry answered an error.

**Fix.** When its turn has come, the step asks the home again, while the purse's debits and reads wait. So it takes effect at that check, as a seizure does at its credit. A shard keeps the highest
epoch that it has seen. Only the entry answers the error of a call that needs the home's check.

**Cost.** One more round trip for `set_purse_frozen`, from format version 5 on. If the home fails just then, that purse waits for it.

**Test.** `mint_has_no_effect_after_its_revocation_and_answers_each_call_once`.
