//! Bit flips, missing files, unknown versions and failed syncs.

use std::sync::Arc;

use kenvat_protocol::replica_storage::{ReplicaStorage, StoredReplica};
use kenvat_protocol::{ShardId, Timestamp};
use kenvat_storage::{DiskImage, SimulatedFileSystem, Storage, StorageError, StorageOptions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Harness, OTHER_SHARD, SHARD, append_batch, apply_put, get_metric, open_storage, run_jobs};

const BLOCK_BYTES: usize = 4096;
const FIRST_SEGMENT: &str = "0000000001.segment";

fn edit_image(harness: &Harness, edit: impl FnOnce(&mut DiskImage)) {
    let mut image = harness.file_system.copy_image();
    edit(&mut image);
    harness.file_system.restore_image(&image);
}

fn flip_log_bit(harness: &Harness, offset: usize) {
    edit_image(harness, |image| image.get_mut(FIRST_SEGMENT).unwrap()[offset] ^= 2);
}

/// Changes one of the log's written blocks, and gives it a valid checksum.
fn rewrite_block(harness: &Harness, block_index: usize, edit: impl FnOnce(&mut [u8])) {
    edit_image(harness, |image| {
        let segments = image.iter_mut().filter(|(name, _)| name.ends_with(".segment"));
        let blocks = segments.flat_map(|(_, contents)| contents.chunks_mut(BLOCK_BYTES));
        let block = blocks.filter(|block| **block != [0; BLOCK_BYTES]).nth(block_index).unwrap();
        edit(block);
        let checksum = crc32fast::hash(&block[4..]);
        block[..4].copy_from_slice(&checksum.to_le_bytes());
    });
}

#[test]
fn opens_a_log_with_malformed_records_under_valid_checksums() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..3000 {
        let mut harness = Harness::new(0);
        for (key_index, value_bytes) in [(0, 10), (1, 17_000), (2, 10)] {
            apply_put(&mut harness.storage, SHARD, key_index, value_bytes);
            harness.run_jobs();
        }
        let block_count = get_metric(&harness.storage, "log_disk_bytes_total") as usize / BLOCK_BYTES;
        let (offset, length) = (random.random_range(6..64), random.random_range(1..10));
        let byte = [0, 1, 0xff, random.random()][random.random_range(0..4)];
        rewrite_block(&harness, random.random_range(0..block_count), |block| block[offset..offset + length].fill(byte));
        harness.restart_after_power_loss();
        let unused_shard = ShardId(1000);
        harness.commit_puts(unused_shard, 0..2);
        assert_eq!(harness.read_state(unused_shard).unwrap().len(), 2);
    }
}

#[test]
fn indexing_a_memtable_preserves_its_state_and_detects_a_malformed_batch() {
    let mut harness = Harness::new(0);
    let mut view = harness.storage.open_view(SHARD);
    let mut index_memtable = |harness: &mut Harness| {
        harness.storage.refresh_view(&mut view);
        view.index_memtable();
        harness.storage.collect_view_results(&mut view);
    };
    for key_index in 0..3 {
        index_memtable(&mut harness);
        apply_put(&mut harness.storage, SHARD, key_index, 10);
    }
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 3);
    let entry = append_batch(&mut harness.storage, SHARD, vec![0xff].into());
    harness.storage.apply_entry(SHARD, entry.position, entry.data);
    assert_eq!(harness.storage.poll_damaged_replica(), None);
    index_memtable(&mut harness);
    assert_eq!(harness.storage.poll_damaged_replica(), Some(SHARD));
}

#[test]
fn drops_a_torn_last_frame_without_an_alarm() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..3);
    flip_log_bit(&harness, 2 * BLOCK_BYTES + 100);
    harness.restart_after_power_loss();
    assert_eq!(harness.storage.get_replica(SHARD).last.index, 2);
    assert!(harness.storage.alarms().is_empty());
}

#[test]
fn reports_an_invalid_frame_before_a_valid_one_as_corruption() {
    let version_offset = BLOCK_BYTES + 4;
    for offset in [BLOCK_BYTES + 100, version_offset] {
        let mut harness = Harness::new(0);
        harness.storage.save_worker_record("map".into());
        harness.commit_puts(SHARD, 0..3);
        flip_log_bit(&harness, offset);
        harness.restart_after_power_loss();
        assert!(harness.storage.alarms()[0].contains(FIRST_SEGMENT));
        harness.restart_after_power_loss();
        assert_eq!(harness.storage.get_replica(SHARD), StoredReplica::default());
        assert_eq!(harness.storage.worker_record().unwrap(), "map");
    }
}

#[test]
fn refuses_an_unknown_version_and_changes_no_file() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..3);
    rewrite_block(&harness, 0, |block| block[4..6].copy_from_slice(&99_u16.to_le_bytes()));
    let expected_image = harness.file_system.copy_image();
    assert!(matches!(open_storage(&harness.file_system), Err(StorageError::UnsupportedVersion { version: 99, .. })));
    assert!(harness.file_system.copy_image() == expected_image);
}

#[test]
fn loses_only_the_replica_whose_table_is_missing() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..20);
    harness.commit_puts(OTHER_SHARD, 0..3);
    edit_image(&harness, |image| image.retain(|name, _| !name.ends_with(".table")));
    harness.restart_after_power_loss();
    assert!(harness.storage.alarms()[0].contains("shard 1"));
    assert_eq!(harness.storage.list_replicas(), [OTHER_SHARD]);

    harness.commit_puts(SHARD, 0..2);
    harness.restart_after_power_loss();
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 2);
    assert_eq!(harness.read_state(OTHER_SHARD).unwrap().len(), 3);
}

fn damage_random_file(harness: &Harness, seed: u64) -> String {
    let file_system = &harness.file_system;
    if seed.is_multiple_of(2) { file_system.flip_random_bit() } else { file_system.remove_random_file() }.unwrap()
}

#[test]
fn recovers_a_prefix_or_reports_damage() {
    for seed in 0..300 {
        let mut harness = Harness::new(seed);
        harness.commit_puts(SHARD, 0..150 + seed % 50);
        let expected_state = harness.read_state(SHARD).unwrap();
        damage_random_file(&harness, seed);
        harness.restart_after_power_loss();
        match harness.read_state(SHARD) {
            Ok(state) => {
                let entry_count = harness.storage.get_replica(SHARD).last.index as usize;
                assert!(state.into_iter().eq(expected_state.into_iter().take(entry_count)), "seed {seed}");
                assert!(entry_count >= 149 || !harness.storage.alarms().is_empty(), "seed {seed}");
            }
            Err(_) => assert_eq!(harness.storage.poll_damaged_replica(), Some(SHARD), "seed {seed}"),
        }
    }
}

#[test]
fn scrubbing_reports_a_damaged_table_and_heals_a_damaged_log() {
    for seed in 0..100 {
        let mut harness = Harness::new(seed);
        harness.commit_puts(SHARD, 0..20 + seed);
        let expected_state = harness.read_state(SHARD).unwrap();
        harness.run_ticks(20);
        let name = damage_random_file(&harness, seed);
        let result = (0..150).try_for_each(|_| {
            harness.advance_time();
            run_jobs(&mut harness.storage)
        });
        if name.ends_with(".table") {
            assert_eq!(harness.storage.poll_damaged_replica(), Some(SHARD), "seed {seed}");
            assert_eq!(harness.storage.poll_damaged_replica(), None);
            continue;
        }
        assert!(result.is_ok(), "seed {seed}: {result:?}");
        harness.restart_after_power_loss();
        assert!(harness.read_state(SHARD).unwrap() == expected_state, "seed {seed}: {name}");
    }
}

#[test]
fn removes_the_files_of_a_damaged_replica_instead_of_recycling_them() {
    let mut harness = Harness::new(0);
    apply_put(&mut harness.storage, SHARD, 0, 32 << 10);
    harness.run_jobs();
    let table_name = harness.file_system.copy_image().into_keys().find(|name| name.ends_with(".table")).unwrap();
    edit_image(&harness, |image| image.get_mut(&table_name).unwrap()[0] ^= 1);
    assert!(harness.read_state(SHARD).is_err());
    harness.storage.remove_replica(SHARD);
    harness.run_ticks(2);
    assert!(!harness.file_system.copy_image().contains_key(&table_name));
}

#[test]
fn only_the_first_scrubbing_pass_starts_before_the_interval() {
    let mut storage = Storage::open(Arc::new(SimulatedFileSystem::new(0)), StorageOptions::default()).unwrap();
    for (times_s, expected_pass_count) in [(0..9, 0), (9..15, 1), (15..600, 1), (600..630, 2)] {
        for time_s in times_s {
            storage.handle_tick(Timestamp(time_s * 1_000_000));
            run_jobs(&mut storage).unwrap();
        }
        assert_eq!(get_metric(&storage, "storage_scrub_passes_total"), expected_pass_count);
    }
}

#[test]
fn scrubbing_reaches_the_end_of_the_tables_across_frequent_restarts() {
    let mut harness = Harness::new(0);
    for key_index in 0..600 {
        apply_put(&mut harness.storage, SHARD, key_index, 32 << 10);
        harness.run_jobs();
    }
    harness.restart_after_power_loss();
    harness.run_jobs();
    let mut image = harness.file_system.copy_image();
    let large_tables =
        image.iter_mut().filter(|(name, contents)| name.ends_with(".table") && contents.len() > 64 << 10);
    let (_, contents) = large_tables.max_by_key(|(name, _)| (*name).clone()).unwrap();
    let offset = contents.len() - (32 << 10);
    contents[offset] ^= 1;
    harness.file_system.restore_image(&image);

    // A pass takes about 40 steps, and each process runs 15 of them after its delay of 30 ticks.
    let restart_count = (0..10).position(|_| {
        harness.restart_after_power_loss();
        harness.run_ticks(46);
        harness.storage.poll_damaged_replica() == Some(SHARD)
    });
    assert!(matches!(restart_count, Some(2..)), "restart_count {restart_count:?}");
}

#[test]
fn writes_nothing_after_a_failed_sync() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..3);
    let expected_sequence = harness.storage.get_durable_sequence();
    harness.file_system.fail_next_sync();
    apply_put(&mut harness.storage, SHARD, 3, 10);
    assert!(matches!(run_jobs(&mut harness.storage), Err(StorageError::SyncFailed { .. })));
    apply_put(&mut harness.storage, SHARD, 4, 10);
    harness.run_ticks(20);
    assert_eq!(harness.storage.get_durable_sequence(), expected_sequence);
}

#[test]
fn log_continues_in_a_new_file_if_the_prepared_one_is_lost() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..1);
    kenvat_storage::FileSystem::remove_file(&harness.file_system, "0000000002.segment").unwrap();
    harness.commit_puts(SHARD, 1..12);
    harness.restart_after_power_loss();
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 12);
}
