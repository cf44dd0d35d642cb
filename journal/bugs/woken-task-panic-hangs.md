# A panic in a task that another task woke hung both (partly open)

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** A call that had waited for an async mutex panicked. The holder's call, that call and all later ones were never answered. With a channel, the waking call failed on every repeat.

**Cause.** A woken task runs in its waker's turn, but `Cleanup` drops the task that waited for the input. That released the lock, and the second task failed the `Cleanup` turn too.

**Attempt, reverted.** The SDK announced woken tasks with a syscall. If the turn then failed, the kernel repeated it without them, and the SDK gave each a timer turn,
whose failure dropped that task. An independent test found worse bugs than the hang:

- The repeat committed a call whose item made a worker task panic. The worker was then dropped with its confirmed state. Without the repeat, the call is undone and the worker survives.
- While tasks waited for their timer turns, later calls overtook the tasks that earlier calls had woken.
- Two tasks that wake each other endlessly no longer failed their call, and starved the vat's other timers.

**Fix of 0.3.0, since replaced.** Nothing changes until a `Cleanup` turn fails. The SDK has then asked the kernel to repeat it (`RepeatCleanup`), and each attempt does less:

| Attempt | The task that waited for the input | The tasks that its drop wakes |
|---|---|---|
| 1 | Is dropped, and its caller gets `TurnFailed` | Run in this turn |
| 2 | The same | Each `async` method runs in a timer turn of its own, whose failure drops only it. Spawned tasks run in this turn, so no worker is dropped. |
| 3 | Stays, and its caller gets `Application` | None |

**Shared futures.** If two tasks awaited one `futures::Shared`, `Cleanup` dropped the last to poll it, and the other got no result. A waiter that
outlives its task now gets the failure as an `Application` result, and is woken in a later turn.

**Two errors of this fix,** found by an independent test of the SDK. Each delay wrapped the task once more, until a long-lived method overflowed the stack. The task now
replaces its wrapper when the timer has fired. And attempt 3 ran a delayed task that is not a method, failed again, and kept its start timer. After 16 of those, no
delayed task started. Attempt 3 now only frees that timer.

**Cost.** One syscall, and a pointer in each suspended `async` method. After attempt 2, later calls can overtake the woken methods. Contracts must be rebuilt.

**What remained.** A lock stays held if its release is always undone: by attempt 3, or because a `Call` turn releases it. That caller gets an error, but the
lock's waiters get no answer. Committing the release would drop a worker's state, as the reverted attempt did. Attempt 3 also answers no `Reply` that
a method takes as a parameter or that a spawned task holds. An upgrade with `drop_tasks` answers all of these.

A panic also fails the method that has woken the task. With a lock that wakes one waiter at a time, such as `futures::lock::Mutex`, that is each earlier waiter in turn.

**Fix.** A woken method gets a turn of its own: see [task-turns](../task-turns.md), which closed all of those cases.

**Still open.** A task whose destructor panics keeps its locks, whose waiters fail after a timeout, and the `Reply` values that it has taken from other calls.
`known_issue_task_with_a_panicking_destructor_releases_its_lock` is expected to fail.
