//! Encodes the instruction sequences that instrumentation inserts.

use kenvat_protocol::patch::BLOCK_BYTES;
use wasm_encoder::{BlockType, InstructionSink, MemArg};

use crate::layout::{BLOCK_MAP_OFFSET, BLOCK_WRITABLE, CONTROL_MEMORY, HostFunction};

/// A function body under construction.
#[derive(Default)]
pub struct CodeWriter {
    pub bytes: Vec<u8>,
    /// The offsets of the `if` instructions whose bodies the compiler should move out of the hot path.
    pub unlikely_branches: Vec<u32>,
}

/// Returns the immediate that addresses `register` from the address zero.
pub fn get_register_argument(register: usize) -> MemArg {
    MemArg { offset: register as u64 * 8, align: 0, memory_index: CONTROL_MEMORY }
}

impl CodeWriter {
    pub fn sink(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.bytes)
    }

    pub fn write_unlikely_if(&mut self) {
        self.unlikely_branches.push(self.bytes.len() as u32);
        self.sink().if_(BlockType::Empty);
    }

    /// Replaces the address on the operand stack with the state of its block.
    pub fn write_block_state_load(&mut self) {
        // Native code does not check the bounds of this load. The shift keeps it within the mapped block map.
        let argument = MemArg { offset: BLOCK_MAP_OFFSET as u64, align: 0, memory_index: CONTROL_MEMORY };
        self.sink().i32_const(BLOCK_BYTES.ilog2() as i32).i32_shr_u().i32_load8_u(argument);
    }

    /// Makes the 64 bytes from `local + addend` writable.
    pub fn write_barrier_check(&mut self, local: Option<u32>, addend: u32) {
        self.write_address(local, addend);
        self.write_block_state_load();
        self.sink().i32_const(BLOCK_WRITABLE.into()).i32_ne();
        self.write_unlikely_if();
        self.write_address(local, 0);
        self.sink().i32_const(addend.cast_signed()).call(HostFunction::PrepareStore as u32).drop().end();
    }

    /// Subtracts `amount` from `register` and traps if the result is negative. `temporary` is an `i64` local.
    pub fn write_charge(&mut self, register: usize, amount: u32, temporary: u32) {
        self.write_register_sum(register, -i64::from(amount));
        self.sink().local_tee(temporary).i64_store(get_register_argument(register));
        self.sink().local_get(temporary).i64_const(0).i64_lt_s();
        self.write_unlikely_if();
        self.sink().unreachable().end();
    }

    pub fn write_refund(&mut self, register: usize, amount: u32) {
        self.write_register_sum(register, amount.into());
        self.sink().i64_store(get_register_argument(register));
    }

    /// Pushes the operands of a store that adds `addend` to `register`.
    fn write_register_sum(&mut self, register: usize, addend: i64) {
        self.sink().i32_const(0).i32_const(0).i64_load(get_register_argument(register)).i64_const(addend).i64_add();
    }

    fn write_address(&mut self, local: Option<u32>, addend: u32) {
        let mut sink = self.sink();
        match (local, addend.cast_signed()) {
            (None, addend) => sink.i32_const(addend),
            (Some(local), 0) => sink.local_get(local),
            (Some(local), addend) => sink.local_get(local).i32_const(addend).i32_add(),
        };
    }
}
