# A destructor that cloned a reference failed every upgrade with `drop_tasks`

**Found** by reading the code, and reproduced in a test.

**Symptom.** A contract with a task that never ends, and whose destructor clones a `Reference`, could not be upgraded at all.

**Cause.** The SDK drops tasks in `Export` turns, where the kernel [refuses clones](export-clone-leaks-slots.md), so the destructor panicked.

**Fix.** The SDK supplies an empty chunk first, and then drops the tasks. The kernel permits `Attenuate` after such a chunk, because the turn can
write no record. `export_state` still cannot clone.

**Test.** `upgrade_drops_tasks_whose_destructors_clone_references`.

**Cost.** At most one more turn per upgrade that drops tasks. The old code must have been built with this SDK.
