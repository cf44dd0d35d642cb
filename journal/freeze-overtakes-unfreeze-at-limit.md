# At the limit of waiting calls, a freeze overtook its caller's unfreeze

**Found by** reading the code, and by an independent test of the ledger.

**Symptom.** While a partition was unavailable, `set_frozen(false)` waited, and the account then filled its allowance of waiting calls.
The same caller's `set_frozen(true)` succeeded, but the ledger ended up unfrozen.

**Cause.** An urgent call that finds no room runs at once, so that it is never refused. The earlier one ran later.

**Fix.** A change of the whole ledger that follows a waiting one of its caller waits too, in an overdraft of the allowance. Cancels still run at
once, because no earlier call can undo one.

**Test.** `freeze_at_the_limit_of_waiting_calls_follows_its_callers_unfreeze`.

**Cost.** Such a call gets `QuotaExceeded` once the overdraft, a weight of 16,384, is used, or all accounts have filled three quarters of the capacity.
