//! Recycles or removes the files of obsolete tables.
//!
//! Freeing blocks and allocating new ones delays the log's syncs by milliseconds, so a new table overwrites an obsolete
//! one of similar size. See `journal/background-disk-writes.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::replica_storage::WriteSequence;

use super::Storage;
use super::disk_space::Reclamation;
use super::scheduler::sum_table_bytes;
use crate::disk::FileName;
use crate::store::{MAX_FILE_SIZE_RATIO, Table};

/// Spare files may take this fraction of the size of the live tables, and `total_memtable_bytes` more.
const SPARE_BYTES_DIVISOR: u64 = 3;

#[derive(Default)]
pub struct TableFiles {
    retired_tables: Vec<RetiredTable>,
    /// In the order of their expiry.
    spare_files: VecDeque<SpareFile>,
    /// The files, present or not, of tables that no manifest has named.
    discarded_numbers: Vec<u64>,
    pub reclamation: Reclamation,
}

/// Its file becomes spare once `sequence` is durable and no snapshot or job refers to `table`.
struct RetiredTable {
    file: SpareFile,
    sequence: WriteSequence,
    table: Weak<Table>,
}

struct SpareFile {
    number: u64,
    size_bytes: u64,
    expiry: Timestamp,
}

impl TableFiles {
    /// Returns whether a file cannot be freed before a write after `durable_sequence` is durable.
    pub fn is_awaiting_write(&self, durable_sequence: WriteSequence) -> bool {
        self.retired_tables.iter().any(|retired| retired.sequence > durable_sequence)
    }
}

impl Storage {
    /// Frees the files of `tables` once the open frame, which drops them from their manifest, is durable. New tables may
    /// overwrite them during `retention`.
    pub(super) fn retire_tables(&mut self, tables: &[Arc<Table>], retention: Duration) {
        let (sequence, expiry) = (self.log.last_sequence(), self.now + retention);
        self.table_files.retired_tables.extend(tables.iter().map(|table| RetiredTable {
            file: SpareFile { number: table.descriptor.number, size_bytes: table.size_bytes(), expiry },
            sequence,
            table: Arc::downgrade(table),
        }));
    }

    /// Removes tables that no manifest has named.
    pub(super) fn discard_tables(&mut self, numbers: impl IntoIterator<Item = u64>) {
        self.table_files.discarded_numbers.extend(numbers);
    }

    /// Returns the number of the spare file whose size is closest to `expected_bytes`, or else a new number.
    pub(super) fn allocate_table_number(&mut self, expected_bytes: u64) -> u64 {
        let spare_files = &mut self.table_files.spare_files;
        let sizes = spare_files.iter().map(|file| file.size_bytes).enumerate();
        let closest = sizes
            .filter(|&(_, size_bytes)| size_bytes <= MAX_FILE_SIZE_RATIO * expected_bytes)
            .min_by_key(|&(_, size_bytes)| size_bytes.abs_diff(expected_bytes));
        let file = closest.and_then(|(index, _)| spare_files.remove(index));
        self.counters.recycled_table_count += u64::from(file.is_some());
        file.map_or_else(|| self.numbers.allocate_number(), |file| file.number)
    }

    /// Makes the retired files spare that nothing needs any more, and returns the files to remove.
    pub(super) fn take_surplus_tables(&mut self) -> Vec<FileName> {
        let TableFiles { retired_tables, spare_files, discarded_numbers, reclamation } = &mut self.table_files;
        let durable_sequence = self.log.durable_sequence();
        for retired in retired_tables
            .extract_if(.., |retired| retired.sequence <= durable_sequence && retired.table.strong_count() == 0)
        {
            self.files.close_file(FileName::Table(retired.file.number));
            spare_files.insert(spare_files.partition_point(|file| file.expiry <= retired.file.expiry), retired.file);
        }
        let live_bytes: u64 = self.replicas.values().map(|replica| sum_table_bytes(&replica.store.tables)).sum();
        let limit_bytes = self.options.total_memtable_bytes as u64 + live_bytes / SPARE_BYTES_DIVISOR;
        let needs_space = reclamation.is_disk_nearly_full || self.health.get_mut().is_disk_full();
        let mut spare_bytes: u64 = spare_files.iter().map(|file| file.size_bytes).sum();
        while let Some(file) =
            spare_files.pop_front_if(|file| needs_space || file.expiry <= self.now || spare_bytes > limit_bytes)
        {
            spare_bytes -= file.size_bytes;
            discarded_numbers.push(file.number);
        }
        discarded_numbers.drain(..).map(FileName::Table).collect()
    }
}
