//! Operations that the kernel permits only to ledgers and escrows.

use kenvat_abi::{CALL_OVER_QUOTA, InputKind, SEND_ADMIT_NOW, SEND_PRE_ADMITTED, Syscall};
pub use kenvat_abi::{
    FIRST_PURSE_OBJECT, MAX_READ_RECORD_COUNT, MAX_RECORD_BYTES, MINT_FLAG, PEER_OBJECT, Quota, get_escrow_vat_id,
    get_ledger_vat_id, is_delegated_session_id, is_purse_object,
};
pub use kenvat_abi::{Handle, ROOT_OBJECT};
pub use kenvat_interface::{decode_payload, encode_payload};

use crate::call_id::{Route, decode_id, encode_explicit_id};
use crate::input::get_header;
pub use crate::stored_call::StoredCall;
pub use crate::syscall::RecordBuffer;
use crate::syscall::{check_result, get_address, get_object_id, invoke_syscall};
use crate::{Error, Reference, Reply, Request, Result, get_own_vat};

/// In the `call_id` of a ledger's call, makes the kernel deliver the whole reply, and keep it until its turn succeeds.
/// The right to send that reply must not reach a third party.
pub const REQUIRED_REPLY_FLAG: u64 = 1 << 61;
const _: () = assert!(encode_explicit_id(REQUIRED_REPLY_FLAG) & kenvat_abi::REQUIRED_REPLY_FLAG != 0);

/// Returns a right to reply whose use calls this vat's [`crate::Contract::handle_reply`] with `call_id`.
pub fn create_own_reply<T>(call_id: u64) -> Reply<T> {
    Reply::new(Handle { kind: get_own_vat() | Handle::REPLY_FLAG, value: encode_explicit_id(call_id) })
}

/// Returns the `call_id` of a right to reply that [`create_own_reply`] has made in this vat.
#[inline]
pub fn get_own_call_id<T>(reply: &Reply<T>) -> Option<u64> {
    match decode_id(reply.handle.value) {
        Route::Explicit(call_id) if reply.handle.kind == get_own_vat() | Handle::REPLY_FLAG => Some(call_id),
        _ => None,
    }
}

/// Returns the vat id and the object id of any reference, whatever it permits.
pub fn get_reference_target(reference: &Reference) -> (u64, u64) {
    let Handle { kind, value } = reference.0;
    (reference.get_vat(), if kind == Handle::SLOT { get_object_id(reference.0) } else { value })
}

/// Returns a reference to any object of any vat.
#[inline(always)]
pub fn create_direct_reference(vat_id: u64, object_id: u64) -> Reference {
    assert!(vat_id > Handle::OWN);
    Reference(Handle { kind: vat_id, value: object_id })
}

/// Returns the vat id and the object id of an unrestricted reference into another vat.
#[inline(always)]
pub fn get_direct_target(reference: &Reference) -> Option<(u64, u64)> {
    (reference.0.kind > Handle::OWN).then_some((reference.0.kind, reference.0.value))
}

pub fn is_restricted(reference: &Reference) -> bool {
    reference.0.kind == Handle::SLOT
}

/// Returns the account that caused this turn.
#[inline(always)]
pub fn get_sender_account() -> u64 {
    get_header().sender_account
}

/// Returns a random number that changes when the shard is restored or has lost data, and is 0 before that.
#[inline(always)]
pub fn get_id_epoch() -> u32 {
    get_header().id_epoch
}

/// Returns how many ids a counter skips at the start of `id_epoch`. It is at most 2^41.
pub fn count_skipped_ids(id_epoch: u32) -> u64 {
    (1 << 32) + (u64::from(id_epoch) << 8)
}

/// Calls `function`, whose messages are admitted and charged as those of `account` instead of this turn's account.
pub fn run_as_account(account: u64, function: impl FnOnce()) {
    invoke_syscall(Syscall::SetAccount, &[account]);
    function();
    invoke_syscall(Syscall::SetAccount, &[get_sender_account()]);
}

#[inline]
pub fn get_quota(account: u64, quota: Quota) -> u64 {
    invoke_syscall(Syscall::GetQuota, &[account, quota as u64]).max(0) as u64
}

/// Returns a time in microseconds that never advances faster than real time, whatever steps the clocks make. Only
/// differences have a meaning.
#[inline]
pub fn get_steady_time_us() -> u64 {
    invoke_syscall(Syscall::GetSteadyTime, &[]).max(0) as u64
}

/// Returns the deadline of a timer that fires at `steady_time_us`, or earlier if the clocks step forward.
pub fn estimate_deadline_us(steady_time_us: u64) -> u64 {
    crate::get_time_us().saturating_add(steady_time_us.saturating_sub(get_steady_time_us()))
}

/// Returns whether this turn repeats a call that would have grown the heap beyond its account's quota. Such a turn may
/// grow the heap a little, and must call [`reject_turn`] instead of keeping anything new.
#[inline(always)]
pub fn is_over_quota() -> bool {
    let header = get_header();
    header.status == CALL_OVER_QUOTA && header.kind == InputKind::Call as u32
}

/// Undoes the turn, and answers its call with `error`. It returns only if the kernel guarantees that call.
pub fn reject_turn(error: &Error) {
    let text = error.message().as_bytes();
    invoke_syscall(Syscall::Reject, &[error.status() as u64, get_address(text), text.len() as u64]);
}

/// Charges `account` for the space of `record_count` records outside the heap.
pub fn reserve_records(account: u64, record_count: u64) -> Result {
    check_result(invoke_syscall(Syscall::ReserveRecords, &[account, record_count]), "reserve_records").map(drop)
}

/// Replaces a reserved record, or deletes it if `value` is empty. A [`RecordBuffer`] sees that from the next turn on.
pub fn write_record(index: u64, value: &[u8]) -> Result {
    let arguments = [index, get_address(value), value.len() as u64];
    check_result(invoke_syscall(Syscall::WriteRecord, &arguments), "write_record").map(drop)
}

impl<A, T> Request<'_, A, T> {
    /// Exempts the message from overload and quotas.
    #[inline(always)]
    pub fn skip_admission(mut self) -> Self {
        self.flags = SEND_PRE_ADMITTED;
        self
    }

    /// Lets the send be refused, but exempts the message from overload and quotas once it is sent.
    #[inline(always)]
    pub fn admit_once(mut self) -> Self {
        self.flags = SEND_ADMIT_NOW;
        self
    }
}
