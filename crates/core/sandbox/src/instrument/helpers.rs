//! The functions that instrumentation adds to a module, and the resulting function index space.

use kenvat_protocol::abi::SCRATCH_BYTES;
use kenvat_protocol::patch::BLOCK_BYTES;
use wasm_encoder::{BlockType, ValType};

use super::code_writer::{CodeWriter, get_register_argument};
use super::decode::NumberType;
use super::parse::ParsedModule;
use crate::fuel::MAX_UNMETERED_BULK_BYTES;
use crate::layout::{BLOCK_CLEAN, BLOCK_WRITABLE, GUEST_MEMORY, HostFunction};
use crate::undo_log::SCRATCH_CHUNK_BLOCKS;

/// In the function index space, helpers follow the host functions and precede the guest's functions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Helper {
    /// Calls the turn function with the vat's globals.
    Enter,
    MemoryCopy,
    MemoryFill,
    MemoryGrow,
}

/// Translates a function index of the original module.
pub fn map_function_index(module: &ParsedModule<'_>, function_index: u32) -> u32 {
    match module.get_defined_index(function_index) {
        Some(index) => (HostFunction::ALL.len() + Helper::ALL.len() + index) as u32,
        None => HostFunction::Syscall as u32,
    }
}

impl Helper {
    pub const ALL: [Self; 4] = [Self::Enter, Self::MemoryCopy, Self::MemoryFill, Self::MemoryGrow];

    pub fn function_index(self) -> u32 {
        HostFunction::ALL.len() as u32 + self as u32
    }

    /// Returns the parameter and result types.
    pub fn get_signature(self) -> (&'static [ValType], &'static [ValType]) {
        match self {
            Self::Enter => (&[ValType::I32], &[]),
            Self::MemoryCopy | Self::MemoryFill => (&[ValType::I32; 3], &[]),
            Self::MemoryGrow => (&[ValType::I32], &[ValType::I32]),
        }
    }

    pub fn build_body(self, module: &ParsedModule<'_>) -> CodeWriter {
        let local_group_count = 0;
        let mut writer = CodeWriter { bytes: vec![local_group_count], ..CodeWriter::default() };
        match self {
            Self::Enter => write_entry(&mut writer, module),
            Self::MemoryCopy => _ = write_bulk_barrier(&mut writer).sink().memory_copy(GUEST_MEMORY, GUEST_MEMORY),
            Self::MemoryFill => _ = write_bulk_barrier(&mut writer).sink().memory_fill(GUEST_MEMORY),
            Self::MemoryGrow => write_growth(&mut writer),
        }
        writer.sink().end();
        writer
    }
}

fn write_entry(writer: &mut CodeWriter, module: &ParsedModule<'_>) {
    let globals = (0..).zip(&module.globals);
    let registers = globals.filter_map(|global| Some((global, get_register_argument(global.1.register?))));
    let mut sink = writer.sink();
    for ((global_index, global), register) in registers.clone() {
        sink.i32_const(0);
        match global.number_type {
            NumberType::I32 => sink.i32_load(register),
            NumberType::I64 => sink.i64_load(register),
            NumberType::F32 => sink.f32_load(register),
            NumberType::F64 => sink.f64_load(register),
        };
        sink.global_set(global_index);
    }
    if let Some(start) = module.start_function {
        sink.global_get(start.flag_global).i32_eqz().if_(BlockType::Empty).i32_const(1).global_set(start.flag_global);
        sink.call(map_function_index(module, start.function_index)).end();
    }
    sink.local_get(0).call(map_function_index(module, module.turn_function));
    for ((global_index, global), register) in registers {
        sink.i32_const(0).global_get(global_index);
        match global.number_type {
            NumberType::I32 => sink.i64_extend_i32_u(),
            NumberType::I64 => &mut sink,
            NumberType::F32 => sink.i32_reinterpret_f32().i64_extend_i32_u(),
            NumberType::F64 => sink.i64_reinterpret_f64(),
        };
        sink.i64_store(register);
    }
}

/// Returns whether a bulk write needs no call of the host: it starts in a writable block, and either fits that block's
/// window, or is shorter than a scratch chunk and ends in an open one.
#[inline(always)]
pub fn is_range_writable(block_states: &[u8], destination: u32, length: u32) -> bool {
    let (get_state, end) = (|address| block_states[address as usize / BLOCK_BYTES], destination.wrapping_add(length));
    get_state(destination) == BLOCK_WRITABLE
        && (length <= BLOCK_BYTES as u32
            || length <= MAX_UNMETERED_BULK_BYTES && end < SCRATCH_BYTES && get_state(end) != BLOCK_CLEAN)
}

/// Calls the host unless [`is_range_writable`], and pushes the three parameters.
fn write_bulk_barrier(writer: &mut CodeWriter) -> &mut CodeWriter {
    const { assert!(MAX_UNMETERED_BULK_BYTES as usize <= SCRATCH_CHUNK_BLOCKS * BLOCK_BYTES) };
    let (destination, source, length) = (0, 1, 2);
    let (call_host, skip_host) = (0, 1);
    writer.sink().block(BlockType::Empty).block(BlockType::Empty).local_get(destination);
    writer.write_block_state_load();
    let mut sink = writer.sink();
    sink.i32_const(BLOCK_WRITABLE.into()).i32_ne().br_if(call_host);
    sink.local_get(length).i32_const(BLOCK_BYTES as i32).i32_le_u().br_if(skip_host);
    sink.local_get(length).i32_const(MAX_UNMETERED_BULK_BYTES as i32).i32_gt_u().br_if(call_host);
    sink.local_get(destination).local_get(length).i32_add().i32_const(SCRATCH_BYTES as i32).i32_ge_u().br_if(call_host);
    sink.local_get(destination).local_get(length).i32_add();
    writer.write_block_state_load();
    let mut sink = writer.sink();
    sink.i32_const(BLOCK_CLEAN.into()).i32_ne().br_if(skip_host).end();
    sink.local_get(destination).local_get(length).call(HostFunction::PrepareRange as u32).drop().end();
    sink.local_get(destination).local_get(source).local_get(length);
    writer
}

/// Asks the host to grow the heap, and if it has, lets the engine follow.
fn write_growth(writer: &mut CodeWriter) {
    let mut sink = writer.sink();
    sink.local_get(0).i32_const(0).call(HostFunction::GrowMemory as u32).i32_wrap_i64().i32_const(-1).i32_eq();
    sink.if_(BlockType::Result(ValType::I32)).i32_const(-1).else_().local_get(0).memory_grow(GUEST_MEMORY).end();
}
