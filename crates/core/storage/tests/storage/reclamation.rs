//! The space of deleted values returns without further writes.

use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::state::{Operation, WriteBatch};
use kenvat_storage::DiskSpace;

use crate::harness::{Harness, OTHER_SHARD, SHARD, append_batch, apply_log, apply_put, create_key, get_metric};

pub fn commit_operations(harness: &mut Harness, key_indexes: impl IntoIterator<Item = u64>, operation: Operation<'_>) {
    let mut batch = WriteBatch::default();
    key_indexes.into_iter().for_each(|key_index| batch.push(create_key(key_index), operation));
    let entry = append_batch(&mut harness.storage, SHARD, batch.into_bytes());
    harness.storage.apply_entry(SHARD, entry.position, entry.data);
    harness.run_jobs();
}

fn sum_table_file_bytes(harness: &Harness) -> usize {
    let files = harness.file_system.copy_image().into_iter().filter(|(name, _)| name.ends_with(".table"));
    files.map(|(_, contents)| contents.len()).sum()
}

/// Requires that `tick_count` ticks free `expected_bytes`, and that the state is the same after a power loss.
#[track_caller]
fn assert_space_freed(harness: &mut Harness, tick_count: usize, expected_bytes: usize) {
    let (initial_bytes, expected_state) = (sum_table_file_bytes(harness), harness.read_state(SHARD).unwrap());
    harness.run_ticks(tick_count);
    let file_bytes = sum_table_file_bytes(harness);
    assert!(file_bytes + expected_bytes <= initial_bytes, "{file_bytes} of {initial_bytes} bytes remain");
    harness.restart_after_power_loss();
    assert!(harness.read_state(SHARD).unwrap() == expected_state);
}

#[test]
fn nearly_full_disk_frees_a_tenth_of_a_replica_that_is_deleted_or_replaced() {
    for (operation, is_restarted) in
        [(Operation::Delete, false), (Operation::Delete, true), (Operation::Put(&[1]), false)]
    {
        let mut harness = Harness::new(0);
        harness.commit_puts(OTHER_SHARD, 0..100);
        commit_operations(&mut harness, 0..1000, Operation::Put(&[7; 1000]));
        harness.run_ticks(30);
        commit_operations(&mut harness, 300..400, operation);
        if is_restarted {
            harness.restart_after_power_loss();
            apply_log(&mut harness.storage, SHARD).unwrap();
        }
        harness.storage.set_disk_nearly_full(true);
        assert_space_freed(&mut harness, 15, 90_000);
    }
}

#[test]
fn large_values_among_small_ones_are_freed_on_a_disk_with_room() {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, 10..5000, Operation::Put(&[7; 10]));
    (0..10).for_each(|key_index| apply_put(&mut harness.storage, SHARD, key_index, 100_000));
    harness.run_ticks(30);
    commit_operations(&mut harness, 0..10, Operation::Delete);
    // These flush the deletions.
    harness.commit_puts(SHARD, 5000..5020);
    assert_space_freed(&mut harness, 120, 950_000);
}

#[test]
fn merge_omits_the_tables_for_which_the_disk_has_no_room() {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, 0..2000, Operation::Put(&[7; 1000]));
    commit_operations(&mut harness, 2000..2002, Operation::Put(&[7; 100_000]));
    harness.run_ticks(30);
    commit_operations(&mut harness, 1800..2002, Operation::Delete);
    harness.file_system.set_reported_space(DiskSpace { available_bytes: 100_000, total_bytes: 1 << 30 });
    harness.storage.set_disk_nearly_full(true);
    assert_space_freed(&mut harness, 30, 190_000);
    assert!(sum_table_file_bytes(&harness) > 2_000_000, "the oldest table was rewritten");

    harness.file_system.set_reported_space(DiskSpace { available_bytes: 3_000_000, total_bytes: 1 << 30 });
    harness.storage.set_disk_nearly_full(true);
    assert_space_freed(&mut harness, 30, 190_000);
}

#[test]
#[should_panic(expected = "bytes remain")]
fn known_issue_table_whose_live_values_exceed_the_available_space_shrinks() {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, 0..2000, Operation::Put(&[7; 1000]));
    harness.run_ticks(30);
    commit_operations(&mut harness, (0..2000).step_by(2), Operation::Delete);
    harness.file_system.set_reported_space(DiskSpace { available_bytes: 500_000, total_bytes: 1 << 30 });
    harness.storage.set_disk_nearly_full(true);
    assert_space_freed(&mut harness, 600, 500_000);
}

#[test]
fn nearly_full_disk_rewrites_no_table_for_a_few_deletions() {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, 0..1000, Operation::Put(&[7; 1000]));
    harness.run_ticks(30);
    commit_operations(&mut harness, 0..20, Operation::Delete);
    harness.storage.set_disk_nearly_full(true);
    harness.run_ticks(200);
    assert_eq!(
        ["storage_flushes_total", "storage_merges_total"].map(|name| get_metric(&harness.storage, name)),
        [1, 0]
    );
}

#[test]
fn deleted_values_are_not_merged_while_a_snapshot_holds_their_tables() {
    let mut harness = Harness::new(0);
    commit_operations(&mut harness, 0..1000, Operation::Put(&[7; 1000]));
    harness.run_ticks(30);
    let (snapshot, _) = harness.storage.open_snapshot(SHARD).unwrap();
    commit_operations(&mut harness, 300..400, Operation::Delete);
    harness.storage.set_disk_nearly_full(true);
    let initial_bytes = sum_table_file_bytes(&harness);
    harness.run_ticks(30);
    let file_bytes = sum_table_file_bytes(&harness);
    assert!(file_bytes <= initial_bytes, "the tables grew from {initial_bytes} to {file_bytes} bytes");
    harness.storage.close_snapshot(snapshot);
    assert_space_freed(&mut harness, 15, 90_000);
}
