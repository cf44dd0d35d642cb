//! Turns applied batches into a table, or into one batch.

use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::HashMap;
use kenvat_protocol::codec::{DecodeError, Reader};
use kenvat_protocol::prefetch::{LOOKAHEAD_COUNT, prefetch_line, prefetch_value};
use kenvat_protocol::state::{Operation, StateKey, WriteBatch, read_operation};

use super::combiner::{Combiner, wrap_value};
use super::table::{Table, may_be_stored};
use super::table_writer::TableWriter;
use crate::StorageError;
use crate::disk::Disk;

/// How far the loads of a batch run ahead of its decoding.
const PREFETCH_DISTANCE_BYTES: usize = 1024;
/// Swaps write about this much for each distinct key.
const BATCH_BYTES_PER_KEY: usize = 512;

pub struct Flush {
    pub table_number: u64,
    pub batches: Vec<Bytes>,
    /// The state before the first batch.
    pub older_tables: Vec<Arc<Table>>,
}

/// The operations on one key from its last put or deletion on. It fills one cache line.
#[repr(align(64))]
struct Group<'a> {
    key: StateKey,
    first_operation: Operation<'a>,
    /// The total length of the patches after the first operation.
    patch_bytes: usize,
}

/// A slot of the hash table that is in use has the lower half of its key's hash, and the index of its group plus 1.
#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    group_number: u32,
}

/// A hash table of its own, with linear probing, because a library's offers no address to prefetch.
struct GroupedOperations<'a> {
    /// Their number is a power of two, and at least half of them are free.
    slots: Vec<Slot>,
    /// No slot names a group that a later put or deletion has superseded.
    groups: Vec<Group<'a>>,
    /// The patches after each group's first operation, in log order, each with the index of its group.
    patches: Vec<(usize, &'a [u8])>,
}

impl Flush {
    /// Returns `None` if the batches change nothing.
    pub fn run(&self, disk: &Disk) -> Result<Option<Arc<Table>>, StorageError> {
        let batch_bytes: usize = self.batches.iter().map(Bytes::len).sum();
        let grouped = GroupedOperations::new(&self.batches).map_err(super::describe_malformed_batch)?;
        let mut writer = TableWriter::new(self.table_number, batch_bytes / 2);
        grouped.visit_operations(
            |key| may_be_stored(&self.older_tables, key),
            |key, operation| writer.add_operation(key, operation),
        );
        writer.finish_table(disk)
    }
}

/// Returns one write batch with the effect that `batches` have on any state, for the keys that pass `is_needed`.
pub fn compact_batches(batches: &[Bytes], is_needed: fn(StateKey) -> bool) -> Result<Bytes, DecodeError> {
    let mut batch = WriteBatch::with_capacity(batches.iter().map(Bytes::len).sum::<usize>() / 2);
    GroupedOperations::new(batches)?.visit_operations(
        |_| true,
        |key, operation| {
            if is_needed(key) {
                batch.push(key, operation);
            }
        },
    );
    Ok(batch.into_bytes())
}

impl<'a> GroupedOperations<'a> {
    fn new(batches: &'a [Bytes]) -> Result<Self, DecodeError> {
        let batch_bytes: usize = batches.iter().map(Bytes::len).sum();
        let key_count = batch_bytes / BATCH_BYTES_PER_KEY + LOOKAHEAD_COUNT;
        let mut grouped = Self {
            slots: vec![Slot::default(); (2 * key_count).next_power_of_two()],
            groups: Vec::with_capacity(key_count),
            patches: Vec::with_capacity(batch_bytes / 128),
        };
        let hasher = *HashMap::<(), ()>::default().hasher();
        let mut operations = Vec::with_capacity(LOOKAHEAD_COUNT);
        for (batch_index, batch) in batches.iter().enumerate() {
            batches.get(batch_index + 1).inspect(|next_batch| prefetch_value(&next_batch[..]));
            let mut reader = Reader::new(batch);
            while !reader.is_empty() {
                prefetch_line(reader.remaining().as_ptr().wrapping_add(PREFETCH_DISTANCE_BYTES));
                let (key @ StateKey { table, parts }, operation) = read_operation(&mut reader)?;
                // A tuple is hashed in registers, and an array in memory.
                let hash = hasher.hash_one((table, parts[0], parts[1], parts[2])) as u32;
                prefetch_line(&grouped.slots[hash as usize & (grouped.slots.len() - 1)]);
                operations.push((hash, key, operation));
                if operations.len() == LOOKAHEAD_COUNT {
                    grouped.add_operations(&mut operations);
                }
            }
        }
        grouped.add_operations(&mut operations);
        Ok(grouped)
    }

    /// Takes `operations`, each of which follows its key and that key's hash.
    fn add_operations(&mut self, operations: &mut Vec<(u32, StateKey, Operation<'a>)>) {
        if 2 * (self.groups.len() + operations.len()) > self.slots.len() {
            self.double_slots();
        }
        let index_mask = self.slots.len() - 1;
        for &(hash, ..) in operations.iter() {
            let group_number = self.slots[hash as usize & index_mask].group_number;
            prefetch_line(self.groups.as_ptr().wrapping_add(group_number as usize).wrapping_sub(1));
        }
        for &(hash, key, operation) in operations.iter() {
            let mut slot_index = hash as usize & index_mask;
            let group_index = loop {
                let slot = self.slots[slot_index];
                let Some(group_index) = (slot.group_number as usize).checked_sub(1) else { break None };
                if slot.hash == hash && self.groups[group_index].key == key {
                    break Some(group_index);
                }
                slot_index = (slot_index + 1) & index_mask;
            };
            match (group_index.map(|index| (index, &mut self.groups[index])), operation) {
                (Some((_, group)), Operation::Patch(patch)) if matches!(group.first_operation, Operation::Delete) => {
                    group.first_operation = Operation::Put(patch);
                }
                (Some((group_index, group)), Operation::Patch(patch)) => {
                    group.patch_bytes += patch.len();
                    self.patches.push((group_index, patch));
                }
                (Some((_, group)), _) if group.patch_bytes == 0 => group.first_operation = operation,
                _ => {
                    self.groups.push(Group { key, first_operation: operation, patch_bytes: 0 });
                    self.slots[slot_index] = Slot { hash, group_number: self.groups.len() as u32 };
                }
            }
        }
        operations.clear();
    }

    #[cold]
    fn double_slots(&mut self) {
        let index_mask = 2 * self.slots.len() - 1;
        let old_slots = std::mem::replace(&mut self.slots, vec![Slot::default(); index_mask + 1]);
        for slot in old_slots.into_iter().filter(|slot| slot.group_number > 0) {
            let mut index = slot.hash as usize & index_mask;
            while self.slots[index].group_number > 0 {
                index = (index + 1) & index_mask;
            }
            self.slots[index] = slot;
        }
    }

    /// Visits one operation for each key, in key order. It omits a deleted key unless that `may_be_stored`.
    fn visit_operations(
        self,
        may_be_stored: impl Fn(&StateKey) -> bool,
        mut visit: impl FnMut(StateKey, Operation<'_>),
    ) {
        let mut is_current = vec![false; self.groups.len() + 1];
        self.slots.iter().for_each(|slot| is_current[slot.group_number as usize] = true);
        let groups = self.groups.iter().enumerate().filter(|&(index, _)| is_current[index + 1]);
        let groups = groups
            .filter(|(_, group)| !matches!(group.first_operation, Operation::Delete) || may_be_stored(&group.key));
        let mut keys = Vec::from_iter(groups.map(|(index, group)| (group.key, index)));
        keys.sort_unstable_by_key(|&(key, _)| key);
        let (concatenated, mut combiner) = (self.concatenate_patches(&keys), Combiner::new());
        let mut remaining = concatenated.as_slice();
        for (key, group_index) in keys {
            let Group { first_operation: mut operation, patch_bytes, .. } = self.groups[group_index];
            if patch_bytes > 0 {
                let patch;
                (patch, remaining) = remaining.split_at(operation.value().len() + patch_bytes);
                operation = wrap_value(operation, combiner.compact_patches([patch].into_iter()));
            }
            visit(key, operation);
        }
    }

    /// Returns, in the order of `keys`, the concatenated values of each of their groups that has patches.
    ///
    /// Copying in log order makes every read sequential. Following a list per key would miss the cache at each patch.
    fn concatenate_patches(&self, keys: &[(StateKey, usize)]) -> Vec<u8> {
        let get_length = |group: &Group<'_>| group.first_operation.value().len() + group.patch_bytes;
        let patched_groups = self.groups.iter().filter(|group| group.patch_bytes > 0);
        let mut buffer = Vec::with_capacity(patched_groups.map(get_length).sum());
        // Where the next patch of each group goes.
        let mut offsets = vec![None; self.groups.len()];
        for &(_, group_index) in keys {
            let group = &self.groups[group_index];
            if group.patch_bytes > 0 {
                buffer.extend_from_slice(group.first_operation.value());
                offsets[group_index] = Some(buffer.len());
                buffer.resize(buffer.len() + group.patch_bytes, 0);
            }
        }
        for &(group_index, patch) in &self.patches {
            if let Some(offset) = &mut offsets[group_index] {
                buffer[*offset..*offset + patch.len()].copy_from_slice(patch);
                *offset += patch.len();
            }
        }
        buffer
    }
}
