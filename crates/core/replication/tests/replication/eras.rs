//! Accepted losses of data, and the replicas that return with the lost entries. `REPLICATION_SEEDS` selects the seeds.

use std::panic::catch_unwind;
use std::time::Duration;

use kenvat_protocol::replica_storage::{ERA_TERM_COUNT, get_next_era_term};
use kenvat_protocol::status::ReplicaRole;
use kenvat_storage::DiskImage;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::harness::{Cluster, SHARD, milliseconds, seconds};
use crate::randomized::get_seeds;

const FAULT_COUNT: usize = 12;

fn create_cluster(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, 1);
    // The larger batches cause flushes, which put the lost entries into the stored state.
    cluster.environment.batch_bytes = choose_value(&mut cluster, &[10, 3000, 3000]);
    cluster.environment.proposal_interval = Some(milliseconds(20));
    cluster.options.max_message_bytes = choose_value(&mut cluster, &[8000, 256 << 10]);
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.run_for(milliseconds(500));
    cluster
}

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
    cluster.environment.histories.get_mut(&SHARD).unwrap().accept_loss(kept_count);
}

fn accept_data_loss(cluster: &mut Cluster, worker: usize, era_term: u64) {
    let process = cluster.machines[worker].process.as_mut().unwrap();
    process.replicator.accept_data_loss(SHARD, era_term, cluster.environment.now, &mut process.storage);
}

fn is_waiting(cluster: &Cluster, worker: usize) -> bool {
    !cluster.get_status(worker).empty_replicas.is_empty()
}

/// Does what `kenvat cluster accept-data-loss --yes` does.
fn resume_waiting_replicas(cluster: &mut Cluster) {
    let era_term = (0..3).map(|worker| get_next_era_term(cluster.get_status(worker).term)).max().unwrap();
    for worker in 0..3 {
        if is_waiting(cluster, worker) {
            accept_data_loss(cluster, worker, era_term);
        }
    }
}

fn restart_from_image(cluster: &mut Cluster, worker: usize, image: &DiskImage) {
    cluster.kill_worker(worker);
    cluster.machines[worker].disk.restore_image(image);
    cluster.start_worker(worker);
}

fn end_faults(cluster: &mut Cluster) {
    cluster.heal_network();
    for machine in &mut cluster.machines {
        (machine.is_paused, machine.sync_duration) = (false, milliseconds(1));
    }
    cluster.start_all();
}

/// Stops the progress of the other two workers until `returning_worker` has rejoined, and then lets them continue without it.
fn pause_after_rejoin(cluster: &mut Cluster, returning_worker: usize) {
    let [first, second] = [1, 2].map(|offset| (returning_worker + offset) % 3);
    cluster.block_link(first, second);
    cluster.block_link(second, first);
    let deadline = cluster.environment.now + seconds(3);
    cluster.wait_until(|cluster| {
        cluster.get_status(returning_worker).role != ReplicaRole::Rejoining || cluster.environment.now > deadline
    });
    end_faults(cluster);
    cluster.machines[returning_worker].is_paused = true;
    cluster.run_for(seconds(2));
}

/// Injects random faults, between two of which `returning_worker` restarts from `lost_image`.
fn inject_faults(cluster: &mut Cluster, returning_worker: usize, lost_image: &DiskImage) {
    let return_index = cluster.random.random_range(0..FAULT_COUNT / 2);
    let early_delay_us = choose_value(cluster, &[2_000, 10_000, 100_000]);
    for index in 0..FAULT_COUNT {
        // A returning directory needs 1 s to take over its node's epoch.
        let max_delay_us =
            if index <= return_index { early_delay_us } else { choose_value(cluster, &[5_000, 200_000, 2_000_000]) };
        let delay = Duration::from_micros(cluster.random.random_range(0..=max_delay_us));
        cluster.run_for(delay);
        cluster.assert_consistent_states(ERA_TERM_COUNT);
        if index == return_index {
            restart_from_image(cluster, returning_worker, lost_image);
            if cluster.random.random() {
                pause_after_rejoin(cluster, returning_worker);
            }
        }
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
    end_faults(cluster);
    // A snapshot would later replace a state with lost values.
    for _ in 0..40 {
        cluster.run_for(milliseconds(200));
        cluster.assert_consistent_states(ERA_TERM_COUNT);
    }
}

/// Returns a cluster whose shard waits for two empty disks, and one of their workers with its lost directory.
fn lose_two_disks(seed: u64) -> (Cluster, usize, DiskImage) {
    let mut cluster = create_cluster(seed);
    let mut workers = [0, 1, 2];
    workers.shuffle(&mut cluster.random);
    let [survivor, returning_worker, other_worker] = workers;
    let kept_count = synchronize_replicas(&mut cluster);
    if cluster.random.random() {
        cluster.kill_worker(survivor);
    }
    for worker in [returning_worker, other_worker] {
        cluster.block_link(worker, survivor);
        cluster.block_link(survivor, worker);
    }
    // The longer time demotes the survivor.
    let lost_duration = seconds(choose_value(&mut cluster, &[2, 2, 7]));
    cluster.run_for(lost_duration);
    cluster.kill_worker(returning_worker);
    let lost_image = cluster.machines[returning_worker].disk.copy_image();
    [returning_worker, other_worker].into_iter().for_each(|worker| cluster.wipe_worker(worker));
    forget_lost_values(&mut cluster, kept_count);
    end_faults(&mut cluster);
    cluster.wait_until(|cluster| is_waiting(cluster, returning_worker) && is_waiting(cluster, other_worker));
    for worker in workers {
        cluster.machines[worker].sync_duration = milliseconds(choose_value(&mut cluster, &[1, 1, 5, 50]));
    }
    (cluster, returning_worker, lost_image)
}

fn run_seeds(run_seed: fn(u64)) {
    let failed_seeds: Vec<_> = get_seeds().filter(|&seed| catch_unwind(|| run_seed(seed)).is_err()).collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

#[test]
fn one_acceptance_resumes_the_group_from_a_running_or_restarted_survivor() {
    run_seeds(|seed| {
        let (mut cluster, empty_worker, _) = lose_two_disks(seed);
        end_faults(&mut cluster);
        accept_data_loss(&mut cluster, empty_worker, ERA_TERM_COUNT);
        cluster.assert_recovery();
        assert_eq!(cluster.sum_metric("replication_repairs_total"), 0);
    });
}

#[test]
fn directory_that_returns_at_each_step_of_an_accepted_loss_and_pauses_replaces_no_value() {
    let describe_step = |cluster: &Cluster| {
        [0, 1, 2]
            .map(|worker| cluster.get_status(worker))
            .map(|status| (status.role, status.term, status.empty_replicas))
    };
    for seed in 0..10 {
        for step_count in 0.. {
            let (mut cluster, returning_worker, lost_image) = lose_two_disks(seed);
            resume_waiting_replicas(&mut cluster);
            for _ in 0..step_count {
                let step = describe_step(&cluster);
                cluster.wait_until(|cluster| describe_step(cluster) != step);
            }
            let is_elected = describe_step(&cluster)
                .iter()
                .any(|&(role, term, _)| role == ReplicaRole::Leader && term > ERA_TERM_COUNT);
            restart_from_image(&mut cluster, returning_worker, &lost_image);
            pause_after_rejoin(&mut cluster, returning_worker);
            cluster.assert_consistent_states(ERA_TERM_COUNT);
            end_faults(&mut cluster);
            cluster.assert_recovery();
            if is_elected {
                break;
            }
        }
    }
}

#[test]
fn directory_that_returns_at_any_time_after_an_accepted_loss_replaces_no_value() {
    run_seeds(|seed| {
        let (mut cluster, returning_worker, lost_image) = lose_two_disks(seed);
        resume_waiting_replicas(&mut cluster);
        let rejoining_count = cluster.random.random_range(0..=3);
        cluster.wait_until(|cluster| cluster.sum_metric("replication_rejoining_replicas") <= rejoining_count);
        inject_faults(&mut cluster, returning_worker, &lost_image);
        // The shard waits again if a crash has preceded the sync of the acceptance.
        resume_waiting_replicas(&mut cluster);
        cluster.assert_recovery();
    });
}

#[test]
fn directory_that_returns_at_any_time_after_a_leader_has_started_an_era_replaces_no_value() {
    run_seeds(|seed| {
        let mut cluster = create_cluster(seed);
        let (returning_worker, lost_image) = roll_back_all_disks(&mut cluster);
        accept_data_loss(&mut cluster, 0, ERA_TERM_COUNT);
        // The return must not replace the only disk that has the term. A follower gets it once it is durable on the leader.
        let witness = if returning_worker == 1 { 2 } else { 1 };
        cluster.wait_until(|cluster| cluster.get_status(witness).term >= ERA_TERM_COUNT);
        cluster.run_for(milliseconds(if returning_worker == 0 { 2 } else { 0 }));
        inject_faults(&mut cluster, returning_worker, &lost_image);
        cluster.assert_recovery();
    });
}

/// Returns a random worker, and its directory from before the rollback.
fn roll_back_all_disks(cluster: &mut Cluster) -> (usize, DiskImage) {
    let kept_count = synchronize_replicas(cluster);
    let images = [0, 1, 2].map(|worker| cluster.machines[worker].disk.copy_image());
    // After these elections, the lost log has a later term than the one that replaces it.
    for _ in 0..2 {
        (0..3).for_each(|worker| cluster.kill_worker(worker));
        cluster.start_all();
        cluster.run_for(seconds(1));
    }
    (0..3).for_each(|worker| cluster.kill_worker(worker));
    let returning_worker = cluster.random.random_range(0..3);
    let lost_image = cluster.machines[returning_worker].disk.copy_image();
    cluster.run_for(milliseconds(10));
    (0..3).for_each(|worker| restart_from_image(cluster, worker, &images[worker]));
    forget_lost_values(cluster, kept_count);
    cluster.wait_until_converged();
    cluster.run_for(milliseconds(100));
    (returning_worker, lost_image)
}

#[test]
fn replica_that_is_paused_during_a_rollback_and_the_start_of_an_era_is_discarded() {
    // Worker 0 is the leader when it pauses.
    for (paused_worker, workers) in [(2, [0, 1]), (0, [1, 2])] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.kill_worker(paused_worker);
        cluster.run_for(seconds(7));
        assert_eq!(cluster.get_voters(workers[0]), workers);
        let kept_count = synchronize_replicas(&mut cluster);
        let images = workers.map(|worker| cluster.machines[worker].disk.copy_image());
        cluster.start_all();
        cluster.wait_until_converged();
        cluster.run_for(seconds(10));

        cluster.machines[paused_worker].is_paused = true;
        for (worker, image) in workers.into_iter().zip(&images) {
            cluster.block_link(worker, paused_worker);
            restart_from_image(&mut cluster, worker, image);
        }
        forget_lost_values(&mut cluster, kept_count);
        cluster.run_for(seconds(3));
        workers.into_iter().for_each(|worker| accept_data_loss(&mut cluster, worker, ERA_TERM_COUNT));
        cluster.run_for(seconds(1));

        // The cluster map of the new era arrives first.
        let process = cluster.machines[paused_worker].process.as_mut().unwrap();
        process.replicator.handle_known_term(SHARD, ERA_TERM_COUNT, cluster.environment.now, &mut process.storage);
        end_faults(&mut cluster);
        cluster.assert_recovery();
        assert_eq!(cluster.sum_metric("replication_repairs_total"), 1);
    }
}

#[test]
fn replica_that_is_down_during_the_start_of_an_era_reports_no_storage_fault() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.kill_worker(2);
    accept_data_loss(&mut cluster, 0, ERA_TERM_COUNT);
    cluster.wait_until(|cluster| cluster.get_status(0).term >= ERA_TERM_COUNT);
    cluster.run_for(seconds(2));
    cluster.start_worker(2);
    cluster.assert_recovery();
    let storage = &cluster.get_process(2).storage;
    assert!(storage.has_kept_files());
    assert_eq!(storage.alarms(), [""; 0]);
    cluster.repair_replica(2, SHARD);
    assert_eq!(cluster.get_process(2).storage.alarms().len(), 1);
}

#[test]
#[should_panic(expected = "is lost")]
fn known_issue_directory_that_returns_after_a_rollback_without_an_era_replaces_later_values() {
    let mut cluster = Cluster::with_one_shard(3);
    let kept_count = synchronize_replicas(&mut cluster);
    let images = [0, 1, 2].map(|worker| cluster.machines[worker].disk.copy_image());
    for _ in 0..3 {
        cluster.start_all();
        cluster.run_for(seconds(3));
        (0..3).for_each(|worker| cluster.kill_worker(worker));
    }
    let lost_image = cluster.machines[2].disk.copy_image();
    (0..3).for_each(|worker| restart_from_image(&mut cluster, worker, &images[worker]));
    forget_lost_values(&mut cluster, kept_count);
    cluster.wait_until(|cluster| cluster.history().commit_count() > kept_count);
    (0..3).for_each(|worker| cluster.kill_worker(worker));
    restart_from_image(&mut cluster, 2, &lost_image);
    cluster.start_all();
    cluster.assert_recovery();
}

#[test]
#[should_panic(expected = "the lost directories have elected a leader")]
fn known_issue_two_lost_directories_that_return_without_the_survivor_serve_nothing() {
    let mut cluster = Cluster::with_one_shard(3);
    let kept_count = synchronize_replicas(&mut cluster);
    cluster.environment.proposal_interval = None;
    // The lost directories have demoted the survivor, so they do not wait for it.
    cluster.kill_worker(2);
    cluster.run_for(seconds(7));
    (0..2).for_each(|worker| cluster.kill_worker(worker));
    let images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
    (0..2).for_each(|worker| cluster.wipe_worker(worker));
    forget_lost_values(&mut cluster, kept_count);
    cluster.start_all();
    cluster.wait_until(|cluster| (0..2).all(|worker| is_waiting(cluster, worker)));
    resume_waiting_replicas(&mut cluster);
    cluster.wait_until_converged();
    cluster.kill_worker(2);
    (0..2).for_each(|worker| restart_from_image(&mut cluster, worker, &images[worker]));
    cluster.run_for(seconds(5));
    let has_leader = (0..2).any(|worker| cluster.get_status(worker).role == ReplicaRole::Leader);
    assert!(!has_leader, "the lost directories have elected a leader");
}

#[test]
fn start_of_an_era_discards_no_reachable_follower() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.block_link(0, 2);
    accept_data_loss(&mut cluster, 0, ERA_TERM_COUNT);
    cluster.run_for(milliseconds(200));
    cluster.heal_network();
    cluster.assert_recovery();
    assert!(cluster.get_status(2).term > ERA_TERM_COUNT);
    assert_eq!(cluster.sum_metric("replication_repairs_total"), 0);
}

/// Returns a cluster in which only the demoted worker 2 has stored an acceptance, and the intact directories of the
/// other workers, which are stopped.
fn accept_loss_for_stopped_replicas() -> (Cluster, [DiskImage; 2]) {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.kill_worker(2);
    cluster.run_for(seconds(7));
    (0..2).for_each(|worker| cluster.kill_worker(worker));
    let images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
    (0..2).for_each(|worker| cluster.wipe_worker(worker));
    cluster.start_all();
    cluster.wait_until(|cluster| (0..3).all(|worker| is_waiting(cluster, worker)));
    (0..2).for_each(|worker| cluster.kill_worker(worker));
    accept_data_loss(&mut cluster, 2, ERA_TERM_COUNT);
    cluster.run_for(seconds(1));
    (cluster, images)
}

/// Stops or pauses worker 2, and lets the other workers commit values on their intact `images`.
fn commit_without_survivor(cluster: &mut Cluster, images: &[DiskImage; 2], is_survivor_paused: bool) {
    if is_survivor_paused {
        cluster.machines[2].is_paused = true;
    } else {
        cluster.kill_worker(2);
    }
    (0..2).for_each(|worker| restart_from_image(cluster, worker, &images[worker]));
    let commit_count = cluster.history().commit_count();
    cluster.wait_until(|cluster| cluster.history().commit_count() > commit_count + 10);
}

#[test]
fn unfinished_acceptance_does_not_apply_to_a_later_loss_of_one_disk() {
    for is_survivor_paused in [false, true] {
        let (mut cluster, images) = accept_loss_for_stopped_replicas();
        commit_without_survivor(&mut cluster, &images, is_survivor_paused);
        cluster.wipe_worker(1);
        end_faults(&mut cluster);
        cluster.assert_recovery();
        assert!(cluster.get_status(2).term < ERA_TERM_COUNT);
    }
}

#[test]
fn unfinished_acceptance_does_not_apply_to_a_node_that_is_declared_lost_later() {
    for is_survivor_paused in [false, true] {
        let (mut cluster, images) = accept_loss_for_stopped_replicas();
        commit_without_survivor(&mut cluster, &images, is_survivor_paused);
        cluster.kill_worker(1);
        cluster.declare_lost(1);
        cluster.machines[2].is_paused = false;
        if !is_survivor_paused {
            cluster.start_worker(2);
        }
        cluster.run_for(seconds(10));
        assert!(cluster.get_status(2).term < ERA_TERM_COUNT);
        let commit_count = cluster.history().commit_count();
        cluster.wait_until(|cluster| cluster.history().commit_count() > commit_count);
    }
}

#[test]
fn unfinished_acceptance_does_not_apply_to_a_later_start_on_the_same_empty_disks() {
    for is_survivor_paused in [false, true] {
        let (mut cluster, images) = accept_loss_for_stopped_replicas();
        let empty_images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
        commit_without_survivor(&mut cluster, &images, is_survivor_paused);
        (0..2).for_each(|worker| cluster.kill_worker(worker));
        let images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
        (0..2).for_each(|worker| restart_from_image(&mut cluster, worker, &empty_images[worker]));
        end_faults(&mut cluster);
        cluster.run_for(seconds(10));
        assert!((0..3).all(|worker| is_waiting(&cluster, worker)));
        (0..2).for_each(|worker| restart_from_image(&mut cluster, worker, &images[worker]));
        cluster.assert_recovery();
    }
}

#[test]
fn unfinished_acceptance_does_not_apply_after_the_cluster_map_has_started_an_era() {
    let mut cluster = Cluster::with_one_shard(3);
    (0..3).for_each(|worker| cluster.kill_worker(worker));
    let images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
    (0..2).for_each(|worker| cluster.wipe_worker(worker));
    cluster.start_all();
    cluster.wait_until(|cluster| (0..3).all(|worker| is_waiting(cluster, worker)));
    cluster.kill_worker(2);
    (0..2).for_each(|worker| accept_data_loss(&mut cluster, worker, ERA_TERM_COUNT));
    cluster.run_for(seconds(1));
    let empty_images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
    (0..2).for_each(|worker| restart_from_image(&mut cluster, worker, &images[worker]));
    cluster.start_all();
    cluster.wait_until_converged();
    // The same command has resumed the control group.
    let process = cluster.machines[0].process.as_mut().unwrap();
    process.replicator.handle_known_term(SHARD, ERA_TERM_COUNT, cluster.environment.now, &mut process.storage);
    cluster.wait_until(|cluster| (0..3).all(|worker| cluster.get_status(worker).term > ERA_TERM_COUNT));
    cluster.run_for(seconds(1));

    cluster.kill_worker(2);
    cluster.run_for(seconds(2));
    (0..2).for_each(|worker| cluster.kill_worker(worker));
    let images = [0, 1].map(|worker| cluster.machines[worker].disk.copy_image());
    (0..2).for_each(|worker| restart_from_image(&mut cluster, worker, &empty_images[worker]));
    cluster.start_all();
    cluster.run_for(seconds(10));
    assert!((0..3).all(|worker| is_waiting(&cluster, worker)));
    (0..2).for_each(|worker| restart_from_image(&mut cluster, worker, &images[worker]));
    cluster.assert_recovery();
}

#[test]
fn leader_that_shuts_down_during_the_start_of_an_era_does_not_time_out() {
    for (sync_ms, is_paused) in [(1, false), (1500, false), (20_000, false), (1, true)] {
        let mut cluster = Cluster::with_one_shard(3);
        (cluster.machines[2].sync_duration, cluster.machines[2].is_paused) = (milliseconds(sync_ms), is_paused);
        accept_data_loss(&mut cluster, 0, ERA_TERM_COUNT);
        cluster.machines[0].process.as_mut().unwrap().replicator.begin_shutdown();
        let start = cluster.environment.now;
        cluster.wait_until(|cluster| cluster.get_process(0).replicator.is_shutdown_complete());
        let duration = cluster.environment.now - start;
        assert!(duration < seconds(5), "the shutdown took {duration:?} with sync_ms {sync_ms}");
        cluster.kill_worker(0);
        end_faults(&mut cluster);
        cluster.run_for(seconds(20));
        cluster.assert_recovery();
        assert!(cluster.get_status(1).term > ERA_TERM_COUNT);
    }
}

#[test]
fn followers_start_the_era_of_a_leader_whose_disk_stalls() {
    for delay_ms in 0..4 {
        let mut cluster = Cluster::with_one_shard(3);
        accept_data_loss(&mut cluster, 0, ERA_TERM_COUNT);
        cluster.run_for(milliseconds(delay_ms));
        cluster.machines[0].sync_duration = seconds(20);
        cluster.run_for(seconds(15));
        let leader = cluster.find_leader(SHARD).expect("the shard has no leader");
        assert!(cluster.get_status(leader).term > ERA_TERM_COUNT);
        cluster.machines[0].sync_duration = milliseconds(1);
        cluster.run_for(seconds(15));
        cluster.assert_recovery();
        assert_eq!(cluster.sum_metric("replication_repairs_total"), 0);
    }
}

#[test]
#[should_panic(expected = "the shard waits for the stalled follower")]
fn known_issue_stalled_follower_stops_no_commits_at_the_start_of_an_era() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[2].sync_duration = seconds(20);
    cluster.run_for(seconds(1));
    accept_data_loss(&mut cluster, 0, ERA_TERM_COUNT);
    cluster.run_for(seconds(2));
    let commit_count = cluster.history().commit_count();
    cluster.run_for(seconds(5));
    assert!(cluster.history().commit_count() > commit_count, "the shard waits for the stalled follower");
}

#[test]
fn voter_that_pauses_briefly_during_the_start_of_an_era_keeps_its_log() {
    for is_disk_lost in [false, true] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.machines[2].is_paused = true;
        cluster.run_for(seconds(2));
        accept_data_loss(&mut cluster, 0, ERA_TERM_COUNT);
        cluster.run_for(seconds(2));
        cluster.kill_worker(1);
        if is_disk_lost {
            cluster.wipe_worker(1);
            cluster.start_worker(1);
        }
        cluster.machines[2].is_paused = false;
        let commit_count = cluster.history().commit_count();
        cluster.wait_until(|cluster| cluster.history().commit_count() > commit_count + 10);
        assert!(cluster.get_status(2).term > ERA_TERM_COUNT);
        assert_eq!(cluster.sum_metric("replication_repairs_total"), 0);
    }
}
