//! Detects a disk that is nearly full.

use super::Storage;

/// An eighth of the disk, up to this size, is reserved for the log and for the writes that no quota refuses.
const MAX_RESERVED_BYTES: u64 = 8 << 30;
/// A disk is nearly full when it has less to spare than both this and a quarter of its size.
const MAX_NEARLY_FULL_BYTES: u64 = 16 << 30;

impl Storage {
    /// Returns by how much the state can still grow, or `None` unless the disk is known to be nearly full.
    pub fn read_spare_bytes(&self) -> Option<u64> {
        let space = self.disk.0.read_space().ok()?;
        // A merge keeps its inputs until its output is complete.
        let table_lists = self.replicas.values().map(|replica| &replica.store.tables);
        let merge_bytes = table_lists.map(|tables| tables.iter().map(|table| table.size_bytes()).sum::<u64>()).max();
        let reserved_bytes = MAX_RESERVED_BYTES.min(space.total_bytes / 8) + merge_bytes.unwrap_or(0);
        let spare_bytes = space.available_bytes.saturating_sub(reserved_bytes + self.memtable_bytes as u64);
        (spare_bytes < MAX_NEARLY_FULL_BYTES.min(space.total_bytes / 4)).then_some(spare_bytes)
    }
}
