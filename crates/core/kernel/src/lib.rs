//! One shard of a cluster, as a sans-IO state machine: vats, channels, sessions and built-in objects.
//!
//! A [`Shard`] exists on the leader only. It runs ahead of the disk, hands its changes out as write batches, and holds
//! back all output until the batch that the output reveals has committed.

mod batch_limits;
mod built_in;
mod channels;
mod delivery_queue;
mod failure;
mod flow_control;
mod gate;
mod home_record;
mod input_queue;
#[cfg(test)]
mod limits_page;
mod metered_state;
mod object_ids;
mod overlay;
mod quotas;
pub mod restore;
mod router;
mod runtime;
mod services;
mod sessions;
mod shard;
mod storage_allowance;
mod value;
pub mod vats;
mod work_budget;

pub use flow_control::Flow;
use kenvat_protocol::tables;
pub use runtime::{Context, KernelOptions, Runtime};
pub use shard::{Output, Shard};
pub use storage_allowance::{MIN_SHARD_RESERVE_BYTES, StorageAllowance};
pub use vats::{JobLane, JobQueues, SystemModules};
