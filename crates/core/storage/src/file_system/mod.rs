//! The disk as storage sees it: one flat directory of files.

mod os;
mod overlay;
mod simulated;

use std::io;
use std::sync::Arc;

pub use os::OsFileSystem;
pub use overlay::OverlayFileSystem;
pub use simulated::{DiskImage, SimulatedFileSystem};

/// The alignment of the address, offset and length of a write to a file opened with [`Caching::Direct`].
pub const DIRECT_ALIGNMENT_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    Buffered,
    /// Bypasses the page cache where the file system permits it.
    Direct,
}

/// The size of a file system, without the blocks that only the superuser can use.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    pub available_bytes: u64,
    pub total_bytes: u64,
}

/// One directory. A created, renamed or removed name survives a power loss only after `sync_directory`.
pub trait FileSystem: Send + Sync {
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>>;

    fn open_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>>;

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    fn sync_directory(&self) -> io::Result<()>;

    fn read_space(&self) -> io::Result<DiskSpace>;
}

/// An open file. A write survives a power loss only after `sync_data`.
pub trait File: Send + Sync {
    fn get_size(&self) -> io::Result<u64>;

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;

    fn truncate_to(&self, size_bytes: u64) -> io::Result<()>;

    /// Waits until the disk has received a written range, which does not make it durable. A failure counts as one of
    /// `sync_data`, which may not report it again.
    fn write_back_range(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Ok(())
    }

    /// After a failure, the earlier writes may be lost even if a later call succeeds.
    fn sync_data(&self) -> io::Result<()>;

    /// Hints that a range will be read soon.
    fn prefetch_range(&self, _offset: u64, _length: u64) {}
}

/// Zero-initialized memory whose address suits direct I/O.
#[derive(Default)]
pub(crate) struct AlignedBuffer {
    allocation: Vec<u8>,
}

impl AlignedBuffer {
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.allocation.len() < length + DIRECT_ALIGNMENT_BYTES {
            self.allocation.resize(length + DIRECT_ALIGNMENT_BYTES, 0);
        }
        let start = self.allocation.as_ptr().addr().wrapping_neg() % DIRECT_ALIGNMENT_BYTES;
        &mut self.allocation[start..start + length]
    }
}
