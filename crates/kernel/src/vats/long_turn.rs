//! Runs a contract's turn as a job, if it needs more than `max_inline_fuel`.
//!
//! The first attempt on the worker has been undone. The job takes the vat's instance, and the vat runs nothing else until
//! it is back. The turn's input stays first in its queue meanwhile, and is consumed in the batch that holds the turn.
//!
//! A job cannot ask admission control, so it presumes that its calls are admitted, and the worker checks them afterwards.
//! If one is refused, the instance is discarded, and the turn runs again from the stored state with that answer.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::state::{MemoryState, StateError};
use kenvat_protocol::{AccountId, Status, VatId};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::MessageSink;
use super::dispatch::Dispatcher;
use super::guest_call::{GuestCall, GuestEnvironment, TimedOutcome};
use super::instance::Instance;
use super::job_queues::JobLane;
use super::jobs::{JobCost, JobOutcome, Waiter};
use super::syscalls::TurnEffects;
use super::trigger::{Trigger, Turn};
use super::vat::{VatState, Wait};

/// After this many runs that were discarded for a refused call, the next run finds all of its calls refused.
const MAX_DISCARDED_RUN_COUNT: u32 = 3;
/// What sending or checkpointing one byte of a long turn's output takes from the slice.
const OUTPUT_BYTE_FUEL: u64 = 8;
/// The same for one message or timer.
const EFFECT_FUEL: u64 = 2_000;

/// A turn that waits for its job to start.
pub struct LongTurn {
    turn: Turn,
    admission: PresumedAdmission,
}

pub struct FinishedTurn {
    long_turn: Box<LongTurn>,
    instance: Instance,
    effects: TurnEffects,
    outcome: Result<TimedOutcome, StateError>,
}

#[derive(Default)]
struct PresumedAdmission {
    refused_methods: BTreeMap<VatId, BTreeSet<Bytes>>,
    discarded_run_count: u32,
}

impl MessageSink for PresumedAdmission {
    fn admit(&mut self, _sender: VatId, _account: AccountId, target: VatId, method: &[u8]) -> Result<(), Status> {
        let is_refused = self.discarded_run_count >= MAX_DISCARDED_RUN_COUNT
            || self.refused_methods.get(&target).is_some_and(|methods| methods.contains(method));
        if is_refused { Err(Status::Overloaded) } else { Ok(()) }
    }

    fn send(&mut self, _message: Message) {
        unreachable!("a turn's messages are sent after it has ended");
    }
}

impl PresumedAdmission {
    /// Returns whether `sink` admits all calls among `messages`, and records those that it refuses.
    fn verify_calls(&mut self, messages: &[Message], sink: &mut dyn MessageSink) -> bool {
        let mut is_admitted = true;
        for message in messages {
            if let MessageKind::Call { target, method, .. } = &message.kind
                && sink.admit(message.sender, message.account, target.vat, method).is_err()
            {
                self.refused_methods.entry(target.vat).or_default().insert(method.clone());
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
        let id = self.vat.id;
        match &mut turn.trigger {
            Trigger::Message(message, source) | Trigger::Start(message, source) => {
                *source = Some(self.shared.retain_message(self.vat, *source, message));
            }
            Trigger::Timer(timer, account) => {
                self.vat.get_instance().get_timers(id).update_timer(*timer, Some(*account));
            }
            Trigger::TrialExport | Trigger::Export { .. } | Trigger::Import { .. } => {}
        }
        self.vat.long_turn = Some(Box::new(LongTurn { turn, admission: PresumedAdmission::default() }));
        self.shared.counters.long_turn_count += 1;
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
            self.vat.wait = Some(Wait::Job);
            let long_turn = self.vat.long_turn.take().expect("the vat has a long turn");
            let mut instance = self.shared.detach_instance(self.vat, &mut self.context.runtime.executor);
            if let Trigger::Timer(timer, _) = long_turn.turn.trigger {
                instance.get_timers(id).update_timer(timer, None);
            }
            self.start_turn_job(long_turn, instance);
        }
        Ok(())
    }

    fn start_turn_job(&mut self, mut long_turn: Box<LongTurn>, mut instance: Instance) {
        let (vat, account) = (self.vat.id, self.vat.record.account);
        let (time_us, read_cpu_time) = (self.shared.clock.time_us(), self.context.runtime.options.read_cpu_time);
        let (limits, pending_call_count) = (self.get_contract_limits(), self.vat.get_pending_call_count());
        let call = GuestCall { vat, account, time_us, pending_call_count, limits, read_cpu_time };
        let mut accounts = self.shared.accounts.copy_account(account);
        let mut rng = ChaCha12Rng::from_rng(&mut self.context.runtime.rng);
        let (estimated_fuel, held_bytes) = (call.limits.max_fuel, instance.charged_bytes);
        self.shared.jobs.start_job(
            JobCost { lane: JobLane::Long, account, estimated_fuel, held_bytes },
            move |executor| {
                let (mut effects, LongTurn { turn, admission }) = (TurnEffects::default(), &mut *long_turn);
                let environment = GuestEnvironment {
                    executor,
                    effects: &mut effects,
                    accounts: &mut accounts,
                    // Only the syscalls of system contracts read the state.
                    state: &mut MemoryState::default(),
                    rng: &mut rng,
                    sink: admission,
                };
                let outcome = call.run(&mut instance, &turn.to_input(vat, account), environment);
                JobOutcome::Turn(vat, Box::new(FinishedTurn { long_turn, instance, effects, outcome }))
            },
        );
    }

    /// Applies the outcome of the vat's job as if the turn had just run on the worker.
    pub fn finish_long_turn(&mut self, finished_turn: FinishedTurn) -> Result<(), StateError> {
        let FinishedTurn { mut long_turn, instance, effects, outcome } = finished_turn;
        let (outcome, account) = (outcome?, self.vat.record.account);
        // A retry that was due meanwhile has missed the instance.
        self.vat.instance.insert(instance).unblock_timers();
        self.fuel_used += effects.get_count() * EFFECT_FUEL
            + (effects.get_output_bytes() + outcome.turn.written_bytes) * OUTPUT_BYTE_FUEL;
        let is_admitted =
            outcome.turn.result.is_err() || long_turn.admission.verify_calls(&effects.messages, self.sink);
        self.context.runtime.effects = effects;
        self.charge_contract_turn(&outcome, outcome.scheduling_fuel);
        if is_admitted && !self.is_stopped() {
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
