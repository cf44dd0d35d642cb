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
}

pub struct SlotTable<T> {
    table: u8,
    slots: Vec<Slot<T>>,
    /// The last is used next, so that a put often replaces a deletion.
    free_indexes: Vec<u32>,
    dirty_indexes: Vec<u32>,
    unwritten_bytes: usize,
    encoded_record: Vec<u8>,
}

impl<T> Default for Slot<T> {
    fn default() -> Self {
        Self { record: None, is_stored: false, is_dirty: false }
    }
}

impl<T: SlotRecord> SlotTable<T> {
    /// Reads the records of `table`, whose keys are `[0, slot index]`.
    pub fn open(table: u8, state: &mut dyn StateReader) -> Result<Self, StateError> {
        let mut slots = Vec::new();
        scan_committed(
            state,
            StateKey::get_prefix_range(table, &[0]),
            |StateKey { parts: [_, index, _], .. }, value| {
                let index =
                    u32::try_from(index).map_err(|_| StateError(format!("table {table} has slot index {index}")))?;
                slots.resize_with(index as usize, Slot::default);
                slots.push(Slot { record: Some(T::decode(value)?), is_stored: true, is_dirty: false });
                Ok(ControlFlow::Continue(()))
            },
        )?;
        let free_indexes =
            (0..slots.len() as u32).rev().filter(|&index| slots[index as usize].record.is_none()).collect();
        Ok(Self {
            table,
            slots,
            free_indexes,
            dirty_indexes: Vec::new(),
            unwritten_bytes: 0,
            encoded_record: Vec::new(),
        })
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
        self.mark_dirty(index, record.estimate_bytes());
        self.slots[index as usize].record = Some(record);
        index
    }

    #[inline]
    pub fn remove(&mut self, index: u32) -> Option<T> {
        let record = self.slots.get_mut(index as usize)?.record.take()?;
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
            let (slot, key) = (&mut self.slots[index as usize], StateKey::new(self.table, [0, index.into(), 0]));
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
