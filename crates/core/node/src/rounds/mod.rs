//! The rounds in which the loaded workers of a cluster take the same step at the same time. See `journal/rounds.md`.
//!
//! Wall clocks differ by more than a round, so rounds have a clock of their own. Every frame carries its sender's reading
//! and [`RoundPlan`], and the receiver adopts the later of each. Workers then agree to within the shortest network
//! delay. Only speed depends on that agreement.

mod planner;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::status::{Metric, Metrics};
use serde::{Deserialize, Serialize};

pub(crate) use self::planner::RoundPlanner;

/// The lengths of a round without a grid. A shorter one costs more batches, frames and syncs than its latency is worth.
pub(crate) const DIRECT_ROUND_LENGTHS: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(8);
/// A worker with fewer commits since its last report is idle, and its delays say nothing about a round.
const MIN_COMMIT_COUNT: u32 = 20;

/// The control leader's decision. Of two plans, the greater is in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RoundPlan {
    /// The start of one round, on the round clock.
    #[serde(with = "postcard::fixint::le")]
    origin_us: u64,
    #[serde(with = "postcard::fixint::le")]
    length_us: u32,
    /// The part of a round that a frame may take to arrive.
    #[serde(with = "postcard::fixint::le")]
    hop_us: u32,
}

/// What a frame says about rounds. Its encoding has a fixed size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoundStamp {
    #[serde(with = "postcard::fixint::le")]
    time_us: u64,
    plan: RoundPlan,
}

/// One worker's mean delays since its last report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoundDelays {
    /// From the start of a batch's turns to its commit.
    pub commit_us: u32,
    /// From the sender's iteration to the receiver's, for a frame with routed records.
    pub hop_us: u32,
}

/// One round, on this process's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Round {
    pub end: Timestamp,
    pub length: Duration,
    /// A frame that is sent this long before `end` usually arrives by then. It is at most half of `length`.
    pub hop_time: Duration,
}

#[derive(Default)]
struct DelaySum {
    total: Duration,
    sample_count: u32,
}

impl DelaySum {
    /// A delay counts as at most `max_delay`, so that one stall does not lengthen the rounds.
    fn record_delay(&mut self, delay: Duration, max_delay: Duration) {
        self.total += delay.min(max_delay);
        self.sample_count = self.sample_count.saturating_add(1);
    }

    fn get_mean_us(&self) -> u32 {
        convert_to_micros(self.total / self.sample_count.max(1))
    }
}

pub(crate) struct RoundClock {
    /// The round clock's lead over the monotonic clock.
    offset_us: u64,
    plan: RoundPlan,
    /// The limits of this worker, which take precedence over the plan.
    pub lengths: RangeInclusive<Duration>,
    commit_delays: DelaySum,
    hop_delays: DelaySum,
    hop_count: u64,
    /// Unlike `hop_delays`, it is neither limited nor reset.
    total_hop_delay: Duration,
}

impl Default for RoundClock {
    fn default() -> Self {
        let (plan, commit_delays, hop_delays, hop_count, total_hop_delay) = Default::default();
        Self {
            offset_us: 0,
            plan,
            lengths: DIRECT_ROUND_LENGTHS,
            commit_delays,
            hop_delays,
            hop_count,
            total_hop_delay,
        }
    }
}

impl RoundClock {
    pub fn create_stamp(&self, now: Timestamp) -> RoundStamp {
        RoundStamp { time_us: self.get_time_us(now), plan: self.plan }
    }

    /// `is_hop` says whether the frame brought routed records over the network. `now` must not be before its arrival, or all
    /// round clocks would jump ahead by the difference. Returns the frame's delay.
    pub fn handle_stamp(&mut self, stamp: RoundStamp, is_hop: bool, now: Timestamp) -> Duration {
        self.offset_us = self.offset_us.max(stamp.time_us.saturating_sub(now.0));
        self.plan = self.plan.max(stamp.plan);
        let delay = Duration::from_micros(self.get_time_us(now) - stamp.time_us);
        if is_hop {
            self.hop_delays.record_delay(delay, *self.lengths.end());
            self.hop_count += 1;
            self.total_hop_delay = self.total_hop_delay.saturating_add(delay);
        }
        delay
    }

    pub fn record_commit(&mut self, delay: Duration) {
        self.commit_delays.record_delay(delay, *self.lengths.end());
    }

    /// Returns `None` if this worker was idle since the last call.
    pub fn take_delays(&mut self) -> Option<RoundDelays> {
        let [commits, hops] = [&mut self.commit_delays, &mut self.hop_delays].map(std::mem::take);
        (commits.sample_count >= MIN_COMMIT_COUNT)
            .then(|| RoundDelays { commit_us: commits.get_mean_us(), hop_us: hops.get_mean_us() })
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add(Metric::RoundMicroseconds, self.get_length().as_micros() as u64);
        metrics.add(Metric::HopsTotal, self.hop_count);
        metrics.add(Metric::HopDelayMicrosecondsTotal, self.total_hop_delay.as_micros() as u64);
    }

    pub fn get_length(&self) -> Duration {
        Duration::from_micros(self.plan.length_us.into()).clamp(*self.lengths.start(), *self.lengths.end())
    }

    /// Returns the round that contains `now`.
    pub fn get_round(&self, now: Timestamp) -> Round {
        let length = self.get_length();
        let end = now + (length - Duration::from_micros(self.get_elapsed_us(now)));
        let hop_time = Duration::from_micros(self.plan.hop_us.into()).clamp(length / 8, length / 2);
        Round { end, length, hop_time }
    }

    /// Replaces the plan, unless it has changed in this round. The round keeps its start.
    fn set_plan(&mut self, length: Duration, hop_time: Duration, now: Timestamp) {
        let origin_us = self.get_time_us(now) - self.get_elapsed_us(now);
        if origin_us > self.plan.origin_us {
            self.plan =
                RoundPlan { origin_us, length_us: convert_to_micros(length), hop_us: convert_to_micros(hop_time) };
        }
    }

    fn get_time_us(&self, now: Timestamp) -> u64 {
        now.0.saturating_add(self.offset_us)
    }

    /// Returns the time since the start of the round.
    fn get_elapsed_us(&self, now: Timestamp) -> u64 {
        self.get_time_us(now).saturating_sub(self.plan.origin_us) % self.get_length().as_micros() as u64
    }
}

fn convert_to_micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}
