//! Elections and hand-over.

use std::time::Duration;

use rand::Rng;

use crate::harness::{Cluster, SHARD, get_worker_id, milliseconds, seconds};

#[test]
fn closed_links_cause_one_election_at_once() {
    for seed in 0..60 {
        let round_trip = milliseconds([2, 10, 50][seed as usize % 3]);
        let mut cluster = Cluster::new(seed, 3, 1);
        cluster.environment.network.round_trip = round_trip;
        cluster.start_all();
        cluster.wait_until_converged();
        // Either follower, or neither, has the shorter log.
        cluster.block_link(0, seed as usize / 3 % 3);
        cluster.run_for(milliseconds(seed));
        cluster.heal_network();
        cluster.kill_worker(0);
        let stall = cluster.measure_stall(seconds(2));
        assert!(stall < round_trip * 9 / 2 + milliseconds(15), "seed {seed} stalled for {stall:?}");
        assert_eq!(cluster.get_status(1).term, 3, "seed {seed} split a vote");
    }
}

#[test]
fn paused_leader_is_replaced_and_commits_nothing_when_resumed() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[0].is_paused = true;
    assert!(cluster.measure_stall(seconds(2)) < milliseconds(550));
    cluster.machines[0].is_paused = false;
    assert!(cluster.measure_stall(seconds(10)) < milliseconds(30));
    cluster.assert_recovery();
}

#[test]
fn leader_on_a_silent_node_is_replaced_before_the_election_timeout() {
    for can_send in [false, true] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.machines[0].is_paused = !can_send;
        [1, 2].into_iter().for_each(|index| cluster.block_link(index, 0));
        cluster.run_for(milliseconds(100));
        for index in [1, 2] {
            if can_send { cluster.report_silent_node(0, index) } else { cluster.report_silent_node(index, 0) }
        }
        assert!(cluster.measure_stall(seconds(1)) < milliseconds(20), "can_send {can_send}");
        assert_eq!(cluster.history().election_count(), 2);
        cluster.machines[0].is_paused = false;
        cluster.heal_network();
        cluster.assert_recovery();
    }
}

#[test]
fn silent_node_whose_worker_still_sends_causes_no_election() {
    let mut cluster = Cluster::with_one_shard(3);
    for _ in 0..100 {
        [(0, 1), (0, 2), (1, 0), (2, 0)]
            .into_iter()
            .for_each(|(index, silent)| cluster.report_silent_node(index, silent));
        assert!(cluster.measure_stall(milliseconds(33)) < milliseconds(10));
    }
    assert_eq!(cluster.sum_metric("replication_campaigns_total"), 1);
}

#[test]
fn degraded_node_leads_only_while_no_other_replica_is_healthy() {
    let mut cluster = Cluster::with_one_shard(3);
    for (degraded_indexes, expected_leader) in [(&[0, 1, 2][..], 0), (&[0, 1], 2), (&[0, 2], 1), (&[2], 0)] {
        cluster.environment.confirms_successors = degraded_indexes == [2];
        for (index, machine) in cluster.machines.iter_mut().enumerate() {
            machine.process.as_mut().unwrap().replicator.set_node_degraded(degraded_indexes.contains(&index));
        }
        assert!(cluster.measure_stall(milliseconds(1_500)) < milliseconds(30));
        assert_eq!(cluster.find_leader(SHARD), Some(expected_leader), "{degraded_indexes:?}");
    }
    assert_eq!(cluster.history().election_count(), 4);
}

#[test]
fn leader_in_a_one_way_partition_is_replaced() {
    for blocked_links in [[(0, 1), (0, 2)], [(1, 0), (2, 0)], [(0, 1), (2, 0)]] {
        let mut cluster = Cluster::with_one_shard(3);
        blocked_links.iter().for_each(|&(from, to)| cluster.block_link(from, to));
        let stall = cluster.measure_stall(seconds(10));
        assert!(stall < milliseconds(650), "{blocked_links:?} stalled for {stall:?}");
        assert_eq!(cluster.history().election_count(), 2);
        assert!(cluster.get_process(0).leaderships.is_empty());
        cluster.heal_network();
        cluster.assert_recovery();
    }
}

#[test]
fn partitioned_follower_does_not_disturb_the_leader() {
    for blocked_links in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)], &[(0, 1), (1, 0), (1, 2), (2, 1)]] {
        let mut cluster = Cluster::with_one_shard(3);
        blocked_links.iter().for_each(|&(from, to)| cluster.block_link(from, to));
        assert!(cluster.measure_stall(seconds(8)) < milliseconds(10));
        cluster.heal_network();
        assert!(cluster.measure_stall(seconds(5)) < milliseconds(10));
        cluster.assert_recovery();
        assert_eq!(cluster.history().election_count(), 1);
    }
}

#[test]
fn short_stalls_and_a_short_stall_of_the_whole_host_cause_no_election() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.environment.network.round_trip = milliseconds(50);
    for round in 0..100 {
        cluster.environment.proposal_interval = (round < 50).then_some(milliseconds(20));
        cluster.machines[round % 3].is_paused = true;
        let stall = milliseconds(cluster.random.random_range(100..300));
        cluster.run_for(stall);
        cluster.machines[round % 3].is_paused = false;
        cluster.run_for(milliseconds(50));
    }
    stall_all_workers(&mut cluster, milliseconds(1900));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.history().election_count(), 1);
}

#[test]
fn long_stall_of_the_whole_host_causes_one_election() {
    let mut cluster = Cluster::with_one_shard(3);
    stall_all_workers(&mut cluster, seconds(10));
    assert!(cluster.measure_stall(seconds(10)) < milliseconds(100));
    assert_eq!(cluster.history().election_count(), 2);
}

fn stall_all_workers(cluster: &mut Cluster, duration: Duration) {
    cluster.machines.iter_mut().for_each(|machine| machine.is_paused = true);
    cluster.run_for(duration);
    cluster.machines.iter_mut().for_each(|machine| machine.is_paused = false);
}

#[test]
fn idle_followers_notice_a_restart_that_closed_no_link() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.environment.proposal_interval = None;
    cluster.wait_until_idle();
    cluster.cut_power(0);
    cluster.start_worker(0);
    cluster.run_for(milliseconds(50));
    assert!(cluster.find_leader(SHARD).is_some());
}

#[test]
fn election_completes_when_every_sync_exceeds_the_election_timeout() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(1500));
    cluster.kill_worker(0);
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some());
}

#[test]
fn leaderships_return_one_by_one_to_a_stable_preferred_replica() {
    let mut cluster = Cluster::new(1, 3, 24);
    cluster.options.handover_delay = seconds(3);
    cluster.environment.proposal_interval = Some(milliseconds(50));
    cluster.start_all();
    cluster.wait_until_converged();
    assert_eq!(cluster.sum_metric("replication_handovers_total"), 0, "the preferred replicas win the first elections");
    cluster.kill_worker(0);
    cluster.run_for(milliseconds(200));
    cluster.start_worker(0);
    cluster.run_for(milliseconds(2900));
    assert!(cluster.get_process(0).leaderships.is_empty());
    cluster.wait_until(|cluster| !cluster.get_process(0).leaderships.is_empty());
    cluster.run_for(milliseconds(350));
    assert!(cluster.get_process(0).leaderships.len() <= 4);
    cluster.assert_recovery();
}

#[test]
fn handover_waits_until_the_successor_is_confirmed_or_the_timeout_passes() {
    for (is_confirmed, max_delay) in [(true, milliseconds(1_200)), (false, seconds(6))] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.environment.confirms_successors = false;
        cluster.kill_worker(0);
        cluster.run_for(milliseconds(200));
        cluster.start_worker(0);
        cluster.run_for(seconds(5));
        assert_eq!(cluster.sum_metric("replication_handovers_total"), 0);
        cluster.environment.confirms_successors = is_confirmed;
        cluster.run_for(max_delay);
        assert_eq!(cluster.find_leader(SHARD), Some(0));
    }
}

#[test]
fn resigning_leader_waits_for_no_confirmation() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.environment.confirms_successors = false;
    cluster.machines[0].process.as_mut().unwrap().replicator.begin_shutdown();
    cluster.run_for(milliseconds(50));
    assert_eq!(cluster.find_leader(SHARD), Some(1));
}

#[test]
fn failed_handover_drops_no_proposal() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[1].is_paused = true;
    cluster.machines[0].process.as_mut().unwrap().replicator.begin_shutdown();
    assert!(cluster.measure_stall(seconds(1)) < milliseconds(350));
    assert_eq!(cluster.find_leader(SHARD), Some(2));
}

#[test]
fn rolling_restart_stalls_only_for_handovers() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.measure_stall(milliseconds(100));
    for index in 0..3 {
        cluster.machines[index].process.as_mut().unwrap().replicator.begin_shutdown();
        cluster.wait_until(|cluster| cluster.get_process(index).replicator.is_shutdown_complete());
        cluster.cut_power(index);
        cluster.run_for(seconds(1));
        cluster.start_worker(index);
        cluster.run_for(seconds(1));
    }
    assert!(cluster.history().max_commit_gap < milliseconds(30));
    cluster.assert_recovery();
}

#[test]
fn shutdown_of_all_workers_completes() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines.iter_mut().for_each(|machine| machine.process.as_mut().unwrap().replicator.begin_shutdown());
    cluster.run_for(milliseconds(20));
    assert!((0..3).all(|index| cluster.get_process(index).replicator.is_shutdown_complete()));
}

#[test]
fn long_message_on_a_slow_link_causes_no_election_and_no_demotion() {
    for receivers in [&[1, 2][..], &[2]] {
        let mut cluster = Cluster::with_one_shard(3);
        receivers.iter().for_each(|&index| cluster.block_link(0, index));
        for _ in 0..400 {
            for &index in receivers {
                let now = cluster.environment.now;
                cluster.machines[index]
                    .process
                    .as_mut()
                    .unwrap()
                    .replicator
                    .handle_link_progress(get_worker_id(0), now);
            }
            cluster.run_for(milliseconds(20));
        }
        assert_eq!((cluster.history().election_count(), cluster.get_voters(0)), (1, vec![0, 1, 2]));
        cluster.heal_network();
        cluster.assert_recovery();
    }
}
