//! The interpreter's loop.

use std::sync::atomic::Ordering::Relaxed;

use kenvat_protocol::patch::{BLOCK_BYTES, PAGE_BYTES};
use wasmi_core::wasm;

use super::bytecode::{FRAME_SLOT_COUNT, Instruction, Opcode, list_numeric_instructions};
use super::numeric::{SlotValue, apply_binary, compute_infrequent_result};
use super::program::Program;
use crate::Trap;
use crate::instrument::{MAX_BASE_DEPTH_BYTES, is_range_writable};
use crate::layout::{BLOCK_WRITABLE, FUEL_REGISTER, HostFunction};
use crate::limits::MAX_CALL_STACK_BYTES;
use crate::memory::MemoryView;
use crate::turn::Turn;

/// A frame counts at least 8 bytes per slot against the stack limit, which the last two frames may exceed.
const SLOT_COUNT: usize = (MAX_CALL_STACK_BYTES + MAX_BASE_DEPTH_BYTES) as usize / 8 + 2 * FRAME_SLOT_COUNT;
/// A call zeroes the locals in steps of this many slots. What follows them holds no value yet.
const ZEROING_STEP: usize = 8;

pub type Frame = [u64; FRAME_SLOT_COUNT];

#[derive(Clone, Copy)]
pub struct Position {
    pub address: u32,
    pub first_slot: u32,
}

/// The frames of the running turn. Between turns, their content has no meaning.
pub struct CallStack {
    pub(super) slots: Box<[u64]>,
    pub(super) return_positions: Vec<Position>,
    /// Set by each turn that needs the interpreter itself.
    pub has_interpreted: bool,
}

impl Default for CallStack {
    fn default() -> Self {
        Self { slots: vec![0; SLOT_COUNT].into(), return_positions: Vec::new(), has_interpreted: false }
    }
}

/// Why the loop has stopped.
enum Exit {
    Return,
    Trap(Trap),
    /// The instruction needs the host.
    SlowInstruction(Instruction),
}

impl Program {
    /// Runs the module's turn function. A failure of the host, or an exhausted register, is reported as `Unreachable`.
    pub fn call_entry(&self, stack: &mut CallStack, turn: &mut Turn<'_>, input_length: u32) -> Result<(), Trap> {
        stack.return_positions.clear();
        stack.slots[0] = input_length.into();
        let position = match self.path_cache.lock_code().as_deref() {
            Some(Some(code)) => code.call_entry(self, stack, turn)?,
            _ => Some(Position { address: self.entry_address, first_slot: 0 }),
        };
        position.map_or(Ok(()), |position| {
            let result = self.interpret_from(position, stack, turn);
            stack.has_interpreted = true;
            self.path_cache.record_interpreted_turn(self);
            result
        })
    }

    #[inline(never)]
    fn interpret_from(&self, mut position: Position, stack: &mut CallStack, turn: &mut Turn<'_>) -> Result<(), Trap> {
        loop {
            match self.run_instructions(stack, &mut position, turn.view_memory()) {
                Exit::Return => return Ok(()),
                Exit::Trap(trap) => return Err(trap),
                Exit::SlowInstruction(instruction) => {
                    let frame = get_frame(&mut stack.slots, position.first_slot as usize).ok_or(Trap::StackOverflow)?;
                    execute_slow_instruction(instruction, frame, turn)?;
                }
            }
        }
    }

    /// Runs from `position`, and updates it if the host must be called.
    #[inline(always)]
    fn run_instructions(&self, stack: &mut CallStack, position: &mut Position, view: MemoryView<'_>) -> Exit {
        let (code, CallStack { slots, return_positions, .. }) = (&*self.code, stack);
        let MemoryView { registers, block_states, blocks } = view;
        let (memory, is_executed) = (blocks.as_flattened_mut(), &self.is_executed[..code.len()]);
        let (mut address, mut first_slot) = (position.address as usize, position.first_slot as usize);

        macro_rules! unwrap_or_trap {
            ($option:expr, $trap:ident) => {
                match $option {
                    Some(value) => value,
                    None => {
                        std::hint::cold_path();
                        return Exit::Trap(Trap::$trap);
                    }
                }
            };
        }
        let mut frame: &mut Frame = unwrap_or_trap!(get_frame(slots, first_slot), StackOverflow);
        macro_rules! charge {
            ($register:expr, $amount:expr) => {{
                let remaining = i64::from_le_bytes(registers[$register]) - i64::from($amount);
                registers[$register] = remaining.to_le_bytes();
                unwrap_or_trap!((remaining >= 0).then_some(()), Unreachable);
            }};
        }
        macro_rules! enter {
            ($instruction:expr) => {{
                let (mut slot, end_slot) = ($instruction.a(), $instruction.a() + $instruction.b());
                while slot < end_slot {
                    // The clamp has no effect, but keeps the compiler from turning the loop into a call.
                    frame[slot.min(FRAME_SLOT_COUNT - ZEROING_STEP)..][..ZEROING_STEP].fill(0);
                    slot += ZEROING_STEP;
                }
                charge!(FUEL_REGISTER, $instruction.immediate);
            }};
        }

        loop {
            let instruction = &code[address];
            is_executed[address].store(true, Relaxed);
            address += 1;
            macro_rules! call {
                ($target:expr) => {{
                    return_positions.push(Position { address: address as u32, first_slot: first_slot as u32 });
                    (address, first_slot) = ($target as usize + 1, first_slot + instruction.a());
                    frame = unwrap_or_trap!(get_frame(slots, first_slot), StackOverflow);
                    is_executed[address - 1].store(true, Relaxed);
                    enter!(code[address - 1]);
                }};
            }
            macro_rules! call_host {
                () => {{
                    *position = Position { address: address as u32, first_slot: first_slot as u32 };
                    return Exit::SlowInstruction(*instruction);
                }};
            }
            macro_rules! access_memory {
                ($type:ty) => {{
                    let start = frame[instruction.b()] as u32 as usize + instruction.immediate as usize;
                    let bytes = memory.get_mut(start..start + size_of::<$type>());
                    unwrap_or_trap!(bytes.and_then(<[u8]>::as_mut_array), MemoryOutOfBounds)
                }};
            }
            macro_rules! load {
                ($stored:ty => $result:ty) => {
                    frame[instruction.a()] =
                        <$result>::from(<$stored>::from_le_bytes(*access_memory!($stored))).into_slot()
                };
            }
            macro_rules! store {
                ($type:ty) => {
                    *access_memory!($type) = (frame[instruction.a()] as $type).to_le_bytes()
                };
            }
            macro_rules! compute {
                ($function:ident, $right:expr) => {
                    frame[instruction.a()] = apply_binary(wasm::$function, frame[instruction.b()], $right).into_slot()
                };
            }
            macro_rules! branch {
                ($function:ident, $right:expr) => {
                    if apply_binary(wasm::$function, frame[instruction.a()], $right) {
                        // Keeps this a branch. As a conditional move, the next dispatch would wait for the comparison.
                        std::hint::black_box(());
                        address = instruction.immediate as usize;
                    }
                };
            }
            macro_rules! dispatch {
                (
                    frequent { $($name:ident $(| $_alias:ident)?, $with_constant:ident => $function:ident;)* }
                    comparisons {
                        $($compare:ident | $_compare_alias:ident, $compare_constant:ident, $branch:ident,
                            $branch_constant:ident, !$_inverse:ident => $predicate:ident;)*
                    }
                    binary { $($binary:ident => $_binary:ident;)* }
                    unary { $($unary:ident => $_unary:ident;)* }
                ) => {
                    match instruction.opcode {
                        Opcode::Enter => enter!(instruction),
                        Opcode::Call => call!(instruction.immediate),
                        Opcode::CallIndirect => {
                            let entry = self.table.get(frame[instruction.b()] as usize);
                            let entry = entry.filter(|entry| entry.signature == instruction.immediate);
                            call!(unwrap_or_trap!(entry, InvalidIndirectCall).address);
                        }
                        Opcode::Return => {
                            frame[0] = frame[instruction.a()];
                            let Some(caller) = return_positions.pop() else { return Exit::Return };
                            (address, first_slot) = (caller.address as usize, caller.first_slot as usize);
                            frame = unwrap_or_trap!(get_frame(slots, first_slot), StackOverflow);
                        }
                        Opcode::Syscall
                        | Opcode::CopyRange
                        | Opcode::CheckRange
                        | Opcode::MemoryCopy
                        | Opcode::MemoryFill
                        | Opcode::MemoryGrow
                        | Opcode::MemorySize => call_host!(),
                        Opcode::Jump => address = instruction.immediate as usize,
                        Opcode::JumpTable => {
                            address += frame[instruction.a()].min(instruction.immediate.into()) as usize * instruction.b();
                        }
                        Opcode::Unreachable => return Exit::Trap(Trap::Unreachable),
                        Opcode::Copy => frame[instruction.a()] = frame[instruction.b()],
                        Opcode::Constant => frame[instruction.a()] = instruction.immediate.into(),
                        Opcode::ConstantHigh => frame[instruction.a()] |= u64::from(instruction.immediate) << 32,
                        Opcode::Select => {
                            let shift = if frame[instruction.b()] != 0 { 0 } else { 16 };
                            frame[instruction.a()] = frame[(instruction.immediate >> shift) as usize % FRAME_SLOT_COUNT];
                        }
                        Opcode::GetRegister => {
                            frame[instruction.a()] = u64::from_le_bytes(registers[instruction.immediate as usize]);
                        }
                        Opcode::SetRegister => {
                            registers[instruction.immediate as usize] = frame[instruction.a()].to_le_bytes();
                        }
                        Opcode::Charge => charge!(instruction.a(), instruction.immediate),
                        Opcode::Refund => charge!(instruction.a(), -i64::from(instruction.immediate)),
                        Opcode::CheckStore => {
                            let start = (frame[instruction.a()] as u32).wrapping_add(instruction.immediate);
                            if block_states[start as usize / BLOCK_BYTES] != BLOCK_WRITABLE {
                                call_host!();
                            }
                        }
                        Opcode::Load8 => load!(u8 => u64),
                        Opcode::Load16 => load!(u16 => u64),
                        Opcode::Load32 => load!(u32 => u64),
                        Opcode::Load64 => load!(u64 => u64),
                        Opcode::I32Load8S => load!(i8 => i32),
                        Opcode::I32Load16S => load!(i16 => i32),
                        Opcode::I64Load8S => load!(i8 => i64),
                        Opcode::I64Load16S => load!(i16 => i64),
                        Opcode::I64Load32S => load!(i32 => i64),
                        Opcode::Store8 => store!(u8),
                        Opcode::Store16 => store!(u16),
                        Opcode::Store32 => store!(u32),
                        Opcode::Store64 => store!(u64),
                        $(
                            Opcode::$name => compute!($function, frame[instruction.get_immediate_slot()]),
                            Opcode::$with_constant => compute!($function, instruction.immediate.into()),
                        )*
                        $(
                            Opcode::$compare => compute!($predicate, frame[instruction.get_immediate_slot()]),
                            Opcode::$compare_constant => compute!($predicate, instruction.immediate.into()),
                            Opcode::$branch => branch!($predicate, frame[instruction.b()]),
                            Opcode::$branch_constant => branch!($predicate, instruction.b() as u64),
                        )*
                        $(| Opcode::$binary)* $(| Opcode::$unary)* => {
                            let (left, right) = (frame[instruction.b()], frame[instruction.get_immediate_slot()]);
                            let result = compute_infrequent_result(instruction.opcode, left, right);
                            frame[instruction.a()] = unwrap_or_trap!(result, Arithmetic);
                        }
                    }
                };
            }
            list_numeric_instructions!(dispatch);
        }
    }
}

#[inline(always)]
fn get_frame(slots: &mut [u64], first_slot: usize) -> Option<&mut Frame> {
    slots.get_mut(first_slot..first_slot + FRAME_SLOT_COUNT)?.as_mut_array()
}

/// Executes an instruction that has no template in path code, or a barrier check that has failed.
#[inline]
pub fn execute_slow_instruction(instruction: Instruction, frame: &mut Frame, turn: &mut Turn<'_>) -> Result<(), Trap> {
    let (a, b, immediate_slot) = (instruction.a(), instruction.b(), instruction.get_immediate_slot());
    let [first, second, third] = [a, b, immediate_slot].map(|slot| frame[slot] as u32);
    let (function, arguments) = match instruction.opcode {
        Opcode::CheckStore => (HostFunction::PrepareStore, (first, instruction.immediate)),
        Opcode::CheckRange if is_range_writable(turn.view_memory().block_states, first, second) => return Ok(()),
        Opcode::CheckRange => (HostFunction::PrepareRange, (first, second)),
        Opcode::Syscall => (HostFunction::Syscall, (second, third)),
        Opcode::MemoryGrow => (HostFunction::GrowMemory, (second, 0)),
        opcode => {
            let memory = turn.view_memory().blocks.as_flattened_mut();
            let [destination, source, length] = [first, second, third].map(|operand| operand as usize);
            match opcode {
                Opcode::MemoryCopy | Opcode::MemoryFill if destination + length > memory.len() => {
                    return Err(Trap::MemoryOutOfBounds);
                }
                Opcode::MemoryCopy if source + length > memory.len() => return Err(Trap::MemoryOutOfBounds),
                Opcode::MemoryCopy => memory.copy_within(source..source + length, destination),
                Opcode::MemoryFill => memory[destination..destination + length].fill(source as u8),
                Opcode::MemorySize => frame[a] = (memory.len() / PAGE_BYTES) as u64,
                Opcode::CopyRange => frame.copy_within(b..b + instruction.immediate as usize, a),
                _ => {
                    frame[a] =
                        compute_infrequent_result(opcode, frame[b], frame[immediate_slot]).ok_or(Trap::Arithmetic)?
                }
            }
            return Ok(());
        }
    };
    let result = turn.call_host(function, arguments.0, arguments.1).ok_or(Trap::Unreachable)?;
    if matches!(function, HostFunction::Syscall | HostFunction::GrowMemory) {
        frame[a] = result.cast_unsigned();
    }
    Ok(())
}
