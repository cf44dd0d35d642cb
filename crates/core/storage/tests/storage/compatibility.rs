//! Opens a directory that format version 1 wrote. Later versions must keep passing this test with the same files.

use std::fs;

use kenvat_protocol::replica_storage::ReplicaStorage;

use crate::harness::{Harness, SHARD, create_key};

/// Holds a worker record, metadata, and `apply_put` of 1,000 bytes for keys 0 to 19, the first 16 of them in a table.
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1");

#[test]
fn reads_format_version_1() {
    let files = fs::read_dir(FIXTURE_DIRECTORY).unwrap().map(Result::unwrap);
    let image = files.map(|file| (file.file_name().into_string().unwrap(), fs::read(file.path()).unwrap())).collect();
    let mut harness = Harness::new(0);
    harness.file_system.restore_image(&image);
    harness.restart_after_power_loss();
    assert!(harness.storage.alarms().is_empty());
    assert_eq!(harness.storage.worker_record().unwrap(), "map");
    let replica = harness.storage.get_replica(SHARD);
    assert_eq!((replica.metadata, replica.applied.index), ("vote".into(), 16));
    assert_eq!(harness.read_state(SHARD).unwrap().len(), 20);
    for key_index in 0..20 {
        let value = harness.storage.read_state(SHARD, create_key(key_index)).unwrap();
        assert_eq!(value.unwrap(), vec![key_index as u8 + 1; 1000]);
    }
}
