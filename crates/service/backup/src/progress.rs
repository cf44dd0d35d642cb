//! How far a copy has come, for another task or thread to read.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Debug, Default)]
pub struct Progress {
    copied_bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl Progress {
    pub fn copied_bytes(&self) -> u64 {
        self.copied_bytes.load(Ordering::Relaxed)
    }

    /// Zero until the size is known. For a backup in progress it is an estimate.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed).max(self.copied_bytes())
    }

    pub(crate) fn start_copy(&self, total_bytes: u64) {
        self.copied_bytes.store(0, Ordering::Relaxed);
        self.total_bytes.store(total_bytes, Ordering::Relaxed);
    }

    pub(crate) fn add_bytes(&self, size_bytes: usize) {
        self.copied_bytes.fetch_add(size_bytes as u64, Ordering::Relaxed);
    }
}
