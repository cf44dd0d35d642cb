//! Measures how often turns wait for a vat that was evicted shortly after its last use.

use std::time::Duration;

use kenvat_protocol::Timestamp;

/// The memory holds the working set if a vat must be unused for this long before it is evicted.
pub const WORKING_SET_PERIOD: Duration = Duration::from_secs(60);
const SAMPLE_RELOAD_COUNT: u64 = 128;
/// The reloads of a sample that takes longer cost next to nothing. A result also expires after this long.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct ReloadTracker {
    sample_start: Timestamp,
    start_turn_count: u64,
    reload_count: u64,
    reloads_per_mille: u64,
    result_expiry: Timestamp,
}

impl ReloadTracker {
    /// `turn_count` is the shard's total.
    pub fn record_reload(&mut self, turn_count: u64, now: Timestamp) {
        if self.reload_count == 0 || now - self.sample_start > MAX_SAMPLE_DURATION {
            (self.sample_start, self.start_turn_count, self.reload_count) = (now, turn_count, 0);
        }
        self.reload_count += 1;
        if self.reload_count == SAMPLE_RELOAD_COUNT {
            let sample_turn_count = (turn_count - self.start_turn_count).max(SAMPLE_RELOAD_COUNT);
            self.reloads_per_mille = SAMPLE_RELOAD_COUNT * 1000 / sample_turn_count;
            (self.result_expiry, self.reload_count) = (now + MAX_SAMPLE_DURATION, 0);
        }
    }

    pub fn get_reloads_per_mille(&self, now: Timestamp) -> u64 {
        if now < self.result_expiry { self.reloads_per_mille } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the results at the last of 1,000 reloads, and a minute later.
    fn measure_reloads(turns_per_reload: u64, interval_ms: u64) -> [u64; 2] {
        let mut tracker = ReloadTracker::default();
        let get_time = |index: u64| Timestamp(index * interval_ms * 1000);
        (0..=1000).for_each(|index| tracker.record_reload(index * turns_per_reload, get_time(index)));
        [get_time(1000), get_time(1000) + WORKING_SET_PERIOD].map(|now| tracker.get_reloads_per_mille(now))
    }

    #[test]
    fn reports_the_share_of_turns_until_the_reloads_end() {
        assert_eq!([1, 50, 5000].map(|turn_count| measure_reloads(turn_count, 10)), [[1000, 0], [20, 0], [0, 0]]);
    }

    #[test]
    fn ignores_infrequent_reloads() {
        assert_eq!(measure_reloads(1, 1000), [0, 0]);
    }
}
