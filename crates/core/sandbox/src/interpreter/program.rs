//! A module's code for the interpreter.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::bytecode::{Instruction, Opcode};
use super::function_translator::FunctionTranslator;
use super::path_cache::PathCache;
use crate::instrument::{ParsedModule, analyze_calls, plan_insertions};
use crate::{ExecutionMode, ModuleError};

/// Every program has an `Unreachable` instruction here.
pub const UNREACHABLE_ADDRESS: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct TableEntry {
    pub address: u32,
    /// An element of [`ParsedModule::signatures`], or `u32::MAX` for a missing function.
    pub signature: u32,
}

pub struct Program {
    pub(super) code: Box<[Instruction]>,
    pub(super) table: Box<[TableEntry]>,
    /// The function `(input_length)` with which a turn starts.
    pub(super) entry_address: u32,
    /// Whether the interpreter has reached each instruction.
    pub(super) is_executed: Box<[AtomicBool]>,
    pub(super) path_cache: PathCache,
}

impl Program {
    pub fn new(module: &ParsedModule<'_>, mode: ExecutionMode) -> Result<Self, ModuleError> {
        // Address 0 is the function that the table holds in place of an import.
        let mut code = Vec::from([
            Instruction::new(Opcode::Enter, 0, 0, 0),
            Instruction::new(Opcode::Syscall, 0, 0, 1),
            Instruction::new(Opcode::Return, 0, 0, 0),
            Instruction::new(Opcode::Unreachable, 0, 0, 0),
        ]);
        let (costs, mut addresses) = (analyze_calls(module), Vec::with_capacity(module.functions.len()));
        for (index, function_costs) in costs.iter().enumerate() {
            addresses.push(code.len() as u32);
            let insertions = plan_insertions(module, &costs, index);
            FunctionTranslator::translate(module, index, function_costs.get_entry_charge(), &insertions, &mut code)?;
        }
        let calls = code.iter_mut().filter(|instruction| instruction.opcode == Opcode::Call);
        calls.for_each(|call| call.immediate = addresses[call.immediate as usize]);

        let get_address = |function_index| module.get_defined_index(function_index).map_or(0, |index| addresses[index]);
        let mut entry_address = get_address(module.turn_function);
        if let Some(start) = module.start_function {
            let register = module.globals[start.flag_global as usize].register.expect("the flag is mutable") as u32;
            let turn_address = std::mem::replace(&mut entry_address, code.len() as u32);
            code.extend([
                Instruction::new(Opcode::Enter, 0, 0, 0),
                Instruction::new(Opcode::GetRegister, 1, 0, register),
                Instruction::new(Opcode::BranchNeConstant, 1, 0, entry_address + 6),
                Instruction::new(Opcode::Constant, 1, 0, 1),
                Instruction::new(Opcode::SetRegister, 1, 0, register),
                Instruction::new(Opcode::Call, 1, 0, get_address(start.function_index)),
                Instruction::new(Opcode::Call, 0, 0, turn_address),
                Instruction::new(Opcode::Return, 0, 0, 0),
            ]);
        }
        let table = module.table.iter().map(|&entry| TableEntry {
            address: entry.map_or(0, get_address),
            signature: entry.map_or(u32::MAX, |function_index| module.get_signature(function_index)),
        });
        let is_executed = code.iter().map(|_| AtomicBool::new(false)).collect();
        let path_cache = PathCache::new(size_of_val(&*code), mode);
        Ok(Self { code: code.into(), table: table.collect(), entry_address, is_executed, path_cache })
    }

    /// The memory that the program has allocated, and that which is reserved for its path code.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&*self.code) + size_of_val(&*self.table) + self.is_executed.len() + self.path_cache.limit_bytes
    }

    /// Starts to load the path code into the processor's cache.
    #[inline]
    pub fn prefetch_code(&self) {
        self.path_cache.lock_code().iter().flat_map(|code| code.as_ref()).for_each(|code| code.prefetch_code());
    }

    pub(super) fn list_executed_addresses(&self) -> impl Iterator<Item = usize> {
        (0..self.code.len()).filter(|&address| self.is_executed[address].load(Relaxed))
    }

    pub(super) fn forget_executed_addresses(&self) {
        self.is_executed.iter().for_each(|is_executed| is_executed.store(false, Relaxed));
    }
}
