# An upgrade can miss a task of the first SDK

**Found** by reading the code.

**Symptom.** A default upgrade of a contract built with SDK 0.1.0 drops a task that holds no reference, right to reply or timer, if it waits
on a hand-written waker or for a call that was sent while the nodes ran 0.1.0.

**Cause.** Such a task exists only in the heap. The [trial export](../upgrade-drain.md) drops it without a syscall, and the kernel has no record
of its call.

**Tried.** Counting all code that does not report its tasks as busy ends the silent loss, but saves no task: such a contract can then be
upgraded only with `drop_tasks`, even when it is idle. That also hits contracts written against the ABI, whose default upgrade 0.2.0
documents, and it failed six tests of that behavior. It cannot be limited to the vats of 0.1.0, since no record says when a vat was created.

**Considered.** The exported state holds the last id that was reserved, but not which are in use. The vat's count of pending calls is
saved only after a change of 64, and includes relayed calls. The fuel of a trial reply would show whether the old SDK awaits any call, but
not a task that waits on its own waker. The table of tasks has a different address in each module.

**Fix.** The kernel cannot see such a task, so it no longer assumes that there is none. A module that has the SDK's section `kenvat.interface` and does not report its
tasks needs `drop_tasks`, and then awaits the whole timeout. Contracts written against the ABI lack that section, and keep their default upgrade.

**Tests.** `upgrade_drops_no_task_whose_call_was_sent_under_the_first_release` and `code_of_the_first_sdk_is_upgraded_only_with_drop_tasks`.
