//! Failed reads, and the files of discarded replicas.

use kenvat_protocol::replica_storage::ReplicaStorage;

use crate::harness::{Harness, OTHER_SHARD, SHARD, get_metric};

fn create_harness(seed: u64) -> Harness {
    let mut harness = Harness::new(seed);
    harness.storage.save_worker_record("map".into());
    harness.storage.save_metadata(SHARD, "vote".into());
    harness.commit_puts(SHARD, 0..20 + seed * 7);
    harness
}

fn restart_with_failing_reads(harness: &mut Harness, read_count: u64) {
    harness.file_system.fail_next_reads(read_count);
    harness.restart_after_power_loss();
    harness.file_system.fail_next_reads(0);
}

/// Writes enough to truncate and recycle every segment, and to recycle tables.
fn overwrite_log(harness: &mut Harness) {
    harness.read_state(OTHER_SHARD).unwrap();
    for _ in 0..10 {
        harness.commit_puts(OTHER_SHARD, 0..100);
        harness.run_ticks(10);
    }
}

#[test]
fn retries_a_failed_read() {
    let mut harness = create_harness(0);
    restart_with_failing_reads(&mut harness, 2);
    harness.file_system.fail_next_reads(2);
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 20);
    assert_eq!(get_metric(&harness.storage, "storage_damage_reports_total"), 0);
}

#[test]
fn restores_a_log_that_was_unreadable_at_several_starts() {
    for seed in 0..20 {
        let mut harness = create_harness(seed);
        let expected_state = harness.read_state(SHARD).unwrap();
        for _ in 0..=seed % 3 {
            restart_with_failing_reads(&mut harness, u64::MAX);
            assert!(harness.storage.has_unreadable_log() && harness.storage.list_replicas().is_empty());
            harness.storage.save_worker_record("older map".into());
            overwrite_log(&mut harness);
        }
        for _ in 0..2 {
            harness.restart_after_power_loss();
            assert!(harness.read_state(SHARD).unwrap() == expected_state, "seed {seed}");
            assert_eq!(harness.storage.get_replica(SHARD).metadata, "vote");
            assert_eq!(harness.storage.worker_record().unwrap(), "map");
            assert!(harness.storage.alarms().is_empty(), "seed {seed}");
        }
    }
}

#[test]
fn restores_the_worker_record_of_a_log_without_replicas() {
    let mut harness = Harness::new(0);
    harness.storage.save_worker_record("map".into());
    harness.run_jobs();
    restart_with_failing_reads(&mut harness, u64::MAX);
    harness.storage.save_worker_record("older map".into());
    harness.run_jobs();
    harness.restart_after_power_loss();
    assert_eq!(harness.storage.worker_record().unwrap(), "map");
}

#[test]
fn restores_a_replica_that_was_discarded_after_failed_reads() {
    for seed in 0..20 {
        let mut harness = create_harness(seed);
        let expected_state = harness.read_state(SHARD).unwrap();
        harness.file_system.fail_next_reads(3);
        assert!(harness.read_state(SHARD).is_err());
        assert_eq!(harness.storage.poll_damaged_replica(), Some(SHARD));
        harness.storage.discard_damaged_replica(SHARD);
        assert!(harness.read_state(SHARD).unwrap().is_empty());
        overwrite_log(&mut harness);
        harness.restart_after_power_loss();
        assert!(harness.read_state(SHARD).unwrap() == expected_state, "seed {seed}");
        assert!(!harness.storage.has_kept_files());
    }
}

#[test]
fn does_not_restore_over_a_replica_with_a_longer_log() {
    let mut harness = create_harness(0);
    harness.storage.discard_damaged_replica(SHARD);
    harness.commit_puts(SHARD, 100..130);
    harness.restart_after_power_loss();
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 30);
}

#[test]
fn keeps_damaged_files_unchanged_until_their_release() {
    let mut harness = create_harness(1);
    let mut image = harness.file_system.copy_image();
    image.get_mut("0000000001.segment").unwrap()[100] ^= 1;
    harness.file_system.restore_image(&image);
    for _ in 0..2 {
        harness.restart_after_power_loss();
        overwrite_log(&mut harness);
        let current_image = harness.file_system.copy_image();
        assert!(image.iter().all(|(name, contents)| current_image.get(name) == Some(contents)));
    }
    harness.storage.release_kept_files();
    harness.run_ticks(3);
    assert!(harness.file_system.copy_image().keys().all(|name| !image.contains_key(name)));
    harness.restart_after_power_loss();
    assert!(harness.storage.alarms().is_empty());
}
