//! Drives a `Storage` on a simulated disk.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, ReplicaStorage};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::status::Metrics;
use kenvat_protocol::{ShardId, Timestamp};
use kenvat_storage::{SimulatedFileSystem, Storage, StorageError, StorageOptions};

pub const SHARD: ShardId = ShardId(1);
pub const OTHER_SHARD: ShardId = ShardId(2);
pub const ALL_KEYS: RangeInclusive<StateKey> = StateKey::new(0, [0; 3])..=StateKey::new(u8::MAX, [u64::MAX; 3]);

pub struct Harness {
    pub file_system: SimulatedFileSystem,
    pub storage: Storage,
    now: Timestamp,
}

pub fn open_storage(file_system: &SimulatedFileSystem) -> Result<Storage, StorageError> {
    Storage::open(Arc::new(file_system.clone()), StorageOptions::for_simulation())
}

pub fn run_jobs(storage: &mut Storage) -> Result<(), StorageError> {
    while let Some(job) = storage.poll_job() {
        storage.handle_completion(job.run())?;
    }
    Ok(())
}

pub fn create_key(index: u64) -> StateKey {
    StateKey::new(1, [index, 0, 0])
}

/// Appends an entry that sets key `key_index` to `value_bytes` copies of the entry's index.
pub fn append_put(storage: &mut Storage, shard: ShardId, key_index: u64, value_bytes: usize) -> LogEntry {
    let mut batch = WriteBatch::default();
    batch.put(create_key(key_index), &vec![(storage.get_replica(shard).last.index + 1) as u8; value_bytes]);
    append_batch(storage, shard, batch.into_bytes())
}

pub fn append_batch(storage: &mut Storage, shard: ShardId, data: Bytes) -> LogEntry {
    let position = LogPosition { term: 1, index: storage.get_replica(shard).last.index + 1 };
    let entry = LogEntry { position, kind: 0, data };
    storage.append_entries(shard, std::slice::from_ref(&entry));
    entry
}

pub fn apply_put(storage: &mut Storage, shard: ShardId, key_index: u64, value_bytes: usize) {
    let entry = append_put(storage, shard, key_index, value_bytes);
    storage.apply_entry(shard, entry.position, entry.data);
}

pub fn read_range(
    reader: &mut dyn StateReader,
    range: RangeInclusive<StateKey>,
) -> Result<BTreeMap<StateKey, Vec<u8>>, StateError> {
    let mut values = BTreeMap::new();
    reader.scan_range(range, &mut |key, value| {
        assert!(values.keys().next_back() < Some(&key), "{key:?} is out of order");
        values.insert(key, value.to_vec());
        ControlFlow::Continue(())
    })?;
    Ok(values)
}

pub fn get_metric(storage: &Storage, name: &str) -> u64 {
    let mut metrics = Metrics::new();
    storage.collect_metrics(&mut metrics);
    metrics[name]
}

impl Harness {
    pub fn new(seed: u64) -> Self {
        let file_system = SimulatedFileSystem::new(seed);
        Self { storage: open_storage(&file_system).unwrap(), file_system, now: Timestamp::ZERO }
    }

    pub fn run_jobs(&mut self) {
        run_jobs(&mut self.storage).unwrap();
    }

    pub fn advance_time(&mut self) {
        self.now = self.now + Duration::from_millis(100);
        self.storage.handle_tick(self.now);
    }

    pub fn run_ticks(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            self.advance_time();
            self.run_jobs();
        }
    }

    /// Commits one 1,000-byte value per key index, each in its own frame.
    pub fn commit_puts(&mut self, shard: ShardId, key_indexes: impl IntoIterator<Item = u64>) {
        for key_index in key_indexes {
            apply_put(&mut self.storage, shard, key_index, 1000);
            self.run_jobs();
        }
    }

    pub fn restart_after_power_loss(&mut self) {
        self.file_system.lose_power();
        self.storage = open_storage(&self.file_system).unwrap();
    }

    /// Applies the entries that a restart left unapplied, and reads the whole state.
    pub fn read_state(&mut self, shard: ShardId) -> Result<BTreeMap<StateKey, Vec<u8>>, StateError> {
        apply_log(&mut self.storage, shard)?;
        read_range(&mut self.storage.state_reader(shard), ALL_KEYS)
    }
}

pub fn apply_log(storage: &mut Storage, shard: ShardId) -> Result<(), StateError> {
    let replica = storage.get_replica(shard);
    for index in replica.applied.index + 1..=replica.last.index {
        let entry = storage.read_entries(shard, index..index + 1, 0)?.remove(0);
        storage.apply_entry(shard, entry.position, entry.data);
    }
    Ok(())
}
