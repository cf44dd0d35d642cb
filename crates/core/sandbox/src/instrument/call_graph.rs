//! Uses the call graph to remove the fuel charges of small functions and the stack charges of most calls.
//!
//! Each function has a static base depth, and the real stack depth at its entry never exceeds that base plus what has
//! been charged. A call charges the amount by which the caller's frame ends above the callee's base. This holds for any
//! choice of bases. With the depth of the deepest caller as the base, only recursive and indirect calls charge.
//!
//! An indirect call takes the lowest base of the table's functions. That is zero, unless an indirect caller is too deep for any base.
//! Each level of a recursion through it would then be charged [`MAX_BASE_DEPTH_BYTES`], so the table gets that base too.

use super::decode::{Function, Opcode};
use super::insertions::narrow_fuel;
use super::metering::{FuelPlan, plan_fuel};
use super::parse::ParsedModule;

/// Callers pay for a function up to this cost. A larger value means fewer charges but a looser upper bound.
const MAX_PREPAID_FUEL: u64 = 256;
/// The stack that may be in use without having been charged, apart from the top frame.
pub const MAX_BASE_DEPTH_BYTES: u32 = 8 << 10;

#[derive(Clone, Default)]
pub struct FunctionCosts {
    pub fuel: FuelPlan,
    /// Whether every caller pays `fuel.entry_fuel`, instead of the function itself.
    pub is_prepaid: bool,
    pub base_depth_bytes: u32,
    /// The least base of any function that this one can call indirectly.
    pub table_base_bytes: u32,
}

impl FunctionCosts {
    /// Returns the fuel that the function itself charges on entry.
    pub fn get_entry_charge(&self) -> u32 {
        if self.is_prepaid { 0 } else { narrow_fuel(self.fuel.entry_fuel) }
    }
}

/// Returns the costs of each defined function.
pub fn analyze_calls(module: &ParsedModule<'_>) -> Vec<FunctionCosts> {
    let callees: Vec<_> = (0..module.functions.len()).map(|index| collect_callees(module, index)).collect();
    let postorder = sort_postorder(&callees);
    let mut costs = vec![FunctionCosts::default(); callees.len()];

    let mut has_unpaid_caller = vec![false; callees.len()];
    let start_function = module.start_function.map(|start| start.function_index);
    let entry_points = module.table.iter().copied().chain([Some(module.turn_function), start_function]).flatten();
    entry_points.filter_map(|index| module.get_defined_index(index)).for_each(|index| has_unpaid_caller[index] = true);
    for &index in &postorder {
        // A callee that comes later in the order is part of a cycle, and its cost is not yet known.
        callees[index].iter().for_each(|&callee| has_unpaid_caller[callee] |= !costs[callee].is_prepaid);
        costs[index].fuel = plan_fuel(&module.functions[index], |function_index| {
            let callee = module.get_defined_index(function_index).map(|callee| &costs[callee]);
            callee.filter(|callee| callee.is_prepaid).map_or(0, |callee| callee.fuel.entry_fuel)
        });
        costs[index].is_prepaid = !has_unpaid_caller[index] && costs[index].fuel.entry_fuel <= MAX_PREPAID_FUEL;
    }

    assign_bases(module, &callees, &postorder, &mut costs);
    let is_deep_indirect_caller = |(function, costs): (&Function, &FunctionCosts)| {
        costs.base_depth_bytes == MAX_BASE_DEPTH_BYTES
            && function.instructions.iter().any(|instruction| matches!(instruction.opcode, Opcode::CallIndirect))
    };
    if module.functions.iter().zip(&costs).any(is_deep_indirect_caller) {
        costs.iter_mut().for_each(|costs| costs.table_base_bytes = MAX_BASE_DEPTH_BYTES);
        for index in module.table.iter().flatten().filter_map(|&index| module.get_defined_index(index)) {
            costs[index].base_depth_bytes = MAX_BASE_DEPTH_BYTES;
        }
        assign_bases(module, &callees, &postorder, &mut costs);
    }
    costs
}

/// Raises the base of each function to the depth of its deepest caller outside cycles.
fn assign_bases(module: &ParsedModule<'_>, callees: &[Vec<usize>], postorder: &[usize], costs: &mut [FunctionCosts]) {
    let mut is_final = vec![false; callees.len()];
    for &index in postorder.iter().rev() {
        is_final[index] = true;
        let depth_bytes = costs[index].base_depth_bytes + module.functions[index].get_frame_bytes();
        for &callee in callees[index].iter().filter(|&&callee| !is_final[callee]) {
            costs[callee].base_depth_bytes = depth_bytes.clamp(costs[callee].base_depth_bytes, MAX_BASE_DEPTH_BYTES);
        }
    }
}

fn collect_callees(module: &ParsedModule<'_>, index: usize) -> Vec<usize> {
    let instructions = module.functions[index].instructions.iter();
    instructions
        .filter_map(|instruction| match instruction.opcode {
            Opcode::Call(function_index) => module.get_defined_index(function_index),
            _ => None,
        })
        .collect()
}

/// Orders the functions so that, outside cycles, callees precede their callers.
fn sort_postorder(callees: &[Vec<usize>]) -> Vec<usize> {
    let mut postorder = Vec::with_capacity(callees.len());
    let mut is_visited = vec![false; callees.len()];
    let mut visit = |index: usize| {
        (!std::mem::replace(&mut is_visited[index], true)).then(|| (index, callees[index].iter().copied()))
    };
    let mut stack = Vec::new();
    for root in 0..callees.len() {
        stack.extend(visit(root));
        while let Some((index, remaining_callees)) = stack.last_mut() {
            match remaining_callees.next() {
                Some(callee) => stack.extend(visit(callee)),
                None => {
                    postorder.push(*index);
                    stack.pop();
                }
            }
        }
    }
    postorder
}
