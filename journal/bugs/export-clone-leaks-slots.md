# An export that cloned references leaked their slots

**Found by** an independent test of the fix for [exported references](upgrade-invalidates-references.md), which caused it. No release has it.

**Symptom.** With 300 cloned references and `max_references` 1,000, the third upgrade failed.

**Cause.** That fix allowed `Attenuate` in an export. The new code owned the clone, and no code owned the original.

**Fix.** `Attenuate` returns `Forbidden` in an export, as in 0.2.0, so the upgrade fails and changes nothing. An import can still clone.

**Test.** `export_that_clones_a_reference_fails_and_changes_nothing`.
