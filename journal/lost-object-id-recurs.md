# A reference to a contract's lost object can reach a new one (open)

**Found by** reading the code.

**Symptom.** A shard loses the turn in which a contract exported an object. The contract's next object gets the same id, so
whoever holds the old reference on an intact shard can call it.

**Cause.** A contract numbers its objects itself, and that counter goes back with its heap.

**What was considered.** The kernel skips its own ids after a loss, and a ledger skips those of its purses and offers. The kernel cannot do that for
another contract, whose ids are opaque to it. It cannot refuse the old references either: a reference does not say when it was
made, and those from before the lost period must keep working. That would need an epoch in every stored reference.

**Test.** `known_issue_reference_to_a_lost_object_reaches_no_new_one`, which is expected to fail.
