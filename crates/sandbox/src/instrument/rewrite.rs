//! Copies a function body with the barrier checks, the charges and the new function indexes spliced in.

use wasm_encoder::{Encode, ValType};

use super::barrier::plan_barrier;
use super::call_graph::FunctionCosts;
use super::code_writer::{CodeWriter, get_register_argument};
use super::decode::{Function, Instruction, NumberType, Opcode};
use super::helpers::{Helper, map_function_index};
use super::parse::ParsedModule;
use crate::layout::{FUEL_REGISTER, PAGE_COUNT_REGISTER, STACK_REGISTER};

enum Code {
    Charge {
        register: usize,
        amount: u64,
    },
    RefundStack {
        amount: u64,
    },
    Check {
        local: Option<u32>,
        addend: u32,
    },
    /// Checks the address below the value on the operand stack.
    CheckOperand {
        offset: u32,
        value_type: NumberType,
    },
    Call {
        function_index: u32,
    },
    LoadPageCount,
}

/// Replaces the module bytes `start..end` with `code`.
struct Edit {
    start: u32,
    end: u32,
    code: Code,
}

impl Edit {
    fn insert(position: u32, code: Code) -> Self {
        Self { start: position, end: position, code }
    }

    fn replace(instruction: &Instruction, code: Code) -> Self {
        Self { start: instruction.start, end: instruction.end, code }
    }

    fn call_helper(instruction: &Instruction, helper: Helper) -> Self {
        Self::replace(instruction, Code::Call { function_index: helper.function_index() })
    }
}

/// The locals that inserted code uses. They follow the guest's locals, so the guest cannot name them.
struct Temporaries {
    first_local: u32,
    /// The type of each local, and its index among the temporaries of that type.
    locals: Vec<(NumberType, u8)>,
}

impl Temporaries {
    fn get_local(&mut self, number_type: NumberType, slot: u8) -> u32 {
        let index = self.locals.iter().position(|&local| local == (number_type, slot)).unwrap_or_else(|| {
            self.locals.push((number_type, slot));
            self.locals.len() - 1
        });
        self.first_local + index as u32
    }
}

/// Returns the instrumented body of `module.functions[index]`.
pub fn rewrite_function(module: &ParsedModule<'_>, costs: &[FunctionCosts], index: usize) -> CodeWriter {
    let function = &module.functions[index];
    let mut edits = Vec::new();
    push_fuel_edits(&mut edits, function, &costs[index]);
    push_call_edits(&mut edits, module, costs, index);
    push_barrier_edits(&mut edits, function);
    edits.sort_by_key(|edit| (edit.start, edit.end));

    let mut writer = CodeWriter::default();
    let mut temporaries = Temporaries { first_local: function.local_count, locals: Vec::new() };
    let mut position = function.local_groups.end;
    for edit in edits {
        writer.bytes.extend_from_slice(&module.code[position..edit.start as usize]);
        write_code(&mut writer, edit.code, &mut temporaries);
        position = edit.end as usize;
    }
    let end = function.instructions.last().map_or(position, |instruction| instruction.end as usize);
    writer.bytes.extend_from_slice(&module.code[position..end]);

    let mut declarations = Vec::new();
    (function.local_group_count + temporaries.locals.len() as u32).encode(&mut declarations);
    declarations.extend_from_slice(&module.code[function.local_groups.clone()]);
    for (number_type, _) in temporaries.locals {
        1u32.encode(&mut declarations);
        ValType::from(number_type).encode(&mut declarations);
    }
    writer.unlikely_branches.iter_mut().for_each(|offset| *offset += declarations.len() as u32);
    writer.bytes.splice(..0, declarations);
    writer
}

fn push_fuel_edits(edits: &mut Vec<Edit>, function: &Function, costs: &FunctionCosts) {
    let entry_charge = (!costs.is_prepaid).then_some((function.local_groups.end as u32, costs.fuel.entry_fuel));
    for &(position, amount) in entry_charge.iter().chain(&costs.fuel.loop_charges) {
        edits.push(Edit::insert(position, Code::Charge { register: FUEL_REGISTER, amount }));
    }
}

fn push_call_edits(edits: &mut Vec<Edit>, module: &ParsedModule<'_>, costs: &[FunctionCosts], index: usize) {
    let function = &module.functions[index];
    let depth_bytes = costs[index].base_depth_bytes + function.get_frame_bytes();
    for instruction in &function.instructions {
        let callee_base_bytes = match instruction.opcode {
            Opcode::Call(callee) => {
                let function_index = map_function_index(module, callee);
                edits.push(Edit::replace(instruction, Code::Call { function_index }));
                module.get_defined_index(callee).map_or(depth_bytes, |callee| costs[callee].base_depth_bytes)
            }
            Opcode::CallIndirect => 0,
            _ => continue,
        };
        if depth_bytes > callee_base_bytes {
            let amount = (depth_bytes - callee_base_bytes).into();
            edits.push(Edit::insert(instruction.start, Code::Charge { register: STACK_REGISTER, amount }));
            edits.push(Edit::insert(instruction.end, Code::RefundStack { amount }));
        }
    }
}

fn push_barrier_edits(edits: &mut Vec<Edit>, function: &Function) {
    let plan = plan_barrier(function);
    edits.extend(plan.checks.iter().map(|check| {
        let (local, addend) = check.get_operands();
        Edit::insert(check.position(), Code::Check { local, addend })
    }));
    edits.extend(plan.dynamic_writes.iter().map(|write| match write.opcode {
        Opcode::Store { offset, value_type, .. } => {
            Edit::insert(write.start, Code::CheckOperand { offset, value_type })
        }
        Opcode::MemoryCopy => Edit::call_helper(write, Helper::MemoryCopy),
        Opcode::MemoryFill => Edit::call_helper(write, Helper::MemoryFill),
        opcode => unreachable!("{opcode:?} is not a write"),
    }));
    edits.extend(function.instructions.iter().filter_map(|instruction| match instruction.opcode {
        Opcode::MemoryGrow => Some(Edit::call_helper(instruction, Helper::MemoryGrow)),
        Opcode::MemorySize => Some(Edit::replace(instruction, Code::LoadPageCount)),
        _ => None,
    }));
}

fn write_code(writer: &mut CodeWriter, code: Code, temporaries: &mut Temporaries) {
    match code {
        Code::Charge { register, amount } => {
            writer.write_charge(register, amount, temporaries.get_local(NumberType::I64, 0));
        }
        Code::RefundStack { amount } => writer.write_refund(STACK_REGISTER, amount),
        Code::Check { local, addend } => writer.write_barrier_check(local, addend),
        Code::CheckOperand { offset, value_type } => {
            let (value, address) = (temporaries.get_local(value_type, 0), temporaries.get_local(NumberType::I32, 1));
            writer.sink().local_set(value).local_set(address);
            writer.write_barrier_check(Some(address), offset);
            writer.sink().local_get(address).local_get(value);
        }
        Code::Call { function_index } => _ = writer.sink().call(function_index),
        Code::LoadPageCount => _ = writer.sink().i32_const(0).i32_load(get_register_argument(PAGE_COUNT_REGISTER)),
    }
}
