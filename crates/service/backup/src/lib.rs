//! Copies a running cluster, as of one point in time, to a directory or an S3-compatible store, and restores it into a
//! new cluster. A [`Salvage`] makes such a backup from the data directories of a stopped one, and an [`archive`] follows
//! a cluster continuously. `docs/internals/backup.md` describes the protocol and the format.
//!
//! The cluster is reached through a [`Transport`], so the simulator runs the same code as the command line.

pub mod archive;
mod counters;
mod create;
mod directory;
mod directory_writer;
mod encryption;
mod manifest;
mod parts;
mod progress;
mod response_check;
mod restore;
mod retry;
mod salvage;
mod shard_writer;
mod snapshots;
mod store;
mod transport;
mod window;

pub use create::{BackupOptions, create_backup};
pub use encryption::{EncryptionKey, KEY_FILE_VARIABLE};
pub use kenvat_protocol::backup::TokenPolicy;
pub use manifest::{AcceptedLoss, Manifest, Summary};
pub use progress::Progress;
pub use restore::{check_restore_target, read_restore_settings, restore_backup, verify_backup};
pub use salvage::{NodeCopy, NodeDirectory, Salvage, SalvageOptions, SalvageReport, ShardLoss, collect_node};
pub use store::BackupStore;
pub use transport::Transport;

/// The number of shards that are copied at once. Each holds up to five parts in memory.
const MAX_CONCURRENT_SHARD_COUNT: usize = 16;
