//! Drives [`crate::sans_io::Endpoint`] with tokio and rustls.

mod client;
mod connection;
mod reference;
mod session;
mod shared;

pub use client::{Client, ClientOptions};
pub use reference::{Arguments, PendingReply, Reference, Reply};
pub use session::{CallAnswer, SavedSession, Session};
