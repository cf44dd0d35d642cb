# A session with many references could not cancel on a nearly full disk

**Found by** an independent test of the ledger.

**Symptom.** An urgent `cancel_offer` got `QuotaExceeded` for the references that its session held.

**Cause.** Every call was checked for space for one more reference, against a quota that the disk had lowered.

**Fix.** A ledger's `cancel_offer` returns no reference, so it skips that check. Exempting all urgent calls would let a client
escape the quota, since it sets that flag itself.

**Test.** `session_with_many_references_can_cancel_on_a_nearly_full_disk`.
