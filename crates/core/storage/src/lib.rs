//! One worker's disk: a write-ahead log for all its replicas, and a log-structured page store for each.
//!
//! [`Storage`] reads synchronously, but never writes after it has opened. It hands out [`DiskJob`]s, which the caller
//! runs on other threads. `docs/internals/storage.md` describes the formats and limits.

mod disk;
mod error;
mod file_system;
mod job;
mod log;
mod options;
mod replica;
mod storage;
mod store;

pub use error::StorageError;
pub use file_system::{
    Caching, DIRECT_ALIGNMENT_BYTES, DiskImage, DiskSpace, File, FileSystem, OsFileSystem, OverlayFileSystem,
    SimulatedFileSystem,
};
pub use job::{DiskCompletion, DiskJob, DiskQueue};
pub use options::StorageOptions;
pub use storage::{ReplicaReader, ReplicaView, Storage};
pub use store::compact_batches;

/// The version of the log's format, and of the tables that the log names.
pub const FORMAT_VERSION: u16 = 4;
/// Versions 1 to 3 have the same layout. Their shard states lack the records that later releases added.
const OLDEST_FORMAT_VERSION: u16 = 1;
