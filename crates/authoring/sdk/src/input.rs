//! The input of the current turn.
#![allow(unsafe_code)]

use alloc::boxed::Box;
use core::cell::Cell;
use core::mem::MaybeUninit;
use core::{ptr, slice};

use kenvat_abi::{Handle, InputHeader};

use crate::local::VatLocal;
use crate::syscall;

/// An input is read onto the stack, which is not checkpointed. The sandbox clears as much stack as a turn used, so
/// the usual small input gets a small buffer.
const SMALL_BUFFER_WORD_COUNT: usize = 48;
const LARGE_BUFFER_WORD_COUNT: usize = 2048;

/// Contract code runs only below [`read_input`], so this pointer is valid whenever it is read. It has the same value in
/// every turn with a small input, and therefore adds nothing to a checkpoint.
static CURRENT_INPUT: VatLocal<Cell<*mut InputHeader>> = VatLocal::new(Cell::new(ptr::null_mut()));

pub struct Input<'a> {
    pub(crate) header: &'a InputHeader,
    pub(crate) handles: &'a mut [Handle],
    pub(crate) method: &'a [u8],
    pub(crate) payload: &'a [u8],
}

/// Returns the addresses of the handles, the method name and the payload that follow `header`.
#[inline(always)]
fn locate_parts(start: *mut InputHeader, header: &InputHeader) -> (*mut Handle, *const u8, *const u8) {
    let handles = start.wrapping_add(1).cast::<Handle>();
    let method = handles.wrapping_add(header.handle_count as usize).cast::<u8>();
    (handles, method, method.wrapping_add(header.method_length as usize))
}

/// Passes the turn's input to `handle_input`, and then drops the references that it did not take.
///
/// # Safety
///
/// `input_length` must be the argument of the exported turn function, which must be the only caller.
#[inline(always)]
pub unsafe fn read_input(input_length: usize, handle_input: impl FnOnce(Input<'_>)) {
    #[inline(never)]
    fn provide_large_buffer(word_count: usize, use_buffer: impl FnOnce(&mut [MaybeUninit<u64>])) {
        match word_count {
            ..=LARGE_BUFFER_WORD_COUNT => use_buffer(&mut [const { MaybeUninit::uninit() }; LARGE_BUFFER_WORD_COUNT]),
            _ => use_buffer(&mut Box::new_uninit_slice(word_count)),
        }
    }
    // SAFETY: each buffer below holds `input_length` bytes.
    let use_buffer =
        |buffer: &mut [MaybeUninit<u64>]| unsafe { process_input(buffer.as_mut_ptr().cast(), handle_input) };
    if input_length <= SMALL_BUFFER_WORD_COUNT * size_of::<u64>() {
        use_buffer(&mut [const { MaybeUninit::uninit() }; SMALL_BUFFER_WORD_COUNT]);
    } else {
        provide_large_buffer(input_length.div_ceil(size_of::<u64>()), use_buffer);
    }
}

/// # Safety
///
/// `start` must be aligned, and valid for the length of the turn's input.
#[inline(never)]
unsafe fn process_input(start: *mut InputHeader, handle_input: impl FnOnce(Input<'_>)) {
    if CURRENT_INPUT.get() != start {
        CURRENT_INPUT.set(start);
    }
    // SAFETY: the buffer is aligned and holds `input_length` bytes. The kernel fills them with a header and the three
    // disjoint parts whose lengths that header states.
    let (header, handles, method, payload) = unsafe {
        syscall::read_input(start.cast());
        let header = &*start;
        let (handles, method, payload) = locate_parts(start, header);
        (
            header,
            slice::from_raw_parts_mut(handles, header.handle_count as usize),
            slice::from_raw_parts(method, header.method_length as usize),
            slice::from_raw_parts(payload, header.payload_length as usize),
        )
    };
    handle_input(Input { header, handles, method, payload });
    for &handle in &*handles {
        syscall::drop_handle(handle);
    }
}

#[inline(always)]
pub fn get_header() -> InputHeader {
    // SAFETY: see `CURRENT_INPUT`. Nothing writes the header during the turn.
    unsafe { CURRENT_INPUT.get().read() }
}

/// Returns whether the input was too large for the stack.
pub fn is_in_heap() -> bool {
    CURRENT_INPUT.get().addr() >= kenvat_abi::SCRATCH_BYTES as usize
}

/// Calls `function` with the payload of the current turn.
pub fn inspect_payload<T>(function: impl FnOnce(&[u8]) -> T) -> T {
    let header = get_header();
    let (_, _, payload) = locate_parts(CURRENT_INPUT.get(), &header);
    // SAFETY: see `CURRENT_INPUT`. The payload is only ever borrowed immutably.
    function(unsafe { slice::from_raw_parts(payload, header.payload_length as usize) })
}
