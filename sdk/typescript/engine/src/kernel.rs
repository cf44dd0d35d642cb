//! The turn's input, and syscalls.

use alloc::vec::Vec;
use core::cell::Cell;
use core::mem::MaybeUninit;
use core::{ptr, slice};

use kenvat_abi::{Handle, InputHeader, Status, Syscall};

use crate::VatLocal;

/// An input up to this size stays on the stack, which is not saved.
const INLINE_INPUT_WORDS: usize = 128;

#[link(wasm_import_module = "kenvat_v1")]
unsafe extern "C" {
    fn syscall(operation: u32, arguments: *const u64) -> i64;
}

pub struct Input<'a> {
    pub header: &'a InputHeader,
    /// The right to reply while the called method runs, until that returns, awaits or forwards it.
    pub forwardable_reply: Cell<Option<Handle>>,
    /// A handle is cleared when it is taken. The others are dropped after the turn.
    pub handles: &'a [Cell<Handle>],
    pub method: &'a [u8],
    pub payload: &'a [u8],
}

/// Null between turns.
static INPUT: VatLocal<Cell<*const Input<'static>>> = VatLocal(Cell::new(ptr::null()));

/// The kernel checks all addresses. An operation that writes must be given a buffer that nothing else is reading.
pub fn invoke_operation(operation: u32, arguments: &[u64]) -> i64 {
    // SAFETY: the kernel writes only to the buffers that the arguments name.
    unsafe { syscall(operation, arguments.as_ptr()) }
}

pub fn invoke_syscall(operation: Syscall, arguments: &[u64]) -> i64 {
    invoke_operation(operation as u32, arguments)
}

/// Returns the two argument words of `items`.
pub fn get_slice_words<T>(items: &[T]) -> [u64; 2] {
    [items.as_ptr().expose_provenance() as u64, items.len() as u64]
}

pub fn abort_turn(text: &str) -> ! {
    invoke_syscall(Syscall::Abort, &get_slice_words(text.as_bytes()));
    core::arch::wasm32::unreachable()
}

/// Undoes the turn of a call, and answers it with an error.
pub fn reject_call(status: Status, text: &str) -> ! {
    let [address, length] = get_slice_words(text.as_bytes());
    invoke_syscall(Syscall::Reject, &[status as u64, address, length]);
    abort_turn(text)
}

pub fn send_reply(reply: Handle, status: Status, payload: &[u8], handles: &[Handle]) -> i64 {
    let ([address, length], [table_address, count]) = (get_slice_words(payload), get_slice_words(handles));
    invoke_syscall(Syscall::Reply, &[reply.kind, reply.value, status as u64, address, length, table_address, count])
}

pub fn drop_handle(handle: Handle) {
    if handle.kind == Handle::SLOT {
        invoke_syscall(Syscall::Drop, &[handle.kind, handle.value]);
    }
}

/// Returns `None` while the image is built. The result must not outlast the turn.
pub fn find_input() -> Option<&'static Input<'static>> {
    // SAFETY: `run_with_input` clears the pointer before its input ends.
    unsafe { INPUT.get().as_ref() }
}

pub fn get_input() -> &'static Input<'static> {
    find_input().expect("a turn is running")
}

pub fn run_with_input(input_length: usize, handle_input: impl FnOnce(&Input<'_>)) {
    let mut inline_words = [MaybeUninit::<u64>::uninit(); INLINE_INPUT_WORDS];
    let word_count = input_length.div_ceil(8);
    let mut heap_words = Vec::<u64>::with_capacity(if word_count > INLINE_INPUT_WORDS { word_count } else { 0 });
    let words =
        if word_count > INLINE_INPUT_WORDS { heap_words.as_mut_ptr() } else { inline_words.as_mut_ptr().cast() };
    invoke_syscall(Syscall::ReadInput, &[words.expose_provenance() as u64]);
    // SAFETY: the kernel has written the header, and then the parts whose lengths that gives.
    let input = unsafe {
        let header = &*words.cast::<InputHeader>();
        let handles = words.cast::<InputHeader>().add(1).cast::<Cell<Handle>>();
        let method = handles.add(header.handle_count as usize).cast::<u8>();
        Input {
            header,
            forwardable_reply: Cell::new(None),
            handles: slice::from_raw_parts(handles, header.handle_count as usize),
            method: slice::from_raw_parts(method, header.method_length as usize),
            payload: slice::from_raw_parts(method.add(header.method_length as usize), header.payload_length as usize),
        }
    };
    INPUT.set(ptr::from_ref(&input).cast());
    handle_input(&input);
    input.handles.iter().for_each(|handle| drop_handle(handle.get()));
    INPUT.set(ptr::null());
}

/// The clock of QuickJS's C library.
#[unsafe(no_mangle)]
extern "C" fn __rquickjs_host_now_us() -> f64 {
    find_input().map_or(0.0, |input| input.header.time_us as f64)
}
