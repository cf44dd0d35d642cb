//! Deleted keys do not slow down the scans that follow.

use std::ops::ControlFlow;

use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::state::{Operation, StateReader, WriteBatch};
use kenvat_storage::ReplicaView;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{ALL_KEYS, Harness, SHARD, append_batch, apply_put, create_key, get_metric, read_range};
use crate::reclamation::commit_operations;

const KEY_COUNT: u64 = 20_000;

/// Returns a replica whose first `KEY_COUNT` keys are deleted. Its other keys are too many for a full merge.
fn create_mostly_deleted_range() -> Harness {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, 0..10 * KEY_COUNT, Operation::Put(&[7; 10]));
    commit_operations(&mut harness, 0..KEY_COUNT, Operation::Delete);
    harness
}

/// Returns the number of keys in the deleted range, and the number of deletions that the scan has passed.
fn scan_deleted_range(harness: &mut Harness, view: &mut ReplicaView) -> (usize, u64) {
    let initial_count = get_metric(&harness.storage, "storage_passed_deletions_total");
    harness.storage.refresh_view(view);
    let key_count = read_range(view, create_key(0)..=create_key(KEY_COUNT - 1)).unwrap().len();
    harness.storage.collect_view_results(view);
    (key_count, get_metric(&harness.storage, "storage_passed_deletions_total") - initial_count)
}

#[test]
fn scans_pass_a_run_of_deleted_keys_once_also_across_writes_and_flushes() {
    let mut harness = create_mostly_deleted_range();
    let mut view = harness.storage.open_view(SHARD);
    assert_eq!(scan_deleted_range(&mut harness, &mut view), (0, KEY_COUNT));
    for index in 0..40 {
        apply_put(&mut harness.storage, SHARD, 5_000 * (index % 2 + 1), 1000);
        let (key_count, passed_count) = scan_deleted_range(&mut harness, &mut view);
        assert_eq!(key_count as u64, 2.min(index + 1));
        assert!(passed_count < 300, "scan {index} has passed {passed_count} deleted keys");
        harness.run_jobs();
    }
    assert!(get_metric(&harness.storage, "storage_flushes_total") > 2);
}

#[test]
fn scans_that_skip_deleted_keys_find_every_key() {
    for seed in 0..4 {
        let (mut harness, mut random) = (create_mostly_deleted_range(), ChaCha8Rng::seed_from_u64(seed));
        let mut view = harness.storage.open_view(SHARD);
        for _ in 0..150 {
            let (first, count) = (random.random_range(0..KEY_COUNT), 1 << random.random_range(0..12));
            let operation = if random.random_ratio(1, 2) { Operation::Delete } else { Operation::Put(&[1; 10]) };
            commit_operations(&mut harness, first..first + count, operation);
            // A view that is not refreshed misses the batches of a flush.
            if random.random_ratio(3, 4) {
                harness.storage.refresh_view(&mut view);
                let range = create_key(random.random_range(0..KEY_COUNT / 2))..=create_key(first.max(KEY_COUNT / 2));
                let expected_values = read_range(&mut harness.storage.state_reader(SHARD), range.clone());
                assert!(read_range(&mut view, range) == expected_values, "seed {seed}");
            }
        }
        harness.storage.refresh_view(&mut view);
        assert!(read_range(&mut view, ALL_KEYS) == harness.read_state(SHARD));
    }
}

#[test]
fn merge_of_newer_tables_drops_the_deletions_of_their_own_keys() {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, KEY_COUNT..50 * KEY_COUNT, Operation::Put(&[7; 10]));
    for operation in [Operation::Put(&[]), Operation::Delete] {
        commit_operations(&mut harness, 0..KEY_COUNT, operation);
    }
    for index in 0..8 {
        commit_operations(&mut harness, (100 + index) * KEY_COUNT..(101 + index) * KEY_COUNT, Operation::Put(&[]));
    }
    let mut view = harness.storage.open_view(SHARD);
    let (key_count, passed_count) = scan_deleted_range(&mut harness, &mut view);
    assert!(key_count == 0 && passed_count < KEY_COUNT / 10, "{passed_count} deletions remain");
}

#[test]
fn partial_scan_stops_within_a_long_run_of_deleted_keys_and_its_successor_continues() {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, 300_000..300_001, Operation::Put(&[7]));
    let mut batch = WriteBatch::default();
    (0..300_000).for_each(|index| batch.delete(create_key(index)));
    let entry = append_batch(&mut harness.storage, SHARD, batch.into_bytes());
    harness.storage.apply_entry(SHARD, entry.position, entry.data);
    let (mut view, mut keys) = (harness.storage.open_view(SHARD), Vec::new());
    let stop_keys = [(); 3].map(|()| {
        let visit = &mut |key, _: &[u8]| {
            keys.push(key);
            ControlFlow::Continue(())
        };
        view.scan_part(ALL_KEYS, visit).unwrap().map(|key| key.parts[0] / 10_000)
    });
    assert_eq!((stop_keys, keys), ([Some(13), Some(26), None], vec![create_key(300_000)]));
}
