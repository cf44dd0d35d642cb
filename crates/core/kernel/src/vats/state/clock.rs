//! A shard's time, which never decreases, across leaders too, unless an operator resets it.

use std::time::Duration;

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{Clock, Timestamp};

use super::keys::TIME_LIMIT_KEY;
use super::steady_clock::SteadyClock;
use crate::vats::{VatContext, Vats};

/// The stored limit is this far ahead, so that most batches need not write it.
const TIME_RESERVATION_US: u64 = 10_000;

pub struct ShardClock {
    time_us: u64,
    updated_at: Timestamp,
    stored_limit_us: u64,
    pub steady: SteadyClock,
}

impl ShardClock {
    pub fn open(context: &mut VatContext) -> Result<Self, StateError> {
        let (clock, stored_limit_us) = (context.clock, read_limit_us(context.state)?);
        let time_us = clock.unix_time_us.max(stored_limit_us);
        let steady = SteadyClock::open(context.state, time_us, clock, &mut context.runtime.clock_continuity)?;
        Ok(Self { time_us, updated_at: clock.now, stored_limit_us, steady })
    }

    pub fn time_us(&self) -> u64 {
        self.time_us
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
        if clock.unix_time_us >= self.time_us {
            self.time_us = clock.unix_time_us;
        } else {
            self.time_us += clock.now.0.saturating_sub(self.updated_at.0).div_ceil(2);
        }
        self.updated_at = clock.now;
        self.time_us
    }

    /// Estimates when the shard's time reaches `time_us`.
    pub fn estimate_timestamp(&self, time_us: u64) -> Timestamp {
        self.updated_at + Duration::from_micros(time_us.saturating_sub(self.time_us))
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch) {
        self.steady.write_changes(batch, self.time_us, self.updated_at);
        if self.time_us > self.stored_limit_us {
            self.stored_limit_us = self.time_us.saturating_add(TIME_RESERVATION_US);
            batch.put(TIME_LIMIT_KEY, &encode_value(&self.stored_limit_us));
        }
    }
}

fn read_limit_us(state: &mut dyn StateReader) -> Result<u64, StateError> {
    Ok(state.read_value(TIME_LIMIT_KEY)?.map_or(Ok(0), |value| decode_value(&value))?)
}

impl Vats {
    /// Sets the shard's time to the cluster's if it is more than `max_lead` ahead, and returns how far the committed time
    /// is ahead. Timers keep their deadlines.
    pub fn reset_time(&mut self, max_lead: Duration, context: &mut VatContext) -> Result<Duration, StateError> {
        let Clock { now, unix_time_us } = context.clock;
        let get_lead = |time_us: u64| Duration::from_micros(time_us.saturating_sub(unix_time_us));
        let (committed_lead, clock) = (get_lead(read_limit_us(context.state)?), &mut self.shared.clock);
        if get_lead(clock.time_us.max(clock.stored_limit_us)) > max_lead {
            (clock.time_us, clock.updated_at, clock.stored_limit_us) = (unix_time_us, now, 0);
            self.shared.open_batch.unwritten_bytes += size_of::<u64>() as u64;
        }
        Ok(committed_lead)
    }
}
