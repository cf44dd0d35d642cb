# `kenvat dev --restore-from` skipped the repairs of a forced salvage

**Found by** an independent test of the operator's tools (case `dev_restore_skips_salvage_repairs`).

**Symptom.** The development cluster named no loss, and a ledger that did not balance paid.

**Cause.** Only `kenvat restore` read the manifest's loss.

**Fix.** Both commands call `finish_restore`.

**Test.** The end of `restore_freezes_the_ledger_in_which_a_lost_debit_has_created_units`.
