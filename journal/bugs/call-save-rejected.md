# Commands reported "no effect" after a step that had one

**Found by:** an independent test of the clients.

**Symptom:** `kenvat call treasury withdraw 10 --save p` withdrew the units, printed `rejected with no effect` because
another command had taken the name, and lost the new purse's reference. `deploy`, `vat delete`, `vat suspend --account`,
`account quotas` and `ledger revoke-mint` had the same mistake.

**Cause:** The error of a later call was returned as that of the whole command.

**Fix:** `describe_partial_failure` states the earlier effect in place of that claim. `call` prints the result first,
and saves a reference whose name was taken meanwhile under a unique name. `deploy` saves both of its names or neither.
Follow-up calls are repeated while they are overloaded.

**Test:** `refusal_of_a_later_step_reports_the_effect_of_the_earlier_ones` and
`concurrent_calls_with_one_name_keep_every_result`.
