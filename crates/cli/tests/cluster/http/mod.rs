//! The HTTP side of a node, through curl.

pub mod api;
mod ledgers;
mod listener;
mod monitoring;
mod sessions;
