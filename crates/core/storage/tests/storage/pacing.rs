//! Background work is spread over time, so that it leaves the disk to the log.

use std::time::Duration;

use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_storage::StorageOptions;

use crate::harness::{Harness, SHARD, get_metric};

#[test]
fn merges_advance_with_the_writes_and_keep_up_with_them() {
    let mut harness = Harness::new(0);
    let options = StorageOptions::for_simulation();
    let max_growth_bytes = options.max_segment_bytes + (options.replica_memtable_bytes + options.job_step_bytes) as u64;
    for key_index in 0..4000 {
        let used_bytes = harness.file_system.get_used_bytes();
        harness.commit_puts(SHARD, [key_index]);
        harness.run_ticks(usize::from(key_index % 50 == 0));
        let growth_bytes = harness.file_system.get_used_bytes().saturating_sub(used_bytes);
        assert!(growth_bytes <= max_growth_bytes, "key_index {key_index} has caused growth_bytes {growth_bytes}");
        assert!(get_metric(&harness.storage, "storage_tables") <= 4 * options.merge_fan_in as u64);
    }
    assert!(get_metric(&harness.storage, "storage_merged_bytes_total") > 8_000_000);
}

#[test]
fn merges_finish_at_once_when_the_writes_have_stopped() {
    let mut harness = Harness::new(0);
    for round in 0..20 {
        harness.commit_puts(SHARD, 200 * round..200 * (round + 1));
        harness.run_ticks(2);
        let merge_count = get_metric(&harness.storage, "storage_merges_total");
        harness.run_ticks(2);
        assert_eq!(get_metric(&harness.storage, "storage_merges_total"), merge_count, "round {round}");
    }
}

#[test]
fn log_keeps_its_full_retention_only_for_a_lagging_peer_or_an_archive() {
    for (are_peers_current, min_log_age_s, is_expected_short) in [(true, 0, true), (false, 0, false), (true, 1, false)]
    {
        let mut harness = Harness::new(0);
        harness.storage.set_peers_current(are_peers_current);
        harness.storage.set_min_log_age(Duration::from_secs(min_log_age_s));
        for _ in 0..30 {
            harness.commit_puts(SHARD, 0..10);
            harness.run_ticks(1);
            let replica = harness.storage.get_replica(SHARD);
            assert!(replica.compacted.index <= replica.last.index.saturating_sub(20), "the last two ticks are kept");
        }
        let replica = harness.storage.get_replica(SHARD);
        let entry_count = replica.last.index - replica.compacted.index;
        assert_eq!(entry_count < 90, is_expected_short, "entry_count {entry_count}");
    }
}
