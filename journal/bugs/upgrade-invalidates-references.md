# An upgrade left exported references invalid

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** A reference that was written in two records became invalid once the new code dropped either copy. One that the export passed by value was invalid at once.

**Cause.** Records hold raw handles. Two imported values owned one slot, and the old code's `Drop` freed a slot that the new code owned.

**Fix.** The kernel reads the handles of the SDK's records, because deployed code cannot be changed before its export. It gives each repeat a new slot, and applies an
export's `Drop` only to slots that no record names. `Attenuate`, and thus `clone`, now works in an import.

**Tests.** `upgrade_gives_each_copy_of_a_shared_reference_a_slot`, `upgrade_keeps_references_and_replies_that_the_export_consumes`.

**Cost.** The kernel knows the framing of the SDK's records, and keeps a map entry per exported slot during the upgrade, outside the memory budget. Repeats count toward
`max_references` and the upgrade's 24 MiB of effects, so an upgrade with more than about 500,000 of them fails and changes nothing.
