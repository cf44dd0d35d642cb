# Revocation did not end the operations that await a policy

**Found by** an independent test of the ledger.

**Symptom.** They waited for the policy, got `Forbidden` instead of `Retired`, and delayed the new reference.

**Cause.** The revocation was checked only after an approval.

**Fix.** Revocation wakes the operations that name the purse, and each fails in a bounded turn.

**Test.** `revocation_ends_the_wait_for_a_silent_policy_and_leaves_the_key_unused`.
