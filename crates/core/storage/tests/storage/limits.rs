//! Bounds on disk, memory and descriptors, and the real file system.

use std::sync::Arc;

use kenvat_protocol::Timestamp;
use kenvat_protocol::replica_storage::{LogPosition, ReplicaStorage};
use kenvat_protocol::state::WriteBatch;
use kenvat_storage::{DiskQueue, DiskSpace, OsFileSystem, Storage, StorageOptions};

use crate::harness::{
    ALL_KEYS, Harness, OTHER_SHARD, SHARD, append_batch, append_put, apply_log, apply_put, create_key, get_metric,
    read_range, run_jobs,
};

/// Holds the log with its spare and recyclable segments, and a state of about 100 kB.
const MAX_DISK_BYTES: u64 = 1600 << 10;

#[test]
fn truncates_the_log_past_idle_replicas_and_uncommitted_entries() {
    let mut harness = Harness::new(0);
    harness.storage.save_metadata(OTHER_SHARD, "vote".into());
    harness.commit_puts(OTHER_SHARD, 0..2);
    let uncommitted_entry = append_put(&mut harness.storage, OTHER_SHARD, 2, 100);
    for _ in 0..40 {
        harness.commit_puts(SHARD, 0..100);
        assert!(harness.file_system.get_used_bytes() < MAX_DISK_BYTES);
    }
    harness.restart_after_power_loss();
    assert_eq!(harness.storage.get_replica(OTHER_SHARD).metadata, "vote");
    assert_eq!(harness.storage.read_entries(OTHER_SHARD, 3..4, 0).unwrap(), [uncommitted_entry]);
    assert_eq!(harness.read_state(OTHER_SHARD).unwrap().len(), 3);
}

#[test]
fn becomes_idle_with_more_uncommitted_entries_than_the_log_limit() {
    let mut harness = Harness::new(0);
    for key_index in 0..1000 {
        append_put(&mut harness.storage, SHARD, key_index, 3000);
        harness.run_jobs();
    }
    harness.run_ticks(30);
    let expected_sync_count = get_metric(&harness.storage, "log_syncs_total");
    harness.run_ticks(30);
    assert_eq!(get_metric(&harness.storage, "log_syncs_total"), expected_sync_count);
    harness.restart_after_power_loss();
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 1000);
}

#[test]
fn pins_the_log_for_a_snapshot_only_within_a_limit() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..50);
    let expected_state = harness.read_state(SHARD).unwrap();
    let (snapshot, position) = harness.storage.open_snapshot(SHARD).unwrap();
    harness.commit_puts(SHARD, 0..160);
    harness.run_ticks(30);
    assert!(harness.storage.get_replica(SHARD).compacted.index <= position.index);
    harness.commit_puts(SHARD, 0..400);
    assert!(harness.storage.get_replica(SHARD).compacted.index > position.index);

    harness.storage.begin_install(OTHER_SHARD);
    while let Some(chunk) = harness.storage.read_snapshot_chunk(snapshot, 5000).unwrap() {
        assert!(chunk.len() <= 5001);
        harness.storage.write_install_chunk(OTHER_SHARD, chunk).unwrap();
    }
    harness.storage.finish_install(OTHER_SHARD, position);
    harness.run_jobs();
    assert!(!harness.storage.is_install_pending(OTHER_SHARD));
    assert!(harness.read_state(OTHER_SHARD).unwrap() == expected_state);
}

#[test]
fn pins_the_log_for_as_long_as_a_large_snapshot_makes_progress_and_the_disk_has_room() {
    for (available_bytes, is_expected_pinned) in [(1 << 30, true), (1 << 20, false)] {
        let mut harness = Harness::new(0);
        harness.file_system.set_reported_space(DiskSpace { available_bytes, total_bytes: 1 << 30 });
        harness.commit_puts(SHARD, 0..3000);
        let (snapshot, position) = harness.storage.open_snapshot(SHARD).unwrap();
        while harness.storage.read_snapshot_chunk(snapshot, 8000).unwrap().is_some() {
            harness.commit_puts(SHARD, 0..3);
        }
        assert_eq!(harness.storage.get_replica(SHARD).compacted.index <= position.index, is_expected_pinned);
        harness.storage.close_snapshot(snapshot);
        harness.commit_puts(SHARD, 0..3);
        harness.run_ticks(2);
        assert!(get_metric(&harness.storage, "log_size_bytes") <= StorageOptions::for_simulation().max_log_bytes);
        assert_eq!(get_metric(&harness.storage, "storage_backpressure_ticks_total"), 0);
    }
}

#[test]
fn keeps_a_young_log_beyond_its_limit_while_the_disk_has_room() {
    for (available_bytes, is_expected_kept) in [(1 << 30, true), (1 << 20, false)] {
        let mut harness = Harness::new(0);
        harness.file_system.set_reported_space(DiskSpace { available_bytes, total_bytes: 1 << 30 });
        harness.storage.set_min_log_age(std::time::Duration::from_secs(10));
        harness.run_ticks(1);
        harness.commit_puts(SHARD, 0..3000);
        harness.run_ticks(90);
        let max_log_bytes = StorageOptions::for_simulation().max_log_bytes;
        assert_eq!(get_metric(&harness.storage, "log_size_bytes") > 4 * max_log_bytes, is_expected_kept);
        assert_eq!(harness.storage.get_replica(SHARD).compacted.index == 0, is_expected_kept);
        harness.run_ticks(20);
        assert!(get_metric(&harness.storage, "log_size_bytes") <= max_log_bytes);
        assert_eq!(get_metric(&harness.storage, "storage_backpressure_ticks_total"), 0);
    }
}

#[test]
fn installs_nothing_from_a_malformed_snapshot() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..3);
    harness.storage.begin_install(SHARD);
    assert!(harness.storage.write_install_chunk(SHARD, vec![9].into()).is_err());
    harness.storage.write_install_chunk(SHARD, vec![0xff, 0xff, 0].into()).unwrap();
    harness.storage.finish_install(SHARD, LogPosition { term: 1, index: 10 });
    harness.run_jobs();
    assert_eq!(harness.storage.poll_damaged_replica(), Some(SHARD));
    assert_eq!(harness.storage.get_replica(SHARD).applied.index, 3);
}

#[test]
fn frees_the_space_of_deleted_keys_and_removed_replicas() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..3000);
    harness.commit_puts(OTHER_SHARD, 0..3000);
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 3000);
    assert!(get_metric(&harness.storage, "storage_open_files") <= 4);
    assert!(get_metric(&harness.storage, "storage_tables") < 20);
    harness.storage.remove_replica(OTHER_SHARD);
    for key_index in 0..3000 {
        let mut batch = WriteBatch::default();
        batch.delete(create_key(key_index));
        let entry = append_batch(&mut harness.storage, SHARD, batch.into_bytes());
        harness.storage.apply_entry(SHARD, entry.position, entry.data);
        harness.run_jobs();
    }
    assert!(harness.file_system.get_used_bytes() < MAX_DISK_BYTES);
}

#[test]
fn overwrites_obsolete_tables_and_removes_them_when_idle() {
    let mut harness = Harness::new(0);
    let list_table_files = |harness: &Harness| -> Vec<String> {
        harness.file_system.copy_image().into_keys().filter(|name| name.ends_with(".table")).collect()
    };
    let mut file_names = std::collections::BTreeSet::new();
    for _ in 0..400 {
        harness.commit_puts(SHARD, 0..10);
        file_names.extend(list_table_files(&harness));
    }
    let flush_count = get_metric(&harness.storage, "storage_flushes_total") as usize;
    assert!(4 * file_names.len() < flush_count, "{} files for flush_count {flush_count}", file_names.len());

    let expected_state = harness.read_state(SHARD).unwrap();
    harness.run_ticks(50);
    assert_eq!(list_table_files(&harness).len() as u64, get_metric(&harness.storage, "storage_tables"));
    harness.restart_after_power_loss();
    assert!(harness.read_state(SHARD).unwrap() == expected_state);
}

#[test]
fn withholds_durability_while_flushes_are_behind() {
    let mut storage = Harness::new(0).storage;
    let mut stalled_jobs = Vec::new();
    while storage.append_entries(SHARD, &[]) == storage.get_durable_sequence() {
        assert!(get_metric(&storage, "storage_memtable_bytes") <= 128 << 10);
        apply_put(&mut storage, SHARD, 0, 1000);
        while let Some(job) = storage.poll_job() {
            match job.queue() {
                DiskQueue::Log => storage.handle_completion(job.run()).unwrap(),
                DiskQueue::Background | DiskQueue::Flush => stalled_jobs.push(job),
            }
        }
    }
    stalled_jobs.into_iter().for_each(|job| storage.handle_completion(job.run()).unwrap());
    run_jobs(&mut storage).unwrap();
    assert_eq!(storage.append_entries(SHARD, &[]), storage.get_durable_sequence());
}

#[test]
fn flushes_and_commits_continue_during_a_long_background_job() {
    let mut storage = Harness::new(0).storage;
    let mut stalled_jobs = Vec::new();
    for key_index in 0..150 {
        apply_put(&mut storage, SHARD, key_index, 1000);
        while let Some(job) = storage.poll_job() {
            match job.queue() {
                DiskQueue::Log | DiskQueue::Flush => storage.handle_completion(job.run()).unwrap(),
                DiskQueue::Background => stalled_jobs.push(job),
            }
        }
        assert_eq!(storage.append_entries(SHARD, &[]), storage.get_durable_sequence());
    }
    assert_eq!(stalled_jobs.len(), 1);
}

#[test]
fn view_keeps_its_state_through_flushes_and_merges_until_it_is_refreshed() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..40);
    let (mut view, expected_state) = (harness.storage.open_view(SHARD), harness.read_state(SHARD).unwrap());
    for _ in 0..10 {
        harness.commit_puts(SHARD, 20..60);
        harness.run_ticks(15);
    }
    assert!(get_metric(&harness.storage, "storage_merges_total") > 0);
    assert_eq!(read_range(&mut view, ALL_KEYS).unwrap(), expected_state);
    harness.storage.refresh_view(&mut view);
    assert_eq!(read_range(&mut view, ALL_KEYS).unwrap(), harness.read_state(SHARD).unwrap());
}

#[test]
fn waits_with_an_alarm_while_the_disk_is_full() {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..10);
    harness.file_system.set_full(true);
    harness.restart_after_power_loss();
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 10);
    harness.commit_puts(SHARD, 10..100);
    harness.run_ticks(50);
    assert!(harness.storage.alarms()[0].contains("disk is full"));
    assert!(harness.storage.append_entries(SHARD, &[]) > harness.storage.get_durable_sequence());

    harness.file_system.set_full(false);
    harness.run_ticks(50);
    assert!(harness.storage.alarms().is_empty());
    harness.restart_after_power_loss();
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 100);
}

#[test]
fn removes_the_file_of_a_partial_merge_when_a_flush_finds_the_disk_full() {
    let mut harness = Harness::new(0);
    let count_tables =
        |harness: &Harness| harness.file_system.copy_image().keys().filter(|name| name.ends_with(".table")).count();
    for table_index in 0..3 {
        (0..200).for_each(|index| apply_put(&mut harness.storage, SHARD, 200 * table_index + index, 1000));
        // A table that no flush has written belongs to a merge.
        while count_tables(&harness) as u64 <= get_metric(&harness.storage, "storage_flushes_total")
            && let Some(job) = harness.storage.poll_job()
        {
            harness.storage.handle_completion(job.run()).unwrap();
        }
    }
    let flush_count = get_metric(&harness.storage, "storage_flushes_total") as usize;
    assert_eq!((count_tables(&harness), get_metric(&harness.storage, "storage_merges_total")), (flush_count + 1, 0));

    harness.file_system.set_full(true);
    (600..620).for_each(|key_index| apply_put(&mut harness.storage, SHARD, key_index, 1000));
    harness.run_ticks(50);
    assert_eq!(count_tables(&harness), flush_count, "the partial merge keeps its space");

    harness.file_system.set_full(false);
    harness.run_ticks(50);
    assert!(get_metric(&harness.storage, "storage_merges_total") > 0);
    harness.restart_after_power_loss();
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 620);
}

#[test]
fn writes_scrubs_and_reopens_a_real_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node/worker");
    let open = || Storage::open(Arc::new(OsFileSystem::new(&path).unwrap()), StorageOptions::for_simulation()).unwrap();
    let mut storage = open();
    assert!(OsFileSystem::new(&path).is_err_and(|error| error.to_string().contains("in use")));
    for key_index in 0..100 {
        apply_put(&mut storage, SHARD, key_index, 5000);
        storage.handle_tick(Timestamp(key_index * 500_000));
        run_jobs(&mut storage).unwrap();
    }
    assert!(get_metric(&storage, "storage_scrub_passes_total") > 1 && storage.alarms().is_empty());
    let expected_state = read_range(&mut storage.state_reader(SHARD), ALL_KEYS).unwrap();
    drop(storage);

    let mut storage = open();
    apply_log(&mut storage, SHARD).unwrap();
    assert!(read_range(&mut storage.state_reader(SHARD), ALL_KEYS).unwrap() == expected_state);
}

#[test]
fn old_entries_are_readable_after_a_prefetch_job_or_its_timeout() {
    for is_disk_thread_stalled in [false, true] {
        let mut harness = Harness::new(0);
        harness.commit_puts(SHARD, 0..30);
        assert_eq!(harness.storage.prefetch_entries(SHARD, 28..31), 31, "recent entries are in memory");
        assert_eq!(harness.storage.prefetch_entries(SHARD, 1..31), 1);
        if is_disk_thread_stalled {
            (0..10).for_each(|_| harness.advance_time());
        }
        let mut next_index = 1;
        while next_index < 31 {
            if !is_disk_thread_stalled {
                harness.run_jobs();
            }
            let end_index = harness.storage.prefetch_entries(SHARD, next_index..next_index + 1);
            assert_eq!(end_index, next_index + 1);
            harness.storage.prefetch_entries(SHARD, end_index..31);
            next_index = end_index;
        }
    }
}

#[test]
fn bounds_spare_table_files_before_they_expire() {
    let mut harness = Harness::new(0);
    let memtable_bytes = StorageOptions::for_simulation().total_memtable_bytes as u64;
    for round in 0..60 {
        harness.commit_puts(SHARD, 0..600 - 10 * round);
        harness.commit_puts(OTHER_SHARD, 0..round);
        harness.storage.remove_replica(SHARD);
        harness.run_jobs();
        harness.run_ticks(1);
        let files = harness.file_system.copy_image().into_iter().filter(|(name, _)| name.ends_with(".table"));
        let file_bytes: u64 = files.map(|(_, contents)| contents.len() as u64).sum();
        let live_bytes = get_metric(&harness.storage, "storage_table_bytes");
        // A recycled file can be twice as large as its table.
        assert!(
            file_bytes <= 2 * (live_bytes + live_bytes / 3 + memtable_bytes),
            "{file_bytes} for {live_bytes} live bytes"
        );
    }
}

#[test]
fn reports_less_space_as_the_indexes_fill_their_memory() {
    let mut harness = Harness::new(0);
    let options = StorageOptions { max_index_bytes: 20_000, ..StorageOptions::for_simulation() };
    harness.storage = Storage::open(Arc::new(harness.file_system.clone()), options).unwrap();
    let sizes = [0..200, 200..600, 600..1_200].map(|key_indexes| {
        harness.commit_puts(SHARD, key_indexes);
        harness.storage.get_indexable_bytes()
    });
    assert!(matches!(sizes, [None, Some(1..), Some(0)]), "{sizes:?}");
}
