//! What the kernel tells a turn.

use crate::input::get_header;
use crate::{Result, Role, syscall};

/// Returns the time of this turn in microseconds since the Unix epoch. It never decreases.
#[inline(always)]
pub fn get_time_us() -> u64 {
    get_header().time_us
}

/// Returns the id of this vat.
#[inline(always)]
pub fn get_own_vat() -> u64 {
    get_header().own_vat
}

/// Returns the id of the object that was called. It is meaningful only before a method's first `await`.
#[inline(always)]
pub fn get_target_object() -> u64 {
    get_header().id
}

/// Returns the vat that sent this turn's message, or zero unless that vat or this one is a ledger or an escrow.
#[inline(always)]
pub fn get_sender_vat() -> u64 {
    get_header().sender_vat
}

/// Returns whether the kernel attests that a vat with `role` sent this turn's message. See [`get_sender_vat`].
#[inline(always)]
pub fn is_sent_by(role: Role) -> bool {
    Role::from_vat_id(get_sender_vat()) == Some(role)
}

/// Fills `output` with unpredictable bytes.
pub fn fill_random(output: &mut [u8]) -> Result {
    syscall::check_result(syscall::get_random(output), "fill_random").map(drop)
}
