//! Builds a table. Adding keys does no I/O, and a write that found the disk full may be repeated.

use std::sync::Arc;

use kenvat_protocol::codec::write_value;
use kenvat_protocol::state::{Operation, StateKey, write_operation};

use super::filter::{Filter, MAX_FILTERED_KEY_COUNT, Probe};
use super::table::{BlockHandle, Table, TableDescriptor, TableIndex};
use crate::disk::{Disk, DiskFile, FileName};
use crate::{Caching, StorageError};

/// A larger value gets a block of its own, so that reading its neighbours stays cheap.
const TARGET_BLOCK_BYTES: usize = 4096;
/// A log write that reaches the disk behind a table's waits for at most this much.
const WRITE_BYTES: usize = 256 << 10;
/// A table that is written in steps is synced after this much, so that dirty pages never pile up in front of a commit.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;
/// A recycled file is truncated if it is more than this many times as large as its table.
pub const MAX_FILE_SIZE_RATIO: u64 = 2;

#[derive(Default)]
pub struct TableWriter {
    number: u64,
    written_bytes: u64,
    /// The bytes after `written_bytes`.
    buffer: Vec<u8>,
    /// Where the open block starts in `buffer`.
    block_start: usize,
    block_first_key: StateKey,
    last_key: Option<StateKey>,
    index: TableIndex,
    probes: Vec<Probe>,
}

impl TableWriter {
    pub fn new(number: u64, capacity_bytes: usize) -> Self {
        Self { number, buffer: Vec::with_capacity(capacity_bytes), ..Self::default() }
    }

    pub fn last_key(&self) -> Option<StateKey> {
        self.last_key
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// `key` must be greater than all keys added before.
    #[inline]
    pub fn add_operation(&mut self, key: StateKey, operation: Operation<'_>) {
        if self.buffer.len() - self.block_start + operation.value().len() > TARGET_BLOCK_BYTES {
            self.close_block();
        }
        if self.buffer.len() == self.block_start {
            self.block_first_key = key;
        }
        if self.last_key.is_none_or(|last_key| (last_key.table, last_key.parts[0]) != (key.table, key.parts[0])) {
            self.probes.push(Probe::for_prefix(&key));
        }
        if self.index.key_count < MAX_FILTERED_KEY_COUNT {
            self.probes.push(Probe::for_key(&key));
        }
        self.index.key_count += 1;
        self.index.deletion_count += u64::from(matches!(operation, Operation::Delete));
        self.last_key = Some(key);
        write_operation(&mut self.buffer, key, operation);
    }

    fn close_block(&mut self) {
        let contents = &self.buffer[self.block_start..];
        let Some(last_key) = self.last_key.filter(|_| !contents.is_empty()) else { return };
        self.index.blocks.push(BlockHandle {
            first_key: self.block_first_key,
            last_key,
            offset: self.written_bytes + self.block_start as u64,
            length: contents.len() as u32,
            checksum: crc32fast::hash(contents),
        });
        self.block_start = self.buffer.len();
    }

    /// Writes the buffered blocks.
    pub fn write_blocks(&mut self, disk: &Disk) -> Result<(), StorageError> {
        self.close_block();
        let (file, end_offset) = (self.write_buffer(disk)?, self.written_bytes + self.buffer.len() as u64);
        if end_offset / SYNC_INTERVAL_BYTES > self.written_bytes / SYNC_INTERVAL_BYTES {
            file.sync_data()?;
        }
        self.written_bytes = end_offset;
        self.buffer.clear();
        self.block_start = 0;
        Ok(())
    }

    /// Returns the file, which the caller must sync.
    fn write_buffer(&self, disk: &Disk) -> Result<DiskFile, StorageError> {
        let name = FileName::Table(self.number);
        let file = match disk.open_file(name, Caching::Buffered) {
            Err(StorageError::Damaged { .. }) if self.written_bytes == 0 => disk.create_file(name, Caching::Buffered),
            result => result,
        }?;
        for (data, offset) in self.buffer.chunks(WRITE_BYTES).zip((self.written_bytes..).step_by(WRITE_BYTES)) {
            file.write_all_at(data, offset)?;
            file.write_back_range(offset, data.len() as u64)?;
        }
        Ok(file)
    }

    /// Makes the table durable. A table without keys gets no file.
    pub fn finish_table(&mut self, disk: &Disk) -> Result<Option<Arc<Table>>, StorageError> {
        if self.last_key.is_none() {
            return Ok(None);
        }
        self.close_block();
        self.index.filter = Filter::new(&self.probes);
        self.index.blocks.shrink_to_fit();
        write_value(&mut self.buffer, &self.index);
        let encoded_index = &self.buffer[self.block_start..];
        let descriptor = TableDescriptor {
            number: self.number,
            data_bytes: self.written_bytes + self.block_start as u64,
            index_bytes: encoded_index.len() as u64,
            index_checksum: crc32fast::hash(encoded_index),
        };
        let file = self.write_buffer(disk).inspect_err(|_| self.buffer.truncate(self.block_start))?;
        let size_bytes = descriptor.data_bytes + descriptor.index_bytes;
        if file.get_size()? > MAX_FILE_SIZE_RATIO * size_bytes {
            file.truncate_to(size_bytes)?;
        }
        file.sync_data()?;
        disk.sync_directory()?;
        Ok(Some(Arc::new(Table { descriptor, index: std::mem::take(&mut self.index) })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimulatedFileSystem;

    #[test]
    fn keys_beyond_the_capacity_of_the_filter_are_found() {
        let (mut writer, key_count) = (TableWriter::new(1, 0), MAX_FILTERED_KEY_COUNT + 10_000);
        let create_key = |index| StateKey::new(1, [index / 5_000, index % 5_000, 0]);
        (0..key_count).for_each(|index| writer.add_operation(create_key(index), Operation::Delete));
        assert!((writer.probes.len() as u64) < key_count);
        let table = writer.finish_table(&Disk(Arc::new(SimulatedFileSystem::new(0)))).unwrap().unwrap();
        assert!((0..key_count).step_by(97).map(create_key).all(|key| table.may_contain(&key, Probe::for_key(&key))));
    }
}
