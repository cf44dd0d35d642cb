//! Runs a contract's turn as a job, if it needs more than `max_inline_fuel`.
//!
//! The first attempt on the worker has been undone. The job takes the vat's instance, and the vat runs nothing else until
//! it is back. The turn's input stays first in its queue meanwhile, and is consumed in the batch that holds the turn.
//!
//! A job cannot ask admission control, so it presumes that its calls are admitted, and the worker checks them afterwards.
//! If one is refused, the instance is discarded, and the turn runs again from the stored state with that answer.
//!
//! Nor can it see what the account's other vats take of their shared quotas meanwhile, so the worker checks those again too.
//!
//! A turn that needs more than [`MAX_LONG_LANE_FUEL`], or much memory, is undone once more. It then runs as an *extended* turn,
//! within a [reservation](crate::scheduling::extended_queue).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kenvat_protocol::abi::InputKind;
use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::state::{MemoryState, StateError};
use kenvat_protocol::usage::UsageCounters;
use kenvat_protocol::{AccountId, OverloadCause, VatId};
use kenvat_sandbox::{Executor, TurnFailure, TurnLimits};
use kenvat_shard_state::Admission;
use kenvat_shard_state::{Accounts, Flow, MessageSink};

use super::crash_defense::Activity;
use super::guest_call::{GuestCall, GuestEnvironment, TimedOutcome};
use super::large_checkpoint::{LargeCheckpoint, MAX_SINGLE_BATCH_BYTES};
use super::random_draws::Draw;
use super::syscalls::messages::has_result_space;
use super::syscalls::{RandomSource, TurnEffects};
use super::trigger::{Trigger, Turn};
use super::turn_budget::TurnBudget;
use crate::VatContext;
use crate::residency::instance::Instance;
use crate::scheduling::dispatch::Dispatcher;
use crate::scheduling::extended_queue::Reservation;
use crate::scheduling::job_queues::JobLane;
use crate::scheduling::jobs::{JobCost, JobOutcome, Waiter};
use crate::state::vat::{Vat, VatState, Wait};
use crate::status::TurnProgress;

/// Takes some tens of milliseconds.
pub const MAX_LONG_LANE_FUEL: u64 = 10_000_000;
/// How much a turn may grow its heap until it has asked for more.
const INITIAL_GROWTH_BYTES: u64 = 8 << 20;
/// The next run may then reach this multiple of the requested size.
const GROWTH_FACTOR: u64 = 4;
/// After this many runs that were discarded for a refused call, the next run finds all of its calls refused.
const MAX_DISCARDED_RUN_COUNT: u32 = 3;
/// What sending or checkpointing one byte of a long turn's output takes from the slice.
pub const OUTPUT_BYTE_FUEL: u64 = 8;
/// What one message or timer of a long turn takes from the slice.
const EFFECT_FUEL: u64 = 2_000;

/// A turn that waits for its job to start, or for its large checkpoint to be written.
pub struct LongTurn {
    turn: Turn,
    /// Each run starts with a copy. New bytes for each would replace the draws whose consequences are expensive.
    draw: Box<Draw>,
    admission: PresumedAdmission,
    is_extended: bool,
    /// The heap size that an earlier run has asked for, or zero.
    requested_heap_bytes: u64,
    result: Option<JobResult>,
}

/// A [`LongTurn`] with its result.
pub struct FinishedTurn(Box<LongTurn>);

struct JobResult {
    instance: Instance,
    effects: TurnEffects,
    outcome: Result<TimedOutcome, StateError>,
    /// Whether the run has met a limit below that of the turn's budget.
    is_cut_short: bool,
    /// The unanswered calls of the account's contracts when the job was queued.
    initial_call_count: u64,
    checkpoint: Option<LargeCheckpoint>,
    /// Only an extended turn has one.
    progress: Option<Arc<TurnProgress>>,
    _reservation: Option<Reservation>,
}

/// Returns whether `result` is a failure at one of `limits` that is below that of `budget`.
fn is_limit_lowered(result: &Result<(), TurnFailure>, limits: TurnLimits, budget: TurnLimits) -> bool {
    match *result {
        Err(TurnFailure::OutOfFuel { .. }) => limits.max_fuel < budget.max_fuel,
        Err(TurnFailure::WriteLimitExceeded { .. }) => limits.max_written_bytes < budget.max_written_bytes,
        Err(TurnFailure::HeapLimitExceeded { requested_bytes, .. }) => {
            limits.max_heap_bytes < budget.max_heap_bytes.min(requested_bytes)
        }
        _ => false,
    }
}

impl Vat {
    /// Returns whether a turn has run, and holds the instance until its large checkpoint is written.
    #[inline]
    pub fn has_finished_turn(&self) -> bool {
        self.long_turn.as_ref().is_some_and(|long_turn| long_turn.result.is_some())
    }
}

#[derive(Default)]
struct PresumedAdmission {
    /// By the target and the urgency.
    refused_calls: BTreeMap<(VatId, bool), OverloadCause>,
    /// The accounts that have no space for another reply.
    full_accounts: BTreeSet<AccountId>,
    /// The targets that have no space for a forwarded call.
    full_targets: BTreeSet<VatId>,
    discarded_run_count: u32,
}

impl Admission for PresumedAdmission {
    fn admit_call(&mut self, _sender: VatId, flow: Flow, is_urgent: bool) -> Result<(), OverloadCause> {
        let any_cause =
            self.refused_calls.values().next().filter(|_| self.discarded_run_count >= MAX_DISCARDED_RUN_COUNT);
        self.refused_calls.get(&(flow.target, is_urgent)).or(any_cause).map_or(Ok(()), |&cause| Err(cause))
    }

    fn has_call_space(&mut self, _sender: VatId, flow: Flow) -> bool {
        !self.full_targets.contains(&flow.target)
    }

    fn has_reply_space(&self, _vat: VatId, _account: AccountId, target: ReplyTarget) -> bool {
        !self.full_accounts.contains(&target.account)
    }
}

impl MessageSink for PresumedAdmission {
    fn send(&mut self, _message: Message) {
        unreachable!("a turn's messages are sent after it has ended");
    }
}

impl PresumedAdmission {
    /// Returns whether `sink` admits all messages of `effects`, and records those that it does not. It checks only what the syscalls
    /// check, because the next run would repeat any other message.
    fn verify_messages(&mut self, effects: &TurnEffects, accounts: &Accounts, sink: &mut dyn MessageSink) -> bool {
        let mut is_admitted = true;
        for (index, message) in effects.messages.iter().enumerate() {
            let flow = Flow { target: message.receiver(), account: message.account };
            if let MessageKind::Reply { target, .. } = message.kind {
                if !has_result_space((message.sender, message.account), target, accounts, sink)
                    && effects.abandoned_reply_indexes.binary_search(&index).is_err()
                {
                    self.full_accounts.insert(target.account);
                    is_admitted = false;
                }
            } else if effects.forwarded_call_index == Some(index) {
                if !sink.has_call_space(message.sender, flow) {
                    self.full_targets.insert(flow.target);
                    is_admitted = false;
                }
            } else if let Err(cause) = sink.admit_call(message.sender, flow, message.is_urgent()) {
                self.refused_calls.insert((flow.target, message.is_urgent()), cause);
                is_admitted = false;
            }
        }
        self.discarded_run_count += u32::from(!is_admitted);
        is_admitted
    }
}

impl Dispatcher<'_, '_> {
    /// Puts the input of `turn` back, so that batches keep it, and makes the turn the vat's next step.
    #[cold]
    pub fn defer_turn(&mut self, mut turn: Turn) -> Result<(), StateError> {
        let VatContext { state, runtime, .. } = &mut *self.context;
        let input = turn.to_input(self.vat.id, self.vat.record.account);
        let origin = self.vat.instance.as_ref().and_then(|instance| instance.call_origins.find_origin(&input));
        let mut draw = match runtime.effects.draw.take() {
            Some(draw) => draw,
            None => Draw::open(self.vat.id, &input, origin, &self.shared.overlay, *state, &mut runtime.rng)?,
        };
        draw.rewind_stream();
        match &mut turn.trigger {
            Trigger::Message(message, source) | Trigger::Start(message, source) => {
                *source = Some(self.shared.retain_message(self.vat, *source, message));
            }
            trigger => self.restore_timer(trigger),
        }
        let admission = PresumedAdmission::default();
        self.vat.long_turn = Some(Box::new(LongTurn {
            turn,
            draw,
            admission,
            is_extended: false,
            requested_heap_bytes: 0,
            result: None,
        }));
        self.shared.counters.long_turn_count += 1;
        self.prepay_job(false);
        Ok(())
    }

    /// Forgets the vat's long turn. If that is a step of an upgrade's transfer, the next step starts again from chunk 0.
    #[cold]
    pub fn cancel_long_turn(&mut self) {
        self.vat.long_turn = None;
        self.discard_transfer();
    }

    fn restore_timer(&mut self, trigger: &Trigger) {
        if let &Trigger::Timer(timer, account) = trigger {
            let id = self.vat.id;
            self.vat.get_instance().get_timers(id).update_timer(timer, Some(account));
        }
    }

    /// Returns whether a suspension or a deletion has overtaken the vat's long turn.
    pub fn is_stopped(&self) -> bool {
        self.vat.record.is_suspended || self.vat.record.state == VatState::Deleted
    }

    /// Starts the job of the vat's long turn, or waits for what that needs.
    #[cold]
    pub fn start_long_turn(&mut self) -> Result<(), StateError> {
        let (id, account) = (self.vat.id, self.vat.record.account);
        if !self.shared.jobs.check_capacity(account, Waiter::Vat(id)) {
            self.vat.wait = Some(Wait::Job);
        } else if self.ensure_resident()? {
            let budget = self.get_turn_budget();
            self.vat.wait = Some(Wait::Job);
            let long_turn = self.vat.long_turn.take().expect("the vat has a long turn");
            let mut instance = self.shared.detach_instance(self.vat, &mut self.context.runtime.executor);
            if let Trigger::Timer(timer, _) = long_turn.turn.trigger {
                instance.get_timers(id).update_timer(timer, None);
            }
            self.start_turn_job(long_turn, instance, budget);
        }
        Ok(())
    }

    fn start_turn_job(&mut self, mut long_turn: Box<LongTurn>, mut instance: Instance, budget: TurnBudget) {
        let (vat, account) = (self.vat.id, self.vat.record.account);
        let (time, read_cpu_time) = (self.shared.clock.time().clone(), self.context.runtime.options.read_cpu_time);
        let (is_extended, pending_call_count) = (long_turn.is_extended, self.vat.get_pending_call_count());
        let heap_bytes = instance.get_turn_state(long_turn.turn.to_input(vat, account).kind).0.size_bytes();
        let granted_bytes = (heap_bytes + INITIAL_GROWTH_BYTES).max(long_turn.requested_heap_bytes * GROWTH_FACTOR);
        let mut limits =
            TurnLimits { max_heap_bytes: budget.limits.max_heap_bytes.min(granted_bytes), ..budget.limits };
        if !is_extended {
            limits.max_fuel = limits.max_fuel.min(MAX_LONG_LANE_FUEL);
            limits.max_written_bytes = limits.max_written_bytes.min(MAX_SINGLE_BATCH_BYTES);
        }
        let initial_call_count = self.shared.accounts.get_usage(account).contract_call_count;
        let max_syscall_fuel = Some(budget.max_syscall_fuel);
        let call = GuestCall {
            vat,
            account,
            time,
            timer_offset_us: 0,
            steady_time_us: self.shared.clock.get_steady_time_us(),
            id_epoch: self.shared.id_epoch,
            pending_call_count,
            limits,
            max_syscall_fuel,
            read_cpu_time,
            record_activity: self.find_recorder(|| Activity::from_turn(vat, &long_turn.turn.to_input(vat, account))),
        };
        let mut accounts = self.shared.accounts.copy_account(account);
        let (estimated_fuel, held_bytes) = (call.limits.max_fuel, instance.charged_bytes);
        let cost = JobCost { lane: JobLane::Long, account, estimated_fuel, held_bytes };
        let progress =
            is_extended.then(|| self.shared.counters.extended_turns.register_turn(vat, account, limits.max_fuel));
        let start_thread_timer = self.context.runtime.options.start_thread_timer;
        let run_job = move |executor: &mut Executor, reservation: Option<Reservation>| {
            let (mut effects, LongTurn { turn, admission, draw, .. }) = (TurnEffects::default(), &mut *long_turn);
            let environment = GuestEnvironment {
                overlay: None,
                executor,
                effects: &mut effects,
                accounts: &mut accounts,
                // Only the syscalls of system contracts read the state.
                state: &mut MemoryState::default(),
                random_source: RandomSource::Job(draw),
                sink: admission,
            };
            let input = turn.to_input(vat, account);
            if let (Some(progress), Some(start_thread_timer)) = (&progress, start_thread_timer) {
                progress.timer.get_or_init(start_thread_timer);
            }
            let outcome = call.run(&mut instance, &input, environment);
            if let (Some(progress), Ok(outcome)) = (&progress, &outcome) {
                progress.fuel_used.get_or_init(|| outcome.turn.fuel_used);
            }
            let is_cut_short =
                outcome.as_ref().is_ok_and(|outcome| is_limit_lowered(&outcome.turn.result, limits, budget.limits));
            // What an export writes is never saved.
            let is_large = outcome.as_ref().is_ok_and(|outcome| outcome.turn.written_bytes > MAX_SINGLE_BATCH_BYTES);
            let checkpoint = (is_large && input.kind != InputKind::Export).then(|| {
                LargeCheckpoint::new(instance.get_turn_state(input.kind).0, input.kind == InputKind::Import, executor)
            });
            long_turn.result = Some(JobResult {
                instance,
                effects,
                outcome,
                is_cut_short,
                initial_call_count,
                checkpoint,
                progress,
                _reservation: reservation,
            });
            JobOutcome::Turn(vat, FinishedTurn(long_turn))
        };
        if is_extended {
            // The growth, the undo log and the copy for a large checkpoint.
            let reserved_bytes = (3 * limits.max_heap_bytes).saturating_sub(heap_bytes) as usize;
            self.shared
                .jobs
                .start_extended_job(cost, reserved_bytes, |executor, reservation| run_job(executor, Some(reservation)));
        } else {
            self.shared.jobs.start_job(cost, |executor| run_job(executor, None));
        }
    }

    /// Returns whether the account's quotas still cover a successful run. An upgrade checks its new heap itself.
    fn is_within_quotas(&self, result: &JobResult) -> bool {
        if result.instance.transfer.is_some()
            || !result.outcome.as_ref().is_ok_and(|outcome| outcome.turn.result.is_ok())
        {
            return true;
        }
        // The calls of the account's other vats count half.
        let pending_count = self.vat.get_pending_call_count();
        let call_count = self.shared.accounts.get_usage(self.vat.record.account).contract_call_count;
        let added_count =
            ((call_count + pending_count) / 2).saturating_sub((result.initial_call_count + pending_count) / 2);
        let has_lost_call_quota = result.effects.spare_call_count.is_some_and(|spare_count| added_count > spare_count);
        !has_lost_call_quota && result.instance.heap.size_bytes() <= self.get_contract_limits().max_heap_bytes
    }

    pub fn continue_finished_turn(&mut self) -> Result<(), StateError> {
        let long_turn = self.vat.long_turn.take().expect("the vat has a finished turn");
        self.finish_long_turn(FinishedTurn(long_turn))
    }

    /// Applies the outcome of the vat's job as if the turn had just run on the worker, once its checkpoint permits that.
    pub fn finish_long_turn(&mut self, FinishedTurn(mut long_turn): FinishedTurn) -> Result<(), StateError> {
        let mut result = long_turn.result.take().expect("the job has ended");
        let is_applicable = !self.is_stopped() && self.is_within_quotas(&result);
        if let Some(checkpoint) =
            result.checkpoint.as_mut().filter(|checkpoint| !checkpoint.is_written() && is_applicable)
        {
            self.write_checkpoint_step(checkpoint);
            long_turn.result = Some(result);
            self.vat.long_turn = Some(long_turn);
            return Ok(());
        }
        let JobResult { instance, effects, outcome, is_cut_short, checkpoint, progress, .. } = result;
        let (mut outcome, account) = (outcome?, self.vat.record.account);
        // The steps of a large checkpoint have been charged, and an export has none.
        let large_bytes = if outcome.turn.written_bytes > MAX_SINGLE_BATCH_BYTES {
            std::mem::take(&mut outcome.turn.written_bytes)
        } else {
            0
        };
        self.shared.add_usage(
            account,
            self.vat.id,
            UsageCounters { written_bytes: large_bytes, ..UsageCounters::default() },
        );
        // A retry that was due meanwhile has missed the instance.
        self.vat.instance.insert(instance).unblock_timers();
        self.fuel_used += effects.get_count() * EFFECT_FUEL
            + (effects.get_output_bytes() + outcome.turn.written_bytes) * OUTPUT_BYTE_FUEL;
        let is_admitted = outcome.turn.result.is_err()
            || long_turn.admission.verify_messages(&effects, &self.shared.accounts, self.sink);
        self.context.runtime.effects = effects;
        self.charge_job(&outcome, long_turn.is_extended);
        // The reclamation of a deleted vat may have begun, so nothing must write its instance again.
        if is_cut_short && !self.is_stopped() {
            if let Err(TurnFailure::HeapLimitExceeded { requested_bytes, .. }) = outcome.turn.result {
                long_turn.requested_heap_bytes = requested_bytes;
            }
            self.undo_effects();
            self.restore_timer(&long_turn.turn.trigger);
            long_turn.is_extended = true;
            self.prepay_job(true);
            self.vat.long_turn = Some(long_turn);
            return Ok(());
        }
        let is_applied = is_admitted && is_applicable;
        checkpoint.iter().for_each(|checkpoint| self.finish_checkpoint(checkpoint, is_applied));
        if is_applied {
            let duration = progress.map_or(Duration::ZERO, |progress| progress.get_duration(self.context.clock.now));
            let input = long_turn.turn.to_input(self.vat.id, account);
            let result = self.apply_outcome(&input, account, outcome.turn, duration);
            return self.finish_turn(&long_turn.turn, result);
        }
        self.context.runtime.effects = TurnEffects::default();
        self.charge_load();
        // A step of a transfer needs the earlier ones, which are lost with the instance.
        let can_repeat = !self.is_stopped() && self.vat.get_instance().transfer.is_none();
        self.shared.unload_instance(self.vat);
        self.shared.wait_for_commit(self.vat);
        self.vat.long_turn = can_repeat.then_some(long_turn);
        Ok(())
    }
}
