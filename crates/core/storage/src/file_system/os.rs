//! A directory of the operating system.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::{AlignedBuffer, Caching, DIRECT_ALIGNMENT_BYTES, DiskSpace, File, FileSystem};

/// A directory, on which [`Self::new`] takes an exclusive lock.
pub struct OsFileSystem {
    path: PathBuf,
    directory: fs::File,
    is_writable: bool,
}

impl OsFileSystem {
    /// Creates the directory durably if it is absent. Fails if another `OsFileSystem` uses it.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::new_unlocked(path)?.lock_directory()
    }

    /// Like [`Self::new`] for an existing directory, whose files it opens without the right to write.
    pub fn open_read_only(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let directory = fs::File::open(&path).map_err(|error| describe_error(&path, error))?;
        Self { path, directory, is_writable: false }.lock_directory()
    }

    fn lock_directory(self) -> io::Result<Self> {
        let result = self.directory.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "directory is in use by another process")
            }
            fs::TryLockError::Error(error) => error,
        });
        result.map_err(|error| describe_error(&self.path, error))?;
        Ok(self)
    }

    /// Like [`Self::new`] without the lock, which a network file system may not support.
    pub fn new_unlocked(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let result = create_directory(&path).and_then(|()| fs::File::open(&path));
        let directory = result.map_err(|error| describe_error(&path, error))?;
        Ok(Self { path, directory, is_writable: true })
    }

    fn open_with(&self, name: &str, caching: Caching, options: &mut OpenOptions) -> io::Result<Arc<dyn File>> {
        let file = options.read(true).write(self.is_writable).mode(0o600).open(self.path.join(name))?;
        let is_direct = caching == Caching::Direct && enable_direct_io(&file);
        Ok(Arc::new(OsFile { file, is_direct }))
    }
}

fn describe_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Creates `path` and its missing ancestors, and syncs each new name into its parent.
fn create_directory(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(|parent| fs::File::open(parent)?.sync_all())
}

/// Returns false if the file system has no direct I/O.
#[cfg(target_os = "linux")]
fn enable_direct_io(file: &fs::File) -> bool {
    rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn enable_direct_io(_file: &fs::File) -> bool {
    false
}

impl FileSystem for OsFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>> {
        self.open_with(name, caching, OpenOptions::new().create(true).truncate(true))
    }

    fn open_file(&self, name: &str, caching: Caching) -> io::Result<Arc<dyn File>> {
        self.open_with(name, caching, &mut OpenOptions::new())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn read_space(&self) -> io::Result<DiskSpace> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        let available_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        let used_bytes = statistics.f_blocks.saturating_sub(statistics.f_bfree).saturating_mul(statistics.f_frsize);
        Ok(DiskSpace { available_bytes, total_bytes: available_bytes.saturating_add(used_bytes) })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

struct OsFile {
    file: fs::File,
    is_direct: bool,
}

impl File for OsFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if !self.is_direct {
            return self.file.read_exact_at(buffer, offset);
        }
        let start = (offset % DIRECT_ALIGNMENT_BYTES as u64) as usize;
        let end = start + buffer.len();
        let mut aligned = AlignedBuffer::default();
        let aligned = aligned.get_slice(end.next_multiple_of(DIRECT_ALIGNMENT_BYTES));
        if self.file.read_at(aligned, offset - start as u64)? < end {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        buffer.copy_from_slice(&aligned[start..end]);
        Ok(())
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(data, offset)
    }

    fn truncate_to(&self, size_bytes: u64) -> io::Result<()> {
        self.file.set_len(size_bytes)
    }

    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    fn write_back_range(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.file);
        // SAFETY: The call takes no pointer, and `self.file` keeps `descriptor` open.
        if unsafe { libc::sync_file_range(descriptor, offset as _, length as _, flags) } == 0 {
            return Ok(());
        }
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, offset: u64, length: u64) {
        // A refused hint only makes the later read slower.
        _ = rustix::fs::fadvise(&self.file, offset, std::num::NonZeroU64::new(length), rustix::fs::Advice::WillNeed);
    }
}
