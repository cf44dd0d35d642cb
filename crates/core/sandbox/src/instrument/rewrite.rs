//! Copies a function body with the barrier checks, the charges and the new function indexes spliced in.

use wasm_encoder::{Encode, ValType};

use super::call_graph::FunctionCosts;
use super::code_writer::CodeWriter;
use super::decode::{NumberType, Opcode};
use super::helpers::{Helper, map_function_index};
use super::insertions::{Probe, plan_insertions};
use super::parse::ParsedModule;
use crate::layout::{FUEL_REGISTER, STACK_REGISTER};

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
    let mut writer = CodeWriter::default();
    let mut temporaries = Temporaries { first_local: function.local_count, locals: Vec::new() };
    if !costs[index].is_prepaid {
        let probe = Probe::Charge { register: FUEL_REGISTER, amount: costs[index].get_entry_charge() };
        write_probe(&mut writer, probe, &mut temporaries);
    }
    let mut insertions = plan_insertions(module, costs, index).into_iter().peekable();
    // The targets of one branch operator are consecutive instructions with the same range.
    for instruction in function.instructions.chunk_by(|left, right| left.start == right.start).map(|run| run[0]) {
        let mut has_range_check = false;
        while let Some(insertion) = insertions.next_if(|insertion| insertion.position == instruction.start) {
            has_range_check |= matches!(insertion.probe, Probe::CheckRange);
            write_probe(&mut writer, insertion.probe, &mut temporaries);
        }
        let callee = match instruction.opcode {
            Opcode::Call(function_index) => map_function_index(module, function_index),
            Opcode::MemoryCopy if has_range_check => Helper::MemoryCopy.function_index(),
            Opcode::MemoryFill if has_range_check => Helper::MemoryFill.function_index(),
            Opcode::MemoryGrow => Helper::MemoryGrow.function_index(),
            _ => {
                writer.bytes.extend_from_slice(&module.code[instruction.start as usize..instruction.end as usize]);
                continue;
            }
        };
        writer.sink().call(callee);
    }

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

fn write_probe(writer: &mut CodeWriter, probe: Probe, temporaries: &mut Temporaries) {
    match probe {
        Probe::Charge { register, amount } => {
            writer.write_charge(register, amount, temporaries.get_local(NumberType::I64, 0));
        }
        Probe::RefundStack { amount } => writer.write_refund(STACK_REGISTER, amount),
        Probe::Check { local, addend } => writer.write_barrier_check(local, addend),
        Probe::CheckOperand { offset, value_type } => {
            let (value, address) = (temporaries.get_local(value_type, 0), temporaries.get_local(NumberType::I32, 1));
            writer.sink().local_set(value).local_set(address);
            writer.write_barrier_check(Some(address), offset);
            writer.sink().local_get(address).local_get(value);
        }
        // The helper that replaces the instruction checks its range.
        Probe::CheckRange => {}
    }
}
