//! The messages between the partitions of one ledger, as `contracts/ledger/src/partitions` sends them.
//!
//! Each action is one turn, and the channel between two partitions delivers once and in order.

pub mod audit;
pub mod transfers;
