//! The HTTP side of a node, through curl.

mod api;
mod monitoring;
mod sessions;
