//! The HTTP side of a node, through curl.

mod api;
mod listener;
mod monitoring;
mod sessions;
