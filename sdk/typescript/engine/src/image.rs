//! Initializes the memory that every vat starts with. `../tools/snapshot.ts` calls these exports, and then removes them.

use alloc::format;
use alloc::vec::Vec;
use core::ptr;

use crate::quickjs::*;
use crate::value::{CONTEXT, RUNTIME, Value, call_quickjs, intern_name};
use crate::{allocator, host, kernel, script, tasks};

/// A script with fewer names than this does not make its vat store a larger table of atoms.
const RESERVED_ATOM_COUNT: usize = 600;
const SHAPE_HASH_BITS: i32 = 9;
/// The part of the stack in which JavaScript gets a `RangeError`, so that the engine can still report it.
const STACK_RESERVE_BYTES: usize = 6 << 10;

/// Returns a buffer for the runtime's source and a zero.
#[unsafe(no_mangle)]
extern "C" fn allocate_source(length: usize) -> *mut u8 {
    alloc::vec![0; length + 1].leak().as_mut_ptr()
}

/// Returns the end of the image.
///
/// # Safety
///
/// `source` must be the result of `allocate_source(length)`.
#[unsafe(no_mangle)]
unsafe extern "C" fn build_image(source: *mut u8, length: usize) -> usize {
    let intrinsics = [
        JS_AddIntrinsicBaseObjects,
        JS_AddIntrinsicDate,
        JS_AddIntrinsicEval,
        JS_AddIntrinsicRegExp,
        JS_AddIntrinsicJSON,
        JS_AddIntrinsicProxy,
        JS_AddIntrinsicMapSet,
        JS_AddIntrinsicTypedArrays,
        JS_AddIntrinsicPromise,
        JS_AddIntrinsicWeakRef,
    ];
    // SAFETY: the allocator's functions are static, and `source` is a leaked vector of that length.
    let source = unsafe {
        RUNTIME.set(JS_NewRuntime2(&allocator::QUICKJS_ALLOCATOR, ptr::null_mut()));
        CONTEXT.set(JS_NewContextRaw(RUNTIME.get()));
        Vec::from_raw_parts(source, length + 1, length + 1)
    };
    intrinsics.into_iter().for_each(|add_intrinsic| assert!(call_quickjs!(add_intrinsic) == 0));
    tasks::THEN_ATOM.set(intern_name(b"then"));
    host::install_natives();
    if script::evaluate_source(source, c"kenvat.js").is_err() {
        let text = Value::take_exception().to_text().ok().expect("the error has a text");
        kernel::abort_turn(str::from_utf8(text.bytes()).unwrap_or_default());
    }
    let atoms =
        Vec::from_iter((0..RESERVED_ATOM_COUNT).map(|index| intern_name(format!("reserved {index}").as_bytes())));
    atoms.into_iter().rev().for_each(|atom| call_quickjs!(JS_FreeAtom, atom));
    // SAFETY: the runtime exists.
    unsafe { JS_SealImage(RUNTIME.get(), SHAPE_HASH_BITS, STACK_RESERVE_BYTES) };
    allocator::abandon_gaps();
    allocator::get_used_bytes()
}
