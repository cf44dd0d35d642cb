# Why an upgrade drains tasks

## Problem

The SDK dropped every suspended task at the start of its export, and the upgrade reported success. A market that awaits
its settlements had 5,400 sales paid and 5,391 recorded. The fix had to cover modules that were already compiled with that
SDK, which cannot be asked anything new.

## How the kernel learns of a task

| Option | Result |
|---|---|
| Wait until the vat's `pending_call_count` is 0 | Rejected. The count is saved only after a change of 64, so a failover leaves it wrong in either direction, for good. It also counts relayed calls, which survive an upgrade, and misses a sleeping task. |
| Find the executor's task table in the heap | Rejected. Its address differs per module, and the allocator's free lists change in the same way during an export. |
| Start the real export, and abort when it drops something | Rejected. An aborted transfer reloads the whole heap, and a busy vat needs one attempt per turn. |
| A new input kind | Rejected. A contract written against the ABI may treat an unknown kind as a call. |
| **A trial `Export` turn that the sandbox always undoes** | Chosen. It costs one failed turn, and every upgradable module handles it. |

New code answers the trial with `ReportTasks`, which is exact. Old code runs its destructors, which show as `Drop` and
`CancelTimer`. That misses a task that awaits a call and holds no reference, so the kernel also records the calls of
upgradable vats whose ids have the SDK's pattern for awaited calls. Those records cost two writes per awaited call, and give
the error its method names. Vats that are not upgradable pay nothing.

Two kinds of task of the old SDK still show nothing, if they hold no reference, right to reply or timer: one that waits on a
hand-written waker, and one whose call was sent before the nodes ran this version. Its modules therefore
[need `drop_tasks`](bugs/upgrade-misses-old-tasks.md).

## What runs during a drain

The first idea was to hold all calls and run all replies. That breaks the order per sender: an escrow sends `handle_offer`
and the reply to an earlier settlement on one channel. It also deadlocks `fill_offer`, whose task needs the escrow's call for
its own counteroffer. Holding nothing never drains a vat under steady load.

So only calls from clients and other contracts are deferred. If the sender of a deferred call then sends a reply, the whole
deferred inbox runs first.

An agent under unbroken load is never idle. Refusing its offers would drain it, but would refund other people's offers for the owner's
convenience. Deferring `handle_offer` in its inbox would let the escrow's later calls overtake it. So the escrow postpones the offers before
they open, as it does for the check of a destination. The agent's own offers pass. A pause ends after 3 s, because a task may depend on another vat's offer.
