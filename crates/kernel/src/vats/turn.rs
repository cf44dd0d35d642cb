//! Runs one turn within its limits, and applies or undoes its effects.

use kenvat_protocol::AccountId;
use kenvat_protocol::abi::InputKind;
use kenvat_protocol::state::StateError;
use kenvat_sandbox::limits::MAX_HEAP_BYTES;
use kenvat_sandbox::{TurnFailure, TurnLimits, TurnOutcome};

use super::accounts::SYSTEM_ACCOUNT;
use super::dispatch::Dispatcher;
use super::input::Input;
use super::pacer::{FAILURE_PENALTY_FUEL, get_long_turn_penalty, get_output_penalty};
use super::syscalls::{TurnEffects, TurnHost};
use super::vat::is_system_contract;

/// What the kernel's own work for one input takes from the slice and from the account's share.
pub const TURN_OVERHEAD_FUEL: u64 = 10_000;
/// A timed turn counts at least this much fuel per nanosecond.
const FUEL_PER_CPU_NS: u64 = 3;
/// Smaller vats fit into the cache, so their turns are not worth the two system calls of timing them.
const MIN_TIMED_RESIDENT_BYTES: usize = 512 << 10;
/// A turn commits whole, so its checkpoint must fit into one frame.
const MAX_WRITTEN_BYTES: u64 = 32 << 20;

/// For inputs that a system contract may refuse. They leave room for the guaranteed work that follows from them.
const SYSTEM_LIMITS: TurnLimits = TurnLimits {
    max_fuel: 250_000_000,
    is_fuel_scaled: false,
    max_heap_bytes: 3 << 30,
    max_written_bytes: MAX_WRITTEN_BYTES / 2,
};
const GUARANTEED_LIMITS: TurnLimits = TurnLimits {
    max_fuel: 1_000_000_000,
    is_fuel_scaled: false,
    max_heap_bytes: MAX_HEAP_BYTES,
    max_written_bytes: MAX_WRITTEN_BYTES,
};

impl Dispatcher<'_, '_> {
    /// Runs a turn of the resident vat. After a failure, the heap, the c-list and the timers are as before.
    pub fn run_turn(&mut self, input: &Input) -> Result<Result<(), TurnFailure>, StateError> {
        let is_system = is_system_contract(self.vat.id);
        let account = if is_system { input.account } else { self.vat.record.account };
        if is_system {
            self.shared.accounts.load_account(account, self.context.state)?;
        }
        let initial_weight = self.vat.get_instance().clist.weight();
        let is_timed = !is_system && self.vat.get_instance().charged_bytes > MIN_TIMED_RESIDENT_BYTES;
        let read_cpu_time = self.context.runtime.options.read_cpu_time.filter(|_| is_timed);
        let get_cpu_time_ns = || read_cpu_time.map_or(0, |read_cpu_time| read_cpu_time().as_nanos() as u64);
        let start_ns = get_cpu_time_ns();
        let outcome = self.call_guest(input, account)?;
        self.charge_turn(input, account, &outcome, get_cpu_time_ns().saturating_sub(start_ns));

        let result = outcome.result.and_then(|()| self.check_reference_quota(initial_weight));
        let instance = self.vat.get_instance();
        instance.is_recently_used = true;
        instance.last_change = self.shared.epochs.get_current();
        if result.is_ok() {
            self.apply_effects(account);
        } else {
            let effects = &mut self.context.runtime.effects;
            instance.clist.undo_changes(&mut effects.undo_log, 0);
            effects.discard_requests();
            self.shared.counters.failed_turn_count += 1;
        }
        self.shared.mark_dirty(self.vat);
        Ok(result)
    }

    fn get_limits(&self, input: &Input) -> TurnLimits {
        if is_system_contract(self.vat.id) {
            return if input.is_guaranteed { GUARANTEED_LIMITS } else { SYSTEM_LIMITS };
        }
        let (accounts, record) = (&self.shared.accounts, &self.vat.record);
        let quotas = accounts.get_quotas(record.account);
        let unused_bytes = quotas.max_shard_heap_bytes.saturating_sub(accounts.get_usage(record.account).heap_bytes);
        TurnLimits {
            max_fuel: quotas.max_turn_fuel.min(GUARANTEED_LIMITS.max_fuel),
            is_fuel_scaled: true,
            // A heap that a lowered quota no longer covers keeps running, but cannot grow.
            max_heap_bytes: quotas
                .max_heap_bytes
                .clamp(record.heap_bytes, record.heap_bytes.saturating_add(unused_bytes)),
            max_written_bytes: quotas.max_turn_written_bytes.min(MAX_WRITTEN_BYTES),
        }
    }

    fn call_guest(&mut self, input: &Input, account: AccountId) -> Result<TurnOutcome, StateError> {
        let (vat, limits) = (self.vat.id, self.get_limits(input));
        let (instance, runtime) = (self.vat.get_instance(), &mut *self.context.runtime);
        let heap = match &mut instance.transfer {
            Some(transfer) if input.kind == InputKind::Import => &mut transfer.heap,
            _ => &mut instance.heap,
        };
        // A module can declare an initial memory that is larger than the quota.
        if heap.size_bytes() > limits.max_heap_bytes {
            let (requested_bytes, limit_bytes) = (heap.size_bytes(), limits.max_heap_bytes);
            let result = Err(TurnFailure::HeapLimitExceeded { requested_bytes, limit_bytes });
            return Ok(TurnOutcome { fuel_used: 0, written_bytes: 0, result });
        }
        let timers = instance.timers.as_deref();
        let mut host = TurnHost {
            vat,
            account,
            time_us: self.shared.clock.time_us(),
            input,
            clist: &mut instance.clist,
            timers,
            timer_count: timers.map_or(0, |timers| timers.get_loaded_count() as u64),
            sent_bytes: 0,
            effects: &mut runtime.effects,
            accounts: &mut self.shared.accounts,
            state: self.context.state,
            state_error: None,
            rng: &mut runtime.rng,
            sink: self.sink,
        };
        host.import_references();
        let outcome = runtime.executor.run_turn(heap, input.get_encoded_length() as u32, limits, &mut host);
        host.state_error.map_or(Ok(outcome), Err)
    }

    /// Checks the c-list after the turn, so that a vat at its quota can still run the turns that free slots.
    fn check_reference_quota(&mut self, initial_weight: u64) -> Result<(), TurnFailure> {
        let weight = self.vat.get_instance().clist.weight();
        if weight > initial_weight && !is_system_contract(self.vat.id) {
            let limit = self.shared.accounts.get_quotas(self.vat.record.account).max_references;
            if weight > limit {
                return Err(TurnFailure::Aborted(format!("c-list size {weight} exceeds max_references {limit}")));
            }
        }
        Ok(())
    }

    fn charge_turn(&mut self, input: &Input, account: AccountId, outcome: &TurnOutcome, cpu_time_ns: u64) {
        let fuel = (outcome.fuel_used + TURN_OVERHEAD_FUEL).max(cpu_time_ns * FUEL_PER_CPU_NS);
        self.fuel_used += fuel;
        let usage = self.shared.accounts.modify_counters(account);
        usage.turn_count += 1;
        usage.fuel_used = usage.fuel_used.saturating_add(outcome.fuel_used);
        usage.written_bytes += outcome.written_bytes;
        let penalty = get_long_turn_penalty(fuel);
        if !is_system_contract(self.vat.id) {
            // System contracts are never paced, so the sender pays in advance for their turns.
            let TurnEffects { messages, timers, .. } = &self.context.runtime.effects;
            let system_turn_count = messages.iter().filter(|message| is_system_contract(message.receiver())).count();
            let sent_bytes: u64 = messages.iter().map(|message| message.payload.len() as u64).sum();
            let effect_count = (messages.len() + timers.len()) as u64;
            let penalty = penalty
                + get_output_penalty(effect_count, sent_bytes + outcome.written_bytes)
                + if outcome.result.is_err() { FAILURE_PENALTY_FUEL } else { 0 };
            self.pace_account(account, fuel + system_turn_count as u64 * TURN_OVERHEAD_FUEL, penalty);
        } else if !input.is_guaranteed {
            // The size of guaranteed work can be another party's choice.
            self.pace_account(account, penalty, 0);
        }
        self.vat.turn_count += 1;
        self.vat.mean_turn_fuel = (self.vat.mean_turn_fuel * 15 + outcome.fuel_used) / 16;
        self.shared.counters.record_turn(self.vat, outcome.fuel_used);
    }

    pub fn pace_account(&mut self, account: AccountId, fuel: u64, shared_penalty: u64) {
        if account != SYSTEM_ACCOUNT {
            let fuel_per_second = self.shared.accounts.get_quotas(account).fuel_per_second;
            let is_system = is_system_contract(self.vat.id);
            let pacer = if is_system { &mut self.shared.system_pacer } else { &mut self.context.runtime.pacer };
            pacer.charge_turn(account, fuel, shared_penalty, fuel_per_second, self.context.clock.now);
        }
    }

    fn apply_effects(&mut self, account: AccountId) {
        let (id, effects) = (self.vat.id, &mut self.context.runtime.effects);
        let instance = self.vat.get_instance();
        effects.undo_log.clear();
        // A contract's timers are charged to its owner, so they need not store an account.
        let timer_account = if is_system_contract(id) { account } else { AccountId::default() };
        while let Some((timer, is_set)) = effects.timers.pop_first() {
            instance.get_timers(id).update_timer(timer, is_set.then_some(timer_account));
        }
        if let Some(transfer) = &mut instance.transfer {
            transfer.messages.append(&mut effects.messages);
        } else {
            effects.messages.drain(..).for_each(|message| self.sink.send(message));
            let heap_bytes = instance.heap.size_bytes();
            if heap_bytes != self.vat.record.heap_bytes {
                self.shared.update_heap_size(self.vat, heap_bytes);
            }
        }
        for (level, text) in effects.log_entries.drain(..) {
            self.shared.append_log(self.vat, level, text);
        }
    }
}
