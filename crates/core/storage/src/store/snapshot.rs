//! Streams a page store as it is: each table from oldest to newest, and then the memtable's batches.
//!
//! A chunk is encoded operations followed by one byte for its kind. Nothing is merged, so the sender's cost per chunk is
//! one read and one checksum.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;

use super::{PageStore, Table};
use crate::StorageError;
use crate::disk::FileCache;

pub const CHUNK_STARTS_TABLE: u8 = 0;
pub const CHUNK_CONTINUES_TABLE: u8 = 1;
pub const CHUNK_HOLDS_BATCHES: u8 = 2;

/// What remains to be sent. Its references keep the tables' files from being removed.
pub struct Snapshot {
    tables: VecDeque<Arc<Table>>,
    next_block: usize,
    batches: VecDeque<Bytes>,
    batch_bytes: u64,
    /// The table data that has been read.
    pub read_bytes: u64,
}

impl Snapshot {
    pub fn new(store: &PageStore) -> Self {
        Self {
            tables: store.tables.clone().into(),
            next_block: 0,
            batches: store.memtable.batches().to_vec().into(),
            batch_bytes: store.memtable.batches().iter().map(|batch| batch.len() as u64).sum(),
            read_bytes: 0,
        }
    }

    pub fn get_unread_bytes(&self) -> u64 {
        let next_offset =
            self.tables.front().and_then(|table| table.index.blocks.get(self.next_block)).map(|block| block.offset);
        let table_bytes = self.tables.iter().map(|table| table.size_bytes()).sum::<u64>() - next_offset.unwrap_or(0);
        table_bytes + self.batch_bytes
    }

    pub fn read_chunk(&mut self, files: &FileCache, max_bytes: usize) -> Result<Option<Bytes>, StorageError> {
        let Some(table) = self.tables.front() else { return Ok(self.take_batches(max_bytes)) };
        let file = files.open_file(table.name())?;
        let mut block_indexes = self.next_block..table.block_count();
        let mut chunk = Vec::with_capacity(max_bytes.min(table.descriptor.data_bytes as usize) + 1);
        table.read_blocks(&file, &mut block_indexes, max_bytes, &mut chunk)?;
        chunk.push(if self.next_block == 0 { CHUNK_STARTS_TABLE } else { CHUNK_CONTINUES_TABLE });
        self.next_block = block_indexes.start;
        self.read_bytes += chunk.len() as u64;
        if let Some(block) = table.index.blocks.get(self.next_block) {
            file.prefetch_range(block.offset, 2 * chunk.len() as u64);
        } else {
            self.tables.pop_front();
            self.next_block = 0;
        }
        Ok(Some(chunk.into()))
    }

    fn take_batches(&mut self, max_bytes: usize) -> Option<Bytes> {
        let mut chunk = self.batches.pop_front()?.to_vec();
        while let Some(batch) = self.batches.pop_front_if(|batch| chunk.len() + batch.len() <= max_bytes) {
            chunk.extend_from_slice(&batch);
        }
        self.batch_bytes -= chunk.len() as u64;
        chunk.push(CHUNK_HOLDS_BATCHES);
        Some(chunk.into())
    }
}
