//! Short-lived records in memory, each stored under the index of its slot.
//!
//! Slots are reused, so the stored keys are few and short, and deletions leave no growing range of deleted keys. A record is
//! encoded only when a batch is written, so one that ends in its first batch costs nothing.

use std::ops::ControlFlow;

use kenvat_protocol::prefetch::prefetch_value;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};

use super::records::scan_committed;

/// An upper bound of what a slot's key and length add to a batch.
const KEY_BYTES: usize = 10;
/// See [`SlotTable::get_load`].
const BYTES_PER_LOAD: usize = 512;

pub trait SlotRecord: Sized {
    fn encode(&self, output: &mut Vec<u8>);

    fn decode(bytes: &[u8]) -> Result<Self, StateError>;

    /// Estimates the size of the encoding.
    fn estimate_bytes(&self) -> usize;

    /// Returns false for a record that its owner rebuilds from another one.
    fn needs_storage(&self) -> bool {
        true
    }
}

struct Slot<T> {
    record: Option<T>,
    /// Whether the written batches have a record under this index.
    is_stored: bool,
    is_dirty: bool,
    /// The record's part of [`SlotTable::total_bytes`].
    size_bytes: u32,
}

pub struct SlotTable<T> {
    table: u8,
    slots: Vec<Slot<T>>,
    /// The last is used next, so that a put often replaces a deletion.
    free_indexes: Vec<u32>,
    dirty_indexes: Vec<u32>,
    unwritten_bytes: usize,
    /// The sizes that the records had when they were inserted or read.
    total_bytes: usize,
    encoded_record: Vec<u8>,
}

pub fn create_slot_key(table: u8, index: u32) -> StateKey {
    StateKey::new(table, [0, index.into(), 0])
}

impl<T> Default for Slot<T> {
    fn default() -> Self {
        Self { record: None, is_stored: false, is_dirty: false, size_bytes: 0 }
    }
}

impl<T: SlotRecord> SlotTable<T> {
    /// Reads the records of `table`, whose keys are `[0, slot index]`.
    pub fn open(table: u8, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self::open_first(table, u32::MAX, state)?.0)
    }

    /// Reads the records whose indexes are below `max_load`, until their [load](Self::get_load) reaches it. Also returns the first
    /// index that it has not read. The caller must delete the stored records from there on before their slots are used.
    pub fn open_first(table: u8, max_load: u32, state: &mut dyn StateReader) -> Result<(Self, u32), StateError> {
        let (mut slots, mut total_bytes, mut unread_index) = (Vec::new(), 0, max_load);
        let range = create_slot_key(table, 0)..=create_slot_key(table, max_load - 1);
        scan_committed(state, range, |StateKey { parts: [_, index, _], .. }, value| {
            if total_bytes / BYTES_PER_LOAD >= max_load as usize {
                unread_index = index as u32;
                return Ok(ControlFlow::Break(()));
            }
            let record = T::decode(value)?;
            let size_bytes = record.estimate_bytes() as u32;
            total_bytes += size_bytes as usize;
            slots.resize_with(index as usize, Slot::default);
            slots.push(Slot { record: Some(record), is_stored: true, is_dirty: false, size_bytes });
            Ok(ControlFlow::Continue(()))
        })?;
        let free_indexes =
            (0..slots.len() as u32).rev().filter(|&index| slots[index as usize].record.is_none()).collect();
        let (dirty_indexes, unwritten_bytes, encoded_record) = Default::default();
        Ok((
            Self { table, slots, free_indexes, dirty_indexes, unwritten_bytes, total_bytes, encoded_record },
            unread_index,
        ))
    }

    /// Returns the number of records, or that of ordinary ones which would take as much memory and time to read.
    #[inline]
    pub fn get_load(&self) -> usize {
        self.len().max(self.total_bytes / BYTES_PER_LOAD)
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.free_indexes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns a bound of the indexes that are in use.
    pub fn slot_count(&self) -> u32 {
        self.slots.len() as u32
    }

    #[inline]
    pub fn get(&self, index: u32) -> Option<&T> {
        self.slots.get(index as usize)?.record.as_ref()
    }

    #[inline]
    pub fn prefetch_slot(&self, index: u32) {
        self.slots.get(index as usize).into_iter().for_each(prefetch_value);
    }

    /// Returns a record for a change, which the next batch writes.
    #[inline]
    pub fn get_mut(&mut self, index: u32) -> Option<&mut T> {
        self.mark_dirty(index, self.get(index)?.estimate_bytes());
        self.slots[index as usize].record.as_mut()
    }

    /// Returns a record for a change of fields that its encoding omits.
    pub fn get_unstored_fields(&mut self, index: u32) -> Option<&mut T> {
        self.slots.get_mut(index as usize)?.record.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..).zip(&self.slots).filter_map(|(index, slot)| Some((index, slot.record.as_ref()?)))
    }

    #[inline]
    pub fn insert(&mut self, record: T) -> u32 {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        let size_bytes = record.estimate_bytes();
        self.mark_dirty(index, size_bytes);
        self.total_bytes += size_bytes;
        let slot = &mut self.slots[index as usize];
        (slot.record, slot.size_bytes) = (Some(record), size_bytes as u32);
        index
    }

    #[inline]
    pub fn remove(&mut self, index: u32) -> Option<T> {
        let record = self.slots.get_mut(index as usize)?.record.take()?;
        self.total_bytes -= self.slots[index as usize].size_bytes as usize;
        self.free_indexes.push(index);
        self.mark_dirty(index, 0);
        Some(record)
    }

    #[inline]
    fn mark_dirty(&mut self, index: u32, record_bytes: usize) {
        self.unwritten_bytes += KEY_BYTES + record_bytes;
        if !std::mem::replace(&mut self.slots[index as usize].is_dirty, true) {
            self.dirty_indexes.push(index);
        }
    }

    /// Estimates what [`Self::write_changes`] would add. It is zero only if there is nothing to add.
    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.unwritten_bytes = 0;
        self.dirty_indexes.iter().for_each(|&index| self.prefetch_slot(index));
        for index in self.dirty_indexes.drain(..) {
            let (slot, key) = (&mut self.slots[index as usize], create_slot_key(self.table, index));
            let record = slot.record.as_ref().filter(|record| record.needs_storage());
            if let Some(record) = record {
                self.encoded_record.clear();
                record.encode(&mut self.encoded_record);
                batch.put(key, &self.encoded_record);
            } else if slot.is_stored {
                batch.delete(key);
            }
            (slot.is_stored, slot.is_dirty) = (record.is_some(), false);
        }
    }
}
