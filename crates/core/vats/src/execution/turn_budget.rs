//! How much a contract's turn may compute, and how much of that it may spend on syscalls (journal/long-turns.md).

use kenvat_protocol::AccountId;
use kenvat_protocol::abi::{InputKind, Syscall};
use kenvat_sandbox::{Guest, Host, TurnFailure, TurnLimits};
use kenvat_shard_state::DEFAULT_TURN_FUEL;

use super::syscalls::TurnHost;
use crate::scheduling::dispatch::Dispatcher;

/// A turn gets no more than this per MiB of its heap, so that an endless loop in a small vat ends within seconds.
const FUEL_PER_HEAP_MIB: u64 = 250_000_000;
/// One turn of an upgrade's transfer may have to convert every object of the heap, and no other code can replace a failing export.
const TRANSFER_FUEL_PER_HEAP_MIB: u64 = 16 * FUEL_PER_HEAP_MIB;
/// What the smallest heap gets.
const MIN_HEAP_FUEL: u64 = 1_000_000_000;
/// Fuel is what bounds a turn's messages, timers, log entries and references, which must fit into one batch.
const DEFAULT_SYSCALL_FUEL: u64 = 10_000_000;

#[derive(Clone, Copy)]
pub struct TurnBudget {
    pub limits: TurnLimits,
    pub max_syscall_fuel: u64,
}

impl Dispatcher<'_, '_> {
    /// Returns the limits of a turn that runs as a job.
    pub fn get_turn_budget(&mut self) -> TurnBudget {
        let mut limits = self.get_contract_limits();
        let max_syscall_fuel = if limits.max_fuel == DEFAULT_TURN_FUEL {
            DEFAULT_SYSCALL_FUEL
        } else {
            limits.max_fuel.min(MIN_HEAP_FUEL)
        };
        let instance = self.vat.get_instance();
        let heap_bytes = instance.transfer.as_ref().map_or(0, |transfer| transfer.heap.size_bytes());
        let heap_mib = heap_bytes.max(instance.heap.size_bytes()) >> 20;
        let fuel_per_mib = if instance.transfer.is_some() { TRANSFER_FUEL_PER_HEAP_MIB } else { FUEL_PER_HEAP_MIB };
        limits.max_fuel = limits.max_fuel.min(MIN_HEAP_FUEL.max(heap_mib * fuel_per_mib));
        TurnBudget { limits, max_syscall_fuel }
    }
}

/// Fails a turn whose syscalls use more than `max_fuel` in all.
///
/// `Cleanup`, `Export` and `Import` turns drop tasks or state, which hold what many turns have acquired. Their syscalls that free a slot
/// or a timer are therefore exempt. What the vat holds and `MAX_TURN_EFFECT_BYTES` bound those.
pub struct SyscallMeter<'a, 'b> {
    pub host: &'a mut TurnHost<'b>,
    pub max_fuel: u64,
    pub fuel_used: u64,
}

impl SyscallMeter<'_, '_> {
    fn count_held_resources(&self) -> u64 {
        self.host.clist.weight() + self.host.timer_count - self.host.effects.dropped_slots.len() as u64
    }
}

impl Host for SyscallMeter<'_, '_> {
    fn handle_syscall(&mut self, operation: u32, arguments: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure> {
        let (initial_fuel, initial_count) = (guest.get_remaining_fuel(), self.count_held_resources());
        let result = self.host.handle_syscall(operation, arguments, guest)?;
        if matches!(self.host.input.kind, InputKind::Cleanup | InputKind::Export | InputKind::Import)
            && matches!(Syscall::from_code(operation), Some(Syscall::Drop | Syscall::Reply | Syscall::CancelTimer))
            && self.count_held_resources() < initial_count
        {
            return Ok(result);
        }
        self.fuel_used += initial_fuel - guest.get_remaining_fuel();
        if self.fuel_used > self.max_fuel {
            return Err(TurnFailure::Aborted(format!("turn exceeded max_fuel {} for syscalls", self.max_fuel)));
        }
        Ok(result)
    }

    fn account(&self) -> AccountId {
        self.host.account()
    }

    fn check_completion(&mut self) -> Result<(), TurnFailure> {
        self.host.check_completion()
    }
}
