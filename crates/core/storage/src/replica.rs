//! One replica's entries, metadata and page store, and where the log holds them.

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::codec::encode_value;
use kenvat_protocol::replica_storage::{LogEntry, LogPosition, WriteSequence};

use crate::log::{Log, LogAddress, Record, ReplicaRecord};
use crate::store::PageStore;

/// The newest record of its kind. It is appended again before its segment is truncated.
#[derive(Clone)]
pub struct SavedRecord {
    pub record: Record,
    pub data: Bytes,
    pub segment: u64,
}

impl SavedRecord {
    pub fn append(log: &mut Log, record: Record, data: Bytes) -> Self {
        Self { record, segment: log.append_record(record, data.clone()).segment, data }
    }

    pub fn move_out_of_first_segment(&mut self, log: &mut Log) {
        if self.segment <= log.first_segment() {
            *self = Self::append(log, self.record, self.data.clone());
        }
    }
}

#[derive(Clone)]
pub struct EntrySlot {
    pub term: u64,
    pub kind: u8,
    pub length: u32,
    pub address: LogAddress,
    /// `None` once the entry is durable and has left the cache.
    pub data: Option<Bytes>,
    /// Recovery or the disk thread has read the entry, so the operating system probably has it in memory.
    pub is_prefetched: bool,
}

/// `compacted.index <= flushed.index <= applied.index <= get_last_position().index`.
#[derive(Default)]
pub struct Replica {
    /// Changes when the state is replaced, which invalidates the results of running jobs.
    pub generation: u64,
    pub metadata: Option<SavedRecord>,
    pub manifest: Option<SavedRecord>,
    /// The position before the first of `entries`.
    pub compacted: LogPosition,
    pub entries: VecDeque<EntrySlot>,
    /// The last entry that the tables include.
    pub flushed: LogPosition,
    pub applied: LogPosition,
    pub store: PageStore,
    /// The write that makes the last install durable.
    pub install_sequence: WriteSequence,
}

impl Replica {
    pub fn get_last_position(&self) -> LogPosition {
        let index = self.compacted.index + self.entries.len() as u64;
        LogPosition { term: self.entries.back().map_or(self.compacted.term, |slot| slot.term), index }
    }

    /// Returns the last position of a replica whose replayed entries are not joined to its flushed state yet.
    pub fn get_replayed_position(&self) -> LogPosition {
        self.get_last_position().max(self.flushed)
    }

    fn get_slot_index(&self, index: u64) -> Option<usize> {
        index.checked_sub(self.compacted.index)?.checked_sub(1).map(|offset| offset as usize)
    }

    pub fn get_entry(&self, index: u64) -> Option<&EntrySlot> {
        self.entries.get(self.get_slot_index(index)?)
    }

    pub fn get_entry_mut(&mut self, index: u64) -> Option<&mut EntrySlot> {
        self.entries.get_mut(self.get_slot_index(index)?)
    }

    pub fn get_term(&self, index: u64) -> Option<u64> {
        if index == self.compacted.index {
            return Some(self.compacted.term);
        }
        self.get_entry(index).map(|slot| slot.term)
    }

    /// Returns whether `segment` or an older one holds an entry after `position`.
    pub fn has_entry_in_segment(&self, position: LogPosition, segment: u64) -> bool {
        self.get_entry(position.index + 1).is_some_and(|slot| slot.address.segment <= segment)
    }

    /// Replaces the entries at and after `entry`'s index.
    pub fn append_entry(&mut self, log: &mut Log, shard: ShardId, entry: &LogEntry) -> LogAddress {
        let LogEntry { position, kind, .. } = *entry;
        let (applied, last) = (self.applied.index, self.get_last_position().index);
        assert!(
            applied < position.index && position.index <= last + 1,
            "shard {shard}: cannot append index {} with applied index {applied} and last index {last}",
            position.index
        );
        // The caller's buffer may be a slice of a much larger frame, which the memtable must not keep alive.
        let data = Bytes::copy_from_slice(&entry.data);
        let address = log.append_record(Record::Replica(shard, ReplicaRecord::Entry { position, kind }), data.clone());
        let length = u32::try_from(data.len()).expect("an entry fits in a network frame");
        self.entries.truncate((position.index - self.compacted.index - 1) as usize);
        self.entries.push_back(EntrySlot {
            term: position.term,
            kind,
            length,
            address,
            data: Some(data),
            is_prefetched: false,
        });
        address
    }

    /// Forgets the entries in segments before `first_segment`.
    pub fn compact_entries(&mut self, first_segment: u64) {
        while let Some(slot) = self.entries.pop_front_if(|slot| slot.address.segment < first_segment) {
            self.compacted = LogPosition { term: slot.term, index: self.compacted.index + 1 };
        }
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    /// Records the tables together with `flushed`. Their files must already be durable.
    pub fn save_manifest(&mut self, log: &mut Log, shard: ShardId) {
        let descriptors: Vec<_> = self.store.tables.iter().map(|table| table.descriptor).collect();
        let record = Record::Replica(shard, ReplicaRecord::Manifest { flushed: self.flushed });
        self.manifest = Some(SavedRecord::append(log, record, encode_value(&descriptors).into()));
    }
}
