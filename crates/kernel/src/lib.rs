//! One shard of a cluster, as a sans-IO state machine: vats, channels, sessions and built-in objects.
//!
//! A [`Shard`] exists on the leader only. It runs ahead of the disk, hands its changes out as write batches, and holds
//! back all output until the batch that the output reveals has committed.

mod overlay;
mod runtime;
mod shard;
pub mod vats;

pub use runtime::{Context, KernelOptions, Runtime, SystemModules};
pub use shard::{Output, Shard};
