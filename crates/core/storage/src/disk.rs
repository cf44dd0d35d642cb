//! Typed file names, and file operations whose errors are classified.

use std::fmt;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::WorkerId;
use kenvat_protocol::replica_storage::DiskId;

use crate::{Caching, File, FileSystem, StorageError};

/// A failed read counts as damage only after this many attempts.
const READ_ATTEMPT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    Segment(u64),
    Table(u64),
    OwnDisk { id: DiskId, is_late: bool },
    PeerDisk(WorkerId, DiskId),
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(number) => write!(formatter, "{number:010}.segment"),
            Self::Table(number) => write!(formatter, "{number:010}.table"),
            Self::OwnDisk { id, is_late: false } => write!(formatter, "{:010}.disk", id.0),
            Self::OwnDisk { id, is_late: true } => write!(formatter, "{:010}.late-disk", id.0),
            Self::PeerDisk(peer, id) => {
                write!(formatter, "{:010}.peer-disk", u64::from(peer.0) << 32 | u64::from(id.0))
            }
        }
    }
}

impl FileName {
    fn parse(text: &str) -> Option<Self> {
        let number: u64 = text.split_once('.')?.0.parse().ok()?;
        let (peer, id) = (WorkerId((number >> 32) as u32), DiskId(number as u32));
        let own_disks = [false, true].map(|is_late| Self::OwnDisk { id, is_late });
        let names = [Self::Segment(number), Self::Table(number), Self::PeerDisk(peer, id)];
        names.into_iter().chain(own_disks).find(|name| name.to_string() == text)
    }
}

#[derive(Clone)]
pub struct Disk(pub Arc<dyn FileSystem>);

impl Disk {
    /// Returns the files by kind, each kind in ascending order. Foreign files are ignored.
    pub fn list_files(&self) -> Result<Vec<FileName>, StorageError> {
        let names = self.0.list_files().map_err(|error| StorageError::Io { file: "the directory".into(), error })?;
        let mut names: Vec<_> = names.iter().filter_map(|name| FileName::parse(name)).collect();
        names.sort_unstable();
        Ok(names)
    }

    pub fn create_file(&self, name: FileName, caching: Caching) -> Result<DiskFile, StorageError> {
        let file = self.0.create_file(&name.to_string(), caching);
        Ok(DiskFile { name, file: file.map_err(|error| StorageError::from_write(name, error))? })
    }

    pub fn open_file(&self, name: FileName, caching: Caching) -> Result<DiskFile, StorageError> {
        Ok(DiskFile { name, file: retry_read(name, || self.0.open_file(&name.to_string(), caching))? })
    }

    pub fn rename_if_present(&self, old_name: FileName, new_name: FileName) -> Result<(), StorageError> {
        ignore_missing_file(old_name, self.0.rename_file(&old_name.to_string(), &new_name.to_string()))
    }

    pub fn remove_if_present(&self, name: FileName) -> Result<(), StorageError> {
        match self.0.remove_file(&name.to_string()) {
            // No later file gets its name, so it only takes space.
            Err(error) if crate::error::is_metadata_damaged(&error) => {
                tracing::error!(file = %name, %error, "cannot remove a damaged file; repair the file system");
                Ok(())
            }
            result => ignore_missing_file(name, result),
        }
    }

    pub fn sync_directory(&self) -> Result<(), StorageError> {
        self.0.sync_directory().map_err(|error| StorageError::SyncFailed { file: "the directory".into(), error })
    }
}

fn retry_read<T>(name: FileName, mut read: impl FnMut() -> io::Result<T>) -> Result<T, StorageError> {
    for attempt_number in 1..READ_ATTEMPT_COUNT {
        match read() {
            Ok(value) => return Ok(value),
            // Every new table is first looked for as a recycled file.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(StorageError::from_read(name, error)),
            Err(error) => tracing::warn!(file = %name, %error, attempt_number, "retrying a failed read"),
        }
    }
    read().map_err(|error| StorageError::from_read(name, error))
}

fn ignore_missing_file(name: FileName, result: io::Result<()>) -> Result<(), StorageError> {
    match result {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(StorageError::from_write(name, error)),
        _ => Ok(()),
    }
}

#[derive(Clone)]
pub struct DiskFile {
    pub name: FileName,
    file: Arc<dyn File>,
}

impl DiskFile {
    pub fn get_size(&self) -> Result<u64, StorageError> {
        retry_read(self.name, || self.file.get_size())
    }

    /// Replaces the contents of `buffer` with `length` bytes from `offset`.
    pub fn read_range(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> Result<(), StorageError> {
        buffer.resize(length, 0);
        retry_read(self.name, || self.file.read_exact_at(buffer, offset))
    }

    /// Replaces `buffer` with `range`. Only one small request is on the device at a time, because the operating
    /// system's read-ahead would queue megabytes before the syncs of other workers.
    pub fn read_in_steps(&self, range: Range<u64>, buffer: &mut Vec<u8>) -> Result<(), StorageError> {
        const STEP_BYTES: usize = 256 << 10;
        buffer.resize((range.end - range.start) as usize, 0);
        range.step_by(STEP_BYTES).zip(buffer.chunks_mut(STEP_BYTES)).try_for_each(|(offset, step)| {
            // A read of pages that are already requested starts no read-ahead.
            self.prefetch_range(offset, step.len() as u64);
            retry_read(self.name, || self.file.read_exact_at(step, offset))
        })
    }

    pub fn prefetch_range(&self, offset: u64, length: u64) {
        self.file.prefetch_range(offset, length);
    }

    pub fn write_all_at(&self, data: &[u8], offset: u64) -> Result<(), StorageError> {
        self.file.write_all_at(data, offset).map_err(|error| StorageError::from_write(self.name, error))
    }

    pub fn truncate_to(&self, size_bytes: u64) -> Result<(), StorageError> {
        self.file.truncate_to(size_bytes).map_err(|error| StorageError::from_write(self.name, error))
    }

    pub fn write_back_range(&self, offset: u64, length: u64) -> Result<(), StorageError> {
        self.file.write_back_range(offset, length).map_err(|error| self.describe_sync_failure(error))
    }

    fn describe_sync_failure(&self, error: io::Error) -> StorageError {
        StorageError::SyncFailed { file: self.name.to_string(), error }
    }

    pub fn sync_data(&self) -> Result<(), StorageError> {
        self.file.sync_data().map_err(|error| self.describe_sync_failure(error))
    }
}

/// The files that a worker and its kernels have read most recently. Clones share them.
#[derive(Clone)]
pub struct FileCache {
    disk: Disk,
    capacity: usize,
    /// The most recently used file is last.
    files: Arc<Mutex<Vec<DiskFile>>>,
}

impl FileCache {
    pub fn new(disk: Disk, capacity: usize) -> Self {
        Self { disk, capacity, files: Arc::default() }
    }

    pub fn open_file(&self, name: FileName) -> Result<DiskFile, StorageError> {
        let mut files = self.lock_files();
        let file = match files.iter().rposition(|file| file.name == name) {
            Some(index) => files.remove(index),
            None => self.disk.open_file(name, Caching::Buffered)?,
        };
        files.push(file.clone());
        if files.len() > self.capacity {
            files.remove(0);
        }
        Ok(file)
    }

    /// Call this before the file is removed, because the last close of a removed file frees its blocks and is slow.
    pub fn close_file(&self, name: FileName) {
        self.lock_files().retain(|file| file.name != name);
    }

    pub fn file_count(&self) -> usize {
        self.lock_files().len()
    }

    fn lock_files(&self) -> MutexGuard<'_, Vec<DiskFile>> {
        self.files.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
