//! Tells the backlog of an outage from overload.
//!
//! A shard that has had no leader, or could not commit, must run what has accumulated meanwhile beside its usual input. Only
//! the shard knows how long that takes, so its packets say that it is recovering, and its senders refuse no call for its
//! backlog. See `journal/recovery-latency.md`.

use std::time::Duration;

use kenvat_protocol::Timestamp;

/// A recovery ends once no input has had to wait for this long.
const QUIET_PERIOD: Duration = Duration::from_millis(500);
/// A backlog that outlasts this is overload. A restarted node has taken its shards back by then.
const MAX_PERIOD: Duration = Duration::from_secs(10);
/// A commit is a pause if it takes this long, and [`PAUSE_LATENCY_FACTOR`] times the mean.
const MIN_PAUSE: Duration = Duration::from_millis(200);
const PAUSE_LATENCY_FACTOR: u32 = 4;
/// The recovery from a pause lasts at most this multiple of it, which suffices at 90% of the shard's capacity.
const PAUSE_PERIOD_FACTOR: u32 = 10;
/// Each commit counts one part in this many of the mean latency.
const MEAN_LATENCY_DIVISOR: u32 = 8;
/// A new leader's first slices take this many messages. Its backlog then gets the time that the worker's other shards leave,
/// without lengthening their iterations.
const MIN_SLICE_INPUT_COUNT: f64 = 96.0;
/// Its slices double in this time, because a busy shard receives more per iteration than that.
const SLICE_DOUBLING_TIME: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct CatchUpPeriod {
    /// When the shard was opened, while its slices are limited.
    cold_start: Option<Timestamp>,
    end: Timestamp,
    max_end: Timestamp,
    mean_commit_latency: Duration,
    /// Whether the cluster was overloaded at the last commit. Shedding must then continue through a pause.
    was_overloaded: bool,
}

impl CatchUpPeriod {
    /// Starts the recovery of a new leader. `is_cold` means that it has not been prepared by a hand-over.
    pub fn from_failover(is_cold: bool, is_overloaded: bool, now: Timestamp) -> Self {
        let max_end = now + if is_overloaded { QUIET_PERIOD } else { MAX_PERIOD };
        Self { cold_start: is_cold.then_some(now), end: now + QUIET_PERIOD, max_end, ..Self::default() }
    }

    pub fn is_active(&self, now: Timestamp) -> bool {
        now < self.end
    }

    /// Records that a slice has left input waiting.
    pub fn record_backlog(&mut self, now: Timestamp) {
        if self.is_active(now) {
            self.end = self.max_end.min(now + QUIET_PERIOD);
        }
    }

    /// Records that a batch has committed `latency` after it was taken.
    pub fn record_commit(&mut self, latency: Duration, is_overloaded: bool, now: Timestamp) {
        let is_pause = latency >= MIN_PAUSE.max(PAUSE_LATENCY_FACTOR * self.mean_commit_latency);
        if !std::mem::replace(&mut self.was_overloaded, is_overloaded) && is_pause {
            self.cold_start = self.cold_start.filter(|_| self.is_active(now));
            self.max_end = self.max_end.max(now + MAX_PERIOD.min(PAUSE_PERIOD_FACTOR * latency));
            self.end = now + QUIET_PERIOD;
        }
        self.mean_commit_latency =
            (self.mean_commit_latency * (MEAN_LATENCY_DIVISOR - 1) + latency) / MEAN_LATENCY_DIVISOR;
    }

    /// Returns the most messages that the next slice may take.
    pub fn get_input_limit(&self, now: Timestamp) -> i64 {
        match self.cold_start.filter(|_| self.is_active(now)) {
            Some(start) => (MIN_SLICE_INPUT_COUNT * (now - start).div_duration_f64(SLICE_DOUBLING_TIME).exp2()) as i64,
            None => i64::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from_ms(time_ms: u64) -> Timestamp {
        Timestamp(time_ms * 1000)
    }

    /// Leaves a backlog every 10 ms before `drain_time_ms`, and returns when `recovery` has ended.
    fn measure_end_ms(mut recovery: CatchUpPeriod, start_ms: u64, drain_time_ms: u64) -> u64 {
        let mut time_ms = start_ms;
        while recovery.is_active(from_ms(time_ms)) {
            if time_ms <= drain_time_ms {
                recovery.record_backlog(from_ms(time_ms));
            }
            time_ms += 10;
        }
        time_ms
    }

    #[test]
    fn recovery_lasts_as_long_as_its_backlog_within_a_limit() {
        for (is_overloaded, drain_time_ms, expected_end_ms) in
            [(false, 0, 500), (false, 4_000, 4_500), (false, u64::MAX, 10_000), (true, u64::MAX, 500)]
        {
            let recovery = CatchUpPeriod::from_failover(true, is_overloaded, Timestamp::ZERO);
            assert_eq!(measure_end_ms(recovery, 0, drain_time_ms), expected_end_ms);
        }
    }

    #[test]
    fn only_an_unusually_slow_commit_without_overload_starts_a_recovery() {
        for (usual_latency_ms, latency_ms, is_overloaded, expected_end_ms) in
            [(5, 300, false, 4_000), (5, 150, false, 1_000), (100, 300, false, 1_000), (5, 300, true, 1_000)]
        {
            let mut recovery = CatchUpPeriod::default();
            for time_ms in 0..100 {
                recovery.record_commit(Duration::from_millis(usual_latency_ms), is_overloaded, from_ms(time_ms));
            }
            // The pause itself raises the pressure.
            recovery.record_commit(Duration::from_millis(latency_ms), true, from_ms(1_000));
            assert_eq!(recovery.get_input_limit(from_ms(1_000)), i64::MAX);
            assert_eq!(measure_end_ms(recovery, 1_000, u64::MAX), expected_end_ms);
        }
    }

    #[test]
    fn slices_of_a_cold_leader_grow_until_its_backlog_has_drained() {
        let mut recovery = CatchUpPeriod::from_failover(true, false, Timestamp::ZERO);
        recovery.record_backlog(from_ms(400));
        let limits = [0, 800, 900].map(|time_ms| recovery.get_input_limit(from_ms(time_ms)));
        assert_eq!(limits, [96, 384, i64::MAX]);
        assert_eq!(
            CatchUpPeriod::from_failover(false, false, Timestamp::ZERO).get_input_limit(Timestamp::ZERO),
            i64::MAX
        );
    }
}
