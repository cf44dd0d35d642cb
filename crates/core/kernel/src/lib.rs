//! One shard of a cluster, as a sans-IO state machine. It routes messages between the shard's vats, native services,
//! sessions and built-in objects, and its channels to other shards.
//!
//! A [`Shard`] exists on the leader only. It runs ahead of the disk, hands its changes out as write batches, and holds
//! back all output until the batch that the output reveals has committed.
//!
//! Each of these modules imports only the ones after it: `shard`, `migrations`, `ledger_dispatcher`, `flow_receiver`,
//! `built_in`, `sessions`, `services`, `router`.

mod built_in;
mod delivery_queue;
mod flow_receiver;
mod home_record;
mod input_queue;
mod ledger_dispatcher;
#[cfg(test)]
mod limits_page;
mod metered_state;
mod migrations;
pub mod restore;
mod router;
mod runtime;
mod services;
mod sessions;
mod shard;
mod token_stamps;
mod work_budget;

pub use kenvat_shard_state::{DiskUse, MIN_SHARD_RESERVE_BYTES, Quotas, StorageAllowance};
pub use kenvat_vats::{self as vats, JobLane, JobQueues};
pub use runtime::{Context, KernelOptions, Runtime, WorkClocks};
pub use shard::{KernelInput, Output, Shard};
