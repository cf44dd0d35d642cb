//! Decides where a function charges fuel.
//!
//! A function charges once on entry and once per loop iteration, each time for the costliest path to the next charge.
//! That is an upper bound on the work, with far fewer charges than one per basic block.

use super::decode::{Function, Instruction, Opcode};
use crate::fuel;

#[derive(Clone, Default)]
pub struct FuelPlan {
    pub entry_fuel: u64,
    /// The position of each loop's body, and the fuel of one iteration.
    pub loop_charges: Vec<(u32, u64)>,
}

/// The body of the function or of a loop, without its nested loops.
#[derive(Default)]
struct Region {
    position: u32,
    /// The costliest path from the region's start to the current instruction, or to the nested loop that holds it.
    path_fuel: u64,
    max_fuel: u64,
}

struct ControlFrame {
    opcode: Opcode,
    /// The index of the region in which the frame starts.
    region_index: usize,
    entry_fuel: u64,
    /// The costliest path that branches to the frame's end.
    exit_fuel: u64,
}

/// `get_callee_fuel` returns the fuel that the caller of a function index pays on its behalf.
pub fn plan_fuel(function: &Function, get_callee_fuel: impl Fn(u32) -> u64) -> FuelPlan {
    let plan_paths = |get_own_fuel: fn(&Instruction) -> u64| {
        find_costliest_paths(function, |instruction| match instruction.opcode {
            Opcode::Call(function_index) => get_own_fuel(instruction) + get_callee_fuel(function_index),
            _ => get_own_fuel(instruction),
        })
    };
    let mut plan = plan_paths(|instruction| instruction.fuel.into());
    let load_plan = plan_paths(|instruction| if instruction.opcode == Opcode::Load { fuel::MIN_PER_LOAD } else { 0 });
    plan.entry_fuel = plan.entry_fuel.max(load_plan.entry_fuel);
    for ((_, fuel), (_, load_fuel)) in plan.loop_charges.iter_mut().zip(load_plan.loop_charges) {
        *fuel = load_fuel.max(*fuel).max(fuel::MIN_PER_ITERATION);
    }
    plan
}

fn find_costliest_paths(function: &Function, get_fuel: impl Fn(&Instruction) -> u64) -> FuelPlan {
    let mut loop_charges = Vec::new();
    let locals_fuel = (function.local_count / fuel::VALUES_PER_UNIT).into();
    let mut regions = vec![Region { path_fuel: locals_fuel, ..Region::default() }];
    let mut frames = vec![ControlFrame { opcode: Opcode::Block, region_index: 0, entry_fuel: 0, exit_fuel: 0 }];
    for instruction in &function.instructions {
        let (region_index, top) = (regions.len() - 1, frames.len() - 1);
        let region = &mut regions[region_index];
        region.path_fuel += get_fuel(instruction);
        let path_fuel = region.path_fuel;
        region.max_fuel = region.max_fuel.max(path_fuel);
        match instruction.opcode {
            opcode @ (Opcode::Block | Opcode::If | Opcode::Loop) => {
                frames.push(ControlFrame { opcode, region_index, entry_fuel: path_fuel, exit_fuel: path_fuel });
                if opcode == Opcode::Loop {
                    regions.push(Region { position: instruction.end, ..Region::default() });
                }
            }
            Opcode::Else => {
                frames[top].exit_fuel = frames[top].exit_fuel.max(path_fuel);
                region.path_fuel = frames[top].entry_fuel;
            }
            Opcode::Branch(depth) => {
                let target = &mut frames[top - depth as usize];
                target.exit_fuel = target.exit_fuel.max(regions[target.region_index].path_fuel);
            }
            Opcode::Terminate => region.path_fuel = 0,
            Opcode::End => {
                if frames[top].opcode == Opcode::Loop {
                    loop_charges.push((region.position, region.max_fuel));
                    regions.pop();
                } else {
                    region.path_fuel = path_fuel.max(frames[top].exit_fuel);
                }
                frames.pop();
            }
            _ => {}
        }
    }
    FuelPlan { entry_fuel: regions[0].max_fuel, loop_charges }
}
