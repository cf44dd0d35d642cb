//! The HTTP side of a node, through curl.

mod answers;
pub mod api;
mod ledgers;
mod listener;
mod monitoring;
mod sessions;

pub use api::Api;
