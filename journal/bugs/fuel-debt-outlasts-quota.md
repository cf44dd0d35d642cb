# Raising `fuel_per_second` did not unblock an account

**Found by** an independent test of the operator's tools.

**Symptom.** The operator lowered an account's rate for 3 s, and restored it. A minute later the idle account's calls to a ledger were still
refused for `work_rate`. After a lower limit, its contracts stayed paused too.

**Cause.** A limiter stores an account's debt as a time, which it computes from the rate at each turn. A change of the quota left it.

**Fix.** A higher rate cancels the account's debt in both limiters and its used upgrade allowance, and ends the pause of its contracts.

**Tests.** `raised_rate_ends_the_refusals_that_the_lower_one_has_caused`, `raised_rate_ends_the_pause_that_the_lower_one_has_caused`
