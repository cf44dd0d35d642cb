//! One template of machine code for each frequent instruction.
//!
//! Whatever the instructions are, the code accesses only:
//! - a slot of the current frame, whose index has 12 bits. A function first checks that its frame fits.
//! - guest memory, after comparing the address with the accessible size.
//! - a register or a block state in the control memory, which is accessible for any 32-bit address.
//!
//! It jumps only to its own labels. A recursive call advances the frame, so the stack of slots bounds the native one.

use std::mem::offset_of;

use kenvat_protocol::HashMap;
use kenvat_protocol::patch::BLOCK_BYTES;

use super::assembler::Operand::{Indexed, Memory, Register as Direct};
use super::assembler::Width::{Bits32, Bits64};
use super::assembler::*;
use super::entry::Context;
use crate::interpreter::bytecode::{FRAME_SLOT_COUNT, Instruction, Opcode};
use crate::interpreter::program::{Program, UNREACHABLE_ADDRESS};
use crate::layout::{BLOCK_MAP_OFFSET, BLOCK_WRITABLE, FUEL_REGISTER, REGISTER_COUNT};

/// An offset up to this is added after the bounds check. The interpreter handles the last bytes of the memory.
const MAX_UNCHECKED_OFFSET: u32 = 120;
pub const MEMORY_MARGIN_BYTES: usize = MAX_UNCHECKED_OFFSET as usize + size_of::<u64>();
/// [`FRAME`] points this far into the frame, so that a one-byte displacement reaches 32 slots.
const FRAME_BIAS_BYTES: i32 = 128;
/// A branch table or an indirect call compares its index with at most this many.
const MAX_CASE_COUNT: usize = 16;

const FRAME: Register = RBX;
const BLOCK_MAP: Register = RBP;
const GUEST_MEMORY: Register = R12;
const MAX_ADDRESS: Register = R13;
const CONTROL_MEMORY: Register = R14;
const CONTEXT: Register = R15;
const SAVED_REGISTERS: [Register; 6] = [RBX, RBP, R12, R13, R14, R15];

macro_rules! get_context_field {
    ($field:ident) => {
        Memory(CONTEXT, offset_of!(Context<'_, '_>, $field) as i32)
    };
}

pub struct GeneratedCode {
    pub bytes: Vec<u8>,
    pub hot_bytes: usize,
    pub slow_instructions: Vec<Instruction>,
}

struct Generator<'a> {
    program: &'a Program,
    assembler: Assembler,
    /// The addresses of the instructions that have run, in ascending order.
    addresses: &'a [usize],
    /// The labels of those that are reached other than from their predecessor.
    labels: HashMap<usize, Label>,
    /// The label and the address of each exit to the interpreter.
    exits: Vec<(Label, usize)>,
    /// The start and the end of the slow path of each barrier check, and its instruction.
    slow_checks: Vec<(Label, Label, Instruction)>,
    slow_instructions: Vec<Instruction>,
    slow_call: Label,
    /// The table entries whose functions have run, with their indexes.
    called_entries: Vec<(usize, usize, u32)>,
    /// The slot whose value `rax` holds too.
    cached_slot: Option<usize>,
    /// One bit for each of the first slots whose value has passed a bounds check since the last label.
    checked_slots: u64,
}

/// Returns `None` if the code would exceed `max_bytes`.
pub fn generate_code(program: &Program, max_bytes: usize) -> Option<GeneratedCode> {
    let addresses = Vec::from_iter(program.list_executed_addresses().take(max_bytes));
    let mut assembler = Assembler::default();
    let (slow_call, exit) = (assembler.create_label(), assembler.create_label());
    let (labels, exits, slow_checks, slow_instructions, called_entries, cached_slot) = Default::default();
    let addresses = &addresses[..];
    let mut generator = Generator {
        program,
        assembler,
        addresses,
        labels,
        exits,
        slow_checks,
        slow_instructions,
        slow_call,
        called_entries,
        cached_slot,
        checked_slots: 0,
    };
    generator.create_labels();
    generator.emit_entry(exit);
    for (index, &address) in addresses.iter().enumerate() {
        generator.emit_instruction(address, addresses.get(index + 1).copied());
        (generator.assembler.size_bytes() <= max_bytes).then_some(())?;
    }
    for (start, end, instruction) in std::mem::take(&mut generator.slow_checks) {
        generator.assembler.bind_label(start);
        generator.emit_slow_call(instruction);
        generator.assembler.jump(end);
    }
    let Generator { mut assembler, exits, slow_instructions, .. } = generator;
    let hot_bytes = assembler.size_bytes();
    for (label, address) in exits {
        assembler.bind_label(label);
        assembler.load_constant(RSI, address as u32);
        assembler.jump(exit);
    }
    let size_bytes = assembler.size_bytes() + size_of_val(&*slow_instructions);
    (size_bytes <= max_bytes).then(|| GeneratedCode { bytes: assembler.finish(), hot_bytes, slow_instructions })
}

fn get_slot(slot: usize) -> Operand {
    assert!(slot < FRAME_SLOT_COUNT, "slot {slot} is outside the frame");
    Memory(FRAME, 8 * slot as i32 - FRAME_BIAS_BYTES)
}

/// Returns zero for a slot beyond the first 64.
fn get_slot_bit(slot: usize) -> u64 {
    1_u64.unbounded_shl(slot as u32)
}

fn get_register(register: usize) -> Operand {
    assert!(register < REGISTER_COUNT, "register {register} does not exist");
    Memory(CONTROL_MEMORY, 8 * register as i32)
}

/// The right operand of a numeric instruction.
#[derive(Clone, Copy)]
enum Right {
    Slot(usize),
    Constant(u32),
}

impl Generator<'_> {
    fn has_run(&self, address: usize) -> bool {
        self.addresses.binary_search(&address).is_ok()
    }

    /// Returns the index and the address of the first entries of the branch table at `address` that have run.
    fn list_cases(&self, address: usize) -> Vec<(usize, usize)> {
        let (stride, last_index) = (self.program.code[address].b(), self.program.code[address].immediate as usize);
        let later_addresses = self.addresses[self.addresses.partition_point(|&other| other <= address)..].iter();
        let entries =
            later_addresses.take(MAX_CASE_COUNT * stride).filter(|&entry| (entry - address - 1).is_multiple_of(stride));
        entries
            .map(|&entry| ((entry - address - 1) / stride, entry))
            .filter(|&(index, _)| index <= last_index)
            .collect()
    }

    fn create_labels(&mut self) {
        let entries = self.program.table.iter().enumerate();
        let entries = entries.map(|(index, entry)| (index, entry.address as usize, entry.signature));
        self.called_entries =
            entries.filter(|&(_, address, _)| self.has_run(address)).take(16 * MAX_CASE_COUNT).collect();
        let mut targets = Vec::from_iter(self.called_entries.iter().map(|&(_, address, _)| address));
        targets.push(self.program.entry_address as usize);
        for (index, &address) in self.addresses.iter().enumerate() {
            let instruction = self.program.code[address];
            let target = instruction.immediate as usize;
            match instruction.opcode {
                Opcode::JumpTable => targets.extend(self.list_cases(address).iter().map(|case| case.1)),
                Opcode::Call => targets.push(target),
                // The code of a branch falls through to a target that follows it.
                opcode if opcode.is_branch() && self.addresses.get(index + 1) != Some(&target) => targets.push(target),
                _ => {}
            }
        }
        targets.retain(|&target| self.has_run(target));
        targets
            .into_iter()
            .for_each(|target| _ = self.labels.entry(target).or_insert_with(|| self.assembler.create_label()));
    }

    /// Returns a label from which the interpreter continues at `address`.
    fn create_exit(&mut self, address: usize) -> Label {
        let label = self.assembler.create_label();
        self.exits.push((label, address));
        label
    }

    fn get_target(&mut self, address: usize) -> Label {
        self.labels.get(&address).copied().unwrap_or_else(|| self.create_exit(address))
    }

    fn exit_if(&mut self, condition: Condition, address: usize) {
        let label = self.create_exit(address);
        self.assembler.jump_if(condition, label);
    }

    /// Emits the function that the host calls, and the two routines that call the host. Within a guest function, the
    /// stack pointer is aligned for a call.
    fn emit_entry(&mut self, exit: Label) {
        let (entry, end) = (self.get_target(self.program.entry_address as usize), self.assembler.create_label());
        let assembler = &mut self.assembler;
        SAVED_REGISTERS.into_iter().for_each(|register| assembler.push(register));
        assembler.load(Bits64, CONTEXT, Direct(RDI));
        assembler.load(Bits64, GUEST_MEMORY, get_context_field!(guest_memory));
        assembler.load(Bits64, MAX_ADDRESS, get_context_field!(max_address));
        assembler.load(Bits64, CONTROL_MEMORY, get_context_field!(control_memory));
        assembler.load_address(BLOCK_MAP, Memory(CONTROL_MEMORY, BLOCK_MAP_OFFSET as i32));
        assembler.load(Bits64, FRAME, get_context_field!(first_frame));
        assembler.load_address(FRAME, Memory(FRAME, FRAME_BIAS_BYTES));
        assembler.load_address(RAX, Memory(RSP, -8));
        assembler.store_accumulator(8, get_context_field!(outermost_stack));
        assembler.call(entry);
        assembler.bind_label(end);
        assembler.load(Bits64, RSP, get_context_field!(outermost_stack));
        assembler.pop(RAX);
        SAVED_REGISTERS.into_iter().rev().for_each(|register| assembler.pop(register));
        assembler.emit_return();

        // `esi` holds the index of the instruction.
        assembler.bind_label(self.slow_call);
        assembler.push(RAX);
        assembler.load(Bits64, RDI, Direct(CONTEXT));
        assembler.load_address(RDX, get_slot(0));
        assembler.call_indirect(get_context_field!(run_slow_instruction));
        assembler.compare_byte(Direct(RAX), 0);
        assembler.jump_if(Condition::EQUAL, end);
        assembler.load(Bits64, MAX_ADDRESS, get_context_field!(max_address));
        assembler.pop(RAX);
        assembler.emit_return();

        // `esi` holds the address at which the interpreter continues.
        assembler.bind_label(exit);
        assembler.load(Bits64, RDI, Direct(CONTEXT));
        assembler.load(Bits64, RDX, Direct(RSP));
        assembler.call_indirect(get_context_field!(exit_to_interpreter));
        assembler.jump(end);
    }

    /// `next_address` is that of the instruction whose code follows.
    fn emit_instruction(&mut self, address: usize, next_address: Option<usize>) {
        use Opcode::*;
        if let Some(&label) = self.labels.get(&address) {
            self.assembler.bind_label(label);
            self.forget_slots_from(0);
        }
        let instruction = self.program.code[address];
        let (a, b, immediate) = (instruction.a(), instruction.b(), instruction.immediate);
        // Where control continues if it reaches the end of the template.
        let mut successor = address + 1;
        match instruction.opcode {
            Enter => {
                self.assembler.compute(Bits64, Arithmetic::Compare, FRAME, get_context_field!(last_frame));
                self.exit_if(Condition::ABOVE, address);
                self.forget_slots_from(0);
                self.assembler.store_zeros((a..a + b).step_by(2).map(|slot| get_slot(slot.min(FRAME_SLOT_COUNT - 2))));
                self.emit_charge(FUEL_REGISTER, immediate);
            }
            Call => self.emit_call(address, immediate as usize),
            CallIndirect => self.emit_indirect_call(address),
            Return => {
                if a != 0 {
                    self.load_accumulator(a);
                    self.store_accumulator(0);
                }
                return self.assembler.emit_return();
            }
            Jump => successor = immediate as usize,
            JumpTable => return self.emit_branch_table(address),
            Unreachable => return self.emit_exit(address),
            Copy => {
                self.load_accumulator(b);
                self.store_accumulator(a);
            }
            Constant => {
                self.assembler.load_constant(RAX, immediate);
                self.store_accumulator(a);
            }
            ConstantHigh => {
                self.assembler.load_constant(RAX, immediate);
                self.assembler.shift(Bits64, Shift::Left, RAX, Some(32));
                self.assembler.compute(Bits64, Arithmetic::Or, RAX, get_slot(a));
                self.store_accumulator(a);
            }
            Select => {
                self.load_accumulator(instruction.get_immediate_slot());
                self.assembler.compute_constant(Bits64, Arithmetic::Compare, get_slot(b), 0);
                self.assembler.load_if(Condition::EQUAL, RAX, get_slot(immediate as usize >> 16));
                self.store_accumulator(a);
            }
            GetRegister => {
                self.assembler.load(Bits64, RAX, get_register(immediate as usize));
                self.store_accumulator(a);
            }
            SetRegister => {
                self.load_accumulator(a);
                self.assembler.store_accumulator(8, get_register(immediate as usize));
            }
            Charge => self.emit_charge(a, immediate),
            Refund => {
                self.assembler.compute_constant(Bits64, Arithmetic::Add, get_register(a), immediate.cast_signed())
            }
            CheckStore => self.emit_check(instruction),
            Load8 => self.emit_load(address, Bits32, &[0x0f, 0xb6]),
            Load16 => self.emit_load(address, Bits32, &[0x0f, 0xb7]),
            Load32 => self.emit_load(address, Bits32, &[0x8b]),
            Load64 => self.emit_load(address, Bits64, &[0x8b]),
            I32Load8S => self.emit_load(address, Bits32, &[0x0f, 0xbe]),
            I32Load16S => self.emit_load(address, Bits32, &[0x0f, 0xbf]),
            I64Load8S => self.emit_load(address, Bits64, &[0x0f, 0xbe]),
            I64Load16S => self.emit_load(address, Bits64, &[0x0f, 0xbf]),
            I64Load32S => self.emit_load(address, Bits64, &[0x63]),
            Store8 => self.emit_store(address, 1),
            Store16 => self.emit_store(address, 2),
            Store32 => self.emit_store(address, 4),
            Store64 => self.emit_store(address, 8),
            I32Extend8S => self.emit_sign_extension(instruction, Bits32, &[0x0f, 0xbe]),
            I32Extend16S => self.emit_sign_extension(instruction, Bits32, &[0x0f, 0xbf]),
            I64Extend8S => self.emit_sign_extension(instruction, Bits64, &[0x0f, 0xbe]),
            I64Extend16S => self.emit_sign_extension(instruction, Bits64, &[0x0f, 0xbf]),
            I64Extend32S | I64ExtendI32S => self.emit_sign_extension(instruction, Bits64, &[0x63]),
            I32Clz | I32Ctz => self.emit_zero_count(instruction, Bits32, instruction.opcode == I32Clz),
            I64Clz | I64Ctz => self.emit_zero_count(instruction, Bits64, instruction.opcode == I64Clz),
            opcode => match get_template(opcode) {
                Some((width, Template::Branch(condition), is_constant)) => {
                    self.emit_arithmetic(
                        width,
                        Arithmetic::Compare,
                        a,
                        if is_constant { Right::Constant(b as u32) } else { Right::Slot(b) },
                    );
                    if immediate as usize == successor {
                        // Both outcomes continue with the next instruction.
                    } else if next_address == Some(immediate as usize) {
                        self.exit_if(condition.invert(), std::mem::replace(&mut successor, immediate as usize));
                    } else {
                        let target = self.get_target(immediate as usize);
                        self.assembler.jump_if(condition, target);
                    }
                }
                Some((width, template, is_constant)) => {
                    let right = if is_constant {
                        Right::Constant(immediate)
                    } else {
                        Right::Slot(instruction.get_immediate_slot())
                    };
                    self.emit_numeric(width, template, b, right);
                    self.store_accumulator(a);
                }
                None => {
                    self.emit_slow_call(instruction);
                    self.forget_slots_from(a);
                }
            },
        }
        if next_address != Some(successor) {
            let target = self.get_target(successor);
            self.assembler.jump(target);
        }
    }

    fn emit_exit(&mut self, address: usize) {
        let label = self.create_exit(address);
        self.assembler.jump(label);
    }

    fn load_accumulator(&mut self, slot: usize) {
        if self.cached_slot.replace(slot) != Some(slot) {
            self.assembler.load(Bits64, RAX, get_slot(slot));
        }
    }

    fn store_accumulator(&mut self, slot: usize) {
        self.assembler.store_accumulator(8, get_slot(slot));
        self.cached_slot = Some(slot);
        self.checked_slots &= !get_slot_bit(slot);
    }

    /// Follows code that may have changed `rax`, and any slot from `first_slot` on.
    fn forget_slots_from(&mut self, first_slot: usize) {
        self.cached_slot = None;
        self.checked_slots &= get_slot_bit(first_slot).wrapping_sub(1);
    }

    /// Zero-extends the low half of `slot` into `rcx`.
    fn load_second_operand(&mut self, slot: usize) {
        self.assembler.load(Bits32, RCX, if self.cached_slot == Some(slot) { Direct(RAX) } else { get_slot(slot) });
    }

    /// The call preserves `rax`.
    fn emit_slow_call(&mut self, instruction: Instruction) {
        self.assembler.load_constant(RSI, self.slow_instructions.len() as u32);
        self.assembler.call(self.slow_call);
        self.slow_instructions.push(instruction);
    }

    fn emit_charge(&mut self, register: usize, amount: u32) {
        if amount > 0 {
            let amount = i32::try_from(amount).expect("MAX_FUNCTION_BYTES bounds the fuel of a path");
            self.assembler.compute_constant(Bits64, Arithmetic::Sub, get_register(register), amount);
            self.exit_if(Condition::NEGATIVE, UNREACHABLE_ADDRESS);
        }
    }

    fn emit_check(&mut self, instruction: Instruction) {
        self.load_second_operand(instruction.a());
        let assembler = &mut self.assembler;
        if instruction.immediate != 0 {
            assembler.compute_constant(Bits32, Arithmetic::Add, Direct(RCX), instruction.immediate.cast_signed());
        }
        assembler.shift(Bits32, Shift::RightUnsigned, RCX, Some(BLOCK_BYTES.ilog2() as u8));
        assembler.compare_byte(Indexed(BLOCK_MAP, RCX, 0), BLOCK_WRITABLE);
        let (start, end) = (assembler.create_label(), assembler.create_label());
        assembler.jump_if(Condition::EQUAL.invert(), start);
        assembler.bind_label(end);
        self.slow_checks.push((start, end, instruction));
    }

    /// Returns the guest memory that the load or store at `address` accesses, after checking that it has 8 bytes there.
    fn emit_bounds_check(&mut self, address: usize) -> Operand {
        let instruction = self.program.code[address];
        self.load_second_operand(instruction.b());
        let (mut offset, slot_bit) = (instruction.immediate, get_slot_bit(instruction.b()));
        // The memory never shrinks during a turn.
        let is_checked = offset <= MAX_UNCHECKED_OFFSET && self.checked_slots & slot_bit != 0;
        if offset > MAX_UNCHECKED_OFFSET {
            self.assembler.load_constant(RDX, std::mem::take(&mut offset));
            self.assembler.compute(Bits64, Arithmetic::Add, RCX, Direct(RDX));
        }
        if !is_checked {
            self.assembler.compute(Bits64, Arithmetic::Compare, RCX, Direct(MAX_ADDRESS));
            self.exit_if(Condition::ABOVE, address);
            self.checked_slots |= slot_bit;
        }
        Indexed(GUEST_MEMORY, RCX, offset as i32)
    }

    fn emit_load(&mut self, address: usize, width: Width, opcode: &[u8]) {
        let source = self.emit_bounds_check(address);
        self.assembler.emit(width, opcode, RAX, source);
        self.store_accumulator(self.program.code[address].a());
    }

    fn emit_store(&mut self, address: usize, size_bytes: usize) {
        let destination = self.emit_bounds_check(address);
        self.load_accumulator(self.program.code[address].a());
        self.assembler.store_accumulator(size_bytes, destination);
    }

    fn emit_call(&mut self, address: usize, callee_address: usize) {
        let (callee, frame_bytes) = (self.get_target(callee_address), 8 * self.program.code[address].a() as i32);
        self.assembler.compute_constant(Bits64, Arithmetic::Add, Direct(FRAME), frame_bytes);
        self.assembler.push_constant(address as u32 + 1);
        self.assembler.call(callee);
        self.assembler.pop(RCX);
        self.assembler.compute_constant(Bits64, Arithmetic::Sub, Direct(FRAME), frame_bytes);
        self.forget_slots_from(self.program.code[address].a());
    }

    fn emit_indirect_call(&mut self, address: usize) {
        let (instruction, end) = (self.program.code[address], self.assembler.create_label());
        let entries = self.called_entries.iter().filter(|&&(_, _, signature)| signature == instruction.immediate);
        for (index, callee_address, _) in Vec::from_iter(entries.take(MAX_CASE_COUNT).copied()) {
            let next_case = self.assembler.create_label();
            self.assembler.compute_constant(Bits64, Arithmetic::Compare, get_slot(instruction.b()), index as i32);
            self.assembler.jump_if(Condition::EQUAL.invert(), next_case);
            self.emit_call(address, callee_address);
            self.assembler.jump(end);
            self.assembler.bind_label(next_case);
        }
        self.emit_exit(address);
        self.assembler.bind_label(end);
    }

    fn emit_branch_table(&mut self, address: usize) {
        let instruction = self.program.code[address];
        self.load_accumulator(instruction.a());
        for (index, entry_address) in self.list_cases(address) {
            let is_default = index == instruction.immediate as usize;
            self.assembler.compute_constant(Bits64, Arithmetic::Compare, Direct(RAX), index as i32);
            let target = self.get_target(entry_address);
            self.assembler.jump_if(if is_default { Condition::BELOW.invert() } else { Condition::EQUAL }, target);
        }
        self.emit_exit(address);
    }

    fn emit_sign_extension(&mut self, instruction: Instruction, width: Width, opcode: &[u8]) {
        self.load_accumulator(instruction.b());
        self.assembler.emit(width, opcode, RAX, Direct(RAX));
        self.store_accumulator(instruction.a());
    }

    /// Uses `bsr` or `bsf`, because not every processor has `lzcnt` and `tzcnt`. For an operand of 0 they only set the zero flag.
    fn emit_zero_count(&mut self, instruction: Instruction, width: Width, is_leading: bool) {
        let bit_count = if width == Bits64 { 64 } else { 32 };
        // The index of the highest set bit, exclusive-or this, is the number of the bits above it.
        let mask = if is_leading { bit_count - 1 } else { 0 };
        self.load_accumulator(instruction.b());
        self.assembler.load_constant(RCX, bit_count ^ mask);
        self.assembler.emit(width, &[0x0f, if is_leading { 0xbd } else { 0xbc }], RAX, Direct(RAX));
        self.assembler.load_if(Condition::EQUAL, RAX, Direct(RCX));
        self.assembler.compute_constant(Bits32, Arithmetic::Xor, Direct(RAX), mask.cast_signed());
        self.store_accumulator(instruction.a());
    }

    fn emit_arithmetic(&mut self, width: Width, operation: Arithmetic, left: usize, right: Right) {
        self.load_accumulator(left);
        match right {
            Right::Slot(slot) => self.assembler.compute(width, operation, RAX, get_slot(slot)),
            Right::Constant(value) if width == Bits32 || value.cast_signed() >= 0 => {
                self.assembler.compute_constant(width, operation, Direct(RAX), value.cast_signed());
            }
            Right::Constant(value) => {
                self.assembler.load_constant(RCX, value);
                self.assembler.compute(width, operation, RAX, Direct(RCX));
            }
        }
    }

    /// Leaves the result in `rax`.
    fn emit_numeric(&mut self, width: Width, template: Template, left: usize, right: Right) {
        match (template, right) {
            (Template::Arithmetic(operation), _) => self.emit_arithmetic(width, operation, left, right),
            (Template::Compare(condition) | Template::Branch(condition), _) => {
                self.emit_arithmetic(width, Arithmetic::Compare, left, right);
                self.assembler.load_condition(condition);
            }
            (Template::Shift(shift), Right::Constant(count)) => {
                self.load_accumulator(left);
                self.assembler.shift(width, shift, RAX, Some(count as u8));
            }
            (Template::Shift(shift), Right::Slot(slot)) => {
                self.load_second_operand(slot);
                self.load_accumulator(left);
                self.assembler.shift(width, shift, RAX, None);
            }
            (Template::Multiply, Right::Constant(value)) => {
                self.load_accumulator(left);
                self.assembler.load_constant(RCX, value);
                self.assembler.multiply(width, RAX, Direct(RCX));
            }
            (Template::Multiply, Right::Slot(slot)) => {
                self.load_accumulator(left);
                self.assembler.multiply(width, RAX, get_slot(slot));
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Template {
    Arithmetic(Arithmetic),
    Shift(Shift),
    Multiply,
    Compare(Condition),
    Branch(Condition),
}

/// Returns the template of a numeric instruction or a branch, and whether its right operand is a constant.
fn get_template(opcode: Opcode) -> Option<(Width, Template, bool)> {
    macro_rules! match_forms {
        ($($with_slot:ident $(, $with_constant:ident)? => $width:ident, $template:expr;)*) => {
            match opcode {
                $(Opcode::$with_slot $(| Opcode::$with_constant)? => Some(($width, $template, opcode != Opcode::$with_slot)),)*
                _ => None,
            }
        };
    }
    match_forms! {
        I32Add, I32AddConstant => Bits32, Template::Arithmetic(Arithmetic::Add);
        I32Sub, I32SubConstant => Bits32, Template::Arithmetic(Arithmetic::Sub);
        I32Mul, I32MulConstant => Bits32, Template::Multiply;
        I32Shl, I32ShlConstant => Bits32, Template::Shift(Shift::Left);
        I32ShrS, I32ShrSConstant => Bits32, Template::Shift(Shift::RightSigned);
        I32ShrU, I32ShrUConstant => Bits32, Template::Shift(Shift::RightUnsigned);
        I32Rotl, I32RotlConstant => Bits32, Template::Shift(Shift::RotateLeft);
        I32LtS, I32LtSConstant => Bits32, Template::Compare(Condition::LESS);
        I32GtS, I32GtSConstant => Bits32, Template::Compare(Condition::GREATER);
        I64Add, I64AddConstant => Bits64, Template::Arithmetic(Arithmetic::Add);
        I64Sub, I64SubConstant => Bits64, Template::Arithmetic(Arithmetic::Sub);
        I64Mul, I64MulConstant => Bits64, Template::Multiply;
        I64Shl, I64ShlConstant => Bits64, Template::Shift(Shift::Left);
        I64ShrU, I64ShrUConstant => Bits64, Template::Shift(Shift::RightUnsigned);
        I64Rotl, I64RotlConstant => Bits64, Template::Shift(Shift::RotateLeft);
        I64LtS, I64LtSConstant => Bits64, Template::Compare(Condition::LESS);
        I64GtS, I64GtSConstant => Bits64, Template::Compare(Condition::GREATER);
        I32Rotr => Bits32, Template::Shift(Shift::RotateRight);
        I64Rotr => Bits64, Template::Shift(Shift::RotateRight);
        I64ShrS => Bits64, Template::Shift(Shift::RightSigned);
        I32LeS => Bits32, Template::Compare(Condition::GREATER.invert());
        I32GeS => Bits32, Template::Compare(Condition::LESS.invert());
        I64LeS => Bits64, Template::Compare(Condition::GREATER.invert());
        I64GeS => Bits64, Template::Compare(Condition::LESS.invert());
        I64And, AndConstant => Bits64, Template::Arithmetic(Arithmetic::And);
        I64Or, OrConstant => Bits64, Template::Arithmetic(Arithmetic::Or);
        I64Xor, XorConstant => Bits64, Template::Arithmetic(Arithmetic::Xor);
        I64Eq, EqConstant => Bits64, Template::Compare(Condition::EQUAL);
        I64Ne, NeConstant => Bits64, Template::Compare(Condition::EQUAL.invert());
        I64LtU, LtConstant => Bits64, Template::Compare(Condition::BELOW);
        I64GeU, GeConstant => Bits64, Template::Compare(Condition::BELOW.invert());
        I64GtU, GtConstant => Bits64, Template::Compare(Condition::ABOVE);
        I64LeU, LeConstant => Bits64, Template::Compare(Condition::ABOVE.invert());
        BranchEq, BranchEqConstant => Bits64, Template::Branch(Condition::EQUAL);
        BranchNe, BranchNeConstant => Bits64, Template::Branch(Condition::EQUAL.invert());
        BranchLt, BranchLtConstant => Bits64, Template::Branch(Condition::BELOW);
        BranchGe, BranchGeConstant => Bits64, Template::Branch(Condition::BELOW.invert());
        BranchGt, BranchGtConstant => Bits64, Template::Branch(Condition::ABOVE);
        BranchLe, BranchLeConstant => Bits64, Template::Branch(Condition::ABOVE.invert());
    }
}
