//! Runs one turn within its limits, and applies or undoes its effects.

use std::time::Duration;

use kenvat_protocol::abi::{CALL_OVER_QUOTA, InputKind, is_delegated_session_id};
use kenvat_protocol::state::StateError;
use kenvat_protocol::usage::UsageCounters;
use kenvat_protocol::{AccountId, Role, Timestamp};
use kenvat_sandbox::limits::MAX_HEAP_BYTES;
use kenvat_sandbox::{TurnFailure, TurnLimits, TurnOutcome};
use kenvat_shard_state::batch_limits::MAX_TURN_WRITTEN_BYTES;
use kenvat_shard_state::object_ids::LEDGER_RECOVERY_OBJECT;
use kenvat_shard_state::{Flow, Payer, Quotas, WorkKind, is_system_contract};

use super::crash_defense::Activity;
use super::guest_call::{GuestCall, GuestEnvironment, TimedOutcome};
use super::input::Input;
use super::long_turn::MAX_LONG_LANE_FUEL;
use super::syscalls::{RandomSource, create_disk_failure};
use super::trigger::Turn;
use crate::runtime::VatRuntime;
use crate::scheduling::dispatch::Dispatcher;

/// What the kernel's own work for one input takes from the slice and from the account's share.
pub const TURN_OVERHEAD_FUEL: u64 = 10_000;
/// Smaller vats fit into the cache, so their turns are not worth the two system calls of timing them.
const MIN_TIMED_RESIDENT_BYTES: usize = 512 << 10;

/// How far a ledger's call that keeps nothing new can exceed its account's quota, and how far all such calls can.
const OVER_QUOTA_TURN_BYTES: u64 = 2 << 20;
const OVER_QUOTA_TOTAL_BYTES: u64 = 64 << 20;

/// For inputs that a system contract may refuse. They leave room for the guaranteed work that follows from them.
const SYSTEM_LIMITS: TurnLimits = TurnLimits {
    max_fuel: 250_000_000,
    is_fuel_scaled: false,
    max_heap_bytes: 3 << 30,
    max_written_bytes: MAX_TURN_WRITTEN_BYTES / 2,
};
const GUARANTEED_LIMITS: TurnLimits = TurnLimits {
    max_fuel: 1_000_000_000,
    is_fuel_scaled: false,
    max_heap_bytes: MAX_HEAP_BYTES,
    max_written_bytes: MAX_TURN_WRITTEN_BYTES,
};

impl Dispatcher<'_, '_> {
    /// Runs `turn` in the resident vat and finishes it, unless it is long and must wait for a job.
    #[inline]
    pub fn run_turn(&mut self, turn: &Turn) -> Result<(), StateError> {
        let input = turn.to_input(self.vat.id, self.vat.get_charged_account());
        let (account, outcome) = if is_system_contract(self.vat.id) {
            (input.account, Some(self.run_system_turn(&input)?))
        } else {
            (self.vat.record.account, self.attempt_contract_turn(&input)?)
        };
        let Some(outcome) = outcome else { return self.defer_turn(turn.clone()) };
        let result = self.apply_outcome(&input, account, outcome, Duration::ZERO);
        self.finish_turn(turn, result)
    }

    fn run_system_turn(&mut self, input: &Input) -> Result<TurnOutcome, StateError> {
        self.shared.accounts.load_account(input.account, self.context.state)?;
        let (heap_bytes, is_ledger) = (self.vat.record.heap_bytes, self.vat.id.role() == Some(Role::Ledger));
        // A policy's answer completes an admitted operation, and an account without unused bytes gets no more admitted.
        let is_limited = is_ledger && input.kind != InputKind::Reply;
        let unused_bytes = if is_limited { self.get_unused_ledger_bytes(input) } else { u64::MAX };
        // A heap that guaranteed work has grown beyond the limit must still run cancels and settlements.
        let create_limits = |unused_bytes: u64| TurnLimits {
            max_heap_bytes: SYSTEM_LIMITS.max_heap_bytes.clamp(heap_bytes, heap_bytes.saturating_add(unused_bytes)),
            ..SYSTEM_LIMITS
        };
        let limits = if input.is_guaranteed { GUARANTEED_LIMITS } else { create_limits(unused_bytes) };
        let mut outcome = self.call_guest(input, input.account, limits, false)?;
        if matches!(outcome.turn.result, Err(TurnFailure::HeapLimitExceeded { .. })) && self.can_exceed_quota(input) {
            self.undo_effects();
            self.shared.counters.failed_turn_count += 1;
            let limits = create_limits(unused_bytes.saturating_add(OVER_QUOTA_TURN_BYTES));
            outcome = self.call_guest(&Input { status: CALL_OVER_QUOTA, ..*input }, input.account, limits, false)?;
        }
        Ok(outcome.turn)
    }

    /// A token for less than its whole account leaves half of the quota to its owner.
    fn get_unused_ledger_bytes(&self, input: &Input) -> u64 {
        let accounts = &self.shared.accounts;
        let is_delegated = is_delegated_session_id(input.sender.0);
        let reserved_bytes =
            if is_delegated { accounts.get_quotas(input.account).max_shard_ledger_bytes / 2 } else { 0 };
        accounts.get_unused_ledger_bytes(input.account).saturating_sub(reserved_bytes)
    }

    /// Returns whether a call that has exceeded `max_shard_ledger_bytes` runs again with [`CALL_OVER_QUOTA`]. Even a read
    /// needs memory, and only the ledger knows whether a call keeps any. Older code ignores that status.
    #[cold]
    fn can_exceed_quota(&self, input: &Input) -> bool {
        let accounts = &self.shared.accounts;
        let quota = accounts.get_configured_quotas(input.account).max_shard_ledger_bytes;
        let has_margin = accounts.get_usage(input.account).ledger_bytes < quota.saturating_add(OVER_QUOTA_TOTAL_BYTES);
        let is_current = self.context.runtime.get_wasm_ledger_code().hash == self.vat.record.code_hash;
        input.kind == InputKind::Call
            && !input.is_guaranteed
            && (input.id == LEDGER_RECOVERY_OBJECT || is_current && has_margin)
    }

    /// Returns `None`, with nothing changed, if the turn would occupy the worker for too long, or must be paid for in advance.
    fn attempt_contract_turn(&mut self, input: &Input) -> Result<Option<TurnOutcome>, StateError> {
        let (limits, account) = (self.get_contract_limits(), self.vat.record.account);
        let instance = self.vat.get_instance();
        if instance.get_turn_state(input.kind).0.is_slow_to_map() {
            return Ok(None);
        }
        let is_timed = instance.charged_bytes > MIN_TIMED_RESIDENT_BYTES;
        let max_fuel = limits.max_fuel.min(self.context.runtime.options.max_inline_fuel).min(MAX_LONG_LANE_FUEL);
        let affordable_bytes = self.context.runtime.cost_limiter.get_affordable_bytes(Payer(account, WorkKind::Turns));
        let max_written_bytes = limits.max_written_bytes.min(affordable_bytes);
        let outcome =
            self.call_guest(input, account, TurnLimits { max_fuel, max_written_bytes, ..limits }, is_timed)?;
        let needs_job = match outcome.turn.result {
            Err(TurnFailure::OutOfFuel { .. }) => max_fuel < limits.max_fuel,
            Err(TurnFailure::WriteLimitExceeded { .. }) => max_written_bytes < limits.max_written_bytes,
            _ => false,
        };
        if needs_job {
            self.undo_effects();
            self.charge_turn(&outcome, input);
            return Ok(None);
        }
        self.charge_turn(&outcome, input);
        Ok(Some(outcome.turn))
    }

    pub fn get_contract_limits(&self) -> TurnLimits {
        self.shared.accounts.select_quotas(self.vat.record.account, |quotas| self.derive_limits(quotas))
    }

    #[inline]
    fn derive_limits(&self, quotas: &Quotas) -> TurnLimits {
        let (accounts, record) = (&self.shared.accounts, &self.vat.record);
        let usage = accounts.get_usage(record.account);
        // Unlike a later turn, a spawn is not repeated.
        let must_wait = accounts.disk_pool.exceeds_growth_step(record.account, usage)
            && record.heap_bytes > 0
            && self.vat.upgrade.is_none();
        let unused_bytes = if must_wait { 0 } else { quotas.max_shard_heap_bytes.saturating_sub(usage.heap_bytes) };
        let allowance = accounts.get_allowance(record.account);
        let writable_bytes = match allowance.get_unused_heap_bytes(usage) {
            Some(_) if allowance.is_grant_revoked(usage) => Some(0),
            unused_bytes => unused_bytes.and_then(|bytes| Some(bytes + self.vat.get_unused_heap_grant()?)),
        };
        TurnLimits {
            max_fuel: quotas.max_turn_fuel,
            is_fuel_scaled: true,
            // A heap that a lowered quota no longer covers keeps running, but cannot grow.
            max_heap_bytes: quotas
                .max_heap_bytes
                .clamp(record.heap_bytes, record.heap_bytes.saturating_add(unused_bytes)),
            max_written_bytes: quotas.max_turn_written_bytes.min(writable_bytes.unwrap_or(u64::MAX)),
        }
    }

    fn call_guest(
        &mut self,
        input: &Input,
        account: AccountId,
        limits: TurnLimits,
        is_timed: bool,
    ) -> Result<TimedOutcome, StateError> {
        let record_activity = self.find_recorder(|| Activity::from_turn(self.vat.id, input));
        let VatRuntime { executor, effects, rng, options, .. } = &mut *self.context.runtime;
        let (time, read_cpu_time) = (self.shared.clock.time().clone(), options.read_cpu_time.filter(|_| is_timed));
        let pending_call_count = self.vat.get_pending_call_count();
        let call = GuestCall {
            record_activity,
            vat: self.vat.id,
            account,
            time,
            timer_offset_us: self.shared.clock.get_timer_offset_us(self.vat.id),
            steady_time_us: self.shared.clock.get_steady_time_us(),
            id_epoch: self.shared.id_epoch,
            pending_call_count,
            limits,
            max_syscall_fuel: None,
            read_cpu_time,
        };
        let (accounts, state, sink) = (&mut self.shared.accounts, &mut *self.context.state, &mut *self.sink);
        let overlay = Some(&self.shared.overlay);
        let random_source = RandomSource::Worker(rng, self.vat.get_instance().call_origins.find_origin(input));
        let environment = GuestEnvironment { executor, effects, accounts, state, overlay, random_source, sink };
        let outcome = call.run(self.vat.get_instance(), input, environment)?;
        self.fuel_used += outcome.scheduling_fuel;
        Ok(outcome)
    }

    /// Counts a turn that has ended. After a failure, the heap, the c-list and the timers are as before.
    ///
    /// The recent load spreads the fuel over `duration`, which is zero unless the turn is extended.
    #[inline]
    pub fn apply_outcome(
        &mut self,
        input: &Input,
        account: AccountId,
        outcome: TurnOutcome,
        duration: Duration,
    ) -> Result<(), TurnFailure> {
        let TurnOutcome { fuel_used, written_bytes, .. } = outcome;
        self.shared.add_usage(
            account,
            self.vat.id,
            UsageCounters { turn_count: 1, fuel_used, written_bytes, cost_ns: 0 },
        );
        if let Some(draw) = self.context.runtime.effects.draw.take() {
            draw.finish_turn(outcome.result.is_ok(), &mut self.shared.overlay);
        }
        self.vat.turn_count += 1;
        self.vat.mean_turn_fuel = (self.vat.mean_turn_fuel * 15 + outcome.fuel_used) / 16;
        self.shared.counters.record_turn(self.vat, account, outcome.fuel_used, duration, self.context.clock.now);
        let (owner, instance) = (self.vat.record.account, self.vat.get_instance());
        let messages = outcome.result.is_ok().then_some(&self.context.runtime.effects.messages[..]);
        instance.call_origins.record_turn(input, owner, messages);
        instance.unexamined_use = Some(self.context.clock.now);
        instance.last_change = self.shared.batches.get_current();
        let extends_chain = outcome.result.is_ok() && self.context.runtime.effects.continuation == Some(false);
        self.vat.chain_fuel = if extends_chain { self.vat.chain_fuel + outcome.fuel_used } else { 0 };
        if self.vat.get_instance().is_frozen {
            let chunk = self.context.runtime.effects.state_chunk.take();
            self.undo_effects();
            self.context.runtime.effects.state_chunk = chunk;
        } else if outcome.result.is_ok() {
            // A patch can have a header for every changed word.
            let effect_bytes = self.context.runtime.effects.estimate_batch_bytes();
            self.shared.open_batch.unwritten_bytes += 2 * outcome.written_bytes + effect_bytes;
            self.vat.get_instance().transfer.iter_mut().for_each(|transfer| transfer.effect_bytes += effect_bytes);
            self.apply_effects(account);
        } else {
            self.undo_effects();
            self.shared.counters.failed_turn_count += u64::from(!self.context.runtime.effects.is_undone_on_purpose());
        }
        if !is_system_contract(self.vat.id) && self.vat.record.heap_bytes > 0 {
            self.shared.update_disk_charge(self.vat);
        }
        self.shared.open_batch.mark_dirty(self.vat);
        outcome.result.map_err(|failure| self.attribute_failure(account, failure))
    }

    /// Replaces a limit of the heap or of its writes that only the storage allowance has imposed on `account`.
    #[cold]
    fn attribute_failure(&self, account: AccountId, failure: TurnFailure) -> TurnFailure {
        let accounts = &self.shared.accounts;
        if let TurnFailure::WriteLimitExceeded { limit_bytes } = failure
            && !is_system_contract(self.vat.id)
            && limit_bytes < accounts.get_configured_quotas(account).max_turn_written_bytes
        {
            return create_disk_failure("max_shard_heap_bytes");
        }
        let TurnFailure::HeapLimitExceeded { requested_bytes, .. } = failure else { return failure };
        let (quotas, usage) = (accounts.get_configured_quotas(account), accounts.get_usage(account));
        let (quota, max_vat_bytes, unused_bytes) = if is_system_contract(self.vat.id) {
            let unused_bytes = quotas.max_shard_ledger_bytes.saturating_sub(usage.ledger_bytes);
            ("max_shard_ledger_bytes", SYSTEM_LIMITS.max_heap_bytes, unused_bytes)
        } else {
            (
                "max_shard_heap_bytes",
                quotas.max_heap_bytes,
                quotas.max_shard_heap_bytes.saturating_sub(usage.heap_bytes),
            )
        };
        let max_bytes = max_vat_bytes.min(self.vat.record.heap_bytes.saturating_add(unused_bytes));
        if requested_bytes <= max_bytes { create_disk_failure(quota) } else { failure }
    }

    pub fn undo_effects(&mut self) {
        let effects = &mut self.context.runtime.effects;
        self.vat.get_instance().clist.undo_changes(&mut effects.undo_log, 0);
        effects.discard_requests();
    }

    fn apply_effects(&mut self, account: AccountId) {
        let (id, effects) = (self.vat.id, &mut self.context.runtime.effects);
        if self.vat.record.is_upgradable {
            self.shared.insert_awaited_calls(self.vat, &effects.messages);
        }
        let instance = self.vat.get_instance();
        effects.undo_log.clear();
        (effects.restriction_bytes, effects.content_bytes) = (0, 0);
        // A contract's timers are charged to its owner, so they need not store an account.
        let timer_account = if is_system_contract(id) { account } else { AccountId::default() };
        while let Some((timer, is_set)) = effects.timers.pop_first() {
            instance.get_timers(id).update_timer(timer, is_set.then_some(timer_account));
        }
        if let Some(transfer) = &mut instance.transfer {
            transfer.messages.append(&mut effects.messages);
        } else {
            if let Some(message) = effects.forwarded_call_index.and_then(|index| effects.messages.get(index)) {
                let source = Flow { target: id, account: effects.forwarded_account };
                self.sink.record_forward(source, Flow { target: message.receiver(), account });
            }
            effects.messages.drain(..).for_each(|message| self.sink.send(message));
            let (heap_bytes, reply_count) = (instance.heap.size_bytes(), instance.clist.get_rounded_reply_count());
            if reply_count != self.vat.record.owed_reply_count && !is_system_contract(id) {
                self.shared.update_owed_reply_count(self.vat, reply_count);
            }
            if heap_bytes != self.vat.record.heap_bytes {
                self.vat.get_instance().min_residency_end = Timestamp::ZERO;
                self.shared.update_memory_charge(self.vat.get_memory_owner(), self.vat.get_instance());
                if id.role() == Some(Role::Ledger) {
                    self.shared.accounts.modify_allocation(account).ledger_bytes +=
                        heap_bytes.saturating_sub(self.vat.record.heap_bytes);
                }
                self.shared.update_heap_size(self.vat, heap_bytes);
            }
        }
        if effects.call_count > 0 {
            let call_count = self.vat.get_pending_call_count() + std::mem::take(&mut effects.call_count);
            self.shared.update_pending_call_count(self.vat, call_count);
        }
        if let Some((account, size_bytes)) = effects.record_reservation.take() {
            self.shared.accounts.modify_allocation(account).ledger_bytes += size_bytes;
        }
        if !effects.records.is_empty() {
            for (key, value) in effects.records.drain(..) {
                if value.is_empty() {
                    self.shared.overlay.delete(key)
                } else {
                    self.shared.overlay.put_bytes(key, value)
                }
            }
        }
        for (level, text) in effects.log_entries.drain(..) {
            self.shared.append_log(self.vat, level, text);
        }
    }
}
