//! Sets the length of a round to the time that a message needs from one shard's turn to the next's.
//!
//! The delays include every wait for a core, also in the network stack. Shorter rounds mean more frames and so longer
//! delays, which makes the frame rate follow the machines' spare CPU time.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_protocol::{Timestamp, WorkerId};

use super::{RoundClock, RoundDelays};

const PLANNING_INTERVAL: Duration = Duration::from_secs(1);
/// The time that a step on a grid gets, over its mean delay. A message that is late waits for a whole round.
const GRID_SLACK_FACTOR: f64 = 1.4;
/// Without a grid, the turns and the sync grow with the round, so more would always make it the longest. Delays count as at most that
/// length, so none would never reach it. See `journal/kernel-threads.md`.
const DIRECT_SLACK_FACTOR: f64 = 1.05;
/// The share of each new estimate in the plan.
const SMOOTHING: f64 = 0.5;

/// Runs on the control group's leader. Without one, the last plan stays in force.
#[derive(Default)]
pub(crate) struct RoundPlanner {
    reports: BTreeMap<WorkerId, RoundDelays>,
    next_plan_at: Timestamp,
}

impl RoundPlanner {
    pub fn record_delays(&mut self, worker: WorkerId, delays: RoundDelays) {
        self.reports.insert(worker, delays);
    }

    /// A message crosses `hop_count` links. The plan follows the median worker, so a slow one delays only its own messages.
    pub fn update_plan(&mut self, clock: &mut RoundClock, hop_count: u32, now: Timestamp) {
        if now < self.next_plan_at || self.reports.is_empty() {
            return;
        }
        self.next_plan_at = now + PLANNING_INTERVAL;
        let reports = std::mem::take(&mut self.reports);
        let estimate_time = |get_delay_us: fn(&RoundDelays) -> u32| {
            let mut delays_us = Vec::from_iter(reports.values().map(get_delay_us));
            let median_us = *delays_us.select_nth_unstable((reports.len() - 1) / 2).1;
            Duration::from_micros(median_us.into()).mul_f64(if hop_count > 1 {
                GRID_SLACK_FACTOR
            } else {
                DIRECT_SLACK_FACTOR
            })
        };
        let hop_time = estimate_time(|delays| delays.hop_us);
        let length = estimate_time(|delays| delays.commit_us) + hop_time * hop_count;
        let round = clock.get_round(now);
        let smooth_time = |old: Duration, new: Duration| old.mul_f64(1.0 - SMOOTHING) + new.mul_f64(SMOOTHING);
        clock.set_plan(smooth_time(round.length, length), smooth_time(round.hop_time, hop_time), now);
    }
}
