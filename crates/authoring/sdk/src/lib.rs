//! The API for writing kenvat contracts. Depend on it under the name `kenvat`.
//!
//! A contract's heap is saved after every turn, so it contains no persistence code.
//!
//! ```
//! # extern crate kenvat_sdk as kenvat;
//! #[derive(Default)]
//! struct Counter {
//!     count: u64,
//! }
//!
//! #[kenvat::object]
//! impl Counter {
//!     /// Adds `amount` and returns the new count.
//!     pub fn add(&mut self, amount: u64) -> u64 {
//!         self.count += amount;
//!         self.count
//!     }
//! }
//!
//! kenvat::export_contract!(Counter: Default);
//! # fn main() {}
//! ```
#![no_std]

extern crate alloc;
extern crate self as kenvat;
#[cfg(any(feature = "std", not(target_arch = "wasm32")))]
extern crate std;

mod agent;
#[cfg(any(target_arch = "wasm32", test))]
mod allocator;
mod call_id;
mod cleanup;
mod context;
mod contract;
mod executor;
mod forwarder;
mod groups;
mod id_epoch;
mod id_map;
mod input;
mod local;
mod log;
mod object;
mod promise;
mod reference;
mod reply;
mod request;
pub mod rights;
mod sale;
mod stall;
mod syscall;
mod task;
mod timer;
mod upgrade;
mod waiter;

pub use context::{fill_random, get_own_vat, get_sender_vat, get_target_object, get_time_us, is_sent_by};
pub use contract::Contract;
pub use executor::{spawn, spawn_isolated};
pub use forwarder::Forwarder;
pub use id_epoch::FacetResult;
pub use id_map::IdMap;
pub use kenvat_interface::{
    ByteString, ConstText, Data, Decode, DecodeOwned, Decoder, Encode, EncodeAs, Encoded, Encoder, Error, List,
    NoArguments, OverloadCause, Page, Result, Role, Schema, Status, ensure, format_error, refuse_option,
};
pub use kenvat_sdk_macros::{facet, interface, object};
pub use log::{LogLevel, write_log};
pub use object::{Call, Exported, Object, Shared, retire_object};
pub use promise::{CallSet, Promise, Response};
pub use reference::{Attestation, Reference};
pub use reply::Reply;
pub use request::Request;
pub use timer::{cancel_timer, set_timer, sleep, sleep_until, with_timeout};
pub use upgrade::{StateReader, StateWriter, Upgrade};

/// What the macros expand to.
#[doc(hidden)]
pub mod __private {
    pub use alloc::vec::Vec;

    pub use crate::contract::{Root, convert_method_error, run_turn};
    pub use crate::executor::spawn_method;
    pub use crate::id_epoch::has_only_exported_objects;
    pub use crate::object::{answer_call, run_method};
    pub use crate::reply::{fail_async_call, fail_call};
    pub use crate::upgrade::{refuse_upgrade, run_upgrade_turn};
}
