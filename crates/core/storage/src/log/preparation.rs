//! Prepares a segment file, so that a commit's `fdatasync` never has to allocate blocks or change a file size.

use super::block::get_block_offset;
use crate::disk::{Disk, DiskFile, FileName};
use crate::file_system::AlignedBuffer;
use crate::{Caching, DIRECT_ALIGNMENT_BYTES, StorageError};

const WRITE_BYTES: usize = 1 << 20;

pub struct SegmentPreparation {
    pub number: u64,
    pub block_count: u32,
    /// A truncated segment whose file is reused. Its blocks name the old number, so they need no erasing.
    pub recycled: Option<u64>,
}

impl SegmentPreparation {
    /// May be repeated after the disk was full.
    pub fn run(&self, disk: &Disk) -> Result<(), StorageError> {
        let file = self.open_file(disk)?;
        let written_bytes = file.get_size()? / DIRECT_ALIGNMENT_BYTES as u64 * DIRECT_ALIGNMENT_BYTES as u64;
        let size_bytes = get_block_offset(self.block_count);
        if written_bytes < size_bytes {
            let mut zeros = AlignedBuffer::default();
            for offset in (written_bytes..size_bytes).step_by(WRITE_BYTES) {
                file.write_all_at(zeros.get_slice(WRITE_BYTES.min((size_bytes - offset) as usize)), offset)?;
            }
            file.sync_data()?;
        }
        disk.sync_directory()
    }

    fn open_file(&self, disk: &Disk) -> Result<DiskFile, StorageError> {
        let name = FileName::Segment(self.number);
        if let Some(recycled) = self.recycled {
            disk.rename_if_present(FileName::Segment(recycled), name)?;
        }
        match disk.open_file(name, Caching::Direct) {
            Ok(file) if file.get_size()? <= 2 * get_block_offset(self.block_count) => Ok(file),
            Ok(_) | Err(StorageError::Damaged { .. }) => disk.create_file(name, Caching::Direct),
            Err(error) => Err(error),
        }
    }
}
