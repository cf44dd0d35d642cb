# Another node suspended a vat again after the operator had resumed it

**Found** by reading the code.

**Symptom.** A vat that the crash defense had suspended was resumed, and suspended again at the next change of leader.

**Cause.** A resumption cleared the suspects only in its leader's memory. The other nodes kept theirs for ten minutes.

**Fix.** The shard stores the time of the resumption, and a node's suspicion counts only if it began later.

**Test.** `resumed_vat_is_suspended_again_only_on_newer_evidence`.
