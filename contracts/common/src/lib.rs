//! What the ledger and the escrow share.
#![no_std]

extern crate alloc;

mod budget;
mod id_table;
pub mod protocol;

pub use budget::{Budget, weigh_amount, weigh_bytes, weigh_terms};
pub use id_table::IdTable;
use kenvat::rights::limits::MAX_REASON_BYTES;
use kenvat::{Result, StateReader, ensure};

/// Shortens a third party's text to the length that a receipt or an error may carry.
pub fn truncate_reason(reason: &str) -> &str {
    reason.get(..reason.floor_char_boundary(MAX_REASON_BYTES)).unwrap_or_default()
}

/// Sets a timer on which a hold or a pending operation depends. The kernel does not refuse a system contract's timer.
#[inline]
pub fn set_required_timer(timer_id: u64, deadline_us: u64) {
    assert!(kenvat::set_timer(timer_id, deadline_us).is_ok(), "a system timer was refused");
}

/// Reads the first record of an upgrade.
pub async fn check_state_version(reader: &mut StateReader, expected_version: u64) -> Result {
    let version: u64 = reader.read_record().await?;
    ensure!(version == expected_version, "state format {version} is unknown; expected {expected_version}");
    Ok(())
}
