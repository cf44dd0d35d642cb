//! Calls path code, and serves its calls.
#![allow(unsafe_code)]

use std::ptr;

use super::arena::ExecutableCode;
use super::generator::{MEMORY_MARGIN_BYTES, generate_code};
use crate::Trap;
use crate::cpu::{prefetch_instructions, prefetch_value};
use crate::interpreter::bytecode::{FRAME_SLOT_COUNT, Instruction};
use crate::interpreter::execute::{CallStack, Frame, Position, execute_slow_instruction};
use crate::interpreter::program::Program;
use crate::turn::Turn;

pub struct PathCode {
    code: ExecutableCode,
    /// The part of `code` that precedes the exits to the interpreter.
    hot_bytes: usize,
    /// The instructions for which the code calls [`run_slow_instruction`], by index.
    slow_instructions: Box<[Instruction]>,
}

/// What the generated code reads and writes, by offset.
#[repr(C)]
pub struct Context<'a, 'turn> {
    pub guest_memory: *mut u8,
    /// The accessible bytes of `guest_memory`, less [`MEMORY_MARGIN_BYTES`].
    pub max_address: usize,
    pub control_memory: *mut u8,
    pub first_frame: *mut u64,
    /// A frame that starts up to here lies within the call stack.
    pub last_frame: *mut u64,
    /// The stack pointer within the outermost function.
    pub outermost_stack: *const NativeFrame,
    pub run_slow_instruction: unsafe extern "sysv64" fn(&mut Context<'_, '_>, u32, *mut Frame) -> bool,
    pub exit_to_interpreter: unsafe extern "sysv64" fn(&mut Context<'_, '_>, u32, *const NativeFrame),
    turn: &'a mut Turn<'turn>,
    program: &'a Program,
    slow_instructions: &'a [Instruction],
    return_positions: &'a mut Vec<Position>,
    result: Result<Option<Position>, Trap>,
}

/// What a call of a guest function pushes on the thread's stack.
#[repr(C)]
pub struct NativeFrame {
    return_pointer: usize,
    /// The address of the instruction after the call.
    return_address: u64,
}

impl PathCode {
    /// Compiles the instructions of `program` that have run. Returns `None` if they exceed `max_bytes`, or if there is no
    /// executable memory.
    pub fn new(program: &Program, max_bytes: usize) -> Option<Self> {
        let generated = generate_code(program, max_bytes)?;
        let slow_instructions = generated.slow_instructions.into();
        Some(Self { code: ExecutableCode::new(&generated.bytes)?, hot_bytes: generated.hot_bytes, slow_instructions })
    }

    #[inline]
    pub fn prefetch_code(&self) {
        prefetch_value(&*self.slow_instructions);
        prefetch_instructions(self.code.as_ptr(), self.hot_bytes);
    }

    /// Starts a turn of `program`, which this code was compiled from. Returns where the interpreter must continue, if the
    /// turn has not ended.
    #[inline]
    pub fn call_entry(
        &self,
        program: &Program,
        stack: &mut CallStack,
        turn: &mut Turn<'_>,
    ) -> Result<Option<Position>, Trap> {
        let (first_frame, last_slot) = (stack.slots.as_mut_ptr(), stack.slots.len() - FRAME_SLOT_COUNT);
        let mut context = Context {
            guest_memory: turn.memory().guest.as_ptr(),
            max_address: get_max_address(turn),
            control_memory: turn.memory().control_pointer(),
            first_frame,
            last_frame: first_frame.wrapping_add(last_slot),
            outermost_stack: ptr::null(),
            run_slow_instruction,
            exit_to_interpreter,
            turn,
            program,
            slow_instructions: &self.slow_instructions,
            return_positions: &mut stack.return_positions,
            result: Ok(None),
        };
        // SAFETY: the code starts with a function of this type, and `self` keeps it mapped. It accesses only what
        // `generator.rs` lists, all of which is mutably borrowed through `stack` and `turn`.
        unsafe {
            let entry: unsafe extern "sysv64" fn(*mut Context<'_, '_>) = std::mem::transmute(self.code.as_ptr());
            entry(&raw mut context);
        }
        context.result
    }
}

/// The scratch memory is always accessible, and larger than the margin.
#[inline]
fn get_max_address(turn: &Turn<'_>) -> usize {
    turn.memory().guest.bytes().len().strict_sub(MEMORY_MARGIN_BYTES)
}

/// Returns false if the turn has trapped.
///
/// # Safety
///
/// `frame` must lie within the call stack, to which no reference exists.
unsafe extern "sysv64" fn run_slow_instruction(context: &mut Context<'_, '_>, index: u32, frame: *mut Frame) -> bool {
    // SAFETY: the caller guarantees it.
    let frame = unsafe { &mut *frame };
    let result = execute_slow_instruction(context.slow_instructions[index as usize], frame, context.turn);
    context.max_address = get_max_address(context.turn);
    result.map_err(|trap| context.result = Err(trap)).is_ok()
}

/// Converts the native frames into the interpreter's, which is to continue at `address`.
///
/// # Safety
///
/// The stack from `innermost_frame` up to `context.outermost_stack` must hold only frames.
unsafe extern "sysv64" fn exit_to_interpreter(
    context: &mut Context<'_, '_>,
    address: u32,
    innermost_frame: *const NativeFrame,
) {
    // SAFETY: the caller guarantees it.
    let frames = unsafe {
        std::slice::from_raw_parts(innermost_frame, context.outermost_stack.offset_from_unsigned(innermost_frame))
    };
    let mut first_slot = 0;
    for frame in frames.iter().rev() {
        context.return_positions.push(Position { address: frame.return_address as u32, first_slot });
        first_slot += context.program.code[frame.return_address as usize - 1].a() as u32;
    }
    context.result = Ok(Some(Position { address, first_slot }));
}
