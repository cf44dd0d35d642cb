# An old disk snapshot suppressed the salvage's warning of lost turns

**Found by** an independent test of the salvage (`old_snapshot_hides_salvage_loss`).

**How it showed.** Two disks were gone, and an earlier snapshot of one was collected. The salvage said only that all shards agree, although a confirmed transfer was lost.

**Cause.** Any complete copy of a worker counted as its last state.

**Fix.** It does not if `--without` names the node, or if another copy of that worker is incomplete.

**Test.** `snapshot_of_a_lost_directory_proves_nothing`.
