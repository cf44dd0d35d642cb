//! Copies a running cluster, as of one point in time, to a directory or an S3-compatible store, and restores it into a
//! new cluster. `docs/backup.md` describes the protocol and the format.
//!
//! The cluster is reached through a [`Transport`], so the simulator runs the same code as the command line.

mod channel_check;
mod create;
mod directory;
mod directory_writer;
mod manifest;
mod progress;
mod restore;
mod retry;
mod snapshots;
mod store;
mod transport;

pub use create::{BackupOptions, create_backup};
pub use manifest::{Manifest, Summary};
pub use progress::Progress;
pub use restore::{check_restore_target, restore_backup, verify_backup};
pub use store::BackupStore;
pub use transport::Transport;

/// The number of shards that are copied at once. Each holds one part in memory.
const MAX_CONCURRENT_SHARD_COUNT: usize = 16;
