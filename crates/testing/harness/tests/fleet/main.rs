//! Floods and bursts in a model of 200 shards: the real kernel and contracts, with a price for each message, hop and commit.
//!
//! `cargo test -p kenvat-harness --test fleet -- --nocapture` prints each scenario by second of virtual time.

mod busy_account;
mod market;
mod model;
mod outages;
mod scenarios;
