//! The kernel's part in swaps: it hosts the escrow, and resolves payouts that a ledger cannot apply.

pub mod escrow;
pub mod escrow_conversion;
pub mod ledger_messages;
pub mod orphaned_payouts;
