//! Estimates how much of each table newer operations have deleted or replaced.
//!
//! A deletion does not record the size of its value, which can be a few bytes or megabytes. Keys are therefore sampled at
//! equal distances in bytes, and looked up in the newer tables and batches.

use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::HashMap;
use kenvat_protocol::codec::Reader;
use kenvat_protocol::state::{StateKey, read_operation};

use super::describe_malformed_batch;
use super::filter::Probe;
use super::table::Table;
use crate::disk::{Disk, DiskFile};
use crate::{Caching, StorageError};

/// The samples of one replica. Each table's share is rounded up.
const SAMPLE_COUNT: u64 = 128;

/// For each sampled key that is not known to be obsolete: each sample's table index, and the bytes that it represents.
type Samples = HashMap<StateKey, Vec<(usize, u64)>>;

pub struct Sampling {
    /// From oldest to newest.
    pub tables: Vec<Arc<Table>>,
    batches: Vec<Bytes>,
    /// The result for each of `tables`.
    pub obsolete_bytes: Vec<u64>,
}

impl Sampling {
    pub fn new(tables: &[Arc<Table>], batches: &[Bytes]) -> Self {
        Self { tables: tables.to_vec(), batches: batches.to_vec(), obsolete_bytes: vec![0; tables.len()] }
    }

    pub fn estimate_obsolete_bytes(&mut self, disk: &Disk) -> Result<(), StorageError> {
        let total_bytes: u64 = self.tables.iter().map(|table| table.size_bytes()).sum();
        let (mut samples, mut buffer) = (Samples::default(), Vec::new());
        for (table_index, table) in self.tables.iter().enumerate() {
            let file = disk.open_file(table.name(), Caching::Buffered)?;
            let keys = samples.keys().filter(|key| table.may_contain(key, Probe::for_key(key)));
            let mut block_indexes = Vec::from_iter(keys.flat_map(|&key| table.find_blocks(&(key..=key))));
            block_indexes.sort_unstable();
            block_indexes.dedup();
            for block_index in block_indexes {
                table.read_blocks(&file, &mut (block_index..block_index + 1), 0, &mut buffer)?;
                count_obsolete_samples(&buffer, &mut samples, &mut self.obsolete_bytes)?;
            }
            let sample_count = (SAMPLE_COUNT * table.size_bytes()).div_ceil(total_bytes);
            for sample_index in 0..sample_count {
                let offset = table.descriptor.data_bytes * (2 * sample_index + 1) / (2 * sample_count);
                let key = read_key_at(table, &file, offset, &mut buffer)?;
                samples.entry(key).or_default().push((table_index, table.size_bytes() / sample_count));
            }
        }
        self.batches.iter().try_for_each(|batch| count_obsolete_samples(batch, &mut samples, &mut self.obsolete_bytes))
    }
}

/// Moves the `samples` that the encoded `operations` delete or replace to `obsolete_bytes`.
fn count_obsolete_samples(
    operations: &[u8],
    samples: &mut Samples,
    obsolete_bytes: &mut [u64],
) -> Result<(), StorageError> {
    super::load_into_cache(operations);
    let mut reader = Reader::new(operations);
    while !reader.is_empty() {
        let (key, operation) = read_operation(&mut reader).map_err(describe_malformed_batch)?;
        if !operation.is_patch() {
            for (table_index, size_bytes) in samples.remove(&key).into_iter().flatten() {
                obsolete_bytes[table_index] += size_bytes;
            }
        }
    }
    Ok(())
}

/// Returns the key of the operation that includes the byte at `offset` of the table's data.
fn read_key_at(table: &Table, file: &DiskFile, offset: u64, buffer: &mut Vec<u8>) -> Result<StateKey, StorageError> {
    let block_index = table.index.blocks.partition_point(|block| block.offset <= offset) - 1;
    let block = &table.index.blocks[block_index];
    if block.first_key == block.last_key {
        return Ok(block.first_key);
    }
    table.read_blocks(file, &mut (block_index..block_index + 1), 0, buffer)?;
    let mut reader = Reader::new(buffer);
    loop {
        let (key, _) = read_operation(&mut reader).map_err(describe_malformed_batch)?;
        if block.offset + (buffer.len() - reader.remaining().len()) as u64 > offset {
            return Ok(key);
        }
    }
}
