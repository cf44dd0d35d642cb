//! Runs a contract's turn as a job, if it needs more than `max_inline_fuel`.
//!
//! The first attempt on the worker has been undone. The job takes the vat's instance, and the vat runs nothing else until
//! it is back. The turn's input stays first in its queue meanwhile, and is consumed in the batch that holds the turn.
//!
//! A job cannot ask admission control, so it presumes that its calls are admitted, and the worker checks them afterwards.
//! If one is refused, the instance is discarded, and the turn runs again from the stored state with that answer.
//!
//! A turn that needs more than [`MAX_LONG_LANE_FUEL`] is undone once more, and moves to a lane where it delays only its like.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::abi::InputKind;
use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::state::{MemoryState, StateError};
use kenvat_protocol::{AccountId, OverloadCause, VatId};
use kenvat_sandbox::{TurnFailure, TurnLimits};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::guest_call::{GuestCall, GuestEnvironment, TimedOutcome};
use super::large_checkpoint::{LargeCheckpoint, MAX_SINGLE_BATCH_BYTES};
use super::syscalls::TurnEffects;
use super::trigger::{Trigger, Turn};
use super::turn_budget::TurnBudget;
use crate::flow_control::{Charge, Class, Flow};
use crate::vats::MessageSink;
use crate::vats::residency::instance::Instance;
use crate::vats::scheduling::dispatch::Dispatcher;
use crate::vats::scheduling::job_queues::JobLane;
use crate::vats::scheduling::jobs::{JobCost, JobOutcome, Waiter};
use crate::vats::state::vat::{Vat, VatState, Wait};

/// Takes some tens of milliseconds.
pub const MAX_LONG_LANE_FUEL: u64 = 10_000_000;
/// After this many runs that were discarded for a refused call, the next run finds all of its calls refused.
const MAX_DISCARDED_RUN_COUNT: u32 = 3;
/// What sending or checkpointing one byte of a long turn's output takes from the slice.
pub const OUTPUT_BYTE_FUEL: u64 = 8;
/// What one message or timer of a long turn takes from the slice.
const EFFECT_FUEL: u64 = 2_000;

/// A turn that waits for its job to start, or for its large checkpoint to be written.
pub struct LongTurn {
    turn: Turn,
    admission: PresumedAdmission,
    lane: JobLane,
    result: Option<JobResult>,
}

/// A [`LongTurn`] with its result.
pub struct FinishedTurn(Box<LongTurn>);

struct JobResult {
    instance: Instance,
    effects: TurnEffects,
    outcome: Result<TimedOutcome, StateError>,
    /// Whether the job had less fuel than the turn's budget.
    is_limited_by_lane: bool,
    checkpoint: Option<LargeCheckpoint>,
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
    /// The accounts that have no space for another large reply.
    full_accounts: BTreeSet<AccountId>,
    /// The targets that have no space for a forwarded call.
    full_targets: BTreeSet<VatId>,
    discarded_run_count: u32,
}

impl MessageSink for PresumedAdmission {
    fn admit_call(&mut self, _sender: VatId, flow: Flow, is_urgent: bool) -> Result<(), OverloadCause> {
        let any_cause =
            self.refused_calls.values().next().filter(|_| self.discarded_run_count >= MAX_DISCARDED_RUN_COUNT);
        self.refused_calls.get(&(flow.target, is_urgent)).or(any_cause).map_or(Ok(()), |&cause| Err(cause))
    }

    fn has_call_space(&self, flow: Flow) -> bool {
        !self.full_targets.contains(&flow.target)
    }

    fn has_reply_space(&self, _vat: VatId, _account: AccountId, target: ReplyTarget) -> bool {
        !self.full_accounts.contains(&target.account)
    }

    fn send(&mut self, _message: Message) {
        unreachable!("a turn's messages are sent after it has ended");
    }
}

impl PresumedAdmission {
    /// Returns whether `sink` admits all messages of `effects`, and records those that it does not.
    fn verify_messages(&mut self, effects: &TurnEffects, sink: &mut dyn MessageSink) -> bool {
        let mut is_admitted = true;
        for (index, message) in effects.messages.iter().enumerate() {
            let Charge { flow, class, .. } = Charge::from_message(message);
            if let MessageKind::Reply { target, .. } = message.kind {
                if class == Class::Stoppable && !sink.has_reply_space(message.sender, message.account, target) {
                    self.full_accounts.insert(target.account);
                    is_admitted = false;
                }
            } else if effects.forwarded_call_index == Some(index) {
                if !sink.has_call_space(flow) {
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
    pub fn defer_turn(&mut self, mut turn: Turn) {
        match &mut turn.trigger {
            Trigger::Message(message, source) | Trigger::Start(message, source) => {
                *source = Some(self.shared.retain_message(self.vat, *source, message));
            }
            trigger => self.restore_timer(trigger),
        }
        let admission = PresumedAdmission::default();
        self.vat.long_turn = Some(Box::new(LongTurn { turn, admission, lane: JobLane::Long, result: None }));
        self.shared.counters.long_turn_count += 1;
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
        let (time_us, read_cpu_time) = (self.shared.clock.time_us(), self.context.runtime.options.read_cpu_time);
        let (lane, pending_call_count) = (long_turn.lane, self.vat.get_pending_call_count());
        let is_limited_by_lane = lane == JobLane::Long && budget.limits.max_fuel > MAX_LONG_LANE_FUEL;
        let limits = if is_limited_by_lane {
            TurnLimits { max_fuel: MAX_LONG_LANE_FUEL, ..budget.limits }
        } else {
            budget.limits
        };
        let max_syscall_fuel = Some(budget.max_syscall_fuel);
        let call = GuestCall {
            vat,
            account,
            time_us,
            steady_time_us: self.shared.clock.get_steady_time_us(),
            pending_call_count,
            limits,
            max_syscall_fuel,
            read_cpu_time,
            record_activity: self.context.runtime.options.record_activity,
        };
        let mut accounts = self.shared.accounts.copy_account(account);
        let mut rng = ChaCha12Rng::from_rng(&mut self.context.runtime.rng);
        let (estimated_fuel, held_bytes) = (call.limits.max_fuel, instance.charged_bytes);
        self.shared.jobs.start_job(JobCost { lane, account, estimated_fuel, held_bytes }, move |executor| {
            let (mut effects, LongTurn { turn, admission, .. }) = (TurnEffects::default(), &mut *long_turn);
            let environment = GuestEnvironment {
                overlay: None,
                executor,
                effects: &mut effects,
                accounts: &mut accounts,
                // Only the syscalls of system contracts read the state.
                state: &mut MemoryState::default(),
                rng: &mut rng,
                sink: admission,
            };
            let input = turn.to_input(vat, account);
            let outcome = call.run(&mut instance, &input, environment);
            // What an export writes is never saved.
            let is_large = outcome.as_ref().is_ok_and(|outcome| outcome.turn.written_bytes > MAX_SINGLE_BATCH_BYTES);
            let checkpoint = (is_large && input.kind != InputKind::Export).then(|| {
                LargeCheckpoint::new(instance.get_turn_state(input.kind).0, input.kind == InputKind::Import, executor)
            });
            long_turn.result = Some(JobResult { instance, effects, outcome, is_limited_by_lane, checkpoint });
            JobOutcome::Turn(vat, FinishedTurn(long_turn))
        });
    }

    pub fn continue_finished_turn(&mut self) -> Result<(), StateError> {
        let long_turn = self.vat.long_turn.take().expect("the vat has a finished turn");
        self.finish_long_turn(FinishedTurn(long_turn))
    }

    /// Applies the outcome of the vat's job as if the turn had just run on the worker, once its checkpoint permits that.
    pub fn finish_long_turn(&mut self, FinishedTurn(mut long_turn): FinishedTurn) -> Result<(), StateError> {
        let mut result = long_turn.result.take().expect("the job has ended");
        if let Some(checkpoint) =
            result.checkpoint.as_mut().filter(|checkpoint| !checkpoint.is_written() && !self.is_stopped())
        {
            self.write_checkpoint_step(checkpoint);
            long_turn.result = Some(result);
            self.vat.long_turn = Some(long_turn);
            return Ok(());
        }
        let JobResult { instance, effects, outcome, is_limited_by_lane, checkpoint } = result;
        let (mut outcome, account) = (outcome?, self.vat.record.account);
        // The steps of a large checkpoint have been charged, and an export has none.
        let large_bytes = if outcome.turn.written_bytes > MAX_SINGLE_BATCH_BYTES {
            std::mem::take(&mut outcome.turn.written_bytes)
        } else {
            0
        };
        self.shared.accounts.modify_counters(account).written_bytes += large_bytes;
        // A retry that was due meanwhile has missed the instance.
        self.vat.instance.insert(instance).unblock_timers();
        self.fuel_used += effects.get_count() * EFFECT_FUEL
            + (effects.get_output_bytes() + outcome.turn.written_bytes) * OUTPUT_BYTE_FUEL;
        let is_admitted = outcome.turn.result.is_err() || long_turn.admission.verify_messages(&effects, self.sink);
        self.context.runtime.effects = effects;
        self.charge_contract_turn(&outcome, outcome.scheduling_fuel);
        if is_limited_by_lane && matches!(outcome.turn.result, Err(TurnFailure::OutOfFuel { .. })) {
            self.undo_effects();
            self.restore_timer(&long_turn.turn.trigger);
            long_turn.lane = JobLane::Extended;
            self.vat.long_turn = Some(long_turn);
            return Ok(());
        }
        let is_applied = is_admitted && !self.is_stopped();
        checkpoint.iter().for_each(|checkpoint| self.finish_checkpoint(checkpoint, is_applied));
        if is_applied {
            let result = self.apply_outcome(account, outcome.turn);
            return self.finish_turn(&long_turn.turn, result);
        }
        self.context.runtime.effects = TurnEffects::default();
        self.pace_load();
        self.shared.unload_instance(self.vat);
        self.shared.wait_for_commit(self.vat);
        self.vat.long_turn = (!self.is_stopped()).then_some(long_turn);
        Ok(())
    }
}
