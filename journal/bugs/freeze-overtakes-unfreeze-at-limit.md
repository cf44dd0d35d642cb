# At the limit of waiting calls, a freeze overtook its caller's unfreeze

**Found by** reading the code, and by an independent test of the ledger.

**Symptom.** While a partition was unavailable, `set_frozen(false)` waited, and the account then filled its allowance of waiting calls.
The same caller's `set_frozen(true)` succeeded, but the ledger ended up unfrozen.

**Cause.** An urgent call that finds no room runs at once, so that it is never refused. The earlier one ran later.

**Fix.** A change of the whole ledger that follows a waiting one of its caller waits too, outside the allowance, which an independent test showed that other accounts can shrink. Cancels still run at
once, because no earlier call can undo one.

**Test.** `freeze_at_the_limit_of_waiting_calls_follows_its_callers_unfreeze`, `waiting_calls_of_other_accounts_do_not_get_a_freeze_refused`.

**Cost.** Such a call needs its account's allowance, and can get `QuotaExceeded`, once the [waiting changes weigh 16,384](freezes-fill-waiting-calls.md).
