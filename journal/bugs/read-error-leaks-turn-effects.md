# A read error in one shard's turn damaged a vat of another

**Found by** an independent test of the kernel. 0.2.0 has it too.

**Symptom.** A journal block returned an I/O error during a ledger's turn. A contract on another shard of that worker then lost a reference for good.

**Cause.** The error stops the shard, but its turn's `TurnEffects` belong to the worker and were not cleared. The next turn sent the ledger's uncommitted messages if it
succeeded, and applied the ledger's undo log to its own references if it failed.

**Fix.** Each turn starts by clearing them.

**Cost.** A few stores per turn, which were not measured separately. A reference that was lost in this way cannot be told from one that its contract has dropped;
`recover_purses` returns an account's purses.

**Test.** `turn_that_meets_a_read_error_leaves_no_effect_to_the_next_vat_of_its_worker` failed before.
