# An undone turn wrote the references that it had dropped

**Found by** an independent test of the vats, on three nodes. 0.2.0 has it too.

**Symptom.** A turn that dropped 29,000 restricted references and then failed added 61 MB to a batch. Ten of them exceeded the limit of a batch, and each new leader stopped the shard again.

**Cause.** Undoing a change of the c-list left the slot marked as changed, so the next batch held its entry and its whole restriction. Only a successful turn counts towards a batch and its
account's rate.

**Fix.** The undo also restores that mark, so an undone change writes nothing. That covers failed and rejected turns, trial exports, first attempts of long turns and refused syscalls.
A shard that was stopped this way continues, because the same turns now write nothing.

**Test.** `undone_changes_add_nothing_to_a_batch_and_hide_no_earlier_change` failed before.
