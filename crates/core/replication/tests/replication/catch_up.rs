//! Catch-ups that are slow, as on a machine that is short of CPU time or disk bandwidth.

use std::time::Duration;

use crate::harness::{Cluster, get_worker_id, milliseconds, seconds};

/// Returns an idle cluster whose state is `32 * value_bytes`, and whose worker 2 has lost its disk and is stopped.
fn create_cluster_with_empty_worker(value_bytes: usize) -> Cluster {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.environment.batch_bytes = value_bytes;
    cluster.run_for(seconds(1));
    cluster.environment.proposal_interval = None;
    cluster.wait_until_idle();
    cluster.wipe_worker(2);
    cluster
}

fn start_download(cluster: &mut Cluster) {
    cluster.start_worker(2);
    cluster.wait_until(|cluster| cluster.sum_metric("replication_snapshot_downloads") == 1);
}

fn wait_for_installation(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| cluster.sum_metric("replication_installed_snapshots_total") == 1);
}

fn measure_sent_snapshot_bytes(disturb: impl FnOnce(&mut Cluster)) -> u64 {
    let mut cluster = create_cluster_with_empty_worker(60_000);
    start_download(&mut cluster);
    disturb(&mut cluster);
    wait_for_installation(&mut cluster);
    cluster.sum_metric("replication_catch_up_bytes_total")
}

#[test]
fn long_round_trip_neither_ends_a_download_nor_repeats_a_chunk() {
    let expected_bytes = measure_sent_snapshot_bytes(|_| {});
    for delay in [milliseconds(800), seconds(3)] {
        let mut cluster = create_cluster_with_empty_worker(60_000);
        cluster.environment.network.input_delays.insert(get_worker_id(2), delay);
        cluster.start_worker(2);
        wait_for_installation(&mut cluster);
        let sent_bytes = cluster.sum_metric("replication_catch_up_bytes_total");
        assert!(sent_bytes < expected_bytes + 1_000, "delay {delay:?}: {sent_bytes} of {expected_bytes}");
    }
}

#[test]
fn lost_chunks_are_repeated_without_restarting_the_download() {
    let expected_bytes = measure_sent_snapshot_bytes(|_| {});
    let sent_bytes = measure_sent_snapshot_bytes(|cluster| {
        cluster.wait_until(|cluster| cluster.sum_metric("replication_catch_up_bytes_total") > expected_bytes * 3 / 4);
        cluster.block_link(0, 2);
        cluster.run_for(milliseconds(100));
        cluster.heal_network();
    });
    assert!((expected_bytes + 1..expected_bytes * 3 / 2).contains(&sent_bytes), "{sent_bytes} of {expected_bytes}");
}

#[test]
fn snapshot_has_as_many_bytes_in_flight_as_appends() {
    let mut cluster = create_cluster_with_empty_worker(250_000);
    start_download(&mut cluster);
    cluster.environment.network.input_delays.insert(get_worker_id(2), milliseconds(250));
    cluster.run_for(milliseconds(250));
    let sent_bytes = cluster.sum_metric("replication_catch_up_bytes_total") as usize;
    assert!(sent_bytes >= cluster.options.max_group_inflight_bytes, "sent_bytes {sent_bytes}");
}

#[test]
fn leader_keeps_the_entries_after_a_snapshot_while_its_receiver_writes_it() {
    let snapshot_bytes = measure_sent_snapshot_bytes(|_| {});
    let mut cluster = create_cluster_with_empty_worker(60_000);
    (cluster.environment.batch_bytes, cluster.environment.proposal_interval) = (4_000, Some(milliseconds(20)));
    start_download(&mut cluster);
    cluster.wait_until(|cluster| cluster.sum_metric("replication_catch_up_bytes_total") > snapshot_bytes / 2);
    cluster.machines[2].sync_duration = seconds(12);
    cluster.run_for(seconds(12));
    cluster.machines[2].sync_duration = milliseconds(1);
    cluster.wait_until_converged();
    cluster.run_for(seconds(3));
    let entry_bytes = 16 * 50 * 4_100;
    let sent_bytes = cluster.sum_metric("replication_catch_up_bytes_total");
    assert_eq!(cluster.sum_metric("replication_installed_snapshots_total"), 1);
    assert!(
        (snapshot_bytes + entry_bytes / 2..snapshot_bytes + entry_bytes).contains(&sent_bytes),
        "sent {sent_bytes}"
    );
}

/// The copy is slower than the leader's writes, so it ends only if its target stays the same.
#[test]
fn rejoin_over_a_long_round_trip_keeps_its_target() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.options.max_message_bytes = 1_000;
    cluster.start_all();
    cluster.wait_until_converged();
    (cluster.environment.batch_bytes, cluster.environment.proposal_interval) = (1_000, Some(milliseconds(300)));
    cluster.kill_worker(2);
    cluster.run_for(seconds(1));
    cluster.environment.network.input_delays.insert(get_worker_id(2), milliseconds(400));
    cluster.start_worker(2);
    cluster.wait_until(|cluster| cluster.sum_metric("replication_rejoining_replicas") == 0);
    assert_eq!(cluster.sum_metric("replication_installed_snapshots_total"), 0);
}

/// Returns a cluster with a negligible fixed budget, whose worker 2 has just missed 300 ms of entries.
fn create_cluster_with_lagging_follower() -> Cluster {
    let mut cluster = Cluster::new(1, 3, 1);
    (cluster.options.catch_up_bytes_per_s, cluster.options.max_message_bytes) = (10_000, 1_000);
    cluster.environment.batch_bytes = 1_000;
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.run_for(seconds(1));
    cluster.block_link(0, 2);
    cluster.run_for(milliseconds(300));
    cluster.heal_network();
    cluster
}

fn get_lag_entry_count(cluster: &Cluster) -> u64 {
    cluster.get_status(0).last_index - cluster.get_status(2).last_index
}

#[test]
fn follower_gains_at_the_rate_of_the_proposals() {
    let mut cluster = create_cluster_with_lagging_follower();
    assert!(get_lag_entry_count(&cluster) > 50);
    cluster.run_for(milliseconds(600));
    assert!(get_lag_entry_count(&cluster) < 3, "{} entries behind", get_lag_entry_count(&cluster));
}

/// The budget alone would take 5 s for the lag, and no proposal adds to it while nothing commits.
#[test]
fn catch_up_that_a_quorum_needs_is_not_limited_by_the_budget() {
    for killed_index in [0, 1] {
        let mut cluster = create_cluster_with_lagging_follower();
        cluster.kill_worker(killed_index);
        let stall = cluster.measure_stall(seconds(3));
        assert!(stall < milliseconds(500), "stall {stall:?} without worker {killed_index}");
    }
}

/// With 2,000 bytes in flight, worker 2 stores at most that much per `sync_duration`. The load is 20,000 bytes/s.
fn assert_third_copy_within_30_s(sync_duration: Duration) {
    let mut cluster = Cluster::new(1, 3, 1);
    (cluster.options.max_group_inflight_bytes, cluster.options.max_message_bytes) = (2_000, 1_000);
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.machines[2].sync_duration = sync_duration;
    cluster.run_for(seconds(60));
    let expected_index = cluster.get_status(0).last_index;
    cluster.run_for(seconds(30));
    let last_index = cluster.get_status(2).last_index;
    assert!(last_index >= expected_index, "entries have no third copy after 30 s: {last_index} of {expected_index}");
}

#[test]
fn entries_get_a_third_copy_on_a_slow_disk_that_sustains_the_load() {
    assert_third_copy_within_30_s(milliseconds(20));
}

#[test]
#[should_panic(expected = "entries have no third copy after 30 s")]
fn known_issue_entries_get_a_third_copy_although_the_load_exceeds_a_disk() {
    assert_third_copy_within_30_s(seconds(1));
}
