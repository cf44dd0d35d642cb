//! What instrumented code and the host agree on.
//!
//! An instrumented module has a second memory, the control memory. The guest's own instructions were validated against
//! one memory, so they cannot address it. It holds the turn's counters, the mutable globals and the block map, which
//! has one state byte for each 64-byte block of guest memory.

use kenvat_protocol::abi::SCRATCH_BYTES;
use kenvat_protocol::patch::{BLOCK_BYTES, PAGE_BYTES};

use crate::limits::MAX_GLOBAL_COUNT;

pub type Block = [u8; BLOCK_BYTES];

pub const SCRATCH_BLOCK_COUNT: usize = SCRATCH_BYTES as usize / BLOCK_BYTES;

pub const GUEST_MEMORY: u32 = 0;
pub const CONTROL_MEMORY: u32 = 1;

// Indexes of the 64-bit registers at the start of the control memory.
/// The remaining fuel. Negative once it is exhausted.
pub const FUEL_REGISTER: usize = 0;
/// The remaining call stack in bytes. Negative once it is exhausted.
pub const STACK_REGISTER: usize = 1;
/// The first of the mutable globals. Native code loads them on entry, and stores them on return.
pub const FIRST_GLOBAL_REGISTER: usize = 2;
/// A module with a start function gets one more global.
pub const REGISTER_COUNT: usize = FIRST_GLOBAL_REGISTER + MAX_GLOBAL_COUNT + 1;
pub const BLOCK_MAP_OFFSET: usize = (REGISTER_COUNT * 8).next_multiple_of(BLOCK_BYTES);
/// Maps every block of the 32-bit address space.
pub const CONTROL_BYTES: usize = (BLOCK_MAP_OFFSET + (1 << 32) / BLOCK_BYTES).next_multiple_of(PAGE_BYTES);

/// The block has not been written in this turn.
pub const BLOCK_CLEAN: u8 = 0;
/// The block is in the undo log, and may be written.
pub const BLOCK_SAVED: u8 = 1;
/// The block and its successor may be written, so one check covers the 64 bytes from any address in the block.
pub const BLOCK_WRITABLE: u8 = 2;

/// The function with which native code starts a turn: `(input_length: i32)`.
pub const ENTRY_EXPORT: &str = "enter";
/// The guest's stack pointer, if it has one. It tells a stack overflow from another access out of bounds.
pub const STACK_POINTER_EXPORT: &str = "stack_pointer";

/// The imports of an instrumented module, by function index. Each has the type `(i32, i32) -> i64`.
#[derive(Clone, Copy, Debug)]
pub enum HostFunction {
    /// `(operation, arguments)`.
    Syscall,
    /// `(base, addend)`: makes the block at their wrapping sum writable.
    PrepareStore,
    /// `(address, length)`: saves and charges for the range of a bulk instruction.
    PrepareRange,
    /// `(page_count, _)`: makes the pages accessible, and returns the result of `memory.grow`, zero-extended.
    GrowMemory,
}

impl HostFunction {
    pub const ALL: [Self; 4] = [Self::Syscall, Self::PrepareStore, Self::PrepareRange, Self::GrowMemory];
}
