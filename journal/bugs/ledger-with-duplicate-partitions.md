# A second argument of `create_ledger` chose the partitions of the ledger

**Found** by an independent test of the kernel.

**Symptom.** `create_ledger(options, [id, id])` made a ledger that audited as 2,000 of 1,000 units, and whose `set_frozen`
sent itself messages without end.

**Cause.** The home passed the caller's arguments on unchanged, and the ledger took the second for the kernel's list of
partitions.

**Fix.** `create_ledger` takes exactly one argument, and builds the start arguments itself. `kenvat ledger upgrade` turns
an existing ledger of that kind into an ordinary one.

**Test.** `caller_cannot_pass_the_partitions_of_a_ledger`, `upgrade_repairs_a_ledger_with_duplicate_partitions`.
