# Why a woken method gets a turn of its own

## Problem

One turn ran every task that it woke. A panic undoes a whole turn, and its `Cleanup` drops only the task that waited for the input. So a mutex waiter's panic
[failed the holder and each earlier waiter, or left the lock held](bugs/woken-task-panic-hangs.md). Three levels of repeated cleanups still left five failing tests.

## Options

| Option | Result |
|---|---|
| Repeat a failed turn without the woken tasks, and give those timer turns | Built and reverted. It dropped workers with their state, let calls overtake, and let endless waking run for ever. |
| Run woken methods inline, and isolate them only after a failure | Not built. It is free without failures, but needs both paths, and runs a turn that exhausts its fuel twice. |
| **A `Continue` turn for each woken method** | Chosen. One rule, and the SDK's start timers and repeated attempts are gone. |

A wake costs one more turn. A lock that wakes all of its N waiters at each release therefore costs N turns for each.

## Decisions

- **The request is stored as a timer.** A field in the vat's record would have needed its own wakeup after a failover or an eviction. A continuation that runs
  within the same batch writes nothing.
- **A spawned task still runs in its waker's turn,** so an invalid item undoes its call and not the worker's state.
- **Only tasks that recur share the fuel of one turn.** With one limit for the whole chain, a long queue for a mutex would fail an innocent waiter. The SDK starts a
  new chain for each task that has not run in the current one, and a task that is spawned in a chain counts as having run.
- **A task that a destructor spawns after a failed `Continue` turn waits for an ordinary timer.** Each failure starts a new chain, so a guard that restarts its
  panicking task would otherwise exclude all other inputs. A supervisor that restarts it with `spawn_isolated` did so too, so isolated tasks also wait once
  their chain has dropped a task that it had spawned. Keeping the chain's fuel across failures instead would fail innocent waiters after one task that exhausts its own.
- **Calls wait behind a postponed `Continue` turn.** At first they passed it, so a read after a `send` to an isolated worker was stale while another
  woken method's large result waited. Blocking only the waker's sender would still give other callers that answer. Replies pass, because a vat
  that fills the space with results for itself would never continue. The price is that [a caller without space](bugs/unconsumed-results-block-a-relay.md) stops the contract's calls.
  Such a turn can be requested and blocked within one batch, which must still store a wakeup: without one, a new leader never read the request.
- **A reply that wakes several tasks only saves its result.** The `Cleanup` would have lost it for all sharers of the future but the one that panicked.

## What one rule cannot give

**A spawned task that always panics.** It fails each call that wakes it. To the executor it equals a worker that gets only invalid items: both panic after each
wake, and both return `Pending` from a poll without one. Dropping it after N failures would let any caller destroy a worker with N invalid items. The author
therefore chooses, with `spawn_isolated`.

The same ambiguity arises when a dropped task's destructor wakes a spawned task, which then panics. Version 0.3.0 kept both tasks, which saved a worker whose
item came from a destructor, but held the first task's locks for ever. The spawned task is now dropped: such a wake is usually a released lock or a closed
channel, after which it could never have continued.

**A panicking destructor.** Contracts are built with `panic = "abort"`, so the destructors after it never run. The repeated `Cleanup` leaks the task, so that
it blocks no upgrade, and fails the call from which it descends. Each task records that call's slot, which covers a `Reply` parameter and spawned tasks. Its
locks stay held. These ways to release them were rejected:

| Way | Why not |
|---|---|
| Unwinding | Needs a rebuilt standard library, and Wasm exceptions in both engines |
| Committing the drop up to the panic | Leaves a `RefCell` borrowed and a value half dropped, and still skips the later fields |
| Scanning the future for handles | Finds stale copies of moved values, and no lock |
| Failing all of the vat's unanswered calls | Fails innocent calls, and the lock's later waiters still hang |
| Returning from the destructor instead of trapping | The compiler has inlined it, and has removed the drops that follow a certain panic |
| Suspending the vat, as a native program would abort | Any caller who can cause the panic would stop the contract for all others |

The lock's waiters no longer hang, although it stays held. Once a task has leaked, a timer fails each call whose task has been suspended for 30 to 60 s without
awaiting a reply or a timer. It drops no task, and answers `Application`, which permits a later effect. In such a vat, that also fails a long poll, or a call
that waits so long for another lock. A vat without a leak pays one branch in each poll.
