//! Formation, restarts and damaged disks.

use kenvat_protocol::defect::{Defect, inject_defect};
use kenvat_protocol::status::{Metrics, ReplicaRole};
use kenvat_protocol::{BatchId, ShardId};

use crate::harness::{Cluster, Input, SHARD, get_worker_id, milliseconds, seconds};

/// Commits on workers 0 and 1 only, then stops 0 and rolls 1 back, so that no running replica has those entries.
fn roll_back_the_only_other_copy() -> Cluster {
    let mut cluster = Cluster::with_one_shard(3);
    let image = cluster.machines[1].disk.copy_image();
    cluster.block_link(0, 2);
    cluster.run_for(milliseconds(200));
    cluster.heal_network();
    cluster.kill_worker(0);
    cluster.kill_worker(1);
    cluster.machines[1].disk.restore_image(&image);
    cluster.start_worker(1);
    cluster
}

#[test]
fn rolled_back_replica_waits_for_every_voter() {
    let mut cluster = roll_back_the_only_other_copy();
    cluster.assert_unavailable();
    let status = cluster.get_status(1);
    assert_eq!((status.role, status.awaited_peers), (ReplicaRole::Rejoining, vec![get_worker_id(0)]));
    cluster.start_worker(0);
    cluster.assert_recovery();
}

#[test]
#[should_panic(expected = "is lost")]
fn vote_from_a_rolled_back_disk_loses_committed_entries() {
    inject_defect(Some(Defect::VoteFromRolledBackDisk));
    roll_back_the_only_other_copy().run_for(seconds(2));
}

#[test]
fn group_forms_only_with_all_its_replicas() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.start_worker(0);
    cluster.start_worker(1);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_status(0).awaited_peers, [get_worker_id(2)]);
    cluster.start_worker(2);
    cluster.run_for(milliseconds(100));
    assert_eq!(cluster.find_leader(SHARD), Some(0));
}

#[test]
fn two_founders_start_a_group_but_a_wiped_one_cannot_start_it_again() {
    let mut cluster = Cluster::new(1, 3, 0);
    cluster.start_all();
    [(0, 2), (1, 2), (2, 0), (2, 1)].into_iter().for_each(|(from, to)| cluster.block_link(from, to));
    cluster.add_shard(&[0, 1, 2]);
    cluster.run_for(milliseconds(1));
    // No worker learns from its placement that the group has formed.
    cluster.machines.iter_mut().for_each(|machine| machine.receives_placements = false);
    cluster.run_for(seconds(2));
    assert!(cluster.history().commit_count() > 0);

    cluster.kill_worker(0);
    cluster.wipe_worker(1);
    cluster.start_worker(1);
    cluster.heal_network();
    cluster.assert_unavailable();
    assert_eq!(cluster.get_status(1).awaited_peers, [get_worker_id(0)]);
    cluster.start_worker(0);
    cluster.assert_recovery();
}

/// A rejoin answers the query of a peer from which it has no report with a query of its own.
#[test]
fn two_rejoins_without_reports_exchange_a_bounded_number_of_queries() {
    let mut cluster = Cluster::new(1, 3, 1);
    for index in 0..2 {
        // Reports wait for the first sync.
        cluster.machines[index].sync_duration = seconds(100);
        cluster.start_worker(index);
    }
    cluster.run_for(milliseconds(900));
    assert_eq!(cluster.get_status(0).awaited_peers, [1, 2].map(get_worker_id));
    // In each of 10 ticks, each worker sends two heartbeats, two queries and one answering query, with some slack.
    let message_count = cluster.sum_metric("replication_sent_messages_total");
    assert!(message_count <= 10 * 2 * 6, "{message_count} messages");
}

#[test]
fn initialized_group_never_forms_again() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.run_for(milliseconds(100));
    (0..3).for_each(|index| cluster.wipe_worker(index));
    cluster.start_all();
    cluster.assert_unavailable();
}

#[test]
fn all_replicas_restart_together_and_one_is_wiped() {
    for wiped_worker in 0..3 {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.run_for(seconds(3));
        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.wipe_worker(wiped_worker);
        cluster.start_all();
        assert!(cluster.measure_stall(seconds(2)) < milliseconds(400));
        cluster.assert_recovery();
    }
}

#[test]
fn wiped_follower_copies_a_snapshot_without_delaying_commits() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.run_for(seconds(3));
    cluster.wipe_worker(2);
    cluster.start_worker(2);
    assert_eq!(cluster.measure_stall(seconds(2)), milliseconds(5));
    assert_eq!(cluster.sum_metric("replication_installed_snapshots_total"), 1);
    cluster.assert_recovery();
}

/// A follower's snapshot would not keep the leader from compacting the entries after it.
#[test]
fn rejoin_downloads_its_snapshot_from_the_leader() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.run_for(seconds(3));
    cluster.environment.proposal_interval = None;
    cluster.wait_until_idle();
    cluster.wipe_worker(2);
    cluster.start_worker(2);
    cluster.wait_until_converged();
    assert_eq!(cluster.sum_metric("replication_installed_snapshots_total"), 1);
    let [leader_bytes, follower_bytes] = [0, 1].map(|index| {
        let mut metrics = Metrics::new();
        cluster.get_process(index).replicator.collect_metrics(&mut metrics);
        metrics["replication_catch_up_bytes_total"]
    });
    assert!(leader_bytes > 10 * follower_bytes, "leader_bytes {leader_bytes}, follower_bytes {follower_bytes}");
}

#[test]
fn downloads_that_share_a_small_budget_all_end() {
    let mut cluster = Cluster::new(1, 3, 9);
    (cluster.options.catch_up_bytes_per_s, cluster.options.max_download_count) = (100_000, 9);
    cluster.environment.batch_bytes = 100_000;
    cluster.environment.proposal_interval = Some(milliseconds(500));
    cluster.start_all();
    cluster.run_for(seconds(3));
    cluster.environment.proposal_interval = None;
    cluster.run_for(seconds(20));
    cluster.wipe_worker(2);
    cluster.start_worker(2);
    cluster.wait_until(|cluster| cluster.sum_metric("replication_rejoining_replicas") == 9);
    cluster.wait_until(|cluster| cluster.sum_metric("replication_rejoining_replicas") == 0);
    assert!(cluster.sum_metric("replication_installed_snapshots_total") > 0);
}

#[test]
fn crash_before_the_first_sync_does_not_count_as_a_lost_disk() {
    let mut cluster = Cluster::new(1, 3, 0);
    cluster.machines[2].sync_duration = seconds(100);
    cluster.start_all();
    cluster.add_shard(&[0, 1, 2]);
    cluster.run_for(seconds(4));
    assert!(cluster.history().commit_count() > 0);
    cluster.kill_worker(2);
    cluster.machines[2].sync_duration = milliseconds(1);
    cluster.wipe_worker(1);
    [1, 2].into_iter().for_each(|index| cluster.start_worker(index));
    cluster.assert_recovery();
}

#[test]
fn repair_of_one_replica_leaves_the_other_groups_alone() {
    let mut cluster = Cluster::new(1, 3, 6);
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.run_for(seconds(1));
    cluster.repair_replica(0, SHARD);
    cluster.assert_recovery();
    for (&shard, history) in &cluster.environment.histories {
        assert_eq!(history.election_count() > 1, shard == SHARD);
    }
}

/// Jepsen found that corruption on a minority of NATS replicas lost acknowledged writes.
#[test]
fn corruption_of_one_disk_loses_nothing() {
    let mut cluster = Cluster::with_one_shard(3);
    for round in 0..12 {
        let worker = round % 3;
        cluster.run_for(milliseconds(500));
        (0..3).for_each(|index| cluster.cut_power(index));
        if round % 2 == 0 {
            (0..20).for_each(|_| _ = cluster.machines[worker].disk.flip_random_bit());
        } else {
            cluster.machines[worker].disk.remove_random_file();
        }
        cluster.start_all();
        // The scrubber finds the damage that recovery does not read.
        cluster.run_for(seconds(8));
        cluster.assert_recovery();
    }
}

#[test]
fn silent_replica_is_demoted_so_that_it_blocks_no_restart() {
    let mut cluster = Cluster::with_one_shard(3);
    let image = cluster.machines[1].disk.copy_image();
    cluster.kill_worker(2);
    cluster.run_for(milliseconds(4800));
    assert_eq!(cluster.get_voters(0), [0, 1, 2]);
    cluster.run_for(milliseconds(400));
    assert_eq!(cluster.get_voters(0), [0, 1]);

    (0..2).for_each(|index| cluster.cut_power(index));
    cluster.machines[1].disk.restore_image(&image);
    (0..2).for_each(|index| cluster.start_worker(index));
    assert!(cluster.measure_stall(seconds(2)) < milliseconds(400));
    cluster.start_worker(2);
    cluster.assert_recovery();
}

#[test]
fn empty_voter_awaits_a_demoted_member_until_it_returns_or_is_declared_lost() {
    for is_declared_lost in [false, true] {
        let mut cluster = Cluster::with_one_shard(4);
        cluster.kill_worker(2);
        cluster.wait_until(|cluster| cluster.get_voters(0) == [0, 1]);
        cluster.run_for(milliseconds(100));
        cluster.wipe_worker(1);
        cluster.start_worker(1);
        cluster.assert_unavailable();
        assert_eq!(cluster.get_status(1).awaited_peers, [get_worker_id(2)]);
        if is_declared_lost {
            cluster.declare_lost(2);
            cluster.move_shard(SHARD, &[0, 1, 3]);
        } else {
            cluster.start_worker(2);
        }
        assert!(cluster.measure_stall(seconds(2)) < milliseconds(400));
        cluster.assert_recovery();
    }
}

#[test]
fn replica_that_has_paused_for_over_two_seconds_awaits_every_voter() {
    for (pause_ms, is_restart) in [(1800, false), (2100, true)] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.machines[2].is_paused = true;
        cluster.run_for(milliseconds(pause_ms));
        cluster.cut_power(1);
        cluster.machines[2].is_paused = false;
        assert_eq!(cluster.measure_stall(seconds(3)) == seconds(3), is_restart, "after {pause_ms} ms");
        assert_eq!(cluster.get_status(2).awaited_peers.contains(&get_worker_id(1)), is_restart);
        cluster.start_worker(1);
        cluster.assert_recovery();
    }
}

#[test]
fn second_failure_waits_until_the_first_is_declared_lost() {
    let mut cluster = Cluster::with_one_shard(4);
    cluster.kill_worker(0);
    cluster.kill_worker(1);
    cluster.start_worker(1);
    cluster.assert_unavailable();
    cluster.declare_lost(0);
    cluster.move_shard(SHARD, &[1, 2, 3]);
    cluster.assert_recovery();
}

#[test]
fn sole_survivor_replaces_a_lost_voter_but_never_commits_alone() {
    for does_learner_return in [true, false] {
        let mut cluster = Cluster::with_one_shard(5);
        cluster.kill_worker(2);
        cluster.run_for(seconds(6));
        cluster.kill_worker(0);
        cluster.declare_lost(0);
        cluster.assert_unavailable();
        if does_learner_return {
            cluster.start_worker(2);
            assert!(cluster.measure_stall(seconds(3)) < seconds(1));
        }
        cluster.move_shard(SHARD, &[1, 3, 4]);
        cluster.assert_recovery();
    }
}

#[test]
fn replica_with_a_stalled_disk_is_not_demoted() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[2].sync_duration = seconds(15);
    cluster.run_for(seconds(12));
    assert_eq!(cluster.get_voters(0), [0, 1, 2]);
    cluster.machines[2].sync_duration = milliseconds(1);
    cluster.assert_recovery();
}

#[test]
fn delayed_chunk_requests_do_not_mix_two_snapshots() {
    let mut cluster = Cluster::new(1, 3, 1);
    (cluster.options.catch_up_bytes_per_s, cluster.options.max_message_bytes) = (200_000, 10_000);
    cluster.environment.batch_bytes = 20_000;
    cluster.start_all();
    cluster.run_for(seconds(2));
    cluster.environment.proposal_interval = Some(milliseconds(500));
    cluster.wipe_worker(2);
    cluster.start_worker(2);
    cluster.environment.network.recorded_messages = Some(Vec::new());
    cluster.run_for(milliseconds(500));
    let messages = cluster.environment.network.recorded_messages.take().unwrap();

    // The upload times out, so the duplicated requests open a later snapshot.
    cluster.machines[2].is_paused = true;
    cluster.environment.proposal_interval = Some(milliseconds(5));
    cluster.run_for(seconds(7));
    cluster.environment.proposal_interval = None;
    for (from, to, message) in messages.into_iter().filter(|(from, ..)| *from == get_worker_id(2)) {
        cluster.environment.network.send_input(from, to, Input::Message(message), cluster.environment.now);
        cluster.run_for(milliseconds(100));
    }
    cluster.machines[2].is_paused = false;
    cluster.assert_recovery();
    assert_eq!(cluster.sum_metric("replication_repairs_total"), 0, "storage received keys out of order");
}

#[test]
fn demotion_waits_for_a_response_from_the_remaining_follower() {
    let mut cluster = Cluster::with_one_shard(3);
    [(0, 2), (1, 2), (2, 0), (2, 1)].into_iter().for_each(|(from, to)| cluster.block_link(from, to));
    cluster.run_for(milliseconds(4750));
    cluster.cut_power(1);
    cluster.run_for(milliseconds(350));
    cluster.heal_network();
    assert!(cluster.measure_stall(seconds(3)) < seconds(1));
}

#[test]
fn learner_of_an_idle_group_notices_that_its_leader_has_stepped_down() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.environment.proposal_interval = None;
    cluster.machines[2].is_paused = true;
    cluster.run_for(seconds(6));
    assert_eq!(cluster.get_voters(0), [0, 1]);
    cluster.cut_power(1);
    cluster.machines[2].is_paused = false;
    cluster.run_for(seconds(3));
    assert_eq!(cluster.get_status(2).leader, None);
}

#[test]
fn rejoin_does_not_take_the_only_copy_of_its_own_demotion() {
    let mut cluster = Cluster::with_one_shard(4);
    cluster.move_shard(SHARD, &[0, 1, 3]);
    while cluster.get_voters(0).len() < 4 {
        cluster.run_for(std::time::Duration::from_micros(200));
    }
    // The promotion is in flight, and the demotion that follows it reaches nobody.
    [1, 3].into_iter().for_each(|index| cluster.block_link(0, index));
    cluster.wait_until(|cluster| cluster.get_voters(0) == [0, 1, 3]);
    cluster.kill_worker(2);
    cluster.start_worker(2);
    cluster.wait_until(|cluster| cluster.get_status(2).role != ReplicaRole::Rejoining);
    cluster.kill_worker(0);
    assert!(cluster.measure_stall(seconds(10)) < seconds(3));
    cluster.heal_network();
    cluster.start_worker(0);
    cluster.assert_recovery();
}

/// A leader that is resumed from a snapshot of its memory appends other entries at the positions of committed ones.
#[test]
fn leader_that_restarts_with_other_entries_of_its_own_term_discards_them() {
    // Two clusters with one seed reach the same state.
    let create_idle_cluster = || {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.environment.proposal_interval = None;
        cluster.wait_until_idle();
        cluster
    };
    for (entry_count, restarted_workers) in [(1, &[0][..]), (100, &[0]), (1, &[0, 1, 2]), (100, &[0, 1, 2])] {
        let mut fork = create_idle_cluster();
        (1..3).for_each(|index| fork.block_link(0, index));
        for batch in (0..entry_count).map(BatchId) {
            fork.machines[0].process.as_mut().unwrap().replicator.propose(SHARD, batch, Default::default());
        }
        fork.run_for(milliseconds(20));

        let mut cluster = create_idle_cluster();
        cluster.environment.proposal_interval = Some(milliseconds(5));
        cluster.block_link(0, 2);
        cluster.run_for(milliseconds(100));
        restarted_workers.iter().for_each(|&index| cluster.kill_worker(index));
        cluster.machines[0].disk.restore_image(&fork.machines[0].disk.copy_image());
        cluster.heal_network();
        // The former leader hears from its witness last.
        cluster.block_link(1, 0);
        cluster.start_all();
        cluster.run_for(milliseconds(300));
        cluster.heal_network();
        cluster.assert_recovery();
    }
}

#[test]
fn snapshot_that_does_not_fit_leaves_the_disk_to_the_other_replicas() {
    let mut cluster = Cluster::new(1, 4, 1);
    cluster.environment.batch_bytes = 100_000;
    cluster.start_all();
    cluster.run_for(seconds(2));
    cluster.environment.proposal_interval = None;
    cluster.run_for(seconds(3));
    // Worker 3 is one of two voters of another shard, which commits only while that worker's log has room.
    (cluster.environment.batch_bytes, cluster.environment.proposal_interval) = (10, Some(milliseconds(20)));
    cluster.add_shard(&[0, 3]);
    cluster.wait_until_converged();
    let snapshot_bytes = cluster.get_process(0).storage.get_replica_bytes(SHARD);
    let disk = cluster.machines[3].disk.clone();
    disk.set_capacity(Some(disk.get_used_bytes() + snapshot_bytes * 9 / 10));

    cluster.move_shard(SHARD, &[0, 1, 3]);
    cluster.run_for(seconds(1));
    for _ in 0..100 {
        cluster.run_for(milliseconds(100));
        assert_eq!(cluster.get_process(3).replicator.list_refused_shards(), [SHARD].into());
        assert!(!cluster.get_process(3).storage.was_disk_full_recently());
    }
    assert!(cluster.environment.now - cluster.environment.histories[&ShardId(2)].last_commit_time < milliseconds(100));
    disk.set_capacity(None);
    cluster.assert_recovery();
    assert!(cluster.get_process(3).replicator.list_refused_shards().is_empty());
}
