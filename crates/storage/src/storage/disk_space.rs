//! Measures the disk space that is left for the state.

use super::Storage;
use super::scheduler::sum_table_bytes;
use crate::file_system::DiskSpace;

impl Storage {
    /// Returns the disk's space, if that is known. What flushes and merges need does not count as available.
    pub fn read_space(&self) -> Option<DiskSpace> {
        let space = self.disk.0.read_space().ok()?;
        // A merge keeps its inputs until its output is complete.
        let merge_bytes = self.replicas.values().map(|replica| sum_table_bytes(&replica.store.tables)).max();
        let needed_bytes = merge_bytes.unwrap_or(0) + self.memtable_bytes as u64;
        Some(DiskSpace { available_bytes: space.available_bytes.saturating_sub(needed_bytes), ..space })
    }
}
