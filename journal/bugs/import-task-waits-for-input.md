# A task that `import_state` had spawned waited for the next input

**Found** by reading the code.

**Symptom.** On an idle contract the task never ran. It also counted as in progress, so the next upgrade failed after its timeout.

**Cause.** An import cannot send messages, so the SDK runs no task in it, and nothing caused a later turn.

**Fix.** Every contract's import can set timers, as a ledger's could. The SDK gives each task of the import one that is due at once.

The first fix set one timer and left the tasks ready. An independent test found that a task that panicked at once was then never dropped, and failed
every later turn, as it did under 0.2.0.

**Tests.** `task_that_the_import_spawns_runs_without_a_call`, `failure_of_a_task_that_the_import_spawns_affects_nothing_else`.

**Cost.** A contract gets the fix when it is rebuilt.

**Size.** A module that implements `Upgrade` and had no task grows by about 6 KB.
