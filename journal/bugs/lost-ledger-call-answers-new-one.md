# The reply to a ledger's lost call answered a new operation

**Found by** an independent test of the ledger. Version 0.2.0 has it too.

**Symptom.** A partition lost the turn in which it had asked its policy about a payment. After `reopen-channels`, the approval of that payment
executed a new one, which the policy vetoed. The result of a lost deposit likewise confirmed a new one.

**Cause.** A ledger [skipped the ids](restored-ledgers-reuse-ids.md) of purses and offers, but not those of its calls.

**Fix.** It skips those too, at the start of its first turn in a new id epoch.

**Tests.** `approval_of_a_lost_operation_approves_no_new_one`, `result_of_a_lost_deposit_answers_no_new_one`.
