//! A shard's time, which never decreases, across leaders too, unless an operator resets it.

use std::time::Duration;

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::message::{ExpiryOrigin, ShardTime, TimeReset};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{Clock, ShardId, Timestamp, VatId};
use serde::{Deserialize, Serialize};

use super::keys::{TIME_LIMIT_KEY, TIME_RESETS_KEY};
use super::steady_clock::{MIN_CHECKPOINT_INTERVAL, SteadyClock};
use super::vat::is_system_contract;
use crate::vats::{Shared, VatContext, Vats};

/// The stored limit is this far ahead, so that most batches need not write it.
const TIME_RESERVATION_US: u64 = 10_000;

#[derive(Default, Serialize, Deserialize)]
struct ResetHistory {
    generation: u32,
    total_decrease_us: u64,
    /// Without those that a later one from a higher time covers.
    resets: Vec<TimeReset>,
}

impl ResetHistory {
    fn create_time(&self, shard: ShardId, time_us: u64) -> ShardTime {
        let resets = (!self.resets.is_empty()).then(|| self.resets.as_slice().into());
        ShardTime { time_us, origin: ExpiryOrigin { shard, generation: self.generation }, resets }
    }
}

pub struct ShardClock {
    time: ShardTime,
    history: ResetHistory,
    updated_at: Timestamp,
    /// The cluster's time at `updated_at`.
    cluster_time_us: u64,
    stored_limit_us: u64,
    pub steady: SteadyClock,
}

impl ShardClock {
    pub fn open(shard: ShardId, context: &mut VatContext) -> Result<Self, StateError> {
        let (clock, stored_limit_us) = (context.clock, read_limit_us(context.state)?);
        let time_us = clock.unix_time_us.max(stored_limit_us);
        let steady = SteadyClock::open(context.state, time_us, clock, &mut context.runtime.clock_continuity)?;
        let history = read_history(context.state)?;
        Ok(Self {
            time: history.create_time(shard, time_us),
            history,
            updated_at: clock.now,
            cluster_time_us: clock.unix_time_us,
            stored_limit_us,
            steady,
        })
    }

    pub fn time(&self) -> &ShardTime {
        &self.time
    }

    /// Returns how far the stored deadlines of the timers of `vat` are ahead of the shard's time. All timers of a ledger
    /// measure durations, so they run on a time that no reset decreases.
    #[inline]
    pub fn get_timer_offset_us(&self, vat: VatId) -> u64 {
        if is_system_contract(vat) { self.history.total_decrease_us } else { 0 }
    }

    pub fn time_us(&self) -> u64 {
        self.time.time_us
    }

    #[inline]
    pub fn get_steady_time_us(&self) -> u64 {
        self.steady.get_time_us(self.updated_at)
    }

    pub fn updated_at(&self) -> Timestamp {
        self.updated_at
    }

    /// Follows the cluster's time. While that is behind, time runs at half speed: stopping it would stop every deadline.
    pub fn update_time(&mut self, clock: Clock) -> u64 {
        if clock.unix_time_us >= self.time.time_us {
            self.time.time_us = clock.unix_time_us;
        } else {
            self.time.time_us += clock.now.0.saturating_sub(self.updated_at.0).div_ceil(2);
        }
        (self.updated_at, self.cluster_time_us) = (clock.now, clock.unix_time_us);
        self.time.time_us
    }

    /// Returns whether a new leader could not recover the shard's time from the cluster's, to within a checkpoint interval.
    pub fn is_ahead(&self) -> bool {
        Duration::from_micros(self.time.time_us.saturating_sub(self.cluster_time_us)) > MIN_CHECKPOINT_INTERVAL
    }

    /// Estimates when the shard's time reaches `time_us`.
    pub fn estimate_timestamp(&self, time_us: u64) -> Timestamp {
        self.updated_at + Duration::from_micros(time_us.saturating_sub(self.time.time_us))
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.steady.write_changes(batch, self.time.time_us, self.updated_at);
        if self.time.time_us > self.stored_limit_us {
            self.stored_limit_us = self.time.time_us.saturating_add(TIME_RESERVATION_US);
            batch.put(TIME_LIMIT_KEY, &encode_value(&self.stored_limit_us));
        }
    }
}

fn read_limit_us(state: &mut dyn StateReader) -> Result<u64, StateError> {
    Ok(state.read_value(TIME_LIMIT_KEY)?.map_or(Ok(0), |value| decode_value(&value))?)
}

fn read_history(state: &mut dyn StateReader) -> Result<ResetHistory, StateError> {
    Ok(state.read_value(TIME_RESETS_KEY)?.map(|value| decode_value(&value)).transpose()?.unwrap_or_default())
}

impl Vats {
    /// Returns the shard's time, with what decides about the expiry of references.
    pub fn get_time(&mut self, clock: Clock) -> &ShardTime {
        self.shared.clock.update_time(clock);
        self.shared.clock.time()
    }

    /// Starts `generation`, and sets the shard's time to the cluster's if it is more than `max_lead` ahead. Returns whether
    /// both have committed. The timers of contracts keep their deadlines, and those of ledgers their remaining time.
    pub fn reset_time(
        &mut self,
        max_lead: Duration,
        generation: u32,
        shard_count: u32,
        context: &mut VatContext,
    ) -> Result<bool, StateError> {
        let unix_time_us = context.clock.unix_time_us;
        let is_ahead = |time_us: u64| Duration::from_micros(time_us.saturating_sub(unix_time_us)) > max_lead;
        let is_committed =
            !is_ahead(read_limit_us(context.state)?) && read_history(context.state)?.generation >= generation;
        let Shared { clock, overlay, scheduling, escrow, .. } = &mut self.shared;
        let previous_time_us = clock.update_time(context.clock).max(clock.stored_limit_us);
        let history = &mut clock.history;
        if is_ahead(previous_time_us) {
            history.generation = generation.max(history.generation + 1);
            history.resets.retain(|reset| reset.previous_time_us > previous_time_us);
            history.resets.push(TimeReset { generation: history.generation, shard_count, previous_time_us });
            let decrease_us = clock.time.time_us.saturating_sub(unix_time_us);
            history.total_decrease_us += decrease_us;
            (clock.time.time_us, clock.stored_limit_us) = (unix_time_us, 0);
            clock.steady.request_checkpoint(context.clock.now);
            scheduling.wakeups.advance_ledger_deadlines(decrease_us, overlay);
            escrow.escrow.handle_time_reset(|key| overlay.put_bytes(key, Default::default()));
        } else if history.generation < generation {
            history.generation = generation;
        } else {
            return Ok(is_committed);
        }
        overlay.put_record(TIME_RESETS_KEY, history);
        clock.time = history.create_time(clock.time.origin.shard, clock.time.time_us);
        Ok(false)
    }
}
