//! Predicts the time and memory that Cranelift needs for a module (journal/engine-tiers.md).
//!
//! Compilation cannot be interrupted. Its memory grows with the control flow edges of a function times the values that
//! are live across them, so that 36 KB of hostile code can take 2 GB.

use super::decode::{Function, Opcode};
use super::parse::ParsedModule;

/// Bounds edges times values in one function. Each such pair takes about 100 bytes.
const MAX_LIVE_PAIR_COUNT: u64 = 3_000_000;
/// What an edge costs by itself, in live values.
const EDGE_VALUE_COUNT: u64 = 100;
/// One module may not occupy the compiler for longer.
const MAX_COMPILE_NS: u64 = 5_000_000_000;
/// The most time that was measured for a pair.
const MAX_PAIR_NS: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Optimization {
    /// Only locals and operands are live across edges.
    Disabled,
    /// The optimizer may keep the result of any instruction alive, to reuse it or to hoist it out of a loop.
    Enabled,
}

#[derive(Clone, Copy, Debug)]
pub struct CompileCost {
    /// The time for code like a compiler's output.
    pub duration_ns: u64,
    /// The time for the slowest known code of the same size and shape.
    pub max_duration_ns: u64,
    /// The best setting that stays within the bounds, if any does.
    pub safe_optimization: Option<Optimization>,
}

pub fn estimate_compile_cost(module: &ParsedModule<'_>) -> CompileCost {
    let (mut duration_ns, mut total_pair_count, mut unoptimized_pair_count, mut optimized_pair_count) = (0, 0, 0, 0);
    for function in &module.functions {
        let shape = FunctionShape::new(function);
        // Each enclosing loop has its own copy of every local.
        let variable_count = u64::from(function.local_count + function.max_operand_count) * (1 + shape.max_loop_depth);
        let pair_count = shape.edge_count * (EDGE_VALUE_COUNT + variable_count);
        duration_ns += 50_000 + 1_000 * function.instructions.len() as u64 + 50 * pair_count;
        unoptimized_pair_count = pair_count.max(unoptimized_pair_count);
        let max_pair_count = pair_count + shape.edge_count * shape.result_count;
        optimized_pair_count = max_pair_count.max(optimized_pair_count);
        total_pair_count += max_pair_count;
    }
    let candidates = [(Optimization::Enabled, optimized_pair_count), (Optimization::Disabled, unoptimized_pair_count)];
    let safe_optimization = candidates.into_iter().find_map(|(optimization, pair_count)| {
        (pair_count <= MAX_LIVE_PAIR_COUNT && duration_ns <= MAX_COMPILE_NS).then_some(optimization)
    });
    CompileCost { duration_ns, max_duration_ns: duration_ns + total_pair_count * MAX_PAIR_NS, safe_optimization }
}

#[derive(Default)]
struct FunctionShape {
    /// Includes the branches that instrumentation adds.
    edge_count: u64,
    result_count: u64,
    max_loop_depth: u64,
}

impl FunctionShape {
    fn new(function: &Function) -> Self {
        let mut shape = Self::default();
        let mut loop_depths = vec![0];
        for instruction in &function.instructions {
            shape.edge_count += match instruction.opcode {
                Opcode::Branch(_) | Opcode::Call(_) | Opcode::MemoryGrow => 1,
                Opcode::If | Opcode::Loop | Opcode::Store { .. } => 2,
                Opcode::CallIndirect | Opcode::MemoryCopy | Opcode::MemoryFill => 6,
                _ => 0,
            };
            match instruction.opcode {
                opcode @ (Opcode::Block | Opcode::If | Opcode::Loop) => {
                    let depth = loop_depths[loop_depths.len() - 1] + u64::from(opcode == Opcode::Loop);
                    shape.max_loop_depth = shape.max_loop_depth.max(depth);
                    loop_depths.push(depth);
                }
                Opcode::End => _ = loop_depths.pop(),
                Opcode::I32Add | Opcode::Load | Opcode::Other => {
                    shape.result_count += u64::from(instruction.push_count)
                }
                _ => {}
            }
        }
        shape
    }
}
