//! The one import of a contract.
#![allow(unsafe_code)]

use kenvat_abi::{Handle, OverloadCause, Status, Syscall};

use crate::cleanup::try_defer_slot;
use crate::{Error, Result};

#[cfg(target_arch = "wasm32")]
#[link(wasm_import_module = "kenvat_v1")]
unsafe extern "C" {
    fn syscall(operation: u32, arguments: *const u64) -> i64;
}

/// Lets contracts compile for the host, where editors and unit tests use them.
#[cfg(not(target_arch = "wasm32"))]
unsafe fn syscall(operation: u32, _arguments: *const u64) -> i64 {
    panic!("syscall {operation} is available only inside a vat")
}

/// Returns the argument word for the start of `slice`.
#[inline(always)]
pub fn get_address<T>(slice: &[T]) -> u64 {
    slice.as_ptr().expose_provenance() as u64
}

/// Performs an operation that writes no guest memory.
#[inline(always)]
pub fn invoke_syscall(operation: Syscall, arguments: &[u64]) -> i64 {
    assert!(!matches!(
        operation,
        Syscall::ReadInput | Syscall::ResolveOwn | Syscall::GetRandom | Syscall::ReadRecords | Syscall::GetObjectId
    ));
    // SAFETY: the remaining operations only read, and the kernel fails the turn on an address out of bounds.
    unsafe { syscall(operation as u32, arguments.as_ptr()) }
}

/// # Safety
///
/// `buffer` must be valid for writes of the length that the turn was started with.
#[inline(always)]
pub unsafe fn read_input(buffer: *mut u8) {
    // SAFETY: the caller provides the space that the kernel writes.
    unsafe { syscall(Syscall::ReadInput as u32, &(buffer.expose_provenance() as u64)) };
}

pub fn resolve_own(handle: Handle, method: &str) -> Result<u64> {
    let mut object_id = 0_u64;
    let output = (&raw mut object_id).expose_provenance() as u64;
    let arguments = [handle.kind, handle.value, get_address(method.as_bytes()), method.len() as u64, output];
    // SAFETY: the kernel writes one `u64` to `output`.
    check_result(unsafe { syscall(Syscall::ResolveOwn as u32, arguments.as_ptr()) }, method)?;
    Ok(object_id)
}

pub fn get_random(output: &mut [u8]) -> i64 {
    let arguments = [output.as_mut_ptr().expose_provenance() as u64, output.len() as u64];
    // SAFETY: the kernel writes within `output`.
    unsafe { syscall(Syscall::GetRandom as u32, arguments.as_ptr()) }
}

/// Converts the result of a syscall. An error names `action`.
#[inline(always)]
pub fn check_result(result: i64, action: &str) -> Result<u64> {
    if result >= 0 { Ok(result as u64) } else { Err(create_refusal(result, action)) }
}

#[cold]
#[inline(never)]
fn create_refusal(result: i64, action: &str) -> Error {
    let status = Status::from_code(result.unsigned_abs() as u32).unwrap_or(Status::Application);
    if status == Status::Overloaded
        && let Some(cause) = OverloadCause::from_code(invoke_syscall(Syscall::GetOverloadCause, &[]) as u32)
    {
        return Error::from_format(status, format_args!("`{action}` was refused: {cause}; retry later"));
    }
    let cause = match status {
        Status::QuotaExceeded => "the account has reached a quota",
        Status::InvalidReference => "a reference is not valid for it",
        Status::Forbidden => "the reference or the turn does not permit it",
        Status::LimitExceeded => "a size or count exceeds its limit",
        _ => "an argument is invalid",
    };
    Error::from_format(status, format_args!("`{action}` was refused: {cause}"))
}

/// Frees the c-list slot of `handle`, if it has one.
#[inline(always)]
pub fn drop_handle(handle: Handle) {
    #[inline(never)]
    fn drop_slot(slot: u64) {
        if try_defer_slot(slot) {
            return;
        }
        // A right to reply that was sent in a payload has already left its slot, so the result is ignored.
        invoke_syscall(Syscall::Drop, &[Handle::SLOT, slot]);
    }
    if handle.kind == Handle::SLOT {
        drop_slot(handle.value);
    }
}
