//! What replication requires of a worker's disk.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::state::StateError;
use crate::{ShardId, WorkerId};

/// Ordered as Raft compares logs: by term, then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub position: LogPosition,
    /// Defined by replication, and opaque to storage.
    pub kind: u8,
    pub data: Bytes,
}

/// A replica's stored state. `compacted.index <= applied.index <= last.index`. An unknown replica has the default.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredReplica {
    /// The last value given to [`ReplicaStorage::save_metadata`].
    pub metadata: Bytes,
    /// The position before the first readable entry.
    pub compacted: LogPosition,
    /// The last entry that the state includes. A restart may move it back.
    pub applied: LogPosition,
    pub last: LogPosition,
}

/// Counts a worker's log writes since it started. Writes become durable in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteSequence(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotId(pub u64);

/// Drawn at random when a worker starts on an empty directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u32);

/// The logs and states of all replicas of one worker. Writes never block, and reads see them at once.
pub trait ReplicaStorage {
    fn list_replicas(&self) -> Vec<ShardId>;

    fn get_replica(&self, shard: ShardId) -> StoredReplica;

    /// Appends consecutive entries, replacing all entries at or after the first one's index.
    fn append_entries(&mut self, shard: ShardId, entries: &[LogEntry]) -> WriteSequence;

    fn save_metadata(&mut self, shard: ShardId, metadata: Bytes) -> WriteSequence;

    /// Makes a write that changes nothing.
    fn write_probe(&mut self) -> WriteSequence;

    /// Returns the last write that survives a power loss.
    fn get_durable_sequence(&self) -> WriteSequence;

    /// Returns the term of an index in `compacted.index..=last.index`, without I/O.
    fn get_term(&self, shard: ShardId, index: u64) -> Option<u64>;

    /// Reads a non-empty prefix of `indexes` of about `max_bytes`. Recent entries come from memory.
    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<LogEntry>, StateError>;

    /// Starts to load the first entries of `indexes`, and returns the index before which [`Self::read_entries`] would not
    /// wait for the disk. If that is `indexes.start`, a later call returns more.
    fn prefetch_entries(&mut self, shard: ShardId, indexes: Range<u64>) -> u64;

    /// Applies the next committed entry, whose effect is the encoded, possibly empty write batch `batch`.
    ///
    /// The entry need not be durable locally yet. Storage flushes state and compacts the log by itself.
    fn apply_entry(&mut self, shard: ShardId, position: LogPosition, batch: Bytes);

    /// Reads a key of the applied state.
    fn read_state(&mut self, shard: ShardId, key: crate::state::StateKey) -> Result<Option<Bytes>, StateError>;

    /// Pins the applied state, and within a size limit the log after it, until `close_snapshot`.
    fn open_snapshot(&mut self, shard: ShardId) -> Result<(SnapshotId, LogPosition), StateError>;

    /// Returns the next chunk of about `max_bytes`, or `None` after the last.
    fn read_snapshot_chunk(&mut self, snapshot: SnapshotId, max_bytes: usize) -> Result<Option<Bytes>, StateError>;

    /// Returns about how many bytes of the snapshot have not been read yet.
    fn get_unread_snapshot_bytes(&self, snapshot: SnapshotId) -> u64;

    fn close_snapshot(&mut self, snapshot: SnapshotId);

    /// Starts to receive a snapshot beside the current state, discarding any unfinished one.
    fn begin_install(&mut self, shard: ShardId);

    /// Reserves `size_bytes` of disk space for the chunks that are still to be written, in place of the last reservation. If that
    /// would leave the log no room, the install is refused.
    fn reserve_install_space(&mut self, shard: ShardId, size_bytes: u64);

    /// Returns whether the install has lacked disk space. Its files are then removed, and it ignores all further chunks.
    fn is_install_refused(&self, shard: ShardId) -> bool;

    fn write_install_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<(), StateError>;

    /// Atomically replaces the state with the received chunks and the log with an empty one after `position`.
    ///
    /// The metadata stays. Do not append or apply entries until `is_install_pending` returns false.
    fn finish_install(&mut self, shard: ShardId, position: LogPosition);

    /// Returns whether a chunk or a finished install still waits for the disk.
    fn is_install_pending(&self, shard: ShardId) -> bool;

    /// Like [`Self::remove_replica`], but keeps the files until the worker's replicas are rebuilt from their peers.
    fn discard_damaged_replica(&mut self, shard: ShardId);

    /// Like [`Self::discard_damaged_replica`], for an intact replica whose entries an operator has given up. It raises no alarm.
    fn discard_outdated_replica(&mut self, shard: ShardId);

    /// Returns whether kept files may hold entries of `shard`.
    fn may_have_kept_entries(&self, shard: ShardId) -> bool;

    /// Returns the id of this disk, which is durable.
    fn get_disk_id(&self) -> DiskId;

    /// Returns the disk with which `peer` was first seen. The answer does not depend on a readable log.
    fn get_first_disk(&self, peer: WorkerId) -> Option<DiskId>;

    /// Records `disk` if it is the first that is seen of `peer`, and returns whether it did. The next write makes it durable.
    fn record_first_disk(&mut self, peer: WorkerId, disk: DiskId) -> bool;

    /// Forgets the replica's metadata, log and state. The shard may be written again at once, as an empty replica.
    fn remove_replica(&mut self, shard: ShardId) -> WriteSequence;
}
