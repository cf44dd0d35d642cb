//! The Rust client for kenvat clusters.
//!
//! A [`Client`] holds the connections, a [`Session`] numbers its calls so that each runs exactly once, and a
//! [`Reference`] names an object that a session may call. [`sans_io`] has the same logic without sockets or clocks.

pub mod audit;
mod driver;
mod error;
pub mod events;
pub mod json;
pub mod load;
pub mod names;
pub mod objects;
pub mod offers;
mod operator;
mod private_file;
mod profile;
mod retry;
pub mod sans_io;
pub mod settlements;
mod tls;
mod typed;
pub mod usage;

pub use driver::{Arguments, CallAnswer, Client, ClientOptions, PendingReply, Reference, Reply, SavedSession, Session};
pub use error::ClientError;
pub use kenvat_interface as interface;
pub use kenvat_protocol::{self as protocol, OverloadCause, Status, Token};
pub use operator::Operator;
pub use private_file::write_private_file;
pub use profile::{Profile, ProfileError};
pub use retry::retry_while_overloaded;
pub use tls::build_tls_provider;
pub use typed::OwnObject;

/// Compiles the examples of the manual.
#[cfg(doctest)]
#[doc = include_str!("../../../../docs/rust-client.md")]
struct ManualExamples;
