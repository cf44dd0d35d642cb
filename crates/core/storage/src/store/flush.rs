//! Turns applied batches into a table, or into one batch.

use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::HashMap;
use kenvat_protocol::codec::{DecodeError, Reader};
use kenvat_protocol::prefetch::{prefetch_line, prefetch_value};
use kenvat_protocol::state::{Operation, StateKey, WriteBatch, read_operation};

use super::combiner::{Combiner, wrap_value};
use super::table::{Table, may_be_stored};
use super::table_writer::TableWriter;
use crate::StorageError;
use crate::disk::Disk;

/// How far the loads of a batch run ahead of its decoding.
const PREFETCH_DISTANCE_BYTES: usize = 1024;
/// Swaps write about this much for each key that a flush keeps.
const BATCH_BYTES_PER_KEY: usize = 1024;

pub struct Flush {
    pub table_number: u64,
    pub batches: Vec<Bytes>,
    /// The state before the first batch.
    pub older_tables: Vec<Arc<Table>>,
}

/// The operations on one key from its last put or deletion on.
struct Group<'a> {
    first_operation: Operation<'a>,
    /// The total length of the patches after the first operation.
    patch_bytes: usize,
    /// Where the next patch goes in the concatenation buffer. It stays `None` for a superseded group.
    next_offset: Option<usize>,
}

struct GroupedOperations<'a> {
    /// In key order, each with the index of its group.
    keys: Vec<(StateKey, usize)>,
    groups: Vec<Group<'a>>,
    /// The patches after each group's first operation, in log order, each with the index of its group.
    patches: Vec<(usize, &'a [u8])>,
}

impl Flush {
    /// Returns `None` if the batches change nothing.
    pub fn run(&self, disk: &Disk) -> Result<Option<Arc<Table>>, StorageError> {
        let batch_bytes: usize = self.batches.iter().map(Bytes::len).sum();
        let grouped = GroupedOperations::new(&self.batches, |key| may_be_stored(&self.older_tables, key));
        let mut writer = TableWriter::new(self.table_number, batch_bytes / 2);
        grouped
            .map_err(super::describe_malformed_batch)?
            .visit_operations(|key, operation| writer.add_operation(key, operation));
        writer.finish_table(disk)
    }
}

/// Returns one write batch with the effect that `batches` have on any state, for the keys that pass `is_needed`.
pub fn compact_batches(batches: &[Bytes], is_needed: fn(StateKey) -> bool) -> Result<Bytes, DecodeError> {
    let mut batch = WriteBatch::with_capacity(batches.iter().map(Bytes::len).sum::<usize>() / 2);
    GroupedOperations::new(batches, |_| true)?.visit_operations(|key, operation| {
        if is_needed(key) {
            batch.push(key, operation);
        }
    });
    Ok(batch.into_bytes())
}

impl<'a> GroupedOperations<'a> {
    /// A key that is deleted and not stored is dropped at once, so short-lived keys are never sorted or written.
    fn new(batches: &'a [Bytes], may_be_stored: impl Fn(&StateKey) -> bool) -> Result<Self, DecodeError> {
        let batch_bytes: usize = batches.iter().map(Bytes::len).sum();
        let mut groups = Vec::<Group<'_>>::with_capacity(batch_bytes / BATCH_BYTES_PER_KEY);
        let mut group_indexes = HashMap::with_capacity_and_hasher(groups.capacity(), Default::default());
        // Reusing the groups of short-lived keys keeps the working set within the core's cache.
        let mut free_indexes = Vec::new();
        let mut patches = Vec::with_capacity(batch_bytes / 128);
        for (batch_index, batch) in batches.iter().enumerate() {
            batches.get(batch_index + 1).inspect(|next_batch| prefetch_value(&next_batch[..]));
            let mut reader = Reader::new(batch);
            while !reader.is_empty() {
                prefetch_line(reader.remaining().as_ptr().wrapping_add(PREFETCH_DISTANCE_BYTES));
                let (state_key @ StateKey { table, parts }, operation) = read_operation(&mut reader)?;
                // A tuple is hashed and compared in registers, and an array in memory.
                let key = (table, parts[0], parts[1], parts[2]);
                if matches!(operation, Operation::Delete) && !may_be_stored(&state_key) {
                    let group_index = group_indexes.remove(&key);
                    free_indexes.extend(group_index.filter(|&index: &usize| groups[index].patch_bytes == 0));
                    continue;
                }
                match (group_indexes.get(&key).map(|&index| (index, &mut groups[index])), operation) {
                    (Some((_, group)), Operation::Patch(patch))
                        if matches!(group.first_operation, Operation::Delete) =>
                    {
                        group.first_operation = Operation::Put(patch);
                    }
                    (Some((group_index, group)), Operation::Patch(patch)) => {
                        group.patch_bytes += patch.len();
                        patches.push((group_index, patch));
                    }
                    (Some((_, group)), _) if group.patch_bytes == 0 => group.first_operation = operation,
                    _ => {
                        let group = Group { first_operation: operation, patch_bytes: 0, next_offset: None };
                        let group_index = free_indexes.pop().unwrap_or(groups.len());
                        match groups.get_mut(group_index) {
                            Some(free_group) => *free_group = group,
                            None => groups.push(group),
                        }
                        group_indexes.insert(key, group_index);
                    }
                }
            }
        }
        let convert_key = |(table, first, second, third)| StateKey::new(table, [first, second, third]);
        let mut keys = Vec::from_iter(group_indexes.into_iter().map(|(key, index)| (convert_key(key), index)));
        keys.sort_unstable_by_key(|&(key, _)| key);
        Ok(Self { keys, groups, patches })
    }

    /// Visits one operation for each key, in key order.
    fn visit_operations(mut self, mut visit: impl FnMut(StateKey, Operation<'_>)) {
        let (concatenated, mut combiner) = (self.concatenate_patches(), Combiner::new());
        let mut remaining = concatenated.as_slice();
        for (key, group_index) in self.keys {
            let Group { first_operation: mut operation, patch_bytes, .. } = self.groups[group_index];
            if patch_bytes > 0 {
                let patch;
                (patch, remaining) = remaining.split_at(operation.value().len() + patch_bytes);
                operation = wrap_value(operation, combiner.compact_patches([patch].into_iter()));
            }
            visit(key, operation);
        }
    }

    /// Returns, in key order, the concatenated values of each group that has patches.
    ///
    /// Copying in log order makes every read sequential. Following a list per key would miss the cache at each patch.
    fn concatenate_patches(&mut self) -> Vec<u8> {
        let get_length = |group: &Group<'_>| group.first_operation.value().len() + group.patch_bytes;
        let patched_groups = self.groups.iter().filter(|group| group.patch_bytes > 0);
        let mut buffer = Vec::with_capacity(patched_groups.map(get_length).sum());
        for &(_, group_index) in &self.keys {
            let group = &mut self.groups[group_index];
            if group.patch_bytes > 0 {
                buffer.extend_from_slice(group.first_operation.value());
                group.next_offset = Some(buffer.len());
                buffer.resize(buffer.len() + group.patch_bytes, 0);
            }
        }
        for &(group_index, patch) in &self.patches {
            if let Some(offset) = &mut self.groups[group_index].next_offset {
                buffer[*offset..*offset + patch.len()].copy_from_slice(patch);
                *offset += patch.len();
            }
        }
        buffer
    }
}
