# Slow disks on all replicas leave a shard without a leader

**Open.** Found by an independent test of replication (case `slow_disks_lose_leaders`).

**How it shows.** With syncs of 1.3 s on every node, terms keep beginning, and calls wait 40 to 88 s. Syncs of 0.9 s cause no election.

**Cause.** A write also waits for the sync before it, so its age passes `STALLED_WRITE_AGE` intermittently on every node. The leader then
resigns in favor of an equally slow follower. The hand-over times out after 300 ms, but the successor's term deposes the leader.

**Test.** `known_issue_leader_stays_while_all_syncs_take_1300_ms`, with the control `leader_stays_while_all_syncs_take_900_ms`.
