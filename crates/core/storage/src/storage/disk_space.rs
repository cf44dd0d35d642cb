//! Measures the disk space that is left for the state.

use super::Storage;
use super::scheduler::sum_table_bytes;
use crate::file_system::DiskSpace;

/// The smallest records take about this many times their part of the index.
const MIN_TABLE_BYTES_PER_INDEX_BYTE: u64 = 8;

impl Storage {
    /// Returns by how much the tables can grow until their indexes reach `max_index_bytes`, if those exceed half of it.
    pub fn get_indexable_bytes(&self) -> Option<u64> {
        let free_bytes = self.options.max_index_bytes.saturating_sub(self.sum_index_bytes());
        (free_bytes < self.options.max_index_bytes / 2).then_some(free_bytes * MIN_TABLE_BYTES_PER_INDEX_BYTE)
    }

    /// Returns whether a write has failed for lack of space in the last seconds.
    pub fn was_disk_full_recently(&self) -> bool {
        self.health.borrow().has_disk_full_alarm()
    }

    pub(super) fn sum_index_bytes(&self) -> u64 {
        self.replicas.values().flat_map(|replica| &replica.store.tables).map(|table| table.get_resident_bytes()).sum()
    }

    /// Returns the disk's space, if that is known. What flushes and merges need does not count as available.
    pub fn read_space(&self) -> Option<DiskSpace> {
        let space = self.disk.0.read_space().ok()?;
        // A merge keeps its inputs until its output is complete.
        let merge_bytes = self.replicas.values().map(|replica| sum_table_bytes(&replica.store.tables)).max();
        let needed_bytes = merge_bytes.unwrap_or(0) + self.memtable_bytes as u64;
        Some(DiskSpace { available_bytes: space.available_bytes.saturating_sub(needed_bytes), ..space })
    }
}
