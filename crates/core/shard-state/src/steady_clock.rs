//! A shard's steady time, which no step of the wall clocks advances. Ledgers measure retention periods with it.
//!
//! A leader advances it by the monotonic clock. Between two leaders only the wall clocks can tell how much time has passed,
//! so the new one believes them for as long as its own worker has seen them run without a step, and no peer that is behind it.

use std::time::Duration;

use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateReader, WriteBatch};
use kenvat_protocol::{Clock, Timestamp};

use crate::keys::STEADY_TIME_KEY;

/// The median of the machines' clocks varies by less without a step.
const MIN_STEP_US: i64 = 100_000;
pub const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(60);
/// An idle shard saves its steady time after this fraction of the wait for a ledger's next timer.
const IDLE_CHECKPOINT_DIVISOR: u32 = 64;

/// The period in which one worker has seen no forward step of the cluster's time.
#[derive(Clone, Copy, Default)]
pub struct ClockContinuity {
    /// Its start, and the least difference between the cluster's time and the monotonic clock since.
    period: Option<(Timestamp, i64)>,
}

impl ClockContinuity {
    /// Ends the period, because a peer's time is behind: a shard that moves here from that peer would see a step.
    pub fn end_period(&mut self) {
        self.period = None;
    }

    /// Returns the length of the period.
    #[inline]
    pub fn observe_clock(&mut self, Clock { now, unix_time_us }: Clock) -> Duration {
        let offset_us = unix_time_us.wrapping_sub(now.0).cast_signed();
        self.period.take_if(|&mut (_, min_offset_us)| offset_us.saturating_sub(min_offset_us) > MIN_STEP_US);
        let (start, min_offset_us) = self.period.get_or_insert((now, offset_us));
        *min_offset_us = offset_us.min(*min_offset_us);
        now - *start
    }
}

pub struct SteadyClock {
    opened_at: Timestamp,
    opening_time_us: u64,
    last_checkpoint: Timestamp,
    is_checkpoint_requested: bool,
}

impl SteadyClock {
    /// A shard that has no steady time yet starts it at `shard_time_us`, by which its ledgers have measured so far.
    pub fn open(
        state: &mut dyn StateReader,
        shard_time_us: u64,
        clock: Clock,
        continuity: &mut ClockContinuity,
    ) -> Result<Self, StateError> {
        let max_gap_us = continuity.observe_clock(clock).as_micros() as u64;
        let checkpoint =
            state.read_value(STEADY_TIME_KEY)?.map(|value| decode_value::<(u64, u64)>(&value)).transpose()?;
        let opening_time_us = checkpoint.map_or(shard_time_us, |(saved_shard_time_us, saved_time_us)| {
            saved_time_us + clock.unix_time_us.saturating_sub(saved_shard_time_us).min(max_gap_us)
        });
        Ok(Self { opened_at: clock.now, opening_time_us, last_checkpoint: clock.now, is_checkpoint_requested: true })
    }

    #[inline]
    pub fn get_time_us(&self, now: Timestamp) -> u64 {
        self.opening_time_us + now.0.saturating_sub(self.opened_at.0)
    }

    /// Returns when the shard needs a batch only to save the time, if a ledger's next timer is due at `timer_deadline`. A
    /// leader whose worker has just started would otherwise lose all the time for which the shard was idle.
    pub fn get_checkpoint_deadline(&self, timer_deadline: Timestamp) -> Timestamp {
        let start = self.last_checkpoint;
        start
            + ((timer_deadline - start) / IDLE_CHECKPOINT_DIVISOR)
                .clamp(MIN_CHECKPOINT_INTERVAL, MAX_CHECKPOINT_INTERVAL)
    }

    /// Makes the next batch save the time.
    pub fn request_checkpoint(&mut self, now: Timestamp) {
        (self.last_checkpoint, self.is_checkpoint_requested) = (now, true);
    }

    /// `shard_time_us` is the shard's time at `now`.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, shard_time_us: u64, now: Timestamp) {
        if std::mem::take(&mut self.is_checkpoint_requested) || self.last_checkpoint + MIN_CHECKPOINT_INTERVAL <= now {
            self.last_checkpoint = now;
            batch.put(STEADY_TIME_KEY, &encode_value(&(shard_time_us, self.get_time_us(now))));
        }
    }
}
