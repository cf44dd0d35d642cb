//! A shard's time, which never decreases, across leaders too, unless an operator resets it.

use std::time::Duration;

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::message::{ExpiryOrigin, ShardTime, TimeReset};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{Clock, ShardId, Timestamp, VatId};
use serde::{Deserialize, Serialize};

use crate::keys::{TIME_LIMIT_KEY, TIME_RESETS_KEY};
use crate::{ClockContinuity, MIN_CHECKPOINT_INTERVAL, StateOverlay, SteadyClock, is_system_contract};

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

/// The result of [`ShardClock::reset_time`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResetOutcome {
    /// This call has set the shard's time back. The next batch saves that.
    Decreased {
        decrease_us: u64,
    },
    Uncommitted,
    Committed,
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
    pub fn open(
        shard: ShardId,
        clock: Clock,
        continuity: &mut ClockContinuity,
        state: &mut dyn StateReader,
    ) -> Result<Self, StateError> {
        let stored_limit_us = read_limit_us(state)?;
        let time_us = clock.unix_time_us.max(stored_limit_us);
        let steady = SteadyClock::open(state, time_us, clock, continuity)?;
        let history = read_history(state)?;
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

    /// Estimates when the steady time reaches `steady_time_us`.
    pub fn estimate_steady_timestamp(&self, steady_time_us: u64) -> Timestamp {
        Timestamp(self.updated_at.0.saturating_add(steady_time_us.saturating_sub(self.get_steady_time_us())))
    }

    /// Starts `generation`, and sets the shard's time to the cluster's if it is more than `max_lead` ahead.
    ///
    /// What has expired by `highest_time_us`, the time of any shard, stays expired here too. An idle shard has not stored that time,
    /// although a token on another shard may have ended with it.
    pub fn reset_time(
        &mut self,
        max_lead: Duration,
        (generation, highest_time_us): (u32, u64),
        shard_count: u32,
        clock: Clock,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<ResetOutcome, StateError> {
        let unix_time_us = clock.unix_time_us;
        let is_ahead = |time_us: u64| Duration::from_micros(time_us.saturating_sub(unix_time_us)) > max_lead;
        let is_committed = !is_ahead(read_limit_us(state)?) && read_history(state)?.generation >= generation;
        let previous_time_us = self.update_time(clock).max(self.stored_limit_us);
        let (history, must_decrease) = (&mut self.history, is_ahead(previous_time_us));
        if !must_decrease && history.generation >= generation {
            return Ok(if is_committed { ResetOutcome::Committed } else { ResetOutcome::Uncommitted });
        }
        history.generation = generation.max(history.generation + 1);
        let previous_time_us = previous_time_us.max(highest_time_us);
        if is_ahead(previous_time_us) {
            history.resets.retain(|reset| reset.previous_time_us > previous_time_us);
            history.resets.push(TimeReset { generation: history.generation, shard_count, previous_time_us });
        }
        let mut outcome = ResetOutcome::Uncommitted;
        if must_decrease {
            let decrease_us = self.time.time_us.saturating_sub(unix_time_us);
            history.total_decrease_us += decrease_us;
            (self.time.time_us, self.stored_limit_us) = (unix_time_us, 0);
            self.steady.request_checkpoint(clock.now);
            outcome = ResetOutcome::Decreased { decrease_us };
        }
        overlay.put_record(TIME_RESETS_KEY, history);
        self.time = history.create_time(self.time.origin.shard, self.time.time_us);
        Ok(outcome)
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
