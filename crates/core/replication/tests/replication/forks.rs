//! Rollbacks of several disks, and the replicas that return with the abandoned entries. `REPLICATION_SEEDS` selects the seeds.

use std::panic::catch_unwind;
use std::time::Duration;

use kenvat_protocol::BatchId;
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::status::ReplicaRole;
use kenvat_replication::{LogSummary, read_log_summary};
use kenvat_storage::DiskImage;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::harness::{Cluster, SHARD, encode_batch, get_worker_id, milliseconds, seconds};
use crate::randomized::get_seeds;

fn choose_value<T: Copy>(cluster: &mut Cluster, values: &[T]) -> T {
    *values.choose(&mut cluster.random).unwrap()
}

/// Returns the number of committed values, once every running replica has stored them.
fn synchronize_replicas(cluster: &mut Cluster) -> usize {
    let interval = cluster.environment.proposal_interval.take();
    cluster.run_for(milliseconds(100));
    cluster.environment.proposal_interval = interval;
    cluster.history().commit_count()
}

fn forget_lost_values(cluster: &mut Cluster, kept_count: usize) {
    cluster.environment.histories.get_mut(&SHARD).unwrap().forget_values(kept_count);
}

fn restart_from_image(cluster: &mut Cluster, worker: usize, image: &DiskImage) {
    cluster.kill_worker(worker);
    cluster.machines[worker].disk.restore_image(image);
    cluster.start_worker(worker);
}

fn restart_all_workers(cluster: &mut Cluster, count: usize) {
    for _ in 0..count {
        (0..3).for_each(|worker| cluster.kill_worker(worker));
        cluster.start_all();
        let commit_count = cluster.history().commit_count();
        cluster.wait_until(|cluster| cluster.history().commit_count() > commit_count);
    }
}

fn summarize_log(cluster: &mut Cluster, worker: usize) -> LogSummary {
    read_log_summary(&mut cluster.machines[worker].process.as_mut().unwrap().storage, SHARD).unwrap()
}

/// Rolls all disks back over `abandoned_election_count` elections, and continues through `later_election_count` further ones.
/// Returns the directory that `returning_worker` had before the rollback.
fn roll_back_all_disks(
    cluster: &mut Cluster,
    returning_worker: usize,
    [abandoned_election_count, later_election_count]: [usize; 2],
) -> DiskImage {
    let kept_count = synchronize_replicas(cluster);
    let images = [0, 1, 2].map(|worker| cluster.machines[worker].disk.copy_image());
    restart_all_workers(cluster, abandoned_election_count);
    cluster.run_for(milliseconds(1500));
    (0..3).for_each(|worker| cluster.kill_worker(worker));
    let abandoned_image = cluster.machines[returning_worker].disk.copy_image();
    cluster.run_for(milliseconds(10));
    (0..3).for_each(|worker| restart_from_image(cluster, worker, &images[worker]));
    forget_lost_values(cluster, kept_count);
    cluster.wait_until(|cluster| cluster.history().commit_count() > kept_count);
    restart_all_workers(cluster, later_election_count);
    cluster.run_for(milliseconds(100));
    abandoned_image
}

/// Asserts that the shard stops and stays stopped, that no log changes, and that each side names the other.
#[track_caller]
fn assert_fork(cluster: &mut Cluster, single_worker: usize) {
    let others = Vec::from_iter((0..3).filter(|&worker| worker != single_worker));
    cluster.wait_until(|cluster| (0..3).all(|worker| !cluster.get_status(worker).forked_peers.is_empty()));
    let summaries = [0, 1, 2].map(|worker| summarize_log(cluster, worker));
    cluster.assert_unavailable();
    assert_eq!(cluster.get_status(single_worker).forked_peers, [others[0], others[1]].map(get_worker_id));
    for &worker in &others {
        assert_eq!(cluster.get_status(worker).forked_peers, [get_worker_id(single_worker)]);
        assert!(summaries[worker].is_forked_from(&summaries[single_worker]));
    }
    assert!(!summaries[others[0]].is_forked_from(&summaries[others[1]]));
    assert_eq!([0, 1, 2].map(|worker| summarize_log(cluster, worker).last), summaries.map(|summary| summary.last));
    assert_eq!(cluster.sum_metric("replication_repairs_total"), 0);
}

fn erase_side(cluster: &mut Cluster, worker: usize) {
    cluster.wipe_worker(worker);
    cluster.start_worker(worker);
    cluster.assert_recovery();
    assert!((0..3).all(|worker| cluster.get_status(worker).forked_peers.is_empty()));
}

/// The abandoned log ends in an earlier, the same or a later term than the one that has replaced it.
#[test]
fn directory_that_returns_after_a_rollback_stops_the_shard_until_it_is_erased() {
    for election_counts in [[0, 0], [1, 0], [3, 0], [1, 2]] {
        for (returning_worker, is_full_restart) in [(2, true), (2, false), (0, true), (0, false)] {
            let mut cluster = Cluster::with_one_shard(3);
            let image = roll_back_all_disks(&mut cluster, returning_worker, election_counts);
            if is_full_restart {
                (0..3).for_each(|worker| cluster.kill_worker(worker));
            }
            restart_from_image(&mut cluster, returning_worker, &image);
            cluster.start_all();
            assert_fork(&mut cluster, returning_worker);
            erase_side(&mut cluster, returning_worker);
        }
    }
}

/// Returns a cluster that has stopped at the fork of worker 2, which is no voter on the other side.
fn stop_at_fork_of_demoted_worker() -> Cluster {
    let mut cluster = Cluster::with_one_shard(3);
    let image = roll_back_all_disks(&mut cluster, 2, [1, 0]);
    cluster.kill_worker(2);
    cluster.run_for(seconds(8));
    assert_eq!(cluster.get_voters(0), [0, 1]);
    restart_from_image(&mut cluster, 2, &image);
    assert_fork(&mut cluster, 2);
    cluster
}

#[test]
fn fork_outlasts_the_outage_of_its_peer_and_restarts() {
    let outages: [fn(&mut Cluster); 4] = [
        |cluster| cluster.machines[2].is_paused = true,
        |cluster| cluster.kill_worker(2),
        |cluster| (0..2).for_each(|worker| cluster.block_link(2, worker)),
        |cluster| (0..2).for_each(|worker| cluster.block_link(worker, 2)),
    ];
    for start_outage in outages {
        let mut cluster = stop_at_fork_of_demoted_worker();
        start_outage(&mut cluster);
        cluster.assert_unavailable();
        (0..2).for_each(|worker| cluster.cut_power(worker));
        (0..2).for_each(|worker| cluster.start_worker(worker));
        cluster.assert_unavailable();
        assert_eq!(cluster.get_status(0).forked_peers, [get_worker_id(2)]);
        end_faults(&mut cluster);
        erase_side(&mut cluster, 2);
        restart_all_workers(&mut cluster, 1);
    }
}

#[test]
fn fork_ends_when_its_peer_is_declared_lost() {
    let mut cluster = stop_at_fork_of_demoted_worker();
    cluster.kill_worker(2);
    cluster.declare_lost(2);
    let commit_count = cluster.history().commit_count();
    cluster.wait_until(|cluster| cluster.history().commit_count() > commit_count);
}

#[test]
fn fork_ends_when_its_peer_runs_without_a_replica() {
    let mut cluster = Cluster::with_one_shard(4);
    for worker in (0..3).map(get_worker_id) {
        let process = cluster.machines[3].process.as_mut().unwrap();
        process.replicator.report_fork(SHARD, worker, &process.storage);
    }
    cluster.wait_until(|cluster| (0..3).all(|worker| !cluster.get_status(worker).forked_peers.is_empty()));
    cluster.kill_worker(3);
    cluster.assert_unavailable();
    erase_side(&mut cluster, 3);
}

/// A restarted worker reports nothing until the control leader has contradicted its map again.
#[test]
fn fork_of_a_peer_without_a_replica_lasts_until_its_disk_is_replaced() {
    let mut cluster = Cluster::with_one_shard(4);
    for _ in 0..10 {
        for worker in (0..3).map(get_worker_id) {
            let process = cluster.machines[3].process.as_mut().unwrap();
            process.replicator.report_fork(SHARD, worker, &process.storage);
        }
        cluster.run_for(milliseconds(100));
    }
    for restarted_workers in [3..4, 0..4] {
        restarted_workers.clone().for_each(|worker| cluster.cut_power(worker));
        restarted_workers.for_each(|worker| cluster.start_worker(worker));
        cluster.assert_unavailable();
        assert!((0..3).all(|worker| cluster.get_status(worker).forked_peers == [get_worker_id(3)]));
    }
    erase_side(&mut cluster, 3);
}

#[test]
fn fork_lasts_if_its_peer_restarts_directly_after_its_first_report() {
    let mut cluster = Cluster::with_one_shard(4);
    let process = cluster.machines[3].process.as_mut().unwrap();
    (0..3).map(get_worker_id).for_each(|worker| process.replicator.report_fork(SHARD, worker, &process.storage));
    process.run_iteration(milliseconds(1), &mut cluster.environment);
    cluster.cut_power(3);
    cluster.run_for(milliseconds(50));
    cluster.start_worker(3);
    cluster.assert_unavailable();
    erase_side(&mut cluster, 3);
}

#[test]
fn fork_is_found_after_both_logs_have_compacted_it_and_held_many_elections() {
    for election_counts in [[40, 0], [0, 40], [20, 20]] {
        let mut cluster = Cluster::with_one_shard(3);
        (cluster.environment.batch_bytes, cluster.environment.proposal_interval) = (30_000, Some(milliseconds(20)));
        let fork_index = cluster.get_status(0).last_index + 10;
        let image = roll_back_all_disks(&mut cluster, 2, election_counts);
        cluster.run_for(seconds(3));
        restart_from_image(&mut cluster, 2, &image);
        assert!(
            (0..3).all(|worker| cluster.get_process(worker).storage.get_replica(SHARD).compacted.index > fork_index)
        );
        assert_fork(&mut cluster, 2);
    }
}

#[test]
fn directory_that_returns_before_the_rolled_back_ones_have_served_is_no_fork() {
    let mut cluster = Cluster::with_one_shard(3);
    let images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
    restart_all_workers(&mut cluster, 2);
    synchronize_replicas(&mut cluster);
    (0..3).for_each(|worker| cluster.kill_worker(worker));
    (0..2).for_each(|worker| restart_from_image(&mut cluster, worker, &images[worker]));
    cluster.assert_unavailable();
    cluster.start_worker(2);
    cluster.assert_recovery();
    assert_eq!(cluster.sum_metric("replication_forks_total"), 0);
}

/// The replica never restarts, so only the vote requests and appends can show the fork.
#[test]
fn replica_that_is_cut_off_during_a_rollback_of_the_others_follows_none_of_them() {
    for (isolated_worker, workers) in [(2, [0, 1]), (0, [1, 2])] {
        for election_counts in [[0, 0], [3, 0], [0, 5]] {
            let mut cluster = Cluster::with_one_shard(3);
            cluster.kill_worker(isolated_worker);
            cluster.run_for(seconds(7));
            assert_eq!(cluster.get_voters(workers[0]), workers);
            let kept_count = synchronize_replicas(&mut cluster);
            let images = workers.map(|worker| cluster.machines[worker].disk.copy_image());
            cluster.start_all();
            cluster.wait_until_converged();
            restart_all_workers(&mut cluster, election_counts[0]);
            cluster.run_for(seconds(2));

            for (worker, image) in workers.into_iter().zip(&images) {
                cluster.block_link(worker, isolated_worker);
                cluster.block_link(isolated_worker, worker);
                cluster.kill_worker(worker);
                cluster.machines[worker].disk.restore_image(image);
            }
            cluster.run_for(milliseconds(10));
            forget_lost_values(&mut cluster, kept_count);
            for _ in 0..=election_counts[1] {
                workers.into_iter().for_each(|worker| cluster.kill_worker(worker));
                cluster.start_all();
                cluster.run_for(seconds(3));
            }
            assert!(cluster.history().commit_count() > kept_count);
            let expected_values = cluster.read_values(isolated_worker);
            assert_ne!(cluster.get_status(isolated_worker).role, ReplicaRole::Rejoining);
            cluster.heal_network();
            assert_fork(&mut cluster, isolated_worker);
            assert_eq!(cluster.read_values(isolated_worker), expected_values);
            erase_side(&mut cluster, isolated_worker);
        }
    }
}

/// The directory of any node can spread that placement, also one without a replica of the shard.
#[test]
fn placement_of_an_abandoned_history_erases_no_replica() {
    let mut cluster = Cluster::with_one_shard(6);
    let kept_count = synchronize_replicas(&mut cluster);
    let images = Vec::from_iter(cluster.machines.iter().map(|machine| machine.disk.copy_image()));
    let old_placements = cluster.placements.clone();
    cluster.move_shard(SHARD, &[3, 4, 5]);
    cluster.wait_until_converged();
    cluster.wait_until(|cluster| (0..3).all(|worker| cluster.get_process(worker).storage.list_replicas().is_empty()));

    let abandoned_placements = std::mem::replace(&mut cluster.placements, old_placements.clone());
    (0..6).for_each(|worker| cluster.kill_worker(worker));
    cluster.machines.iter_mut().for_each(|machine| machine.placements = old_placements.clone());
    (0..6).for_each(|worker| restart_from_image(&mut cluster, worker, &images[worker]));
    forget_lost_values(&mut cluster, kept_count);
    cluster.wait_until(|cluster| cluster.history().commit_count() > kept_count);
    cluster.placements = abandoned_placements;
    cluster.assert_unavailable();
    let values = cluster.read_values(0);
    assert!(values.len() > kept_count);
    cluster.history().check_values(&values, u64::MAX);
}

/// A leader that is resumed from a snapshot of its memory keeps its leadership id, so only the entries differ.
#[test]
fn followers_with_other_entries_of_one_leadership_stop_the_shard() {
    // Two clusters with one seed reach the same state.
    let mut clusters = [1, 2].map(|value| {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.environment.proposal_interval = None;
        cluster.wait_until_idle();
        let (index, batch) =
            (cluster.history().commit_count() as u64, BatchId(cluster.history().commit_count() as u64 + 1));
        cluster.machines[0].process.as_mut().unwrap().propose_batch(SHARD, batch, encode_batch(index, 2, value));
        cluster.wait_until_idle();
        cluster.run_for(seconds(2));
        (0..3).for_each(|worker| cluster.kill_worker(worker));
        cluster
    });
    let [cluster, fork] = &mut clusters;
    restart_from_image(cluster, 2, &fork.machines[2].disk.copy_image());
    cluster.start_all();
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get_status(2).forked_peers, [0, 1].map(get_worker_id));
    assert_eq!((cluster.find_leader(SHARD), cluster.sum_metric("replication_repairs_total")), (None, 0));
}

fn end_faults(cluster: &mut Cluster) {
    cluster.heal_network();
    for machine in &mut cluster.machines {
        (machine.is_paused, machine.sync_duration) = (false, milliseconds(1));
    }
    cluster.start_all();
}

fn inject_fault(cluster: &mut Cluster) {
    let [worker, peer] = [(); 2].map(|()| cluster.random.random_range(0..3));
    match cluster.random.random_range(0..10) {
        0 => cluster.kill_worker(worker),
        1 => {
            cluster.cut_power(worker);
            cluster.start_all();
        }
        2 => {
            (0..3).for_each(|worker| cluster.cut_power(worker));
            cluster.start_all();
        }
        3 | 4 => cluster.machines[worker].is_paused ^= true,
        5 | 6 => cluster.block_link(worker, peer),
        7 => cluster.machines[worker].sync_duration = milliseconds(choose_value(cluster, &[20, 200, 2500])),
        _ => end_faults(cluster),
    }
}

/// The harness fails as soon as a leader lacks a value that was committed after the rollback.
#[test]
fn directory_that_returns_among_random_faults_replaces_no_later_value() {
    return_directory_among_random_faults(None);
}

#[test]
fn directory_that_returns_among_random_faults_and_small_messages_replaces_no_later_value() {
    return_directory_among_random_faults(Some(8000));
}

fn return_directory_among_random_faults(max_message_bytes: Option<usize>) {
    let run_seed = |seed| {
        let mut cluster = Cluster::new(seed, 3, 1);
        // The larger batches cause flushes, which put the abandoned entries into the stored state.
        cluster.environment.batch_bytes = choose_value(&mut cluster, &[10, 3000, 3000]);
        cluster.environment.proposal_interval = Some(milliseconds(20));
        cluster.options.max_message_bytes = max_message_bytes.unwrap_or(cluster.options.max_message_bytes);
        cluster.start_all();
        cluster.wait_until_converged();
        cluster.run_for(milliseconds(500));
        let [returning_worker, return_index, abandoned_count, later_count] =
            [3, 6, 4, 2].map(|bound| cluster.random.random_range(0..bound));
        let image = roll_back_all_disks(&mut cluster, returning_worker, [abandoned_count, later_count]);
        for fault_index in 0..12 {
            if fault_index == return_index {
                restart_from_image(&mut cluster, returning_worker, &image);
            }
            inject_fault(&mut cluster);
            let max_delay_us = choose_value(&mut cluster, &[5_000, 200_000, 2_000_000]);
            let delay = Duration::from_micros(cluster.random.random_range(0..=max_delay_us));
            cluster.run_for(delay);
        }
        end_faults(&mut cluster);
        cluster.run_for(seconds(3));
        assert_fork(&mut cluster, returning_worker);
        erase_side(&mut cluster, returning_worker);
    };
    let failed_seeds: Vec<_> = get_seeds().filter(|&seed| catch_unwind(|| run_seed(seed)).is_err()).take(3).collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

#[test]
fn wiped_leader_does_not_answer_the_comparison_of_its_earlier_append() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.run_for(seconds(2));
    // Worker 2 misses a whole leadership, so the next append needs a comparison.
    (0..2).for_each(|worker| cluster.block_link(worker, 2));
    for replicas in [[1, 0, 2], [0, 1, 2]] {
        cluster.move_shard(SHARD, &replicas);
        cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(replicas[0]));
        cluster.run_for(milliseconds(100));
    }
    cluster.machines[2].is_paused = true;
    cluster.heal_network();
    cluster.run_for(milliseconds(400));
    cluster.wipe_worker(0);
    cluster.start_worker(0);
    cluster.run_for(milliseconds(100));
    cluster.machines[2].is_paused = false;
    cluster.assert_recovery();
    assert_eq!(cluster.sum_metric("replication_forks_total"), 0);
}

/// The replicas have rejoined before any of them hears of the move.
#[test]
fn running_group_stops_when_its_placement_shows_a_move_that_its_log_lacks() {
    let mut cluster = Cluster::with_one_shard(3);
    let placement = cluster.placements.get_mut(&SHARD).unwrap();
    (placement.version, placement.reached_version) = (1, 1);
    cluster.run_for(seconds(1));
    cluster.assert_unavailable();
}
