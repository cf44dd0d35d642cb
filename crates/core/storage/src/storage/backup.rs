//! Snapshots in the form that a backup stores.

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::replica_storage::{ReplicaStorage, SnapshotId};
use kenvat_protocol::state::StateError;

use super::Storage;

impl Storage {
    /// Describes the damage that recovery and later reads have found, without the consequences for a running node.
    pub fn list_damage(&self) -> Vec<String> {
        let alarms = self.health.borrow().list_alarms();
        alarms.iter().filter_map(|alarm| alarm.rsplitn(3, "; ").last()).map(str::to_owned).collect()
    }

    /// Returns how much this process has written to the log.
    pub fn get_written_log_bytes(&self) -> u64 {
        self.counters.log_disk_bytes
    }

    /// Returns about the size of a snapshot of `shard`.
    pub fn get_state_bytes(&self, shard: ShardId) -> u64 {
        self.replicas.get(&shard).map_or(0, |replica| {
            let table_bytes: u64 = replica.store.tables.iter().map(|table| table.descriptor.data_bytes).sum();
            table_bytes + replica.store.memtable.batches().iter().map(|batch| batch.len() as u64).sum::<u64>()
        })
    }

    /// Returns the next chunk as a write batch, without the byte that says where it came from.
    pub fn read_snapshot_operations(&mut self, id: SnapshotId, max_bytes: usize) -> Result<Option<Bytes>, StateError> {
        Ok(self.read_snapshot_chunk(id, max_bytes)?.map(|chunk| chunk.slice(..chunk.len() - 1)))
    }
}
