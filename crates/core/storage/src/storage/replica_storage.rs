//! The interface that replication uses.

use std::ops::Range;

use bytes::Bytes;
use kenvat_protocol::replica_storage::{
    DiskId, LogEntry, LogPosition, ReplicaStorage, SnapshotId, StoredReplica, WriteSequence,
};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::{ShardId, WorkerId};

use super::{CachedEntry, Storage};
use crate::disk::FileName;
use crate::job::Owner;
use crate::log::{self, Record, ReplicaRecord};
use crate::replica::EntrySlot;
use crate::store::{Install, Snapshot};

/// The memory that a cached entry takes besides its data.
const CACHED_ENTRY_OVERHEAD_BYTES: usize = 96;
/// Bounds the time for which one `read_entries` blocks the worker.
const MAX_DISK_READ_COUNT: usize = 128;

impl Storage {
    /// Drops the data of the oldest durable entries until the cache is within its limit.
    pub(super) fn evict_entries(&mut self) {
        while self.cached_entry_bytes > self.options.entry_cache_bytes
            && let Some(entry) = self.cached_entries.pop_front_if(|entry| entry.sequence <= self.log.durable_sequence())
        {
            self.cached_entry_bytes -= entry.size_bytes;
            let slot = self.replicas.get_mut(&entry.shard).and_then(|replica| replica.get_entry_mut(entry.index));
            if let Some(slot) = slot.filter(|slot| slot.address == entry.address) {
                slot.data = None;
            }
        }
    }

    fn read_entry_data(&self, shard: ShardId, slot: &EntrySlot) -> Result<Bytes, StateError> {
        if let Some(data) = &slot.data {
            return Ok(data.clone());
        }
        let result = log::read_data(&self.files, slot.address, slot.length as usize);
        result.map_err(|error| self.health.borrow_mut().handle_read_error(Some(shard), error))
    }
}

impl ReplicaStorage for Storage {
    fn list_replicas(&self) -> Vec<ShardId> {
        let mut shards: Vec<_> = self.replicas.keys().copied().collect();
        shards.sort_unstable();
        shards
    }

    fn get_replica(&self, shard: ShardId) -> StoredReplica {
        self.replicas.get(&shard).map_or_else(StoredReplica::default, |replica| StoredReplica {
            metadata: replica.metadata.as_ref().map_or_else(Bytes::new, |saved| saved.data.clone()),
            compacted: replica.compacted,
            applied: replica.applied,
            last: replica.get_last_position(),
        })
    }

    fn append_entries(&mut self, shard: ShardId, entries: &[LogEntry]) -> WriteSequence {
        for entry in entries {
            let (replica, log) = self.open_replica(shard);
            let address = replica.append_entry(log, shard, entry);
            let (size_bytes, sequence) = (entry.data.len() + CACHED_ENTRY_OVERHEAD_BYTES, log.last_sequence());
            let index = entry.position.index;
            self.cached_entries.push_back(CachedEntry { shard, index, address, size_bytes, sequence });
            self.cached_entry_bytes += size_bytes;
        }
        self.log.last_sequence()
    }

    fn save_metadata(&mut self, shard: ShardId, metadata: Bytes) -> WriteSequence {
        let (replica, log) = self.open_replica(shard);
        replica.metadata =
            Some(super::SavedRecord::append(log, Record::Replica(shard, ReplicaRecord::Metadata), metadata));
        log.last_sequence()
    }

    fn write_probe(&mut self) -> WriteSequence {
        self.log.append_no_op();
        self.log.last_sequence()
    }

    fn get_durable_sequence(&self) -> WriteSequence {
        self.log.durable_sequence()
    }

    fn get_term(&self, shard: ShardId, index: u64) -> Option<u64> {
        self.replicas.get(&shard).map_or((index == 0).then_some(0), |replica| replica.get_term(index))
    }

    fn read_entries(&self, shard: ShardId, indexes: Range<u64>, max_bytes: usize) -> Result<Vec<LogEntry>, StateError> {
        let replica = self.replicas.get(&shard);
        let (mut entries, mut size_bytes, mut disk_read_count) = (Vec::new(), 0, 0);
        for index in indexes {
            let slot = replica.and_then(|replica| replica.get_entry(index));
            let slot = slot.ok_or_else(|| StateError(format!("the log of shard {shard} has no index {index}")))?;
            size_bytes += slot.length as usize;
            if !entries.is_empty() && (size_bytes > max_bytes || disk_read_count == MAX_DISK_READ_COUNT) {
                break;
            }
            disk_read_count += usize::from(slot.data.is_none());
            let data = self.read_entry_data(shard, slot)?;
            entries.push(LogEntry { position: LogPosition { term: slot.term, index }, kind: slot.kind, data });
        }
        Ok(entries)
    }

    fn prefetch_entries(&mut self, shard: ShardId, indexes: Range<u64>) -> u64 {
        self.request_prefetch(shard, indexes)
    }

    fn apply_entry(&mut self, shard: ShardId, position: LogPosition, batch: Bytes) {
        let replica_limit_bytes = self.options.replica_memtable_bytes;
        let (replica, _) = self.open_replica(shard);
        let previous = std::mem::replace(&mut replica.applied, position);
        let slot = replica.get_entry(position.index).filter(|slot| slot.term == position.term);
        let Some(slot) = slot.filter(|_| position.index == previous.index + 1) else {
            panic!("shard {shard}: {position:?} is not the log's entry after the applied {previous:?}");
        };
        if batch.is_empty() {
            return;
        }
        // Share the cached entry's memory, or else copy, so that `batch` keeps no larger buffer alive.
        let is_cached = |data: &Bytes| data.as_ptr_range().end == batch.as_ptr_range().end && data.len() >= batch.len();
        let batch = if slot.data.as_ref().is_some_and(is_cached) { batch } else { Bytes::copy_from_slice(&batch) };
        let added_bytes = replica.store.memtable.push_batch(batch);
        let is_replica_full = replica.store.memtable.size_bytes() >= replica_limit_bytes;
        self.memtable_bytes += added_bytes;
        self.is_planning_due |= self.merge_pacer.record_batch(added_bytes, &self.options);
        self.is_planning_due |= is_replica_full || self.memtable_bytes > self.options.total_memtable_bytes;
    }

    fn read_state(&mut self, shard: ShardId, key: StateKey) -> Result<Option<Bytes>, StateError> {
        self.state_reader(shard).read_value(key)
    }

    fn open_snapshot(&mut self, shard: ShardId) -> Result<(SnapshotId, LogPosition), StateError> {
        let id = SnapshotId(self.numbers.allocate_number());
        let (replica, _) = self.open_replica(shard);
        let (owner, position) = (Owner { shard, generation: replica.generation }, replica.applied);
        let snapshot = Snapshot::new(&replica.store);
        self.snapshots.insert(id, (owner, position, snapshot));
        self.open_replica(shard).0.store.merge_request = None;
        Ok((id, position))
    }

    fn read_snapshot_chunk(&mut self, id: SnapshotId, max_bytes: usize) -> Result<Option<Bytes>, StateError> {
        let Some(&mut (owner, _, ref mut snapshot)) = self.snapshots.get_mut(&id) else {
            return Err(StateError(format!("{id:?} is not open")));
        };
        snapshot.read_chunk(&self.files, max_bytes).map_err(|error| {
            let shard = self.find_replica(owner).map(|_| owner.shard);
            self.health.get_mut().handle_read_error(shard, error)
        })
    }

    fn get_unread_snapshot_bytes(&self, id: SnapshotId) -> u64 {
        self.snapshots.get(&id).map_or(0, |(_, _, snapshot)| snapshot.get_unread_bytes())
    }

    fn close_snapshot(&mut self, id: SnapshotId) {
        self.snapshots.remove(&id);
    }

    fn begin_install(&mut self, shard: ShardId) {
        self.discard_install(shard);
        let owner = Owner { shard, generation: self.numbers.allocate_number() };
        self.installs.insert(shard, (owner, Install::new(self.options.job_step_bytes)));
    }

    fn reserve_install_space(&mut self, shard: ShardId, size_bytes: u64) {
        let Some((_, install)) = self.installs.get_mut(&shard).filter(|(_, install)| !install.is_refused) else {
            return;
        };
        install.reserved_bytes = size_bytes;
        if !self.has_room_for_installs() {
            self.refuse_install(shard);
        }
    }

    fn is_install_refused(&self, shard: ShardId) -> bool {
        self.installs.get(&shard).is_some_and(|(_, install)| install.is_refused)
    }

    fn write_install_chunk(&mut self, shard: ShardId, chunk: Bytes) -> Result<(), StateError> {
        let install = self.installs.get_mut(&shard).filter(|(_, install)| install.position.is_none());
        let (_, install) = install.ok_or_else(|| StateError(format!("shard {shard} is not receiving a snapshot")))?;
        self.is_planning_due = true;
        Ok(install.push_chunk(chunk, self.numbers.allocate_number())?)
    }

    fn finish_install(&mut self, shard: ShardId, position: LogPosition) {
        let (_, install) = self.installs.get_mut(&shard).expect("begin_install precedes finish_install");
        install.push_end(position, self.numbers.allocate_number());
        self.is_planning_due = true;
    }

    fn is_install_pending(&self, shard: ShardId) -> bool {
        self.installs.get(&shard).is_some_and(|(_, install)| install.is_pending())
            || self.replicas.get(&shard).is_some_and(|replica| replica.install_sequence > self.log.durable_sequence())
    }

    fn discard_damaged_replica(&mut self, shard: ShardId) {
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        self.health.get_mut().record_discard(shard);
        let tables = std::mem::take(&mut replica.store.tables);
        self.kept_files.record_removal(shard, replica.get_last_position(), &mut self.log);
        self.kept_files.save_incidents(&mut self.log);
        self.kept_files.table_numbers.extend(tables.iter().map(|table| table.descriptor.number));
        self.discard_replica(shard);
    }

    fn discard_outdated_replica(&mut self, shard: ShardId) {
        let incident_count = self.kept_files.incidents.len();
        self.discard_damaged_replica(shard);
        self.kept_files.outdated_count += self.kept_files.incidents.len() - incident_count;
    }

    fn may_have_kept_entries(&self, shard: ShardId) -> bool {
        self.kept_files.incidents.iter().any(|incident| incident.replica.is_none_or(|replica| replica.0 == shard))
    }

    fn get_disk_id(&self) -> DiskId {
        self.disk_ids.own_id.expect("`assign_disk_id` precedes replication")
    }

    fn get_first_disk(&self, peer: WorkerId) -> Option<DiskId> {
        self.disk_ids.first_ids.get(&peer).copied()
    }

    fn record_first_disk(&mut self, peer: WorkerId, disk: DiskId) -> bool {
        let is_first = !self.disk_ids.is_late && self.get_first_disk(peer).is_none();
        if is_first {
            self.disk_ids.first_ids.insert(peer, disk);
            self.log.create_file_with_frame(FileName::PeerDisk(peer, disk));
        }
        is_first
    }

    fn remove_replica(&mut self, shard: ShardId) -> WriteSequence {
        self.log.append_record(Record::Replica(shard, ReplicaRecord::Removal), Bytes::new());
        self.discard_install(shard);
        self.discard_replica(shard);
        self.log.last_sequence()
    }
}
