//! The applied batches that no table holds yet.
//!
//! Applying a batch only retains it. A read lists the new operations by table, links those of its tables into one list per prefix
//! (table and first key part), and then sorts only the prefixes that it covers. A follower therefore never builds an index, and a
//! leader hashes no operation of the many tables that it only writes.

use std::collections::BTreeMap;
use std::collections::btree_map;
use std::ops::RangeInclusive;

use bytes::Bytes;
use kenvat_protocol::HashMap;
use kenvat_protocol::codec::{DecodeError, Reader};
use kenvat_protocol::state::{Operation, StateKey, read_operation, write_operation};

use super::combiner::concatenate_versions;
use super::run_merger::Run;
use crate::StorageError;

/// The memory that a retained batch takes besides its contents.
const BATCH_OVERHEAD_BYTES: usize = 96;
/// A scan may stop early, so it decodes about this much at a time.
const FILL_BYTES: usize = 4096;
const SORT_CHUNK_COUNT: usize = 64;
const NO_NODE: u32 = u32::MAX;

#[derive(Default)]
pub struct Memtable {
    batches: Vec<Bytes>,
    size_bytes: usize,
    index: Index,
}

#[derive(Default)]
struct Index {
    batch_count: usize,
    nodes: Vec<Node>,
    tables: Vec<TableOperations>,
    /// The newest sorted operation of each key.
    sorted_keys: BTreeMap<StateKey, u32>,
}

/// The operations of one table that are not in [`Index::sorted_keys`] yet.
#[derive(Default)]
struct TableOperations {
    /// The first key part, the batch index and the offset of those that have no node, in log order.
    unlinked: Vec<(u64, u32, u32)>,
    /// By first key part, the newest of the others.
    unsorted_prefixes: HashMap<u64, u32>,
}

impl TableOperations {
    fn link_operations(&mut self, nodes: &mut Vec<Node>) -> &mut HashMap<u64, u32> {
        for (part, batch_index, offset) in self.unlinked.drain(..) {
            let previous = self.unsorted_prefixes.insert(part, nodes.len() as u32).unwrap_or(NO_NODE);
            nodes.push(Node { batch_index, offset, previous });
        }
        &mut self.unsorted_prefixes
    }
}

/// The location of one operation.
#[derive(Clone, Copy)]
struct Node {
    batch_index: u32,
    offset: u32,
    /// The preceding operation on the same prefix or, once sorted, on the same key.
    previous: u32,
}

impl Node {
    fn read_operation(self, batches: &[Bytes]) -> (StateKey, Operation<'_>) {
        let mut reader = Reader::new(&batches[self.batch_index as usize][self.offset as usize..]);
        read_operation(&mut reader).expect("the operation was decoded when it was indexed")
    }
}

impl Memtable {
    pub fn batches(&self) -> &[Bytes] {
        &self.batches
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the increase of `size_bytes`.
    pub fn push_batch(&mut self, batch: Bytes) -> usize {
        let added_bytes = batch.len() + BATCH_OVERHEAD_BYTES;
        self.batches.push(batch);
        self.size_bytes += added_bytes;
        added_bytes
    }

    /// Drops the oldest batches, and returns the decrease of `size_bytes`.
    pub fn remove_batches(&mut self, batch_count: usize) -> usize {
        let removed_bytes = self.batches.drain(..batch_count).map(|batch| batch.len() + BATCH_OVERHEAD_BYTES).sum();
        self.size_bytes -= removed_bytes;
        self.index = Index::default();
        removed_bytes
    }

    /// Lists the operations that have been applied since the last call or read.
    pub fn update_index(&mut self) -> Result<(), StorageError> {
        self.index.list_batches(&self.batches).map_err(super::describe_malformed_batch)
    }

    pub(super) fn open_run(&mut self, range: RangeInclusive<StateKey>) -> Result<impl Run, StorageError> {
        self.update_index()?;
        for newest_node in self.index.take_unsorted_prefixes(&range) {
            self.index.sort_prefix(&self.batches, newest_node);
        }
        Ok(MemtableRun { batches: &self.batches, nodes: &self.index.nodes, keys: self.index.sorted_keys.range(range) })
    }
}

impl Index {
    fn list_batches(&mut self, batches: &[Bytes]) -> Result<(), DecodeError> {
        for batch in &batches[self.batch_count..] {
            super::load_into_cache(batch);
            let mut reader = Reader::new(batch);
            while !reader.is_empty() {
                let offset = (batch.len() - reader.remaining().len()) as u32;
                let (key, _) = read_operation(&mut reader)?;
                let table = usize::from(key.table);
                if self.tables.len() <= table {
                    self.tables.resize_with(table + 1, TableOperations::default);
                }
                self.tables[table].unlinked.push((key.parts[0], self.batch_count as u32, offset));
            }
            self.batch_count += 1;
        }
        Ok(())
    }

    /// Removes the unsorted prefixes that overlap `range`, and returns the newest node of each.
    fn take_unsorted_prefixes(&mut self, range: &RangeInclusive<StateKey>) -> Vec<u32> {
        let [first, last] = [range.start(), range.end()].map(|key| (usize::from(key.table), key.parts[0]));
        let mut newest_nodes = Vec::new();
        for (table, operations) in self.tables.iter_mut().enumerate().take(last.0 + 1).skip(first.0) {
            let lists = operations.link_operations(&mut self.nodes);
            if first == last {
                newest_nodes.extend(lists.remove(&first.1));
            } else {
                let overlapping_lists = lists.extract_if(|&part, _| (first..=last).contains(&(table, part)));
                newest_nodes.extend(overlapping_lists.map(|(_, newest_node)| newest_node));
            }
        }
        newest_nodes
    }

    fn sort_prefix(&mut self, batches: &[Bytes], newest_node: u32) {
        let node_indexes: Vec<_> = iter_list(&self.nodes, newest_node).collect();
        for chunk in node_indexes.rchunks(SORT_CHUNK_COUNT) {
            // The operations are scattered over the batches. These loads are independent, so their cache misses overlap.
            let nodes = chunk.iter().map(|&node_index| self.nodes[node_index as usize]);
            std::hint::black_box(
                nodes.fold(0, |sum, node| sum ^ batches[node.batch_index as usize][node.offset as usize]),
            );
            for &node_index in chunk.iter().rev() {
                let node = &mut self.nodes[node_index as usize];
                node.previous = self.sorted_keys.insert(node.read_operation(batches).0, node_index).unwrap_or(NO_NODE);
            }
        }
    }
}

fn iter_list(nodes: &[Node], newest_node: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(newest_node), |&index| {
        Some(nodes[index as usize].previous).filter(|&node| node != NO_NODE)
    })
}

struct MemtableRun<'a> {
    batches: &'a [Bytes],
    nodes: &'a [Node],
    keys: btree_map::Range<'a, StateKey, u32>,
}

impl Run for MemtableRun<'_> {
    fn fill_buffer(&mut self, buffer: &mut Vec<u8>) -> Result<(), StorageError> {
        buffer.clear();
        let (mut versions, mut value) = (Vec::new(), Vec::new());
        while buffer.len() < FILL_BYTES
            && let Some((&key, &newest_node)) = self.keys.next()
        {
            versions.clear();
            for node_index in iter_list(self.nodes, newest_node) {
                let (_, operation) = self.nodes[node_index as usize].read_operation(self.batches);
                versions.push(operation);
                if !operation.is_patch() {
                    break;
                }
            }
            write_operation(buffer, key, concatenate_versions(&versions, &mut value));
        }
        Ok(())
    }
}
