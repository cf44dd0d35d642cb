# An upgrade can miss a task of the first SDK (open)

**Found** by reading the code.

**Symptom.** A default upgrade of a contract built with SDK 0.1.0 drops a task that holds no reference, right to reply or timer, if it waits
on a hand-written waker or for a call that was sent while the nodes ran 0.1.0.

**Cause.** Such a task exists only in the heap. The [trial export](upgrade-drain.md) drops it without a syscall, and the kernel has no record
of its call.

**Considered.** The exported state holds the last id that was reserved, but not which are in use. The vat's count of pending calls is
saved only after a change of 64, and includes relayed calls. Refusing every default upgrade whose old code does not report its tasks would
force all such contracts to `drop_tasks`, which also drops the tasks that are found now.

**Test.** `known_issue_upgrade_waits_for_a_call_that_was_sent_under_the_first_release`, which is expected to fail.
