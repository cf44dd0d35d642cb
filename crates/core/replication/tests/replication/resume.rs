//! Rejoins while a replica is absent.

use std::time::Duration;

use kenvat_protocol::ShardId;

use crate::harness::{Cluster, SHARD, milliseconds, seconds};

#[track_caller]
fn assert_available(cluster: &mut Cluster) {
    cluster.run_for(seconds(3));
    assert!(cluster.measure_stall(seconds(1)) < milliseconds(30));
}

fn start_workers(cluster: &mut Cluster, indexes: &[usize]) {
    indexes.iter().for_each(|&index| cluster.start_worker(index));
}

#[test]
fn two_replicas_resume_after_a_clean_stop_once_the_control_group_has_recorded_it() {
    for returning_indexes in [[0, 1], [1, 2]] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.stop_cleanly(&[0, 1, 2]);
        start_workers(&mut cluster, &returning_indexes);
        cluster.run_for(milliseconds(20));
        cluster.machines.iter_mut().for_each(|machine| machine.receives_placements = false);
        cluster.assert_unavailable();
        cluster.machines.iter_mut().for_each(|machine| machine.receives_placements = true);
        assert_available(&mut cluster);
        cluster.start_all();
        cluster.assert_recovery();
    }
}

#[test]
fn disk_that_returns_to_a_clean_stop_waits_for_the_replica_that_has_its_later_entries() {
    #[derive(Debug, PartialEq)]
    enum Rejoin {
        Ordinary,
        AfterCleanStop,
        ByOperator,
    }
    for rejoin in [Rejoin::Ordinary, Rejoin::AfterCleanStop, Rejoin::ByOperator] {
        let mut cluster = Cluster::with_one_shard(3);
        cluster.stop_cleanly(&[0, 1, 2]);
        let image = cluster.machines[1].disk.copy_image();
        start_workers(&mut cluster, if rejoin == Rejoin::Ordinary { &[0, 1, 2] } else { &[0, 1] });
        cluster.run_for(milliseconds(500));
        match rejoin {
            Rejoin::Ordinary => cluster.stop_cleanly(&[2]),
            Rejoin::AfterCleanStop => {}
            Rejoin::ByOperator => cluster.vouch_for_disks(2),
        }
        assert_available(&mut cluster);
        [0, 1].into_iter().for_each(|index| cluster.kill_worker(index));
        cluster.machines[1].disk.restore_image(&image);
        start_workers(&mut cluster, &[1, 2]);
        cluster.assert_unavailable();
        cluster.start_worker(0);
        cluster.assert_recovery();
    }
}

#[test]
fn operator_resumes_a_group_after_a_power_loss_or_two_pauses() {
    for is_paused in [false, true] {
        let mut cluster = Cluster::with_one_shard(3);
        // Only one of the returning replicas has the last entries.
        cluster.block_link(0, 1);
        cluster.run_for(milliseconds(200));
        cluster.heal_network();
        for index in 0..3 {
            if is_paused && index > 0 { cluster.machines[index].is_paused = true } else { cluster.cut_power(index) }
        }
        cluster.run_for(seconds(3));
        cluster.machines.iter_mut().for_each(|machine| machine.is_paused = false);
        start_workers(&mut cluster, &[1, 2]);
        cluster.assert_unavailable();
        cluster.vouch_for_disks(0);
        assert_available(&mut cluster);
        cluster.run_for(seconds(10));
        cluster.start_worker(0);
        cluster.assert_recovery();
    }
}

#[test]
fn operator_vouches_for_no_empty_disk_and_no_later_start() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::with_one_shard(3);
        (0..3).for_each(|index| cluster.cut_power(index));
        if is_wiped {
            cluster.wipe_worker(1);
        }
        start_workers(&mut cluster, &[1, 2]);
        cluster.run_for(seconds(1));
        cluster.vouch_for_disks(0);
        if !is_wiped {
            cluster.kill_worker(1);
            cluster.start_worker(1);
        }
        cluster.assert_unavailable();
        cluster.start_worker(0);
        cluster.assert_recovery();
    }
}

#[test]
fn group_of_two_voters_resumes_only_with_both() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.stop_cleanly(&[2]);
    cluster.wait_until(|cluster| cluster.get_voters(0) == [0, 1]);
    cluster.run_for(seconds(1));
    cluster.stop_cleanly(&[0, 1]);
    start_workers(&mut cluster, &[1, 2]);
    cluster.assert_unavailable();
    cluster.vouch_for_disks(0);
    cluster.assert_unavailable();
    assert_eq!(cluster.find_leader(SHARD), None);
    cluster.start_worker(0);
    cluster.assert_recovery();
}

/// Worker 2 stores nothing after its clean stop, so its disk cannot show which processes of worker 1 it has met.
#[test]
fn replica_whose_disk_stalls_after_a_clean_stop_confirms_no_rolled_back_disk() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.stop_cleanly(&[0, 1, 2]);
    let image = cluster.machines[1].disk.copy_image();
    let sync_duration = std::mem::replace(&mut cluster.machines[2].sync_duration, seconds(60));
    cluster.start_all();
    assert_available(&mut cluster);
    (0..3).for_each(|index| cluster.cut_power(index));
    // No message of the old processes stays in flight.
    cluster.run_for(seconds(1));
    cluster.machines[2].sync_duration = sync_duration;
    cluster.machines[1].disk.restore_image(&image);
    start_workers(&mut cluster, &[1, 2]);
    cluster.assert_unavailable();
    cluster.start_worker(0);
    cluster.assert_recovery();
}

/// Worker 0 stays away after a clean stop. Worker 3 shares only the second shard with workers 1 and 2, and its first
/// sync takes `sync_duration`. Worker 1 starts 3 s after the others.
fn assert_resumption_with_late_worker(sync_duration: Duration) {
    let mut cluster = Cluster::new(1, 4, 2);
    cluster.start_all();
    cluster.wait_until_converged();
    cluster.stop_cleanly(&[0, 1, 2, 3]);
    let usual_duration = std::mem::replace(&mut cluster.machines[3].sync_duration, sync_duration);
    start_workers(&mut cluster, &[2, 3]);
    cluster.run_for(seconds(3));
    cluster.machines[3].sync_duration = usual_duration;
    cluster.start_worker(1);
    cluster.run_for(seconds(30));
    assert!(cluster.find_leader(ShardId(2)).is_some(), "the shard with three running replicas has no leader");
    assert!(cluster.find_leader(SHARD).is_some(), "two cleanly stopped replicas do not resume");
}

#[test]
fn late_replica_resumes_after_a_clean_stop() {
    assert_resumption_with_late_worker(milliseconds(1));
}

#[test]
fn late_replica_resumes_although_a_disk_of_another_shard_has_stalled() {
    assert_resumption_with_late_worker(seconds(6));
}

/// Kills worker 2, and pauses worker 1 for 3 s after `pause_delay`.
fn assert_leader_after_outage_and_pause(pause_delay: Duration) {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.kill_worker(2);
    cluster.run_for(pause_delay);
    cluster.machines[1].is_paused = true;
    cluster.run_for(seconds(3));
    cluster.machines[1].is_paused = false;
    cluster.run_for(seconds(30));
    assert!(cluster.find_leader(SHARD).is_some(), "two intact voters wait for the third");
}

#[test]
fn two_voters_serve_after_a_pause_that_follows_the_demotion_of_the_third() {
    assert_leader_after_outage_and_pause(seconds(8));
}

#[test]
#[should_panic(expected = "two intact voters wait for the third")]
fn known_issue_two_voters_serve_after_a_pause_that_precedes_the_demotion_of_the_third() {
    assert_leader_after_outage_and_pause(seconds(1));
}

#[test]
#[should_panic(expected = "an intact voter and the returned replica wait for the stopped voter")]
fn known_issue_one_of_two_voters_resumes_with_the_returned_third_replica() {
    let mut cluster = Cluster::with_one_shard(3);
    cluster.kill_worker(2);
    cluster.wait_until(|cluster| cluster.get_voters(0) == [0, 1]);
    cluster.run_for(seconds(1));
    cluster.kill_worker(0);
    cluster.start_worker(2);
    cluster.run_for(seconds(10));
    cluster.vouch_for_disks(0);
    cluster.run_for(seconds(30));
    assert!(
        cluster.find_leader(SHARD).is_some(),
        "an intact voter and the returned replica wait for the stopped voter"
    );
}
