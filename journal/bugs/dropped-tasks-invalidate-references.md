# An upgrade that dropped 64 or more tasks left references invalid

**Found by** an independent test of the fix for [exported references](upgrade-invalidates-references.md).

**Symptom.** The upgrade succeeded, but references that the export shared or consumed were invalid, and an exported `Reply` was `Abandoned`.

**Cause.** The kernel recognized the SDK's format only in chunk 0. The SDK writes an empty chunk for each 64 tasks that it drops, before its first record.

**Fix.** The first non-empty chunk determines the format.

**Test.** `upgrade_that_drops_many_tasks_keeps_references_and_replies`.
