//! Takes a vat's inputs one at a time, and decides what becomes of each: a turn, a refusal or a retry.

use std::fmt::Display;

use kenvat_protocol::abi::ATTEST_METHOD;
use kenvat_protocol::message::{Message, MessageKind, Reference};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Role, VatId};
use kenvat_sandbox::TurnFailure;
use kenvat_shard_state::batch_limits::{INPUT_OVERHEAD_BYTES, MESSAGE_OVERHEAD_BYTES, SLICE_OUTPUT_BYTES};
use kenvat_shard_state::work_meter::TURN_PHASE_TIME;
use kenvat_shard_state::{
    Flow, MessageSink, Refusal, check_restriction, create_overload_refusal, get_content_bytes, is_system_contract,
    refuse_message, send_attestation,
};

use super::blocked_inputs::InputSource;
use crate::execution::syscalls::messages::has_result_space;
use crate::execution::trigger::{Trigger, Turn};
use crate::execution::turn::TURN_OVERHEAD_FUEL;
use crate::management::lifecycle::{create_deleted_refusal, create_suspended_refusal};
use crate::residency::instance::Instance;
use crate::state::timers::Timer;
use crate::state::vat::{InboxKind, Vat, VatState, Wait};
use crate::wasm_ledger::ledger_messages::{check_auditor_facet, check_ledger_arguments, create_transfer_reversal};
use crate::{Shared, StateImporter, VatContext, VatRuntime, Vats};

/// A vat keeps running until it has used this much fuel, while its memory is in the cache.
const QUANTUM_FUEL: u64 = 250_000;
/// A slice grows with the messages delivered before it, up to [`MAX_SLICE_FACTOR`] times. Otherwise a busy worker would
/// spend its time writing messages to inboxes, which costs more than running them.
const DELIVERY_FUEL: u64 = 50_000;
const MAX_SLICE_FACTOR: u64 = 8;
/// An account whose unreserved work no client has requested gets one part in this many of `slice_fuel`. The next slice follows at once if nothing else is due.
const GROUP_SLICE_DIVISOR: u64 = 5;

/// The clock is read after this many quanta.
const MEASURED_QUANTUM_COUNT: u32 = 4;
/// The most vats that one slice wakes for their timers.
const SLICE_WAKEUP_COUNT: usize = 1024;

impl Vats {
    /// Runs due timers and queued messages for one slice of fuel. What `sink` receives belongs to the next batch, and
    /// must not be revealed before that commits.
    pub fn run_turns(&mut self, context: &mut VatContext, sink: &mut dyn MessageSink) -> Result<(), StateError> {
        self.run_turns_with_importer(context, sink, &mut |_, _, _| {
            Err(StateError("no service imports a vat's state".into()))
        })
    }

    /// Like [`Self::run_turns`], for a shard that [may have the Wasm escrow](Self::has_wasm_escrow).
    pub fn run_turns_with_importer(
        &mut self,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
        importer: &mut StateImporter<'_>,
    ) -> Result<(), StateError> {
        let now = context.clock.now;
        let initial_load_count = self.shared.counters.load_count;
        let Shared { scheduling, accounts, .. } = &mut self.shared;
        let VatRuntime { cost_limiter, thread_shares, options, .. } = &mut *context.runtime;
        cost_limiter.advance_time(now);
        scheduling.scheduler.begin_slice(options.slice_fuel / GROUP_SLICE_DIVISOR, cost_limiter, thread_shares);
        accounts.save_due_counters(now);
        if self.shared.pause.is_none() {
            self.wake_vats(context)?;
        }
        self.wake_draining_vats(context)?;
        if sink.take_freed_reply_space() {
            self.shared.scheduling.blocked_inputs.advance_retry(now);
        }
        if now >= self.shared.scheduling.blocked_inputs.next_deadline() {
            self.retry_blocked_inputs(context)?;
        }
        self.resume_postponed_calls(sink);
        let max_unwritten_bytes = self.estimate_unwritten_bytes() + SLICE_OUTPUT_BYTES;
        self.apply_job_outcomes(context, sink)?;
        self.run_validations(context, sink)?;
        let base_fuel = context.runtime.options.slice_fuel;
        let delivered_fuel = std::mem::take(&mut self.shared.delivery.delivered_count) * DELIVERY_FUEL;
        let mut remaining_fuel = delivered_fuel.clamp(base_fuel, base_fuel.saturating_mul(MAX_SLICE_FACTOR));
        let (mut prefetched_id, mut quantum_count) = (None, 0);
        self.shared.work_meter.start_phase();

        while remaining_fuel > 0
            && self.shared.work_meter.get_phase_time() < TURN_PHASE_TIME
            && self.estimate_unwritten_bytes() < max_unwritten_bytes
            && let Some((group, id)) = self.shared.scheduling.scheduler.pop_vat(&context.runtime.cost_limiter)
        {
            if prefetched_id != Some(id) {
                self.prefetch_turn(id, now);
            }
            let predicted_ids = self.shared.scheduling.scheduler.predict_vats();
            self.prefetch_metadata(&predicted_ids, &context.runtime.cost_limiter);
            prefetched_id =
                self.shared.scheduling.scheduler.predict_next_vat(group).inspect(|&id| self.prefetch_turn(id, now));
            let vat = self.table.get_mut(&id).expect("a scheduled vat is in the table");
            vat.is_scheduled = false;
            let mut dispatcher = Dispatcher { vat, shared: &mut self.shared, context, sink, fuel_used: 0 };
            dispatcher.run_quantum()?;
            if dispatcher.shared.exported_chunk.is_some() {
                dispatcher.import_exported_chunk(importer)?;
            }
            let fuel_used = dispatcher.fuel_used;
            remaining_fuel = remaining_fuel.saturating_sub(fuel_used);
            let (scheduling, cost_limiter) = (&mut self.shared.scheduling, &context.runtime.cost_limiter);
            if std::mem::take(&mut scheduling.is_step_postponed) {
                scheduling.scheduler.postpone_group(group, fuel_used, cost_limiter);
            } else {
                scheduling.scheduler.charge_group(group, fuel_used, cost_limiter);
            }
            if !vat.is_scheduled && vat.wait.is_none() {
                self.shared.scheduling.blocked_inputs.finish_retry(id, InputSource::All);
            }
            self.shared.write_idle_vat(vat, &mut context.runtime.executor);
            if vat.is_removable() {
                self.table.remove(&id);
            }
            quantum_count += 1;
            if quantum_count % MEASURED_QUANTUM_COUNT == 0 {
                self.shared.work_meter.finish_step();
                self.shared.work_meter.start_step(None);
            }
        }
        self.shared.scheduling.scheduler.end_slice(&mut context.runtime.thread_shares);
        let Shared { reclamation, batches, overlay, shard, pause, .. } = &mut self.shared;
        if reclamation.next_deadline(batches) <= now && pause.is_none() {
            reclamation.run_step(*shard, batches, &mut context.runtime.cost_limiter, context.state, overlay, sink)?;
        }
        self.evict_vats(now, self.shared.counters.load_count - initial_load_count);
        self.shared.work_meter.start_phase();
        Ok(())
    }

    fn wake_vats(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        let time_us = self.get_time_us(context.clock);
        if self.shared.scheduling.get_checkpoint_deadline(&self.shared.clock) <= context.clock.now {
            self.shared.clock.steady.request_checkpoint(context.clock.now);
            self.shared.open_batch.unwritten_bytes += size_of::<u64>() as u64;
        }
        for _ in 0..SLICE_WAKEUP_COUNT {
            let Some(id) = self.shared.scheduling.wakeups.pop_due_vat(time_us) else { break };
            let (vat, shared) = self.load_vat(id, context)?;
            vat.has_due_timers = true;
            shared.schedule_vat(vat);
        }
        Ok(())
    }

    /// A flow recovers by an acknowledgment or by the silence of its receiver, and a slice follows both.
    fn resume_postponed_calls(&mut self, sink: &dyn MessageSink) {
        let has_recovered = |(_, flow): &(_, Flow)| !sink.exceeds_window(*flow);
        for (id, flow) in
            Vec::from_iter(self.shared.scheduling.blocked_inputs.postponed_calls.extract_if(.., has_recovered))
        {
            if let Some(vat) = self.table.get_mut(&id) {
                vat.inboxes.iter_mut().flatten().for_each(|inbox| inbox.resume_flow(flow));
                self.shared.schedule_vat(vat);
            }
        }
    }

    fn retry_blocked_inputs(&mut self, context: &mut VatContext) -> Result<(), StateError> {
        self.shared.orphaned_payouts.handle_retry();
        for id in self.shared.scheduling.blocked_inputs.begin_retries() {
            let (vat, shared) = self.load_vat(id, context)?;
            vat.inboxes.iter_mut().flatten().for_each(|inbox| inbox.unblock_senders());
            vat.instance.iter_mut().for_each(Instance::unblock_timers);
            vat.wait.take_if(|wait| *wait == Wait::Retry);
            vat.has_due_timers = shared.scheduling.wakeups.contains_vat(id);
            shared.schedule_vat(vat);
        }
        Ok(())
    }
}

/// One vat while it runs.
pub struct Dispatcher<'a, 'context> {
    pub vat: &'a mut Vat,
    pub shared: &'a mut Shared,
    pub context: &'a mut VatContext<'context>,
    pub sink: &'a mut dyn MessageSink,
    /// The fuel of the turns so far, and an equivalent for the kernel's work.
    pub fuel_used: u64,
}

impl Dispatcher<'_, '_> {
    fn run_quantum(&mut self) -> Result<(), StateError> {
        if self.park_contract() {
            return Ok(());
        }
        if self.context.runtime.options.crash_suspects.contains_vat(self.vat.id, &self.vat.record, self.context.clock) {
            self.stop_suspect()?;
        }
        if self.yield_memory() {
            return Ok(());
        }
        loop {
            let initial_fuel = self.fuel_used;
            if !self.run_step()? {
                return Ok(());
            }
            self.fuel_used = self.fuel_used.max(initial_fuel + TURN_OVERHEAD_FUEL);
            self.shared.open_batch.unwritten_bytes += INPUT_OVERHEAD_BYTES;
            if self.fuel_used >= QUANTUM_FUEL || self.has_debt() {
                self.shared.schedule_vat(self.vat);
                return Ok(());
            }
        }
    }

    /// Handles one input. Returns false if there is none, in which case whatever provides one schedules the vat.
    fn run_step(&mut self) -> Result<bool, StateError> {
        // A load is finished even if its input is gone, because a partial instance cannot be evicted.
        if self.vat.wait.is_some() || (self.vat.instance.is_some() && !self.ensure_resident()?) {
            return Ok(false);
        }
        // The kernel takes the messages of a native service from its inbox.
        if kenvat_shard_state::is_service_vat(self.vat.id) {
            return self.run_export_step();
        }
        if self.vat.has_finished_turn() {
            return self.continue_finished_turn().map(|()| true);
        }
        if self.vat.long_turn.is_some() {
            if !self.is_stopped() {
                return self.start_long_turn().map(|()| false);
            }
            self.cancel_long_turn();
        }
        if self.vat.record.state == VatState::Starting {
            return self.start_vat();
        }

        if self.vat.is_awaiting_module() && self.refresh_drain().is_none() {
            self.shared.end_module_wait(self.vat);
        }
        if self.shared.pause.is_some() {
            return self.run_paused_step();
        }
        if self.vat.upgrade.is_some() && !self.is_waiting_for_tasks() {
            return self.run_upgrade_step();
        }
        if self.vat.record.is_suspended {
            return Ok(self.refuse_deferred_calls()? || self.run_next_message()?);
        }
        if self.vat.has_continuation() {
            return self.run_next_timer();
        }
        if !self.vat.has_due_timers {
            return self.run_next_message();
        }
        self.vat.is_timer_next ^= true;
        // The first attempt can start a wait, such as for the job that maps the heap. The second could replace that wait.
        let has_run = if self.vat.is_timer_next {
            self.run_next_timer()? || (self.vat.wait.is_none() && self.run_next_message()?)
        } else {
            self.run_next_message()? || (self.vat.wait.is_none() && self.run_next_timer()?)
        };
        // If one kind of input is postponed, the other still runs.
        self.shared.scheduling.is_step_postponed &= !has_run;
        Ok(has_run)
    }

    fn run_next_timer(&mut self) -> Result<bool, StateError> {
        if !self.ensure_resident()? {
            return Ok(false);
        }
        let id = self.vat.id;
        let timers = self.vat.get_instance().get_timers(id);
        let time_us = self.shared.clock.time_us() + self.shared.clock.get_timer_offset_us(id);
        let Some((timer, account)) = timers.find_due_timer(time_us, self.context.state)? else {
            self.shared.scheduling.wakeups.reset_deadline(id, timers, &self.shared.clock, &mut self.shared.overlay);
            self.vat.has_due_timers = false;
            return Ok(false);
        };
        if timer != Timer::CONTINUATION && self.postpone_step() {
            return Ok(false);
        }
        self.vat.get_instance().get_timers(id).update_timer(timer, None);
        let turn = Turn::new(Trigger::Timer(timer, account));
        if timer == Timer::CONTINUATION
            && let max_fuel = self.get_turn_budget().limits.max_fuel
            && self.vat.chain_fuel >= max_fuel
        {
            self.vat.chain_fuel = 0;
            let reason = format!("a chain of tasks that wake each other exceeded max_fuel {max_fuel}");
            self.finish_turn(&turn, Err(TurnFailure::Aborted(reason)))?;
        } else {
            self.run_turn(&turn)?;
        }
        Ok(true)
    }

    pub fn run_next_message(&mut self) -> Result<bool, StateError> {
        if self.vat.arrivals.message_count() == 0 && self.vat.inboxes.iter().all(Option::is_none) {
            return Ok(false);
        }
        // Unlike `?`, a borrow does not copy the message.
        let mut result = self.shared.find_next_message(self.vat, self.context.state);
        let Ok(Some((message, source))) = &mut result else { return result.map(|_| false) };
        if !self.apply_deferral(message, source)? {
            return Ok(true);
        }
        let (account, sender, source) = (message.account, message.sender, *source);
        if let Some(flow) = self.find_postponing_flow(message) {
            self.shared.postpone_message(self.vat, source, message, flow);
            return Ok(true);
        }
        if !self.has_space_for_answers(message)? {
            self.shared.block_message(self.vat, source, message);
            self.schedule_retry(InputSource::Sender(sender), &"the answers to the rights to reply in it have no space");
            return Ok(true);
        }
        if sender.role() == Some(Role::Contract)
            && matches!(message.kind, MessageKind::Call { .. })
            && self.postpone_step()
        {
            self.shared.retain_message(self.vat, source, message);
            return Ok(false);
        }
        self.charge_message_copy(message);
        if let Some(refusal) = self.find_refusal(message) {
            match create_transfer_reversal(message, &refusal) {
                Some(reversal) => self.sink.send(reversal),
                None => self.refuse_message(message.take(), &refusal),
            }
        } else if matches!(&message.kind, MessageKind::Call { method, .. } if method == ATTEST_METHOD) {
            send_attestation(message.take(), self.vat.record.code_hash, self.vat.record.is_upgradable, self.sink);
        } else if self.vat.record.is_suspended {
            self.shared.enqueue_message(self.vat, InboxKind::Deferred, message);
        } else if self.is_behind_continuation(message) {
            self.shared.block_message(self.vat, source, message);
            return Ok(true);
        } else if self.ensure_resident()? && !self.vat.has_continuation() {
            return self.run_turn(&Turn::new(Trigger::Message(message.take(), source))).map(|()| true);
        } else {
            // The load is incomplete, or it has revealed a continuation.
            self.shared.retain_message(self.vat, source, message);
            return Ok(self.vat.has_continuation());
        }
        self.shared.consume_message(self.vat, source, account);
        self.shared.scheduling.blocked_inputs.finish_retry(self.vat.id, InputSource::Sender(sender));
        Ok(true)
    }

    /// The kernel answers the rights to reply among the arguments of a message that fails, and an answer is larger than a right.
    #[inline]
    fn has_space_for_answers(&mut self, message: &Message) -> Result<bool, StateError> {
        for reference in &message.references {
            if let Reference::Reply(target) = *reference {
                self.shared.accounts.load_account(message.account, self.context.state)?;
                if !has_result_space((self.vat.id, message.account), target, &self.shared.accounts, self.sink) {
                    return Ok(is_system_contract(self.vat.id));
                }
            }
        }
        Ok(true)
    }

    /// A call must see the effects of the tasks that earlier turns have woken. Replies, and the own calls that can precede
    /// them, pass a postponed continuation, because it may wait for the space that they take.
    #[inline]
    fn is_behind_continuation(&self, message: &Message) -> bool {
        self.vat.has_blocked_continuation()
            && matches!(message.kind, MessageKind::Call { .. })
            && message.sender != self.vat.id
    }

    /// The message can be written again, to the c-list or to another inbox.
    #[inline]
    pub fn charge_message_copy(&mut self, message: &Message) {
        let content_bytes = get_content_bytes(message);
        self.shared.open_batch.unwritten_bytes += content_bytes;
        self.fuel_used += content_bytes;
    }

    /// A ledger's offers never wait on their way to an escrow, so the calls that make them do. An offer goes to the shard of
    /// its agent, which is among its references, so a slow shard postpones no other offers. A cancel can go to any shard,
    /// whatever references it carries.
    #[inline]
    fn find_postponing_flow(&self, message: &Message) -> Option<Flow> {
        if self.vat.id.role() != Some(Role::Ledger)
            || !matches!(message.kind, MessageKind::Call { is_pre_admitted: false, .. })
        {
            return None;
        }
        let any_flow = self.sink.find_flow_exceeding_window(message.account, Role::Escrow)?;
        if message.references.is_empty()
            || matches!(&message.kind, MessageKind::Call { method, .. } if method == "cancel_offer")
        {
            return Some(any_flow);
        }
        let get_flow =
            |reference: &Reference| Flow { target: VatId::new(reference.vat().shard(), Role::Escrow, 0), ..any_flow };
        // The destination purse is often on the busiest shard, but no offer goes there for its sake.
        let is_purse = |reference: &Reference| reference.vat().role() == Some(Role::Ledger);
        let has_only_purses = message.references.iter().all(is_purse);
        message
            .references
            .iter()
            .filter(|reference| has_only_purses || !is_purse(reference))
            .map(get_flow)
            .find(|&flow| self.sink.exceeds_window(flow))
    }

    fn find_refusal(&mut self, message: &Message) -> Option<Refusal> {
        if self.vat.record.state == VatState::Deleted {
            return Some(create_deleted_refusal(self.vat.id));
        }
        let MessageKind::Call { target, method, reply, is_pre_admitted, .. } = &message.kind else { return None };
        let result = check_restriction(target, method, self.shared.clock.time())
            .and_then(|()| check_auditor_facet(target, message, self.context.runtime.admin_token_generation));
        if let Err(refusal) = result.and_then(|()| check_ledger_arguments(message)) {
            return Some(refusal);
        }
        // Only a caller that hears of the refusal can repeat its message. The others wait until the vat resumes.
        let reply = reply.filter(|_| !is_pre_admitted)?;
        if self.vat.record.is_suspended {
            return Some(create_suspended_refusal(self.vat.id));
        }
        let account = if is_system_contract(self.vat.id) { message.account } else { self.vat.record.account };
        self.sink.admit_turn(message, account, reply).err().map(create_overload_refusal)
    }

    pub fn refuse_message(&mut self, message: Message, refusal: &Refusal) {
        // A message can hold a thousand rights to reply, each of which gets the reason.
        refuse_message(message, refusal, |reply| {
            let size_bytes = MESSAGE_OVERHEAD_BYTES + reply.payload.len() as u64;
            self.shared.open_batch.unwritten_bytes += size_bytes;
            self.fuel_used += size_bytes;
            self.sink.send(reply);
        });
    }

    /// Raises an alarm for the vat, and runs its blocked inputs again within a second.
    pub fn schedule_retry(&mut self, source: InputSource, cause: &dyn Display) {
        let now = self.context.clock.now;
        self.shared.scheduling.blocked_inputs.schedule_retry(self.vat.id, source, cause.to_string(), now);
    }

    /// Like [`Self::schedule_retry`], for a cause that blocks all of the vat's inputs.
    pub fn wait_for_retry(&mut self, cause: &dyn Display) {
        self.vat.wait = Some(Wait::Retry);
        self.schedule_retry(InputSource::All, cause);
    }
}
