//! Commit, its cost in messages, and flow control.

use crate::harness::{Cluster, Input, SHARD, get_worker_id, milliseconds, seconds};

#[test]
fn does_not_commit_with_one_durable_copy() {
    for stalled_workers in [[1, 2], [0, 1]] {
        let mut cluster = Cluster::with_one_shard(3);
        stalled_workers.iter().for_each(|&index| cluster.machines[index].sync_duration = seconds(15));
        cluster.assert_unavailable();
        cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(1));
        cluster.assert_recovery();
    }
}

#[test]
fn one_slow_disk_delays_no_commit() {
    for slow_worker in [0, 1] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.machines[slow_worker].sync_duration = milliseconds(200);
        assert_eq!(cluster.measure_stall(seconds(10)), milliseconds(5), "the proposal interval");
        assert_eq!(cluster.history().election_count(), 1);
    }
}

#[test]
fn commits_follow_the_faster_follower_from_the_first_batch_on() {
    let mut cluster = Cluster::with_one_shard(3);
    for (slow_worker, fast_worker) in [(1, 2), (2, 1)] {
        cluster.machines[slow_worker].sync_duration = milliseconds(100);
        cluster.machines[fast_worker].sync_duration = milliseconds(1);
        assert_eq!(cluster.measure_stall(seconds(1)), milliseconds(5), "the proposal interval");
        cluster.machines[slow_worker].sync_duration = milliseconds(1);
        cluster.run_for(seconds(1));
    }
}

#[test]
fn leader_with_a_stalled_disk_hands_over() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.machines[0].sync_duration = seconds(20);
    assert!(cluster.measure_stall(seconds(5)) < milliseconds(30));
    assert_eq!(cluster.find_leader(SHARD), Some(1));
}

#[test]
fn appends_are_pipelined_and_written_in_parallel() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.environment.network.round_trip = milliseconds(50);
    cluster.machines.iter_mut().for_each(|machine| machine.sync_duration = milliseconds(5));
    let initial_count = cluster.history().commit_count();
    cluster.run_for(milliseconds(55) * 100);
    assert!(cluster.history().commit_count() - initial_count >= 396, "four batches per round trip and sync");
}

#[test]
fn a_batch_costs_one_append_and_one_acknowledgment_per_follower() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.run_for(seconds(1));
    cluster.environment.network.message_count = 0;
    cluster.run_for(seconds(1));
    let (batch_count, heartbeat_count) = (200, 6 * 10);
    assert_eq!(cluster.environment.network.message_count, 4 * batch_count + heartbeat_count);
}

#[test]
fn idle_groups_send_nothing_and_still_fail_over() {
    let mut cluster = Cluster::new(1, 3, 300);
    cluster.environment.proposal_interval = None;
    cluster.start_all();
    cluster.assert_recovery();
    (cluster.environment.network.message_count, cluster.environment.network.sent_bytes) = (0, 0);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.environment.network.message_count, 600);
    assert!(cluster.environment.network.sent_bytes <= 600 * 20, "a heartbeat with its stamp has at most 20 bytes here");
    assert_eq!(cluster.sum_metric("replication_active_replicas"), 0);

    cluster.cut_power(0);
    cluster.run_for(milliseconds(600));
    assert_eq!(cluster.sum_metric("replication_leaders"), 300);
}

#[test]
fn bytes_in_flight_to_an_unresponsive_follower_are_bounded() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.options.max_peer_inflight_bytes = 20_000;
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.machines[2].sync_duration = seconds(20);
    // The leader retains this much log, so no snapshot adds to the traffic.
    (cluster.environment.batch_bytes, cluster.environment.network.sent_bytes) = (1000, 0);
    assert_eq!(cluster.measure_stall(milliseconds(500)), milliseconds(5));
    let responsive_follower_bytes = 100 * 1080;
    let sent_bytes = cluster.environment.network.sent_bytes;
    assert!(sent_bytes < responsive_follower_bytes + 22_000, "sent {sent_bytes} bytes");
}

#[test]
fn catch_up_keeps_to_its_rate() {
    let mut cluster = Cluster::new(1, 3, 1);
    (cluster.options.catch_up_bytes_per_s, cluster.options.max_message_bytes) = (200_000, 10_000);
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.environment.batch_bytes = 20_000;
    cluster.run_for(seconds(2));
    cluster.environment.proposal_interval = None;
    cluster.wipe_worker(2);
    cluster.start_worker(2);
    cluster.environment.network.sent_bytes = 0;
    cluster.run_for(seconds(2));
    assert!((350_000..500_000).contains(&cluster.environment.network.sent_bytes));
    cluster.assert_recovery();
}

#[test]
fn truncated_messages_are_counted_and_dropped() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.environment.network.recorded_messages = Some(Vec::new());
    cluster.wipe_worker(0);
    cluster.start_worker(0);
    cluster.run_for(milliseconds(100));
    let messages = cluster.environment.network.recorded_messages.take().unwrap();
    let mut expected_count = 0;
    for message in messages.iter().flat_map(|(_, _, message)| (0..message.len()).map(|length| message.slice(..length)))
    {
        let now = cluster.environment.now;
        cluster.environment.network.send_input(get_worker_id(1), get_worker_id(2), Input::Message(message), now);
        expected_count += 1;
    }
    cluster.assert_recovery();
    assert_eq!(cluster.sum_metric("replication_malformed_messages_total"), expected_count);
}

#[test]
fn peers_are_current_unless_one_has_been_unreachable_or_its_disk_has_stalled() {
    let mut cluster = Cluster::with_one_shard(3);
    let list_results =
        |cluster: &Cluster| [0, 1].map(|index| cluster.get_process(index).replicator.are_peers_current(seconds(5)));
    cluster.run_for(seconds(6));
    assert_eq!(list_results(&cluster), [true, true]);
    cluster.machines[2].is_paused = true;
    cluster.run_for(seconds(1));
    assert_eq!(list_results(&cluster), [false, false]);
    cluster.machines[2].is_paused = false;
    cluster.run_for(seconds(4));
    assert_eq!(list_results(&cluster), [false, false]);
    cluster.run_for(seconds(2));
    assert_eq!(list_results(&cluster), [true, true]);
    cluster.machines[2].sync_duration = seconds(20);
    cluster.run_for(milliseconds(1_500));
    assert_eq!(list_results(&cluster), [false, true]);
}
