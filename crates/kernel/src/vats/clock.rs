//! A shard's time, which never decreases, across leaders too.

use std::time::Duration;

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{Clock, Timestamp};

use super::keys::TIME_LIMIT_KEY;

/// The stored limit is this far ahead, so that most batches need not write it.
const TIME_RESERVATION_US: u64 = 10_000;

pub struct ShardClock {
    time_us: u64,
    updated_at: Timestamp,
    stored_limit_us: u64,
}

impl ShardClock {
    pub fn open(state: &mut dyn StateReader, clock: Clock) -> Result<Self, StateError> {
        let stored_limit_us = state.read_value(TIME_LIMIT_KEY)?.map_or(Ok(0), |value| decode_value(&value))?;
        Ok(Self { time_us: clock.unix_time_us.max(stored_limit_us), updated_at: clock.now, stored_limit_us })
    }

    pub fn time_us(&self) -> u64 {
        self.time_us
    }

    pub fn updated_at(&self) -> Timestamp {
        self.updated_at
    }

    /// Follows the wall clock. While that is behind, time runs at half speed: stopping it would stop every deadline.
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
        if self.time_us > self.stored_limit_us {
            self.stored_limit_us = self.time_us.saturating_add(TIME_RESERVATION_US);
            batch.put(TIME_LIMIT_KEY, &encode_value(&self.stored_limit_us));
        }
    }
}
