//! Lists the charges and the barrier checks of a function. Both engines execute exactly these.

use super::barrier::plan_barrier;
use super::call_graph::FunctionCosts;
use super::decode::{Function, NumberType, Opcode};
use super::parse::ParsedModule;
use crate::layout::{FUEL_REGISTER, STACK_REGISTER};

#[derive(Clone, Copy)]
pub enum Probe {
    Charge {
        register: usize,
        amount: u32,
    },
    RefundStack {
        amount: u32,
    },
    /// Checks the address `local + addend`.
    Check {
        local: Option<u32>,
        addend: u32,
    },
    /// Checks the address below the value on the operand stack.
    CheckOperand {
        offset: u32,
        value_type: NumberType,
    },
    /// Checks the destination of the `memory.copy` or `memory.fill` that follows.
    CheckRange,
}

/// A probe that runs before the instruction at the module offset `position`.
pub struct Insertion {
    pub position: u32,
    pub probe: Probe,
}

/// Returns the insertions of `module.functions[index]` in order, without the charge on entry.
pub fn plan_insertions(module: &ParsedModule<'_>, costs: &[FunctionCosts], index: usize) -> Vec<Insertion> {
    let mut insertions = Vec::new();
    let mut insert = |position, probe| insertions.push(Insertion { position, probe });
    for &(position, fuel) in &costs[index].fuel.charges {
        insert(position, Probe::Charge { register: FUEL_REGISTER, amount: narrow_fuel(fuel) });
    }
    insert_stack_charges(module, costs, index, &mut insert);
    insert_checks(&module.functions[index], &mut insert);
    insertions.sort_by_key(|insertion| insertion.position);
    insertions
}

pub(super) fn narrow_fuel(fuel: u64) -> u32 {
    fuel.try_into().expect("MAX_FUNCTION_BYTES bounds the fuel of a path")
}

fn insert_stack_charges(
    module: &ParsedModule<'_>,
    costs: &[FunctionCosts],
    index: usize,
    insert: &mut impl FnMut(u32, Probe),
) {
    let function = &module.functions[index];
    let depth_bytes = costs[index].base_depth_bytes + function.get_frame_bytes();
    for instruction in &function.instructions {
        let callee_base_bytes = match instruction.opcode {
            Opcode::Call(callee) => {
                module.get_defined_index(callee).map_or(depth_bytes, |callee| costs[callee].base_depth_bytes)
            }
            Opcode::CallIndirect => costs[index].table_base_bytes,
            _ => continue,
        };
        if depth_bytes > callee_base_bytes {
            let amount = depth_bytes - callee_base_bytes;
            insert(instruction.start, Probe::Charge { register: STACK_REGISTER, amount });
            insert(instruction.end, Probe::RefundStack { amount });
        }
    }
}

fn insert_checks(function: &Function, insert: &mut impl FnMut(u32, Probe)) {
    let plan = plan_barrier(function);
    for check in &plan.checks {
        let (local, addend) = check.get_operands();
        insert(check.position(), Probe::Check { local, addend });
    }
    for write in &plan.dynamic_writes {
        match write.opcode {
            Opcode::Store { offset, value_type, .. } => insert(write.start, Probe::CheckOperand { offset, value_type }),
            _ => insert(write.start, Probe::CheckRange),
        }
    }
}
