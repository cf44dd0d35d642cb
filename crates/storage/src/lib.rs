//! One worker's disk: a write-ahead log for all its replicas, and a log-structured page store for each.
#![allow(unused, clippy::todo)]

mod error;
mod file_system;
mod options;

use bytes::Bytes;
pub use error::StorageError;
pub use file_system::{
    Caching, DIRECT_ALIGNMENT_BYTES, DiskImage, File, FileSystem, OsFileSystem, SimulatedFileSystem,
};
use kenvat_protocol::replica_storage::*;
use kenvat_protocol::state::*;
use kenvat_protocol::status::Metrics;
use kenvat_protocol::{ShardId, Timestamp};
pub use options::StorageOptions;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

pub const FORMAT_VERSION: u16 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskQueue {
    Log,
    Background,
}
pub struct DiskJob(());
pub struct DiskCompletion(());
impl DiskJob {
    pub fn queue(&self) -> DiskQueue {
        todo!()
    }
    pub fn run(self) -> DiskCompletion {
        todo!()
    }
}
pub struct Storage(());
pub struct ReplicaReader<'a>(&'a mut Storage);
impl StateReader for ReplicaReader<'_> {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        todo!()
    }
    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        todo!()
    }
}
impl Storage {
    pub fn open(file_system: Arc<dyn FileSystem>, options: StorageOptions) -> Result<Self, StorageError> {
        todo!()
    }
    pub fn state_reader(&mut self, shard: ShardId) -> ReplicaReader<'_> {
        todo!()
    }
    pub fn poll_job(&mut self) -> Option<DiskJob> {
        todo!()
    }
    pub fn handle_completion(&mut self, completion: DiskCompletion) -> Result<(), StorageError> {
        todo!()
    }
    pub fn handle_tick(&mut self, now: Timestamp) {
        todo!()
    }
    pub fn poll_damaged_replica(&mut self) -> Option<ShardId> {
        todo!()
    }
    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        todo!()
    }
    pub fn alarms(&self) -> Vec<String> {
        todo!()
    }
    pub fn save_worker_record(&mut self, record: Bytes) -> WriteSequence {
        todo!()
    }
    pub fn worker_record(&self) -> Option<Bytes> {
        todo!()
    }
}
impl ReplicaStorage for Storage {
    fn list_replicas(&self) -> Vec<ShardId> {
        todo!()
    }
    fn get_replica(&self, shard: ShardId) -> StoredReplica {
        todo!()
    }
    fn append_entries(&mut self, shard: ShardId, entries: &[LogEntry]) -> WriteSequence {
        todo!()
    }
    fn save_metadata(&mut self, shard: ShardId, metadata: Bytes) -> WriteSequence {
        todo!()
    }
    fn get_durable_sequence(&self) -> WriteSequence {
        todo!()
    }
    fn get_term(&self, shard: ShardId, index: u64) -> Option<u64> {
        todo!()
    }
    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<LogEntry>, StateError> {
        todo!()
    }
    fn apply_entry(&mut self, shard: ShardId, position: LogPosition, batch: Bytes) {
        todo!()
    }
    fn read_state(&mut self, shard: ShardId, key: StateKey) -> Result<Option<Bytes>, StateError> {
        todo!()
    }
    fn open_snapshot(&mut self, shard: ShardId) -> Result<(SnapshotId, LogPosition), StateError> {
        todo!()
    }
    fn read_snapshot_chunk(&mut self, snapshot: SnapshotId, max_bytes: usize) -> Result<Option<Bytes>, StateError> {
        todo!()
    }
    fn close_snapshot(&mut self, snapshot: SnapshotId) {
        todo!()
    }
    fn begin_install(&mut self, shard: ShardId) {
        todo!()
    }
    fn write_install_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<(), StateError> {
        todo!()
    }
    fn finish_install(&mut self, shard: ShardId, position: LogPosition) {
        todo!()
    }
    fn is_install_pending(&self, shard: ShardId) -> bool {
        todo!()
    }
    fn remove_replica(&mut self, shard: ShardId) -> WriteSequence {
        todo!()
    }
}
