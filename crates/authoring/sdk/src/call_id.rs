//! The ids of calls and timers, as the kernel sees them. Their low bits say where the result goes.

use kenvat_abi::Handle;

pub enum Route {
    /// To the future that reserved this id.
    Waiter(u64),
    /// To [`crate::Contract::handle_reply`] or [`crate::Contract::handle_timer`].
    Explicit(u64),
    /// To [`crate::Contract::handle_relayed_reply`], with this right to reply.
    Relay(Handle),
}

#[inline(always)]
pub fn encode_waiter_id(id: u64) -> u64 {
    id << 2
}

#[inline(always)]
pub const fn encode_explicit_id(id: u64) -> u64 {
    assert!(id < 1 << 62, "an explicit call or timer id must be below 2^62");
    id << 2 | 2
}

/// A slot has 63 bits and is never zero.
#[inline(always)]
pub fn encode_relay_id(reply: Handle) -> u64 {
    assert!(reply.kind <= Handle::SLOT, "only a right to reply in a slot can be relayed");
    reply.value << 1 | 1
}

#[inline(always)]
pub fn decode_id(kernel_id: u64) -> Route {
    match kernel_id {
        1 => Route::Relay(Handle::NONE),
        _ if kernel_id & 1 != 0 => Route::Relay(Handle { kind: Handle::SLOT, value: kernel_id >> 1 }),
        _ if kernel_id & 2 != 0 => Route::Explicit(kernel_id >> 2),
        _ => Route::Waiter(kernel_id >> 2),
    }
}
