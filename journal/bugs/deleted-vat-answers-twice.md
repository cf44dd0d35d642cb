# A contract that was deleted during a long turn answered calls twice

**Found by** an independent test of the vats, on three nodes. The [reservations for extended turns](long-turn-memory.md) introduced it, so 0.2.0 does not have it.

**Symptom.** After a deletion during a long turn and a change of leader, 150,000 calls got 150,999 replies. Without the change of leader, up to 102 MB of three deleted contracts stayed stored.

**Cause.** A run that was cut short at the lane's limit of fuel or growth gave its instance back to the vat, even if that had been deleted meanwhile. The next batch wrote the
[undone slots](undone-turn-rewrites-references.md) again, behind the cursor of the reclamation that had already answered them. After a timer's turn, the instance also stayed resident.

**Fix.** A suspended or deleted vat discards the instance of such a run, as it does after any other. The other outcomes of jobs, a module and a mapped heap, already allow for a deletion,
and an upgrade neither starts nor ends while a job of its vat runs.

**Test.** `deleted_vat_keeps_no_instance_from_a_turn_that_was_cut_short` and `deletion_during_any_job_answers_each_call_once_and_leaves_nothing` failed before. The second deletes a vat at a random
step of a call, a timer or an upgrade, among failovers and suspensions.
