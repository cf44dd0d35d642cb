# An upgrade whose import spawned thousands of tasks always failed

**Found by** an independent test of the core. It was a regression of [the fix that gave each task a timer](import-task-waits-for-input.md).

**Symptom.** With 5,000 tasks, `upgrade` failed with "turn exceeded max_fuel 10000000 for syscalls". 4,000 worked.

**Cause.** The import's last turn set the timers of all tasks.

**Fix.** At most 16 tasks have such a timer, and each later turn sets those of the next ones. A timer that the quota refuses is set in a
later turn, so `max_timers` does not limit the tasks either. Setting the timers after each chunk would not have helped an import that
reads its state first and then spawns all tasks.

**Test.** `import_spawns_more_tasks_than_one_turn_or_the_quota_has_timers`.

**Cost.** A contract gets the fix when it is rebuilt.
