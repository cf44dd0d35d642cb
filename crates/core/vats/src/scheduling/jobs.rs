//! The jobs of one shard: their limit per account, and the way back of their outcomes.
//!
//! A job changes nothing durable. Whatever caused it stays stored until its outcome is applied, so a new leader just
//! starts it again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, CodeHash, HashMap, VatId};
use kenvat_sandbox::{Executor, Heap, Module, ModuleError};
use kenvat_shard_state::MessageSink;

use super::dispatch::Dispatcher;
use super::extended_queue::Reservation;
use super::job_queues::{JobLane, JobQueues};
use crate::code::module_loading::Validation;
use crate::execution::long_turn::FinishedTurn;
use crate::execution::turn::TURN_OVERHEAD_FUEL;
use crate::{VatContext, Vats};

/// An account starts no job on a shard while its jobs there hold this much memory.
const MAX_HELD_BYTES: usize = 8 << 20;
/// What a job counts at least, which bounds their number.
const MIN_HELD_BYTES: usize = 256 << 10;

pub enum JobOutcome {
    Module(CodeHash, Result<Module, ModuleError>),
    MappedHeap(VatId, Heap),
    Turn(VatId, FinishedTurn),
}

/// What waits for a job, or for the capacity to start one.
#[derive(Clone, Copy)]
pub enum Waiter {
    Vat(VatId),
    Validation(Validation),
}

#[derive(Clone, Copy)]
pub struct JobCost {
    pub lane: JobLane,
    pub account: AccountId,
    pub estimated_fuel: u64,
    pub held_bytes: usize,
}

#[derive(Default)]
struct AccountJobs {
    held_bytes: usize,
    waiters: VecDeque<Waiter>,
}

#[derive(Default)]
struct OutcomeQueue(Mutex<VecDeque<(JobCost, JobOutcome)>>);

impl OutcomeQueue {
    fn lock(&self) -> MutexGuard<'_, VecDeque<(JobCost, JobOutcome)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Jobs {
    pub queues: JobQueues,
    outcomes: Arc<OutcomeQueue>,
    /// The accounts that have a job whose outcome has not been taken.
    accounts: HashMap<AccountId, AccountJobs>,
}

impl Jobs {
    pub fn new(queues: JobQueues) -> Self {
        Self { queues, outcomes: Arc::default(), accounts: HashMap::default() }
    }

    /// Returns whether `account` may start a job. If not, `waiter` is resumed later.
    pub fn check_capacity(&mut self, account: AccountId, waiter: Waiter) -> bool {
        let full_jobs = self.accounts.get_mut(&account).filter(|jobs| jobs.held_bytes >= MAX_HELD_BYTES);
        full_jobs.map(|jobs| jobs.waiters.push_back(waiter)).is_none()
    }

    /// `job` is skipped if the shard is dropped before it starts.
    pub fn start_job(&mut self, cost: JobCost, job: impl FnOnce(&mut Executor) -> JobOutcome + Send + 'static) {
        let job = self.wrap_job(cost, move |executor, ()| job(executor));
        self.queues.push_job(cost.lane, cost.account, cost.estimated_fuel, move |executor| job(executor, ()));
    }

    /// Like [`Self::start_job`], for a turn that runs outside the lanes once `reserved_bytes` are free.
    pub fn start_extended_job(
        &mut self,
        cost: JobCost,
        reserved_bytes: usize,
        job: impl FnOnce(&mut Executor, Reservation) -> JobOutcome + Send + 'static,
    ) {
        let job = self.wrap_job(cost, job);
        self.queues.extended.push_job(cost.account, reserved_bytes, job);
    }

    /// Counts `job` for its account, and makes it pass its outcome back.
    fn wrap_job<T, F: FnOnce(&mut Executor, T) -> JobOutcome + Send + 'static>(
        &mut self,
        cost: JobCost,
        job: F,
    ) -> impl FnOnce(&mut Executor, T) + Send + use<T, F> {
        let cost = JobCost { held_bytes: cost.held_bytes.max(MIN_HELD_BYTES), ..cost };
        self.accounts.entry(cost.account).or_default().held_bytes += cost.held_bytes;
        let outcomes = Arc::downgrade(&self.outcomes);
        move |executor, argument| {
            if let Some(outcomes) = outcomes.upgrade() {
                let outcome = job(executor, argument);
                outcomes.lock().push_back((cost, outcome));
            }
        }
    }

    #[inline]
    pub fn has_outcome(&self) -> bool {
        !self.accounts.is_empty() && !self.outcomes.lock().is_empty()
    }

    /// Returns an outcome, if [`Self::has_outcome`], and the waiters that may now find capacity.
    fn take_outcome(&mut self) -> (JobOutcome, VecDeque<Waiter>) {
        let (cost, outcome) = self.outcomes.lock().pop_front().expect("a job has ended");
        let mut jobs = self.accounts.remove(&cost.account).expect("the account has a job");
        jobs.held_bytes -= cost.held_bytes;
        if jobs.held_bytes == 0 {
            // A resumed waiter may start no job, and then no outcome would resume the others.
            return (outcome, jobs.waiters);
        }
        let waiters = jobs.waiters.pop_front().into_iter().collect();
        self.accounts.insert(cost.account, jobs);
        (outcome, waiters)
    }
}

impl Vats {
    /// Applies the outcomes of jobs, for at most one slice of fuel.
    pub(crate) fn apply_job_outcomes(
        &mut self,
        context: &mut VatContext,
        sink: &mut dyn MessageSink,
    ) -> Result<(), StateError> {
        let mut fuel_used = 0;
        while fuel_used < context.runtime.options.slice_fuel && self.shared.jobs.has_outcome() {
            let (outcome, waiters) = self.shared.jobs.take_outcome();
            for waiter in waiters {
                match waiter {
                    Waiter::Vat(id) => _ = self.resume_vat(id, context, sink),
                    Waiter::Validation(validation) => self.shared.module_loads.validations.push_back(validation),
                }
            }
            fuel_used += TURN_OVERHEAD_FUEL;
            match outcome {
                JobOutcome::Module(hash, result) => self.finish_module_load(hash, result, context, sink)?,
                JobOutcome::MappedHeap(id, heap) => {
                    // A deleted vat has lost its instance.
                    if let Some(instance) = &mut self.resume_vat(id, context, sink).vat.instance {
                        instance.heap = heap;
                    }
                }
                JobOutcome::Turn(id, finished_turn) => {
                    let mut dispatcher = self.resume_vat(id, context, sink);
                    dispatcher.finish_long_turn(finished_turn)?;
                    fuel_used += dispatcher.fuel_used;
                }
            }
        }
        Ok(())
    }

    /// Ends the wait of vat `id` for a job, and schedules it.
    pub(crate) fn resume_vat<'a, 'context>(
        &'a mut self,
        id: VatId,
        context: &'a mut VatContext<'context>,
        sink: &'a mut dyn MessageSink,
    ) -> Dispatcher<'a, 'context> {
        let vat = self.table.get_mut(&id).expect("a waiting vat is in the table");
        vat.wait = None;
        self.shared.schedule_vat(vat);
        Dispatcher { vat, shared: &mut self.shared, context, sink, fuel_used: 0 }
    }
}
