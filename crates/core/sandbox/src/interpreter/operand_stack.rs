//! Tracks where the values on the Wasm operand stack are, and emits the instructions that move them.

use super::bytecode::{Instruction, Opcode};

/// Deeper operands are always in their own slots, which keeps the translation linear.
const MAX_DEFERRED_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operand {
    /// In a local that has not been assigned since the push, or in the slot of the operand's own height.
    Slot(usize),
    Constant(u64),
}

pub struct OperandStack<'a> {
    pub code: &'a mut Vec<Instruction>,
    operands: Vec<Operand>,
    /// Follows the locals, and precedes the operands.
    pub zero_slot: usize,
    /// The length of `code` when its last instruction computed an operand, unless a label has followed.
    producer_end: Option<usize>,
}

impl<'a> OperandStack<'a> {
    pub fn new(code: &'a mut Vec<Instruction>, local_count: usize) -> Self {
        Self { code, operands: Vec::new(), zero_slot: local_count, producer_end: None }
    }

    pub fn height(&self) -> usize {
        self.operands.len()
    }

    /// Returns the own slot of the operand at `height`.
    pub fn get_own_slot(&self, height: usize) -> usize {
        self.zero_slot + 1 + height
    }

    pub fn emit(&mut self, opcode: Opcode, a: usize, b: usize, immediate: u32) {
        self.code.push(Instruction::new(opcode, a, b, immediate));
    }

    /// Emits an instruction that writes only `[A]`, and pushes its result.
    pub fn emit_result(&mut self, opcode: Opcode, b: usize, immediate: u32) {
        let slot = self.get_own_slot(self.height());
        self.push(Operand::Slot(slot));
        self.emit(opcode, slot, b, immediate);
        self.producer_end = Some(self.code.len());
    }

    /// Returns the address of the next instruction, as the target of a branch.
    pub fn create_label(&mut self) -> u32 {
        self.producer_end = None;
        self.code.len() as u32
    }

    pub fn push(&mut self, operand: Operand) {
        if let Some(height) = self.height().checked_sub(MAX_DEFERRED_COUNT) {
            self.store_operand(height);
        }
        self.operands.push(operand);
    }

    /// Replaces the operands from `height` on with `count` that are in their own slots.
    pub fn reset(&mut self, height: usize, count: usize) {
        self.operands.truncate(height);
        (height..height + count).for_each(|height| self.push(Operand::Slot(self.get_own_slot(height))));
    }

    pub fn pop(&mut self) -> Operand {
        self.operands.pop().expect("the function is valid")
    }

    /// Pops the top operand if it is a constant that fits into 32 bits.
    pub fn pop_short_constant(&mut self) -> Option<u32> {
        let &Operand::Constant(bits) = self.operands.last()? else { return None };
        u32::try_from(bits).ok().inspect(|_| _ = self.pop())
    }

    /// Returns a slot that holds the operand that has `depth` operands above it.
    pub fn peek_slot(&mut self, depth: usize) -> usize {
        let height = self.height() - 1 - depth;
        match self.operands[height] {
            Operand::Slot(slot) => slot,
            Operand::Constant(0) => self.zero_slot,
            Operand::Constant(_) => {
                self.store_operand(height);
                self.get_own_slot(height)
            }
        }
    }

    pub fn pop_slot(&mut self) -> usize {
        let slot = self.peek_slot(0);
        self.pop();
        slot
    }

    /// Moves the top `count` operands into their own slots, and returns the first of those.
    pub fn store_top(&mut self, count: usize) -> usize {
        let first_deferred = self.height().saturating_sub(count.min(MAX_DEFERRED_COUNT));
        (first_deferred..self.height()).for_each(|height| self.store_operand(height));
        self.get_own_slot(self.height() - count)
    }

    /// Returns the last instruction if it computed the top operand.
    pub fn find_producer(&self) -> Option<Instruction> {
        let own_slot = self.get_own_slot(self.height().checked_sub(1)?);
        let last = self.code.last().filter(|_| self.producer_end == Some(self.code.len()))?;
        (last.a() == own_slot && self.operands.last() == Some(&Operand::Slot(own_slot))).then_some(*last)
    }

    /// Removes the top operand and the instruction that [`Self::find_producer`] returned.
    pub fn remove_producer(&mut self) {
        self.pop();
        self.code.pop();
        self.producer_end = None;
    }

    /// Pops the top operand into `local`.
    pub fn assign_local(&mut self, local: usize) {
        if let Some(producer) = self.find_producer() {
            self.remove_producer();
            // This writes only slots below the popped operand, which its producer does not read.
            self.store_reads_of(local);
            self.emit(producer.opcode, local, producer.b(), producer.immediate);
        } else {
            let operand = self.pop();
            self.store_reads_of(local);
            self.emit_copy(local, operand);
        }
    }

    fn store_reads_of(&mut self, local: usize) {
        for height in self.height().saturating_sub(MAX_DEFERRED_COUNT)..self.height() {
            if self.operands[height] == Operand::Slot(local) {
                self.store_operand(height);
            }
        }
    }

    fn store_operand(&mut self, height: usize) {
        let slot = self.get_own_slot(height);
        let operand = std::mem::replace(&mut self.operands[height], Operand::Slot(slot));
        self.emit_copy(slot, operand);
    }

    fn emit_copy(&mut self, destination: usize, operand: Operand) {
        match operand {
            Operand::Slot(source) if source == destination => {}
            Operand::Slot(source) => self.emit(Opcode::Copy, destination, source, 0),
            Operand::Constant(bits) => {
                self.emit(Opcode::Constant, destination, 0, bits as u32);
                if bits >> 32 != 0 {
                    self.emit(Opcode::ConstantHigh, destination, 0, (bits >> 32) as u32);
                }
            }
        }
    }
}
