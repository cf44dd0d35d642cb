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
#[should_panic(expected = "equally slow disks begin new terms")]
fn known_issue_leader_stays_while_all_syncs_take_1300_ms() {
    assert_stable_leader_on_slow_disks(milliseconds(1300));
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
#[should_panic(expected = "hand-overs to a distant replica still begin new terms")]
fn known_issue_leadership_settles_with_a_preferred_replica_at_350_ms() {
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
#[should_panic(expected = "the last replica of the placement still leads")]
fn known_issue_excluded_leader_hands_over_although_all_disks_are_slow() {
    assert_excluded_leader_hands_over(&[0, 1, 2]);
}
