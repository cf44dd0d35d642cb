//! Groups whose worker `n` is in zone `n % 3`. They use the workers from 3, because worker 0 is in no cluster map.

use crate::harness::{Cluster, SHARD, get_worker_id, milliseconds, seconds};

const WORKER_COUNT: usize = 9;

fn start_cluster(replicas: &[usize]) -> Cluster {
    let mut cluster = Cluster::new(1, WORKER_COUNT, 1);
    cluster.placements.get_mut(&SHARD).unwrap().replicas = replicas.iter().copied().map(get_worker_id).collect();
    cluster.assign_zones();
    cluster.start_all();
    cluster.wait_until_converged();
    cluster
}

fn cut_zone_power(cluster: &mut Cluster, zone: usize) {
    (zone..WORKER_COUNT).step_by(3).for_each(|index| cluster.cut_power(index));
}

/// The moves replace a follower, the leader, and all replicas at once.
#[test]
fn zone_outage_at_any_step_of_a_move_stalls_the_group_only_for_an_election() {
    let moves: [(&[usize], &[usize]); 4] = [
        (&[3, 4, 5], &[3, 4, 8]),
        (&[3, 4, 5], &[4, 5, 6]),
        (&[3, 4, 5], &[7, 8, 6]),
        (&[3, 4, 5, 6, 7], &[3, 4, 8, 6, 7]),
    ];
    for (replicas, new_replicas) in moves {
        for (zone, step_count) in (0..3).flat_map(|zone| (1..=6).map(move |step_count| (zone, step_count))) {
            let mut cluster = start_cluster(replicas);
            // Each membership is in effect for several of the steps in which the test runs.
            cluster.environment.network.round_trip = milliseconds(10);
            cluster.move_shard(SHARD, new_replicas);
            let count_steps = |cluster: &Cluster| cluster.sum_metric("replication_membership_changes_total");
            let has_ended = |cluster: &Cluster| cluster.placements[&SHARD].outgoing.is_empty();
            cluster.wait_until(|cluster| count_steps(cluster) > step_count || has_ended(cluster));
            cluster.run_for(milliseconds(8));
            cut_zone_power(&mut cluster, zone);
            let stall = cluster.measure_stall(seconds(3));
            assert!(stall < milliseconds(1500), "{stall:?} for {new_replicas:?}, zone {zone}, step {step_count}");
            cluster.start_all();
            cluster.assert_recovery();
        }
    }
}

#[test]
fn replacement_does_not_vote_beside_its_predecessor_while_another_zone_is_down() {
    let mut cluster = start_cluster(&[3, 4, 5]);
    cut_zone_power(&mut cluster, 1);
    cluster.run_for(seconds(7));
    cluster.move_shard(SHARD, &[3, 4, 8]);
    assert!(cluster.measure_stall(seconds(5)) < milliseconds(30));
    assert_eq!(cluster.get_voters(3), [3, 5]);
    cluster.start_all();
    cluster.assert_recovery();
}

#[test]
fn five_replicas_keep_one_voter_in_each_remaining_zone() {
    for (zone, leader, expected_zones) in [(1, 3, &[0, 2][..]), (2, 3, &[0, 0, 1, 1]), (0, 4, &[1, 2])] {
        let mut cluster = start_cluster(&[3, 4, 5, 6, 7]);
        cut_zone_power(&mut cluster, zone);
        assert!(cluster.measure_stall(seconds(8)) < seconds(1));
        let change_count = cluster.sum_metric("replication_membership_changes_total");
        cluster.run_for(seconds(3));
        assert_eq!(cluster.sum_metric("replication_membership_changes_total"), change_count);
        let mut zones = Vec::from_iter(cluster.get_voters(leader).into_iter().map(|index| index % 3));
        zones.sort_unstable();
        assert_eq!(zones, expected_zones);
        cluster.start_all();
        cluster.assert_recovery();
    }
}

#[test]
fn five_replicas_survive_any_two_failures_and_shrink_and_grow() {
    for (first, second) in (3..8).flat_map(|first| (3..first).map(move |second| (first, second))) {
        let mut cluster = start_cluster(&[3, 4, 5, 6, 7]);
        [first, second].into_iter().for_each(|index| cluster.kill_worker(index));
        assert!(cluster.measure_stall(seconds(7)) < seconds(1), "workers {first} and {second}");
        cluster.start_all();
        cluster.assert_recovery();
    }
    let mut cluster = start_cluster(&[3, 4, 5, 6, 7]);
    for replicas in [&[6, 4, 5][..], &[6, 4, 5, 7, 8]] {
        cluster.move_shard(SHARD, replicas);
        assert!(cluster.measure_stall(seconds(5)) < milliseconds(30));
        cluster.assert_recovery();
    }
}

#[test]
fn second_replica_leads_while_the_first_is_down_even_if_the_third_wins_the_election() {
    let mut cluster = start_cluster(&[3, 4, 5]);
    cluster.block_link(3, 4);
    cluster.run_for(milliseconds(30));
    cluster.kill_worker(3);
    cluster.heal_network();
    cluster.run_for(seconds(1));
    assert_eq!(cluster.find_leader(SHARD), Some(5));
    assert!(cluster.measure_stall(seconds(3)) < milliseconds(30));
    assert_eq!(cluster.find_leader(SHARD), Some(4));
    cluster.start_all();
    cluster.assert_recovery();
}

/// The new replica cannot catch up, and worker 6 restarts. A third voter would give zone 0 a quorum, or exceed the target.
#[test]
fn membership_is_stable_after_the_restart_of_an_outgoing_replica_that_cannot_vote() {
    for (replicas, new_replicas, expected_voters) in [([3, 4, 6], &[3, 4, 5][..], [3, 4]), ([4, 8, 6], &[4, 5], [4, 6])]
    {
        let mut cluster = start_cluster(&replicas);
        cluster.kill_worker(5);
        cluster.move_shard(SHARD, new_replicas);
        cluster.run_for(seconds(7));
        cluster.kill_worker(6);
        cluster.run_for(seconds(2));
        cluster.start_worker(6);
        cluster.run_for(seconds(3));
        let change_count = cluster.sum_metric("replication_membership_changes_total");
        cluster.run_for(seconds(3));
        assert_eq!(cluster.sum_metric("replication_membership_changes_total"), change_count, "{new_replicas:?}");
        assert_eq!(cluster.get_voters(4), expected_voters);
        cluster.start_all();
        cluster.assert_recovery();
    }
}
