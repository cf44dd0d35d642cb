# A panic in a task that another task woke hangs both (open)

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** A call that had waited for an async mutex panicked. The holder's call, that call and all later ones were never answered. With a channel, the waking call failed on every repeat.

**Cause.** A woken task runs in its waker's turn, but `Cleanup` drops the task that waited for the input. That released the lock, and the second task failed the `Cleanup` turn too.

**Attempt, reverted.** The SDK announced woken tasks with a syscall. If the turn then failed, the kernel repeated it without them, and the SDK gave each a timer turn,
whose failure dropped that task. An independent test found worse bugs than the hang:

- The repeat committed a call whose item made a worker task panic. The worker was then dropped with its confirmed state. Without the repeat, the call is undone and the worker survives.
- While tasks waited for their timer turns, later calls overtook the tasks that earlier calls had woken.
- Two tasks that wake each other endlessly no longer failed their call, and starved the vat's other timers.

**Related.** If two tasks await one `futures::Shared` and the last to poll it panics, `Cleanup` drops that task, and the other gets no result.

**Test.** `known_issue_panic_of_a_woken_task_hangs_both_tasks`. `woken_tasks_run_in_the_turn_that_wakes_them` guards the order.
