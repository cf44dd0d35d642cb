//! Runs contracts inside `cargo test`, on the real kernel and sandbox, with virtual time and injected crashes.
//!
//! Start with [`Harness`]. `docs/testing-contracts.md` has examples.

mod cluster;
mod failures;
mod harness;
mod network;
mod options;
mod session;
mod shard_host;

pub use cluster::Cluster;
pub use harness::{DrainOptions, Harness, PendingCall, SpawnOptions, SpawnedVat, create_own_handle};
pub use kenvat_interface::{self as interface, Error, Handle, NoArguments, Result, Status};
pub use kenvat_kernel::StorageAllowance;
pub use kenvat_protocol::{ShardId, VatId};
pub use options::{Faults, HarnessOptions, Timing};
pub use session::{Payload, ReceivedMessage};

#[cfg(doctest)]
#[doc = include_str!("../../../../docs/testing-contracts.md")]
struct ManualExamples;
