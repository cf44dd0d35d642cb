//! Decides which vat runs next, on which thread, and what its account pays.

pub mod blocked_inputs;
mod charging;
pub mod dispatch;
pub mod extended_queue;
pub mod job_queues;
pub mod jobs;
pub mod prefetch;
pub mod scheduler;
pub mod thread_shares;
pub mod wakeups;

use std::collections::BTreeSet;

use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{ShardId, Timestamp, VatId};
use kenvat_shard_state::ShardClock;

use self::blocked_inputs::BlockedInputs;
use self::scheduler::Scheduler;
use self::wakeups::Wakeups;

/// The vats that can run now, and the events for which the others wait.
pub struct Scheduling {
    pub scheduler: Scheduler,
    /// Whether the running vat's quantum has ended because the cost limiter has postponed its next step.
    pub is_step_postponed: bool,
    pub wakeups: Wakeups,
    /// The timeouts of upgrades that wait for tasks.
    pub drain_deadlines: BTreeSet<(Timestamp, VatId)>,
    pub blocked_inputs: BlockedInputs,
    /// When the ledger service next has work.
    pub service_deadline: Option<Timestamp>,
    /// When the usage log may take its next step, if it has one.
    pub fold_deadline: Timestamp,
}

impl Scheduling {
    pub fn open(shard: ShardId, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self {
            scheduler: Scheduler::default(),
            is_step_postponed: false,
            wakeups: Wakeups::open(shard, state)?,
            drain_deadlines: BTreeSet::new(),
            blocked_inputs: BlockedInputs::default(),
            service_deadline: None,
            fold_deadline: Timestamp::ZERO,
        })
    }

    /// Returns when the shard must save its steady time, by which the timers of its ledgers can end retention periods,
    /// or a time that is ahead of the cluster's, which only this leader knows.
    pub fn get_checkpoint_deadline(&self, clock: &ShardClock) -> Timestamp {
        if clock.is_ahead() {
            return clock.steady.get_checkpoint_deadline(Timestamp::ZERO);
        }
        let wakeup =
            self.wakeups.get_next_ledger_deadline_us().map(|deadline_us| clock.estimate_timestamp(deadline_us));
        wakeup.or(self.service_deadline).map_or(Timestamp::MAX, |wakeup| clock.steady.get_checkpoint_deadline(wakeup))
    }

    /// Returns when a vat can next run.
    pub fn next_deadline(&self, clock: &ShardClock) -> Timestamp {
        let wakeup_us = self.wakeups.get_next_deadline_us();
        let wakeup = wakeup_us.map_or(Timestamp::MAX, |deadline_us| clock.estimate_timestamp(deadline_us));
        wakeup.min(self.get_checkpoint_deadline(clock)).min(self.next_paused_deadline())
    }

    /// Like [`Self::next_deadline`], without timers.
    pub fn next_paused_deadline(&self) -> Timestamp {
        let drain_deadline = self.drain_deadlines.first().map_or(Timestamp::MAX, |&(deadline, _)| deadline);
        self.scheduler.next_deadline().min(self.blocked_inputs.next_deadline()).min(drain_deadline)
    }
}
