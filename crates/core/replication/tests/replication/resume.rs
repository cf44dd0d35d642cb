//! Rejoins while a replica is absent.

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
