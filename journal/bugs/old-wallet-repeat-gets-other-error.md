# The repeat of a successful payment got another name's failure

**Found by** an independent test of the fixes of wallets (case `old_wallet_repeat_gets_other_error`). No release has it.

**Symptom.** Under 0.4.0, a keyed transfer exceeded the limit of one name of a purse, and succeeded through another. After a `replace`, its repeat got "insufficient funds".

**Cause.** The [adopted scopes](old-wallet-with-two-limits-pays-twice.md) were searched in order, and the first record won.

**Fix.** A stored failure counts only if no other scope has the key.

**Test.** `repeat_after_a_replacement_gets_the_success_of_one_name_and_not_the_failure_of_another` failed before.
