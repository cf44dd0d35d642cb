# A failed export deleted another vat's references

**Found by** an independent test of contracts that use the ABI directly. [An earlier fix](upgrade-invalidates-references.md) had caused it, and no release has it.

**Symptom.** One account's `Export` turn dropped handles and wrote no state. The next vat that the worker upgraded lost the references in the same slots, or the node aborted.

**Cause.** The dropped slots are noted in the worker's `TurnEffects`. An export without `WriteState` ended without consuming them.

**Fix.** Each turn starts by clearing every field of `TurnEffects`.

**Test.** `export_without_state_drops_no_reference_of_the_next_vat_that_is_upgraded` failed before.
