# A slow disk keeps leaderships on a node in maintenance

**Open.** Found by an independent test of replication (case `slow_follower_blocks_maintenance`).

**How it shows.** `kenvat cluster maintenance` and `cordon` do not return while another node's syncs take 300 ms, or those of all nodes do.

**Cause.** The controller puts the least loaded follower first, and does not know that its disk is slow. `Leader::select_successor` considers only
that replica, and refuses it unless it is `Healthy`. It does not try the next one, and does not know that its own node is excluded.

**Tests.** `known_issue_excluded_leader_hands_over_although_the_preferred_replica_has_a_slow_disk` and
`known_issue_excluded_leader_hands_over_although_all_disks_are_slow`, with the control `excluded_leader_hands_over_to_a_healthy_preferred_replica`.
