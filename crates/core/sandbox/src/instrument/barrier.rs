//! Decides where a function checks the block map.
//!
//! One check of an address makes the 64 bytes from that address writable until the turn ends, across calls too. A write
//! needs no check of its own if a check that dominates it covers its bytes. The analysis knows only addresses of the
//! form `local + constant`, and assumes nothing about the guest, not even that it has a stack pointer.

use kenvat_protocol::patch::BLOCK_BYTES;

use super::decode::{Function, Instruction, Opcode};

const WINDOW_BYTES: u64 = BLOCK_BYTES as u64;
/// A bulk instruction of a constant length up to this is checked like a series of stores.
const MAX_INLINE_BULK_BYTES: u32 = 128;
/// These keep the analysis linear.
const MAX_SEARCHED_CHECKS: usize = 32;
const MAX_DELAYED_OPERANDS: usize = 8;

/// One assignment of a local.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Definition {
    local: u32,
    /// The position of the closest preceding assignment in the code, or zero.
    position: u32,
}

/// An operand that equals `base + addend`, modulo 2^32. No `base` means zero.
#[derive(Clone, Copy)]
struct Address {
    base: Option<Definition>,
    addend: u32,
    /// A position in the current basic block at which the local holds `base`.
    position: u32,
}

/// A check that covers the offsets `start..end` from `address`.
pub struct Check {
    address: Address,
    start: u64,
    end: u64,
}

impl Check {
    /// The module offset at which the check is inserted.
    pub fn position(&self) -> u32 {
        self.address.position
    }

    /// Returns the local, if any, and the constant whose wrapping sum is the checked address.
    pub fn get_operands(&self) -> (Option<u32>, u32) {
        let start = if self.end <= WINDOW_BYTES { 0 } else { self.start as u32 };
        (self.address.base.map(|base| base.local), self.address.addend.wrapping_add(start))
    }

    /// Widens the check to a write of `width` bytes at `address + offset`, if one window can hold both. The window
    /// never starts below `self.address`, where it could wrap around and fail although the writes are in bounds.
    fn try_cover(&mut self, address: Address, offset: u64, width: u64) -> bool {
        let distance = address.addend.wrapping_sub(self.address.addend).cast_signed();
        let Some(write_start) = offset.checked_add_signed(distance.into()) else { return false };
        let (start, end) = (self.start.min(write_start), self.end.max(write_start + width));
        let is_covered = self.address.base == address.base && end - start <= WINDOW_BYTES;
        if is_covered {
            (self.start, self.end) = (start, end);
        }
        is_covered
    }
}

#[derive(Default)]
pub struct BarrierPlan {
    pub checks: Vec<Check>,
    /// The writes that `checks` do not cover, because their address or length is known only at run time.
    pub dynamic_writes: Vec<Instruction>,
}

struct ControlFrame {
    opcode: Opcode,
    position: u32,
    /// Control can reach the frame's end from this position, without executing the checks after it.
    first_exit: u32,
    /// The position of the innermost loop that is or encloses this frame, or zero.
    loop_position: u32,
}

struct Planner {
    plan: BarrierPlan,
    /// Indexes of the checks that dominate the current instruction, ordered by basic block.
    dominating_checks: Vec<usize>,
    /// The top of the operand stack. Deeper operands are unknown.
    operands: Vec<Option<Address>>,
    frames: Vec<ControlFrame>,
    /// For each local, the position of the latest assignment so far.
    current_assignments: Vec<u32>,
    /// For each local, the position of the last assignment in the function.
    last_assignments: Vec<u32>,
}

pub fn plan_barrier(function: &Function) -> BarrierPlan {
    let mut last_assignments = vec![0; function.local_count as usize];
    for instruction in &function.instructions {
        if let Opcode::LocalSet(local) | Opcode::LocalTee(local) = instruction.opcode {
            last_assignments[local as usize] = instruction.start;
        }
    }
    let mut planner = Planner {
        plan: BarrierPlan::default(),
        dominating_checks: Vec::new(),
        operands: Vec::new(),
        frames: vec![ControlFrame { opcode: Opcode::Block, position: 0, first_exit: u32::MAX, loop_position: 0 }],
        current_assignments: vec![0; function.local_count as usize],
        last_assignments,
    };
    function.instructions.iter().for_each(|instruction| planner.visit_instruction(instruction));
    planner.plan
}

impl Planner {
    fn visit_instruction(&mut self, instruction: &Instruction) {
        let position = instruction.start;
        match instruction.opcode {
            Opcode::Block
            | Opcode::Loop
            | Opcode::If
            | Opcode::Else
            | Opcode::End
            | Opcode::Branch(_)
            | Opcode::Terminate => self.visit_control(instruction.opcode, position),
            Opcode::LocalGet(local) => self.push_local(local, position),
            Opcode::LocalSet(local) => self.assign_local(local, position),
            Opcode::LocalTee(local) => {
                self.assign_local(local, position);
                self.push_local(local, instruction.end);
            }
            Opcode::I32Const(addend) => self.operands.push(Some(Address { base: None, addend, position })),
            Opcode::I32Add => {
                let sum = self.pop_operand().zip(self.pop_operand()).and_then(add_addresses);
                self.operands.push(sum);
            }
            Opcode::Store { offset, width, .. } => match (self.pop_operand(), self.pop_operand()) {
                (_, Some(address)) => self.cover_write(address, offset.into(), width.into()),
                (_, None) => self.plan.dynamic_writes.push(*instruction),
            },
            Opcode::MemoryCopy | Opcode::MemoryFill => self.visit_bulk_write(instruction),
            Opcode::Call(_) | Opcode::CallIndirect | Opcode::MemoryGrow | Opcode::Load | Opcode::Other => {
                self.operands.truncate(self.operands.len().saturating_sub(instruction.pop_count.into()));
                self.operands.extend((0..instruction.push_count).map(|_| None));
                if matches!(instruction.opcode, Opcode::Call(_) | Opcode::CallIndirect | Opcode::MemoryGrow) {
                    self.delay_operand_checks(instruction.end);
                }
            }
        }
    }

    /// Moves the checks of pending addresses behind an instruction that may grow the memory, and so make them valid.
    fn delay_operand_checks(&mut self, position: u32) {
        self.operands.drain(..self.operands.len().saturating_sub(MAX_DELAYED_OPERANDS));
        let is_current = |base: Definition| self.current_assignments[base.local as usize] == base.position;
        for operand in &mut self.operands {
            let address = operand.filter(|address| address.base.is_none_or(is_current));
            *operand = address.map(|address| Address { position, ..address });
        }
    }

    fn visit_control(&mut self, opcode: Opcode, position: u32) {
        self.operands.clear();
        let top = self.frames.len() - 1;
        match opcode {
            Opcode::Block | Opcode::Loop | Opcode::If => self.frames.push(ControlFrame {
                opcode,
                position,
                first_exit: if opcode == Opcode::If { position } else { u32::MAX },
                loop_position: if opcode == Opcode::Loop { position } else { self.frames[top].loop_position },
            }),
            Opcode::Branch(depth) => {
                let target = &mut self.frames[top - depth as usize];
                if target.opcode != Opcode::Loop {
                    target.first_exit = target.first_exit.min(position);
                }
            }
            Opcode::Else => self.forget_checks_after(self.frames[top].position),
            Opcode::End => {
                self.forget_checks_after(self.frames[top].first_exit);
                self.frames.pop();
            }
            _ => {}
        }
    }

    fn visit_bulk_write(&mut self, instruction: &Instruction) {
        match (self.pop_operand(), self.pop_operand(), self.pop_operand()) {
            (Some(Address { base: None, addend: length @ ..=MAX_INLINE_BULK_BYTES, .. }), _, Some(destination)) => {
                let length = u64::from(length);
                for offset in (0..length).step_by(BLOCK_BYTES) {
                    self.cover_write(destination, offset, WINDOW_BYTES.min(length - offset));
                }
            }
            _ => self.plan.dynamic_writes.push(*instruction),
        }
    }

    fn cover_write(&mut self, mut address: Address, mut offset: u64, width: u64) {
        if address.base.is_none() {
            offset += u64::from(std::mem::take(&mut address.addend));
        }
        // A later assignment may reach this write through a loop's back edge, and invalidates checks outside the loop.
        let is_reassigned = address.base.is_some_and(|base| self.last_assignments[base.local as usize] > base.position);
        let loop_position = self.frames.last().filter(|_| is_reassigned).map_or(0, |frame| frame.loop_position);
        let is_covered = self.dominating_checks.iter().rev().take(MAX_SEARCHED_CHECKS).any(|&index| {
            let check = &mut self.plan.checks[index];
            check.position() > loop_position && check.try_cover(address, offset, width)
        });
        if !is_covered {
            self.dominating_checks.push(self.plan.checks.len());
            self.plan.checks.push(Check { address, start: offset, end: offset + width });
        }
    }

    fn forget_checks_after(&mut self, position: u32) {
        while self.dominating_checks.pop_if(|index| self.plan.checks[*index].position() > position).is_some() {}
    }

    fn assign_local(&mut self, local: u32, position: u32) {
        self.pop_operand();
        self.current_assignments[local as usize] = position;
    }

    fn push_local(&mut self, local: u32, position: u32) {
        let base = Definition { local, position: self.current_assignments[local as usize] };
        self.operands.push(Some(Address { base: Some(base), addend: 0, position }));
    }

    fn pop_operand(&mut self) -> Option<Address> {
        self.operands.pop().flatten()
    }
}

fn add_addresses((right, left): (Address, Address)) -> Option<Address> {
    let addend = left.addend.wrapping_add(right.addend);
    match (left.base, right.base) {
        (_, None) => Some(Address { addend, ..left }),
        (None, _) => Some(Address { addend, ..right }),
        _ => None,
    }
}
