//! Why a disk operation failed.

use std::io;

use rustix::io::Errno;

/// An error that storage returns is fatal: the process stops, and recovers from its disk on the next start.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error(
        "file {file} has format version {version}, but this build reads versions {} to {}; run the release that wrote it",
        crate::OLDEST_FORMAT_VERSION,
        crate::FORMAT_VERSION
    )]
    UnsupportedVersion { file: String, version: u16 },

    #[error("sync of {file} failed, so its recent writes may be lost; check the disk and restart the node: {error}")]
    SyncFailed { file: String, error: io::Error },

    #[error("disk is full while writing {file}; free space in the data directory")]
    DiskFull { file: String },

    #[error("{file} is damaged: {reason}")]
    Damaged { file: String, reason: String },

    #[error("I/O on {file} failed: {error}")]
    Io { file: String, error: io::Error },
}

impl StorageError {
    pub(crate) fn from_damage(file: impl ToString, reason: impl ToString) -> Self {
        Self::Damaged { file: file.to_string(), reason: reason.to_string() }
    }

    /// Only lost data is damage. An exhausted descriptor limit or a wrong permission must not discard a replica.
    pub(crate) fn from_read(file: impl ToString, error: io::Error) -> Self {
        let is_damage = matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof)
            || Errno::from_io_error(&error) == Some(Errno::IO)
            || is_metadata_damaged(&error);
        if is_damage { Self::from_damage(file, error) } else { Self::Io { file: file.to_string(), error } }
    }

    pub(crate) fn from_write(file: impl ToString, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { file: file.to_string() },
            _ => Self::Io { file: file.to_string(), error },
        }
    }
}

/// Returns whether `error` is how ext4 and XFS report a damaged inode or extent.
pub(crate) fn is_metadata_damaged(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::UCLEAN | Errno::BADMSG))
}
