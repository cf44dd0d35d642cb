//! Runs contracts inside `cargo test`, on the real kernel and sandbox, with virtual time and injected crashes.
//!
//! ```
//! use kenvat_harness::{Handle, Harness};
//!
//! let mut harness = Harness::default();
//! let home = harness.create_account("alice");
//! harness.call::<()>(home, "set_reference", &("self", home))?;
//! harness.crash_all_shards();
//! let reference: Handle = harness.call(home, "get_reference", &("self",))?;
//! assert_eq!(harness.get_vat_id(reference), harness.get_vat_id(home));
//! # Ok::<(), kenvat_harness::Error>(())
//! ```

mod cluster;
mod harness;
mod network;
mod options;
mod session;
mod shard_host;

pub use cluster::Cluster;
pub use harness::{Harness, PendingCall, SpawnOptions, SpawnedVat, create_own_handle};
pub use kenvat_interface::{self as interface, Error, Handle, NoArguments, Result, Status};
pub use kenvat_protocol::{ShardId, VatId};
pub use options::{Faults, HarnessOptions};
pub use session::{Payload, ReceivedMessage};
