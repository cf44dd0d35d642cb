# A task that `import_state` had spawned waited for the next input

**Found** by reading the code.

**Symptom.** On an idle contract the task never ran. It also counted as in progress, so the next upgrade failed after its timeout.

**Cause.** An import cannot send messages, so the SDK runs no task in it, and nothing caused a later turn.

**Fix.** Every contract's import can set timers, as a ledger's could. The SDK sets one that is due at once if the import has spawned a task.

**Test.** `task_that_the_import_spawns_runs_without_a_call`.

**Cost.** A contract gets the fix when it is rebuilt.
