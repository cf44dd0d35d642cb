//! An immutable file of operations in key order, followed by its index. A recycled file may have stale bytes after that.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use kenvat_protocol::codec::decode_value;
use kenvat_protocol::state::StateKey;
use serde::{Deserialize, Serialize};

use super::filter::{Filter, MAX_FILTERED_KEY_COUNT, Probe};
use super::run_merger::Run;
use crate::StorageError;
use crate::disk::{DiskFile, FileName};

/// A scan may stop early, so its reads start small. The largest still fits in a core's cache with its neighbours.
const READ_BYTES: RangeInclusive<usize> = 16 << 10..=128 << 10;

/// What a manifest says about a table. The checksum of the index covers those of the blocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TableDescriptor {
    pub number: u64,
    pub data_bytes: u64,
    pub index_bytes: u64,
    pub index_checksum: u32,
}

impl TableDescriptor {
    /// Reads and verifies the encoded index.
    pub fn read_index(&self, file: &DiskFile) -> Result<Vec<u8>, StorageError> {
        let (size, expected_size) = (file.get_size()?, self.data_bytes.saturating_add(self.index_bytes));
        if size < expected_size {
            return Err(StorageError::from_damage(file.name, format!("size is {size}, expected {expected_size}")));
        }
        let mut encoded = Vec::new();
        file.read_range(self.data_bytes, self.index_bytes as usize, &mut encoded)?;
        if crc32fast::hash(&encoded) != self.index_checksum {
            return Err(StorageError::from_damage(file.name, "the index has a wrong checksum"));
        }
        Ok(encoded)
    }
}

#[derive(Serialize, Deserialize)]
pub struct BlockHandle {
    pub first_key: StateKey,
    pub last_key: StateKey,
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct TableIndex {
    pub key_count: u64,
    pub deletion_count: u64,
    pub blocks: Vec<BlockHandle>,
    pub filter: Filter,
}

/// The part of a table that stays in memory. It holds no file descriptor.
pub struct Table {
    pub descriptor: TableDescriptor,
    pub(super) index: TableIndex,
}

impl Table {
    pub fn load(file: &DiskFile, descriptor: TableDescriptor) -> Result<Self, StorageError> {
        let index = decode_value(&descriptor.read_index(file)?);
        Ok(Self { descriptor, index: index.map_err(|error| StorageError::from_damage(file.name, error))? })
    }

    pub fn name(&self) -> FileName {
        FileName::Table(self.descriptor.number)
    }

    pub fn size_bytes(&self) -> u64 {
        self.descriptor.data_bytes + self.descriptor.index_bytes
    }

    pub fn block_count(&self) -> usize {
        self.index.blocks.len()
    }

    pub fn get_resident_bytes(&self) -> u64 {
        (size_of_val(&self.index.blocks[..]) + self.index.filter.size_bytes()) as u64
    }

    /// `probe` is that of `key` or of its prefix.
    #[inline]
    pub(super) fn may_contain(&self, key: &StateKey, probe: Probe) -> bool {
        self.index.filter.may_contain(if self.index.key_count > MAX_FILTERED_KEY_COUNT {
            Probe::for_prefix(key)
        } else {
            probe
        })
    }

    pub(super) fn find_blocks(&self, range: &RangeInclusive<StateKey>) -> Range<usize> {
        let blocks = &self.index.blocks;
        blocks.partition_point(|block| block.last_key < *range.start())
            ..blocks.partition_point(|block| block.first_key <= *range.end())
    }

    /// Reads and verifies a prefix of the non-empty `block_indexes`, and removes it from that range. The prefix is one
    /// block, or as many as fit in `max_bytes`.
    pub fn read_blocks(
        &self,
        file: &DiskFile,
        block_indexes: &mut Range<usize>,
        max_bytes: usize,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StorageError> {
        let blocks = &self.index.blocks[block_indexes.clone()];
        let (mut block_count, mut length) = (1, blocks[0].length as usize);
        while let Some(block) = blocks.get(block_count).filter(|block| length + block.length as usize <= max_bytes) {
            block_count += 1;
            length += block.length as usize;
        }
        file.read_range(blocks[0].offset, length, buffer)?;
        let mut contents = buffer.as_slice();
        for block in &blocks[..block_count] {
            if contents.split_off(..block.length as usize).map(crc32fast::hash) != Some(block.checksum) {
                let reason = format!("the block at offset {} has a wrong checksum", block.offset);
                return Err(StorageError::from_damage(file.name, reason));
            }
        }
        block_indexes.start += block_count;
        Ok(())
    }
}

#[inline]
pub(super) fn may_be_stored(tables: &[Arc<Table>], key: &StateKey) -> bool {
    let probe = Probe::for_key(key);
    tables.iter().any(|table| table.may_contain(key, probe))
}

/// Consecutive blocks of a table.
pub struct TableRun {
    table: Arc<Table>,
    file: DiskFile,
    block_indexes: Range<usize>,
    read_bytes: usize,
}

impl TableRun {
    pub fn new(table: Arc<Table>, file: DiskFile, block_indexes: Range<usize>) -> Self {
        Self { table, file, block_indexes, read_bytes: *READ_BYTES.start() }
    }
}

impl Run for TableRun {
    fn fill_buffer(&mut self, buffer: &mut Vec<u8>) -> Result<(), StorageError> {
        if self.block_indexes.is_empty() {
            buffer.clear();
            return Ok(());
        }
        self.table.read_blocks(&self.file, &mut self.block_indexes, self.read_bytes, buffer)?;
        self.read_bytes = (2 * self.read_bytes).min(*READ_BYTES.end());
        Ok(())
    }
}
