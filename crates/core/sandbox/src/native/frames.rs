//! Ensures that compiled code reaches the counted stack limit before the native one (journal/engine-tiers.md).
//!
//! The optimizer may keep any number of values in a frame, so a function's locals and operands do not bound its size.

use super::CompileError;
use crate::instrument::{MAX_BASE_DEPTH_BYTES, ParsedModule};
use crate::limits::MAX_CALL_STACK_BYTES;

/// The native frame of a function that calls others may be this many times its counted size. Rust contracts reach 3.
const MAX_FRAME_RATIO: u32 = 6;
/// Bounds the innermost frame, which has not been charged.
const MAX_FRAME_BYTES: u32 = 120 << 10;
/// For the helper functions and Wasmtime's trampolines.
const RESERVED_BYTES: u32 = 8 << 10;
pub const MAX_NATIVE_STACK_BYTES: u32 =
    MAX_FRAME_RATIO * (MAX_CALL_STACK_BYTES + MAX_BASE_DEPTH_BYTES) + MAX_FRAME_BYTES + RESERVED_BYTES;

/// Refuses `compiled`, the native code of `module`, if its frames could exceed [`MAX_NATIVE_STACK_BYTES`].
pub fn check_frame_sizes(module: &ParsedModule<'_>, compiled: &wasmtime::Module) -> Result<(), CompileError> {
    let helper_count = compiled.functions().len() - module.functions.len();
    for (function, location) in module.functions.iter().zip(compiled.functions().skip(helper_count)) {
        let caller_limit_bytes = MAX_FRAME_BYTES.min(MAX_FRAME_RATIO * function.get_frame_bytes());
        let limit_bytes = if function.has_calls() { caller_limit_bytes } else { MAX_FRAME_BYTES };
        let size_bytes = read_frame_bytes(&compiled.text()[location.offset..][..location.len]);
        if let Some(size_bytes) = size_bytes.filter(|&size_bytes| size_bytes > limit_bytes) {
            return Err(CompileError::FrameTooLarge { size_bytes, limit_bytes });
        }
    }
    Ok(())
}

/// Returns the size that the stack check in Cranelift's prologue adds to the stack limit. Wasmtime reports it nowhere
/// else. A function without a frame has no check, and only the x86-64 prologue is recognized.
fn read_frame_bytes(code: &[u8]) -> Option<u32> {
    // push rbp; mov rbp, rsp; mov r10, [vmctx + _]; mov r10, [r10 + _]
    let [0x55, 0x48, 0x89, 0xe5, 0x4c, 0x8b, _, _, 0x4d, 0x8b, 0x52, _, check @ ..] = code else { return None };
    // From 32 KiB on, `cmp r10, rsp; ja` precedes `add r10, size`.
    let ([0x4c, 0x3b, 0xd4, 0x0f, 0x87, _, _, _, _, addition @ ..] | addition) = check;
    match addition {
        [0x49, 0x83, 0xc2, size, ..] => Some((*size).into()),
        [0x49, 0x81, 0xc2, size @ ..] => size.first_chunk().copied().map(u32::from_le_bytes),
        _ => None,
    }
}
