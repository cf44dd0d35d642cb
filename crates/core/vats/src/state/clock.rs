//! The shard's time, as the vats' owner reads and resets it.

use std::time::Duration;

use kenvat_protocol::Clock;
use kenvat_protocol::message::ShardTime;
use kenvat_protocol::state::StateError;
use kenvat_shard_state::ResetOutcome;

use crate::{Shared, VatContext, Vats};

impl Vats {
    /// Returns the shard's time in microseconds since the Unix epoch. It never decreases, across leaders too.
    pub fn get_time_us(&mut self, clock: Clock) -> u64 {
        self.shared.clock.update_time(clock)
    }

    /// Returns the shard's time, with what decides about the expiry of references.
    pub fn get_time(&mut self, clock: Clock) -> &ShardTime {
        self.shared.clock.update_time(clock);
        self.shared.clock.time()
    }

    /// Returns the shard's clock as of its last update.
    pub fn clock(&self) -> &kenvat_shard_state::ShardClock {
        &self.shared.clock
    }

    /// See [`kenvat_shard_state::ShardClock::reset_time`]. The timers of contracts keep their deadlines, and those of ledgers
    /// their remaining time.
    pub fn reset_time(
        &mut self,
        max_lead: Duration,
        (generation, highest_time_us): (u32, u64),
        context: &mut VatContext,
    ) -> Result<ResetOutcome, StateError> {
        let Shared { clock, overlay, scheduling, accounts, .. } = &mut self.shared;
        let outcome = clock.reset_time(
            max_lead,
            (generation, highest_time_us),
            context.shard_count,
            context.clock,
            overlay,
            context.state,
        )?;
        match outcome {
            ResetOutcome::Decreased { decrease_us } => {
                scheduling.wakeups.advance_ledger_deadlines(decrease_us, overlay)
            }
            ResetOutcome::Committed => accounts.start_size_rewind(),
            ResetOutcome::Uncommitted => {}
        }
        Ok(outcome)
    }
}
