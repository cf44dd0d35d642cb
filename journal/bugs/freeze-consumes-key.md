# A freeze consumed the key of a waiting operation

**Found by** an independent test of the ledger.

**Symptom.** Every repeat said that the ledger was frozen, for as long as the key was retained.

**Cause.** Failures were stored unless their status was on a list, and a freeze has the status of a veto.

**Fix.** `failures.rs` lists the causes that are an outcome: missing funds, a veto and a policy's timeout. Only those, and errors
that do not deny an effect, are stored. A failure that 0.2.0 stored wrongly is ignored.

**Test.** `freeze_during_the_wait_for_the_policy_leaves_the_key_unused`, `keys_of_the_old_code_keep_their_outcomes_unless_a_freeze_consumed_them`.
