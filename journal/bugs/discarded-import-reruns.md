# A discarded import ran again on the live heap

**Found by** an independent test of contracts (cases `dry_run_replaces_state` and `upgrade_reruns_import_crashes_node`).

**Symptom.** While a caller had no space for results, an import dropped one of its `Reply` values. A dry run then replaced the contract's state, and an
upgrade aborted the node.

**Cause.** The worker checks a job's messages afterwards, and refused the `Abandoned` answer, for which `Drop` itself needs no space. It unloaded the
instance with its transfer, but kept the `Import` turn, which then ran on the old heap. Any other long turn that dropped a right to reply, such as a
`Cleanup`, was repeated until there was space.

**Fix.** The worker checks only what the syscalls check. And a long turn never outlives its transfer: whatever discards one discards the other, so the
upgrade starts again from chunk 0. An import's `Drop` is also exempt from the fuel for syscalls now, which had limited it to about 2,400 rights to reply.

**Tests.** `long_import_that_drops_a_reply_without_space_runs_once_on_the_new_heap`, `long_turn_that_drops_a_reply_without_space_runs_once` and
`import_drops_more_rights_to_reply_than_its_syscall_fuel_covers` failed before.
