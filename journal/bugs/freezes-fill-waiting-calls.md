# A mint's waiting freezes got all other accounts' calls refused

**Found by** reading the code. The [order of freezes at the limit](freeze-overtakes-unfreeze-at-limit.md) had introduced it.

**Symptom.** While a partition was unavailable, about 200 padded calls of `set_frozen` filled the first partition's capacity for waiting calls.
Another account's `get_balance` then failed with "its limit of 0 waiting calls".

**Cause.** A change of the whole ledger that followed a waiting one needed no allowance, up to the whole capacity.

**Fix.** The exemption ends once all waiting changes weigh a 64th of the capacity. Further ones count against their account's allowance.

**Test.** `waiting_freezes_do_not_get_the_calls_of_other_accounts_refused`.

**Cost.** None. The weight of the waiting changes is derived at an import, so no format changed.
