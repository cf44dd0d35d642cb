# A slow disk keeps leaderships on a node in maintenance

**Found by** an independent test of replication (case `slow_follower_blocks_maintenance`).

**How it showed.** `kenvat cluster maintenance` and `cordon` did not return while another node's syncs took 300 ms.

**Cause.** The controller puts the least loaded follower first, and does not know that its disk is slow. `Leader::select_successor` considered only
that replica, and refused it unless it was `Healthy`.

**Fix.** The leader passes over replicas that are not `Healthy`, as it does over silent ones. Each such hand-over goes to an earlier position of the
placement, so they cannot form a cycle.

**Tests.** `excluded_leader_hands_over_although_the_preferred_replica_has_a_slow_disk` failed before.
`leadership_passes_a_slow_preferred_replica_once_and_reaches_it_after_its_recovery` counts the hand-overs.

**Cost.** One more hand-over when the slow replica recovers.

**Two slow followers.** The leader stayed, because it did not know that its own node was excluded. The worker now tells replication. An excluded leader, or one whose own disk
is slow, hands over to a slow replica if no earlier one is healthy, and the hand-over's timeout [allows for its syncs](distant-node-repeats-elections.md).
Tests: `excluded_leader_hands_over_although_all_disks_are_slow`, which failed before, and `leader_with_the_only_fast_disk_hands_over_only_if_the_operator_excludes_it`.
