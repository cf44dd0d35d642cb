//! Convergence to a placement.

use kenvat_protocol::replica_storage::ReplicaStorage;

use crate::harness::{Cluster, SHARD, get_worker_id, milliseconds, seconds};

#[test]
fn group_moves_to_other_workers_under_load() {
    let mut cluster = Cluster::with_one_shard(6);
    cluster.run_for(seconds(3));
    cluster.move_shard(SHARD, &[5, 3, 4]);
    assert!(cluster.measure_stall(seconds(10)) < milliseconds(30));
    assert_eq!(cluster.get_voters(5), [3, 4, 5]);
    assert!((0..3).all(|index| cluster.get_process(index).storage.list_replicas().is_empty()));
    cluster.assert_recovery();
}

#[test]
fn outgoing_leader_hands_over_although_every_sync_is_slow() {
    for sync_duration_ms in [100, 300, 900] {
        let mut cluster = Cluster::with_one_shard(4);
        cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(sync_duration_ms));
        cluster.move_shard(SHARD, &[1, 2, 3]);
        cluster.run_for(seconds(60));
        assert_eq!(cluster.get_voters(1), [1, 2, 3], "with syncs of {sync_duration_ms} ms");
        assert_eq!(cluster.sum_metric("replication_handovers_total"), 1, "with syncs of {sync_duration_ms} ms");
    }
}

#[test]
fn failed_outgoing_replica_is_replaced() {
    let mut cluster = Cluster::with_one_shard(4);
    cluster.kill_worker(0);
    cluster.move_shard(SHARD, &[1, 2, 3]);
    assert!(cluster.measure_stall(seconds(2)) < milliseconds(30));
    assert_eq!(cluster.get_voters(1), [1, 2, 3]);
    cluster.assert_recovery();
}

#[test]
fn outgoing_replica_stays_until_its_replacement_has_caught_up() {
    let mut cluster = Cluster::with_one_shard(4);
    cluster.kill_worker(3);
    cluster.move_shard(SHARD, &[0, 1, 3]);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_voters(0), [0, 1, 2]);
    assert!(!cluster.get_process(0).replicator.is_placement_reached(SHARD));
    cluster.start_worker(3);
    cluster.assert_recovery();
}

#[test]
fn leader_with_a_stale_placement_does_not_undo_a_move() {
    let mut cluster = Cluster::with_one_shard(4);
    cluster.run_for(milliseconds(100));
    cluster.machines[1].receives_placements = false;
    cluster.machines[2].receives_placements = false;
    cluster.move_shard(SHARD, &[0, 1, 3]);
    cluster.wait_until_converged();
    cluster.kill_worker(0);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.find_leader(SHARD), Some(1));
    assert_eq!(cluster.get_voters(1), [0, 1, 3]);
}

#[test]
fn replica_rolled_back_to_a_former_membership_finds_the_current_one() {
    let mut cluster = Cluster::with_one_shard(5);
    let (image, placements) = (cluster.machines[0].disk.copy_image(), cluster.machines[0].placements.clone());
    cluster.move_shard(SHARD, &[3, 4, 0]);
    cluster.wait_until_converged();
    cluster.kill_worker(0);
    cluster.machines[0].disk.restore_image(&image);
    (cluster.machines[0].placements, cluster.machines[0].receives_placements) = (placements, false);
    cluster.start_worker(0);
    cluster.wait_until(|cluster| cluster.get_voters(0) == [0, 3, 4]);
    cluster.machines[0].receives_placements = true;
    cluster.assert_recovery();
}

#[test]
fn leader_failure_at_any_step_of_a_move_stalls_the_group_only_for_an_election() {
    for delay_ms in 0..40 {
        let mut cluster = Cluster::with_one_shard(4);
        cluster.move_shard(SHARD, &[0, 1, 3]);
        cluster.run_for(milliseconds(delay_ms));
        // The leader's last entries reach only the outgoing replica.
        cluster.block_link(0, 1);
        cluster.block_link(0, 3);
        cluster.run_for(milliseconds(5));
        cluster.heal_network();
        cluster.kill_worker(0);
        assert!(cluster.measure_stall(seconds(2)) < seconds(1), "after {delay_ms} ms");
    }
}

/// Makes the shard write faster than `slow_worker` acknowledges, at one append per sync.
fn start_saturated_cluster(worker_count: usize, slow_worker: usize) -> Cluster {
    let mut cluster = Cluster::new(1, worker_count, 1);
    (cluster.options.max_message_bytes, cluster.options.max_group_inflight_bytes) = (1000, 1);
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.machines[slow_worker].sync_duration = milliseconds(50);
    cluster
}

#[test]
fn learner_that_cannot_catch_up_becomes_the_third_voter_and_delays_no_commit() {
    for failed_worker in [0, 1] {
        let mut cluster = start_saturated_cluster(3, 2);
        cluster.machines[2].is_paused = true;
        cluster.run_for(seconds(6));
        assert_eq!(cluster.get_voters(0), [0, 1]);
        cluster.machines[2].is_paused = false;
        let return_index = cluster.get_status(0).applied_index;
        cluster.wait_until(|cluster| cluster.get_voters(0).len() == 3);
        assert!(cluster.get_status(2).last_index >= return_index, "it was promoted before it had copied its backlog");
        assert!(cluster.measure_stall(seconds(20)) < milliseconds(15));
        assert_eq!(cluster.get_status(0).lagging_followers, [get_worker_id(2)]);
        assert_eq!(cluster.get_voters(0), [0, 1, 2]);

        cluster.kill_worker(failed_worker);
        cluster.run_for(milliseconds(100));
        let commit_count = cluster.history().commit_count();
        cluster.wait_until(|cluster| cluster.history().commit_count() > commit_count);
        assert!(!cluster.get_status(1 - failed_worker).lagging_followers.contains(&get_worker_id(2)));
        cluster.start_worker(failed_worker);
        cluster.assert_recovery();
    }
}

#[test]
fn voter_with_a_stalled_disk_is_reported_as_lagging_until_it_acknowledges() {
    for is_idle_after_stall in [false, true] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.run_for(seconds(1));
        cluster.machines[2].sync_duration = seconds(20);
        cluster.run_for(seconds(1));
        if is_idle_after_stall {
            cluster.environment.proposal_interval = None;
        }
        cluster.run_for(seconds(3));
        assert_eq!(cluster.get_status(0).lagging_followers, []);
        cluster.run_for(seconds(4));
        assert_eq!(cluster.get_status(0).lagging_followers, [get_worker_id(2)]);
        assert_eq!(cluster.get_voters(0), [0, 1, 2]);
        cluster.machines[2].sync_duration = milliseconds(1);
        cluster.run_for(seconds(14));
        assert_eq!(cluster.get_status(0).lagging_followers, []);
    }
}

#[test]
fn voter_that_acknowledges_slowly_or_is_idle_is_not_reported_as_lagging() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[2].sync_duration = seconds(2);
    for step in 0..600 {
        cluster.environment.proposal_interval = (step < 300).then_some(milliseconds(10));
        cluster.run_for(milliseconds(100));
        assert_eq!(cluster.get_status(0).lagging_followers, [], "at step {step}");
    }
}

#[test]
fn learner_that_cannot_catch_up_does_not_become_a_fourth_voter() {
    let mut cluster = start_saturated_cluster(4, 3);
    cluster.move_shard(SHARD, &[0, 1, 3]);
    assert!(cluster.measure_stall(seconds(20)) < milliseconds(15));
    assert_eq!(cluster.get_status(0).lagging_followers, [get_worker_id(3)]);
    assert_eq!(cluster.get_voters(0), [0, 1, 2]);
}

#[test]
fn voter_that_only_the_leader_cannot_reach_is_kept_until_its_replacement_has_data() {
    let mut cluster = Cluster::with_one_shard(4);
    [(0, 2), (2, 0)].into_iter().for_each(|(from, to)| cluster.block_link(from, to));
    cluster.machines[3].is_paused = true;
    cluster.run_for(seconds(2));
    cluster.move_shard(SHARD, &[0, 1, 3]);
    cluster.run_for(seconds(8));
    assert_eq!(cluster.get_voters(0), [0, 1, 2]);

    // The leader cannot rejoin across the broken link, so the other two must make the quorum.
    cluster.repair_replica(0, SHARD);
    assert!(cluster.measure_stall(seconds(5)) < seconds(3));
    cluster.machines[3].is_paused = false;
    cluster.heal_network();
    cluster.assert_recovery();
}

#[test]
fn slow_voter_is_behind_until_it_has_caught_up() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[2].is_paused = true;
    cluster.machines[2].sync_duration = milliseconds(400);
    cluster.environment.batch_bytes = 100_000;
    cluster.run_for(seconds(3));
    cluster.machines[2].is_paused = false;
    cluster.run_for(seconds(3));
    assert!(cluster.get_status(2).is_behind && !cluster.get_status(1).is_behind);
    (cluster.environment.batch_bytes, cluster.machines[2].sync_duration) = (100, milliseconds(1));
    let backlog_index = cluster.get_status(0).applied_index;
    cluster.wait_until(|cluster| !cluster.get_status(2).is_behind);
    assert!(cluster.get_status(2).last_index >= backlog_index);
}

#[test]
fn leader_with_a_stalled_disk_demotes_no_voter_that_waits_for_its_report() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.options.demotion_timeout = milliseconds(600);
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.machines[0].sync_duration = seconds(100);
    cluster.kill_worker(2);
    cluster.start_worker(2);
    cluster.run_for(seconds(4));
    assert!(cluster.measure_stall(seconds(1)) < milliseconds(30));
}

/// The new replica cannot catch up. The outgoing one, which leads or follows, is down for `run_outage`, and then another voter fails.
fn restart_outgoing_voter(run_outage: impl Fn(&mut Cluster, &[usize])) {
    for (outgoing_worker, replicas) in [(2, [0, 1, 3]), (0, [1, 2, 3])] {
        let mut cluster = Cluster::with_one_shard(4);
        cluster.kill_worker(3);
        cluster.move_shard(SHARD, &replicas);
        cluster.run_for(seconds(10));
        cluster.kill_worker(outgoing_worker);
        run_outage(&mut cluster, &replicas[..2]);
        cluster.start_worker(outgoing_worker);
        cluster.run_for(seconds(15));
        assert_eq!(cluster.get_voters(1), [0, 1, 2], "the outgoing replica does not vote");
        cluster.kill_worker(1);
        assert!(cluster.measure_stall(seconds(5)) < seconds(2));
        [1, 3].into_iter().for_each(|index| cluster.start_worker(index));
        cluster.assert_recovery();
    }
}

#[test]
fn outgoing_voter_votes_again_after_a_restart_during_a_long_copy() {
    for outage_s in [3, 30] {
        restart_outgoing_voter(|cluster, _| cluster.run_for(seconds(outage_s)));
    }
}

#[test]
fn voter_that_was_demoted_before_its_move_votes_again_during_a_long_copy() {
    for (outgoing_worker, replicas) in [(2, [0, 1, 3]), (0, [1, 2, 3])] {
        let mut cluster = Cluster::with_one_shard(4);
        [3, outgoing_worker].into_iter().for_each(|index| cluster.kill_worker(index));
        cluster.run_for(seconds(10));
        assert_eq!(cluster.get_voters(1), replicas[..2]);
        cluster.move_shard(SHARD, &replicas);
        cluster.run_for(seconds(10));
        cluster.start_worker(outgoing_worker);
        cluster.run_for(seconds(15));
        assert_eq!(cluster.get_voters(1), [0, 1, 2], "the outgoing replica does not vote");
        cluster.kill_worker(1);
        assert!(cluster.measure_stall(seconds(5)) < seconds(2));
        [1, 3].into_iter().for_each(|index| cluster.start_worker(index));
        cluster.assert_recovery();
    }
}

#[test]
fn outgoing_voter_votes_again_although_its_leader_has_restarted_too() {
    restart_outgoing_voter(|cluster, voters| {
        for &index in voters {
            cluster.run_for(seconds(30));
            cluster.kill_worker(index);
            cluster.start_worker(index);
        }
    });
}
