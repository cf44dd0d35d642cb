//! The special cases for ledgers that are Wasm vats.

pub mod conversion;
pub mod ledger_messages;
pub mod orphaned_payouts;
