//! The ids of the own disk and of the peers' first disks.

use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::{DiskId, ReplicaStorage};

use crate::harness::{Harness, SHARD};

const PEER: WorkerId = WorkerId(0x0102);

fn restart_with_id(harness: &mut Harness, id: u32) -> DiskId {
    harness.restart_after_power_loss();
    harness.storage.assign_disk_id(DiskId(id)).unwrap();
    harness.storage.get_disk_id()
}

#[test]
fn ids_survive_power_loss_and_an_unreadable_log() {
    for seed in 0..20 {
        let mut harness = Harness::new(seed);
        assert_eq!([u32::MAX, 2].map(|id| restart_with_id(&mut harness, id)), [DiskId(u32::MAX); 2]);
        assert_eq!([7, 8].map(|id| harness.storage.record_first_disk(PEER, DiskId(id))), [true, false]);
        harness.run_jobs();
        harness.file_system.fail_next_reads(u64::MAX);
        assert_eq!(restart_with_id(&mut harness, 3), DiskId(u32::MAX));
        assert!(harness.storage.has_unreadable_log());
        assert_eq!(harness.storage.get_first_disk(PEER), Some(DiskId(7)));
    }
}

#[test]
fn directory_without_its_log_gets_another_id() {
    let mut harness = Harness::new(0);
    restart_with_id(&mut harness, 1);
    let mut image = harness.file_system.copy_image();
    image.retain(|name, _| !name.ends_with(".segment"));
    harness.file_system.restore_image(&image);
    assert_eq!([2, 3].map(|id| restart_with_id(&mut harness, id)), [DiskId(2); 2]);
}

#[test]
fn directory_with_replicas_that_are_older_than_its_id_records_no_disk() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..3);
    for _ in 0..2 {
        restart_with_id(&mut harness, 1);
        assert!(!harness.storage.record_first_disk(PEER, DiskId(7)));
    }
}

#[test]
fn unreadable_log_that_was_never_written_is_not_kept() {
    let mut harness = Harness::new(0);
    harness.file_system.fail_next_reads(u64::MAX);
    harness.restart_after_power_loss();
    assert!(harness.storage.has_unreadable_log());
    harness.file_system.fail_next_reads(0);
    harness.restart_after_power_loss();
    assert!(!harness.storage.has_kept_files());
}
