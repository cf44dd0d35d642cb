//! Lost and unreadable disks in a group that no placement shows as formed.

use kenvat_storage::DiskImage;

use crate::harness::{Cluster, get_worker_id, milliseconds, seconds};

fn restart_with_unreadable_log(cluster: &mut Cluster, index: usize) {
    cluster.kill_worker(index);
    cluster.machines[index].disk.fail_next_reads(u64::MAX);
    cluster.start_worker(index);
    cluster.machines[index].disk.fail_next_reads(0);
}

/// Lets workers 0 and 1 commit, while worker 2 receives nothing after `cut_off_us`. Returns `None` if that is too early.
fn commit_without_third_replica(has_founders: bool, cut_off_us: u64) -> Option<Cluster> {
    let mut cluster = Cluster::new(1, 3, usize::from(!has_founders));
    cluster.start_all();
    if has_founders {
        cluster.add_shard(&[0, 1, 2]);
    }
    if cut_off_us > 0 {
        cluster.run_for(std::time::Duration::from_micros(cut_off_us));
    }
    (0..2).for_each(|index| cluster.block_link(index, 2));
    cluster.run_for(milliseconds(1));
    cluster.machines.iter_mut().for_each(|machine| machine.receives_placements = false);
    cluster.run_for(seconds(2));
    let has_committed = cluster.environment.histories.values().any(|history| history.commit_count() > 0);
    has_committed.then_some(cluster)
}

#[test]
fn two_empty_disks_never_form_a_group_again() {
    for (has_founders, is_log_readable) in [(false, false), (false, true), (true, false), (true, true)] {
        let clusters =
            (0..10_000).step_by(500).filter_map(|time_us| commit_without_third_replica(has_founders, time_us));
        let mut run_count = 0;
        for mut cluster in clusters {
            run_count += 1;
            (0..2).for_each(|index| cluster.kill_worker(index));
            let images = [0, 1].map(|index| cluster.machines[index].disk.copy_image());
            (0..2).for_each(|index| cluster.machines[index].disk.restore_image(&DiskImage::new()));
            if !is_log_readable {
                restart_with_unreadable_log(&mut cluster, 2);
            }
            cluster.heal_network();
            cluster.start_all();
            cluster.assert_unavailable();
            assert!(cluster.get_status(0).empty_replicas.starts_with(&[0, 1].map(get_worker_id)));

            for (index, image) in images.iter().enumerate() {
                cluster.kill_worker(index);
                cluster.machines[index].disk.restore_image(image);
            }
            cluster.kill_worker(2);
            cluster.machines.iter_mut().for_each(|machine| machine.receives_placements = true);
            cluster.start_all();
            cluster.assert_recovery();
        }
        assert!(run_count > 0);
    }
}

#[test]
fn group_forms_beside_one_unreadable_log() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.start_worker(1);
    cluster.start_worker(2);
    cluster.run_for(seconds(1));
    restart_with_unreadable_log(&mut cluster, 2);
    cluster.start_all();
    cluster.assert_recovery();
}

#[test]
fn group_forms_once_two_logs_that_were_never_synced_are_readable_again() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.start_all();
    (0..2).for_each(|index| restart_with_unreadable_log(&mut cluster, index));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.get_status(2).empty_replicas, [0, 1].map(get_worker_id));
    (0..2).for_each(|index| cluster.kill_worker(index));
    cluster.start_all();
    cluster.assert_recovery();
}

#[test]
fn group_forms_only_when_every_replica_has_stored_the_disks_of_the_others() {
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.machines[2].sync_duration = seconds(5);
    cluster.start_all();
    cluster.run_for(seconds(4));
    assert_eq!(cluster.get_status(0).awaited_peers, [get_worker_id(2)]);
    cluster.machines[2].sync_duration = milliseconds(1);
    cluster.assert_recovery();
}
