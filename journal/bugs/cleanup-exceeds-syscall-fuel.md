# A task with 2,500 replies or 55,000 references could not be dropped

**Found by** an independent test of the SDK. 0.2.0 has it too.

**Symptom.** The task's last turn failed, and so did its `Cleanup`. No caller was answered, and an upgrade with `drop_tasks` failed too.

**Cause.** A task holds what many turns have acquired, but was dropped with the syscall fuel of one.

**Fix.** In `Cleanup` and `Export` turns, syscalls that free a slot or a timer are exempt from that limit. They still cost fuel, and the 24 MiB of effects still bound the turn.
Beyond 16 MiB, the SDK frees a failed task's slots in later turns, 1,000 in each.

**Tests.** `failed_task_answers_more_callers_than_a_turn_can`, `failed_task_frees_more_references_than_a_turn_can`,
`upgrade_drops_a_task_with_more_callers_than_a_turn_can_answer`.

**Cost.** A `Cleanup` turn can add tens of thousands of replies to one batch. Code built with SDK 0.2.0 still cannot drop a task beyond the 24 MiB, about 500,000 references.
