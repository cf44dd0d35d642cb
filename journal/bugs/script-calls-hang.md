# Calls of TypeScript contracts were never answered

**Found by** independent tests of contracts. All fixes are in engine 2.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| `script_woken_method_breaks_lock` | One call over a limit failed the lock's holder, and hung all later calls. | A woken method ran in its waker's turn. | It gets a `Continue` turn, as [in Rust](../task-turns.md). The case's deep `JSON.parse` now throws a `RangeError`. |
| `script_cyclic_reply_hangs` | A `Reply` in cyclic garbage never answered. | The collector runs only when the heap grows. | While callers wait, a timer runs it. |
| `script_long_error_hangs_call` | An error of over 1 MiB left its call unanswered. | The refused reply's slot was forgotten. | Errors are truncated to 65,536 characters, and a refused reply is dropped. |

**Tests.** `sdk/typescript/test/tasks.test.ts` failed before.

**Cost.** A turn for each woken method. A vat that holds a `Reply` has one timer, and collects at most once in 5 s per MiB of its heap:
only if it has had a turn, and a caller has waited for that long.

**What remains.** If a woken method exceeds its fuel or memory, the turn is undone and its `await` throws. A lock that was handed to it stays held unless that `await` is inside the
`try`. JavaScript has no destructor that could release it, and the engine cannot learn at which statement the turn ended.
"known_issue_lock_that_is_handed_to_a_failing_method_is_released" is expected to fail.
