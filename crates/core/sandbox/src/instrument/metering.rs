//! Decides where a function charges fuel.
//!
//! Each charge pays in advance for the costliest path to the next charge, so fuel is an upper bound on the work. A function
//! charges on entry, in each loop iteration, and at the start of each alternative of a branch that costs more than
//! [`MAX_ADVANCE_FUEL`]. An interpreter's loop thus pays for the case that it runs, and not for its costliest one.

use super::decode::{Function, Instruction, Opcode};
use crate::fuel;

/// The most that code pays before a branch for an alternative that it may not take. A smaller value means more charges.
const MAX_ADVANCE_FUEL: u64 = 32;

#[derive(Clone, Default)]
pub struct FuelPlan {
    pub entry_fuel: u64,
    /// The position and the fuel of each other charge.
    pub charges: Vec<(u32, u64)>,
}

/// Bounds the paths from one instruction to the next charge.
#[derive(Clone, Copy, Default)]
struct PathCost {
    instruction_fuel: u64,
    load_fuel: u64,
}

impl PathCost {
    fn merge(self, other: Self) -> Self {
        Self {
            instruction_fuel: self.instruction_fuel.max(other.instruction_fuel),
            load_fuel: self.load_fuel.max(other.load_fuel),
        }
    }

    fn get_fuel(self) -> u64 {
        self.instruction_fuel.max(self.load_fuel)
    }
}

struct ControlFrame {
    /// The cost after a branch to the frame's label.
    label_cost: PathCost,
    /// The cost after a false condition, if the frame is an `if`.
    else_cost: PathCost,
}

/// Returns for each `end`, in order, whether it closes a loop.
fn list_loop_ends(instructions: &[Instruction]) -> Vec<bool> {
    let (mut open_frames, mut loop_ends) = (Vec::new(), Vec::new());
    for instruction in instructions {
        match instruction.opcode {
            opcode @ (Opcode::Block | Opcode::If | Opcode::Loop) => open_frames.push(opcode == Opcode::Loop),
            Opcode::End => loop_ends.push(open_frames.pop().unwrap_or(false)),
            _ => {}
        }
    }
    loop_ends
}

/// `get_callee_fuel` returns the fuel that the caller of a function index pays on its behalf.
pub fn plan_fuel(function: &Function, get_callee_fuel: impl Fn(u32) -> u64) -> FuelPlan {
    let mut loop_ends = list_loop_ends(&function.instructions);
    let (mut frames, mut charges) = (Vec::<ControlFrame>::new(), Vec::new());
    // The scan runs backwards, so the cost after each label is known before any branch to it. A loop's label has a charge.
    let mut cost = PathCost::default();
    for instruction in function.instructions.iter().rev() {
        let opcode = instruction.opcode;
        let closes_loop = opcode == Opcode::End && loop_ends.pop() == Some(true);
        // `br` and `br_table` get no charge: all that follows them are labels, whose costs are within the limit.
        let precedes_alternative = matches!(opcode, Opcode::If | Opcode::Else | Opcode::Branch(_) | Opcode::End);
        if opcode == Opcode::Loop || precedes_alternative && !closes_loop && cost.get_fuel() > MAX_ADVANCE_FUEL {
            charges.push((instruction.end, std::mem::take(&mut cost).get_fuel().max(fuel::MIN_PER_ITERATION)));
        }
        match opcode {
            Opcode::End => {
                let label_cost = if closes_loop { PathCost::default() } else { cost };
                frames.push(ControlFrame { label_cost, else_cost: cost });
            }
            Opcode::Else => {
                let frame = frames.last_mut().expect("the function is valid");
                frame.else_cost = std::mem::replace(&mut cost, frame.label_cost);
            }
            Opcode::If => cost = cost.merge(frames.pop().expect("the function is valid").else_cost),
            Opcode::Block | Opcode::Loop => _ = frames.pop(),
            Opcode::Branch(depth) => cost = cost.merge(frames[frames.len() - 1 - depth as usize].label_cost),
            Opcode::Terminate => cost = PathCost::default(),
            Opcode::Call(function_index) => {
                let callee_fuel = get_callee_fuel(function_index);
                cost.instruction_fuel += callee_fuel;
                cost.load_fuel += callee_fuel;
            }
            Opcode::Load => cost.load_fuel += fuel::MIN_PER_LOAD,
            _ => {}
        }
        cost.instruction_fuel += u64::from(instruction.fuel);
    }
    FuelPlan { entry_fuel: cost.get_fuel() + u64::from(function.local_count / fuel::VALUES_PER_UNIT), charges }
}
