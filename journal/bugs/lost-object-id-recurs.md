# A reference to a contract's lost object reached a new one

**Found by** reading the code.

**Symptom.** A shard loses the turn in which a contract exported an object. The contract's next object gets the same id, so
whoever holds the old reference on an intact shard can call it. Likewise, the reply to a lost call answered the contract's next call.

**Cause.** A contract numbers its objects and calls itself, and those counters go back with its heap.

**Fix.** Every contract's input now has the shard's `id_epoch`, as a ledger's had. When that changes, the SDK skips more than 2^32 ids
of objects, and of awaited calls and timers.

**Tests.** `reference_to_a_lost_object_reaches_no_new_one` and `reply_to_a_lost_call_answers_no_new_one` failed before.

**Cost.** One comparison for each new object and awaited call. The header's last field, which was always zero for a contract, is not after a
restore or a loss.

**What remains.** A contract that was built with an earlier SDK, or that chooses its own ids and ignores the epoch, still reuses them. The kernel
cannot skip ids that are opaque to it, nor refuse the old references: it keeps no list of a vat's objects, a reference does not say when it
was made, and those from before the lost period must keep working. `known_issue_reference_to_a_lost_object_of_an_old_contract_reaches_no_new_one`
shows it. An upgrade to a rebuilt module protects the objects that are created afterwards.

**Closed** with the [salvage](../salvage.md). A forced one suspends the contracts of damaged shards whose modules do not promise to follow `id_epoch`. Test: `reference_to_a_lost_object_or_vat_reaches_no_new_one`.

If the operator resumes such a contract, the id recurs, for the reason above: `known_issue_resumed_old_contract_gives_no_new_object_the_id_of_a_lost_one`.

A kernel that translated the ids of such a contract would not help. When the contract next exports the id 7, that is either an object from before the loss, whose holders must reach it, or a new one, which they must not.
Only its heap differs between the two, in a place that depends on its compiler. The kernel can end all earlier references or none, and the suspension is the first choice until an upgrade.
