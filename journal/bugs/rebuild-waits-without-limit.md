# A failed node's replicas were not rebuilt although a machine was spare

**Found by** independent tests of the cluster's repairs. The tests are in `crates/core/control/tests/controller/repair.rs`, unless another place is named.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `drain_blocks_rebuild` | A round tried only the first evacuated replica of a shard. The control group could not shrink to a set with a drained replica. | It tries each, failed ones first. A drained replica is the last candidate for the smaller group. | `drain_without_a_target_delays_no_rebuild`, `control_group_leaves_a_failed_node_although_a_drained_one_has_no_successor` |
| `stalled_moves_block_rebuild` | Moves that wait for a stopped node counted against the limit of three for each worker. | They no longer count for a shard that has lost a copy. They still limit drains, which would otherwise start all their copies at once. | `moves_that_wait_for_a_stopped_node_delay_no_rebuild` |
| `restarts_postpone_rebuild` | Each control leader measured silence from its own start. | The group stores a checkpoint with each node's silence. The time without a leader does not count, nor does a zone's outage. | `silence_of_a_node_adds_up_across_control_leaders_until_it_reports`, and the simulator's `control_leader_in_a_crash_loop_postpones_no_rebuild` |
| `reset_time_keeps_maintenance` | The end of a maintenance was an absolute time. | The checkpoint has the time at which it was computed, and the end follows a step back before that. No end is more than 7 days ahead. | `maintenance_keeps_its_duration_when_the_clocks_are_set_back`, `maintenance_of_an_unknown_start_lasts_at_most_a_week` |
| `hung_worker_not_rebuilt` | Any worker's report counted for its node. | A node's silence is the longest among its workers. | `replicas_of_a_hung_worker_are_rebuilt_although_its_sibling_reports` |
| `hung_disk_gets_replicas` | A new leader took an old stall for a new one. | A stall in a worker's first report makes its node unresponsive at once. | `new_control_leader_moves_no_replica_to_a_stalled_disk` |
| `failed_reads_fill_disk` | Kept files were deleted only once all replicas had been ready for 5 s, and no report showed the damage. | After three discards of one shard in quick succession the disk counts as failing. It is reported as stalled, and keeps no files that two other voters replace. | The worker's `disk_that_loses_one_copy_after_another_keeps_none_and_counts_as_failing` |

**Cost.** One commit of the control group each second during the first 40 s of a node's silence. The checkpoint is stored only from format version 5. A failing disk
is tried again after 10 minutes.
