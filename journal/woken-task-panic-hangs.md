# A panic in a task that another task woke hung both

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** A call that had waited for an async mutex panicked. The holder's call, that call and all later ones were never answered. With a channel, the waking call failed on every repeat.

**Cause.** A woken task runs in its waker's turn, but `Cleanup` drops the task that waited for the input. That released the lock, and the second task failed the `Cleanup` turn too.

**Fix.** Before it polls such a task, the SDK calls `BeginWokenTasks`. If the turn then fails, the kernel repeats it, and the SDK gives each woken task a timer turn, whose
failure drops that task. Turns that succeed keep their order and number. Always using timers would let other calls overtake the woken tasks.

**Tests.** `panic_of_a_woken_task_fails_only_that_task`. `woken_tasks_run_in_the_turn_that_wakes_them` guards the order.

**Cost.** A new syscall, at 200 fuel in a turn that wakes another task. Such a turn runs twice if it fails. Delayed tasks wait while the vat is at `max_timers`. Contracts must be rebuilt.
