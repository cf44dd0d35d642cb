//! A shard's ledger service: the purses and holds of all ledgers on that shard, and the order of their calls.

mod encoding;
pub mod ids;
pub mod journal;
pub mod messages;
pub mod settlement;
pub mod store;
