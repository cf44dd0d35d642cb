//! Hand-overs among replicas with slow disks or long round trips.

use std::time::Duration;

use crate::harness::{Cluster, SHARD, get_worker_id, milliseconds, seconds};

fn count_new_terms(cluster: &mut Cluster, duration: Duration) -> u64 {
    let get_term = |cluster: &Cluster| (0..3).map(|index| cluster.get_status(index).term).max().unwrap();
    let initial_term = get_term(cluster);
    cluster.run_for(duration);
    get_term(cluster) - initial_term
}

fn assert_stable_leader_on_slow_disks(sync_duration: Duration) {
    // Each worker leads one shard, so that every disk always has pending writes.
    let mut cluster = Cluster::new(1, 3, 3);
    cluster.start_all();
    cluster.wait_until_converged();
    // Different phases keep the disks from passing the limit of a write's age at the same tick.
    for index in 0..3 {
        cluster.machines[index].sync_duration = sync_duration;
        cluster.run_for(sync_duration / 3);
    }
    let term_count = count_new_terms(&mut cluster, seconds(60));
    assert_eq!(term_count, 0, "equally slow disks begin new terms");
}

#[test]
fn leader_stays_while_all_syncs_take_900_ms() {
    assert_stable_leader_on_slow_disks(milliseconds(900));
}

#[test]
fn leader_stays_while_all_syncs_take_1300_ms() {
    assert_stable_leader_on_slow_disks(milliseconds(1300));
}

/// Requires that no term begins once the first elections are over, with the current load and then with a steady one.
#[track_caller]
pub fn assert_elections_end(cluster: &mut Cluster, input: &str) {
    let sum_terms = |cluster: &Cluster| {
        let replicas = cluster.machines.iter().flat_map(|machine| &machine.process);
        replicas.flat_map(|process| process.replicator.get_status()).map(|status| status.term).sum::<u64>()
    };
    for interval in [cluster.environment.proposal_interval, Some(milliseconds(20))] {
        cluster.environment.proposal_interval = interval;
        cluster.run_for(seconds(45));
        let (initial_sum, start) = (sum_terms(cluster), cluster.environment.now);
        cluster.run_for(seconds(45));
        assert_eq!(sum_terms(cluster), initial_sum, "{input}: terms still begin\n{}", cluster.describe_state());
        let has_commits = cluster.environment.histories.values().all(|history| history.last_commit_time > start);
        assert!(has_commits || interval.is_none(), "{input}");
    }
}

#[test]
fn elections_end_with_any_mix_of_slow_disks() {
    // A zero stands for a stopped worker.
    for durations_ms in
        [[2500, 2500, 2500], [4000, 1300, 300], [2500, 1, 1], [2500, 1, 0], [0, 1300, 1300], [0, 2500, 1]]
    {
        for interval in [None, Some(milliseconds(20)), Some(seconds(3))] {
            let mut cluster = Cluster::new(1, 3, 3);
            cluster.start_all();
            cluster.wait_until_converged();
            cluster.environment.proposal_interval = interval;
            for (index, duration_ms) in durations_ms.into_iter().enumerate() {
                cluster.machines[index].sync_duration = milliseconds(duration_ms);
            }
            (0..3).filter(|&index| durations_ms[index] == 0).for_each(|index| cluster.kill_worker(index));
            assert_elections_end(&mut cluster, &format!("{durations_ms:?} ms, proposals every {interval:?}"));
        }
    }
}

#[test]
fn failover_on_slow_disks_takes_a_few_syncs() {
    for durations_ms in [[1300, 1300], [2500, 2500], [1, 2500], [2500, 1]] {
        let mut cluster = Cluster::with_one_shard(3);
        (1..3).for_each(|index| cluster.machines[index].sync_duration = milliseconds(durations_ms[index - 1]));
        cluster.run_for(seconds(10));
        cluster.kill_worker(0);
        let stall = cluster.measure_stall(seconds(60));
        assert!(stall < 10 * milliseconds(durations_ms[0].max(durations_ms[1])), "{durations_ms:?} ms: {stall:?}");
    }
}

#[test]
fn restarted_worker_gets_its_leaderships_back_on_equally_slow_disks() {
    for duration_ms in [90, 150, 400] {
        let mut cluster = Cluster::new(1, 3, 3);
        cluster.start_all();
        cluster.wait_until_converged();
        cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(duration_ms));
        cluster.kill_worker(0);
        cluster.run_for(seconds(10));
        cluster.start_worker(0);
        cluster.wait_until_converged();
        assert_elections_end(&mut cluster, &format!("{duration_ms} ms"));
    }
}

#[test]
fn move_ends_although_commits_outlast_the_time_for_which_a_slow_learner_counts_as_in_sync() {
    for durations_ms in [[1300, 1300, 2500, 2500], [1300, 400, 2500, 2500], [1200; 4], [2500; 4]] {
        let mut cluster = Cluster::with_one_shard(4);
        for (machine, duration_ms) in cluster.machines.iter_mut().zip(durations_ms) {
            machine.sync_duration = milliseconds(duration_ms);
        }
        cluster.move_shard(SHARD, &[0, 1, 3]);
        cluster.run_for(seconds(120));
        let change_count = cluster.sum_metric("replication_membership_changes_total");
        assert!(
            cluster.placements[&SHARD].outgoing.is_empty() && change_count <= 5,
            "{durations_ms:?}: {change_count}"
        );
    }
}

#[test]
fn handover_to_a_failed_successor_ends_promptly_although_the_last_commit_was_slow() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(900));
    cluster.run_for(seconds(10));
    cluster.environment.proposal_interval = None;
    cluster.run_for(seconds(5));
    cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(1));
    cluster.run_for(seconds(5));
    cluster.machines[1].is_paused = true;
    cluster.machines[0].process.as_mut().unwrap().replicator.begin_shutdown();
    cluster.run_for(milliseconds(10));
    cluster.environment.proposal_interval = Some(milliseconds(5));
    let stall = cluster.measure_stall(seconds(10));
    assert!(stall < milliseconds(700), "{stall:?}");
}

#[test]
fn leader_whose_disk_hangs_hands_over_to_a_slow_follower() {
    let mut cluster = Cluster::with_one_shard(3);
    (1..3).for_each(|index| cluster.machines[index].sync_duration = milliseconds(600));
    cluster.run_for(seconds(5));
    cluster.machines[0].sync_duration = seconds(600);
    cluster.run_for(seconds(15));
    assert!(cluster.find_leader(SHARD).is_some_and(|leader| leader != 0));
}

#[test]
fn distant_preferred_replica_gets_the_leadership_and_keeps_it() {
    for delay_ms in [250, 450, 700, 900] {
        for interval in [None, Some(milliseconds(20))] {
            let mut cluster = Cluster::with_one_shard(3);
            cluster.kill_worker(0);
            cluster.run_for(seconds(1));
            cluster.environment.network.input_delays.insert(get_worker_id(0), milliseconds(delay_ms));
            cluster.environment.proposal_interval = interval;
            cluster.start_worker(0);
            let input = format!("{delay_ms} ms, proposals every {interval:?}");
            assert_elections_end(&mut cluster, &input);
            assert_eq!(cluster.find_leader(SHARD), Some(0), "{input}");
        }
    }
}

/// Restarts the preferred leader under load, with `input_delay` added to its round trips.
fn assert_stable_leader_after_restart(input_delay: Duration) {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.kill_worker(0);
    cluster.run_for(seconds(1));
    cluster.environment.network.input_delays.insert(get_worker_id(0), input_delay);
    cluster.start_worker(0);
    cluster.run_for(seconds(30));
    let term_count = count_new_terms(&mut cluster, seconds(30));
    assert_eq!(term_count, 0, "hand-overs to a distant replica still begin new terms");
}

#[test]
fn leadership_settles_with_a_preferred_replica_at_100_ms() {
    assert_stable_leader_after_restart(milliseconds(100));
}

#[test]
fn leadership_settles_with_a_preferred_replica_at_350_ms() {
    assert_stable_leader_after_restart(milliseconds(350));
}

/// Moves the leader to the end of the placement, as a cordon or a maintenance does.
fn assert_excluded_leader_hands_over(slow_indexes: &[usize]) {
    let mut cluster = Cluster::with_one_shard(3);
    slow_indexes.iter().for_each(|&index| cluster.machines[index].sync_duration = milliseconds(350));
    cluster.run_for(seconds(2));
    cluster.move_shard(SHARD, &[1, 2, 0]);
    cluster.run_for(seconds(30));
    let leader = cluster.find_leader(SHARD).expect("the shard has a leader");
    assert_ne!(leader, 0, "the last replica of the placement still leads");
}

#[test]
fn excluded_leader_hands_over_to_a_healthy_preferred_replica() {
    assert_excluded_leader_hands_over(&[2]);
}

#[test]
fn excluded_leader_hands_over_although_the_preferred_replica_has_a_slow_disk() {
    assert_excluded_leader_hands_over(&[1]);
}

#[test]
fn leader_with_the_only_fast_disk_hands_over_only_if_the_operator_excludes_it() {
    for duration_ms in [350, 1300] {
        let mut cluster = Cluster::with_one_shard(3);
        (1..3).for_each(|index| cluster.machines[index].sync_duration = milliseconds(duration_ms));
        cluster.run_for(seconds(2));
        cluster.move_shard(SHARD, &[1, 2, 0]);
        assert_eq!(count_new_terms(&mut cluster, seconds(20)), 0);
        cluster.machines[0].process.as_mut().unwrap().replicator.set_leader_excluded(true);
        assert_elections_end(&mut cluster, &format!("{duration_ms} ms"));
        assert_eq!(cluster.find_leader(SHARD), Some(1));
    }
}

#[test]
fn leadership_passes_a_slow_preferred_replica_once_and_reaches_it_after_its_recovery() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[1].sync_duration = milliseconds(350);
    cluster.run_for(seconds(2));
    cluster.move_shard(SHARD, &[1, 2, 0]);
    assert!(cluster.measure_stall(seconds(30)) < milliseconds(30));
    assert_eq!((cluster.find_leader(SHARD), cluster.history().election_count()), (Some(2), 2));
    cluster.machines[1].sync_duration = milliseconds(1);
    cluster.assert_recovery();
    assert_eq!(cluster.history().election_count(), 3);
}

#[test]
fn excluded_leader_hands_over_although_all_disks_are_slow() {
    assert_excluded_leader_hands_over(&[0, 1, 2]);
}
