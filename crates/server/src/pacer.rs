//! Limits the rate of a worker's iterations.
//!
//! An iteration has a fixed cost, in wake-ups, packets and a sync, of dozens of turns. A loop that reacts to every
//! packet spends most of its core on that cost. A token bucket bounds it: a mostly idle worker has credit and reacts at
//! once, while a loaded one sleeps between iterations and finds larger batches. See `journal/loop-pacing.md`.

use std::time::Duration;

use kenvat_protocol::Timestamp;

/// Enough for every step that one worker takes in a few swaps.
const BURST_ITERATION_COUNT: u32 = 256;

pub(crate) struct Pacer {
    min_period: Duration,
    max_period: Duration,
    average_busy_time: Duration,
    /// When the bucket is full again.
    refill_time: Timestamp,
}

impl Pacer {
    pub fn new(min_period: Duration, max_period: Duration) -> Self {
        Self { min_period, max_period, average_busy_time: Duration::ZERO, refill_time: Timestamp::ZERO }
    }

    pub fn record_iteration(&mut self, start: Timestamp, busy_time: Duration) {
        self.average_busy_time = (self.average_busy_time * 15 + busy_time.min(self.max_period)) / 16;
        let period = (self.average_busy_time * 2).min(self.max_period).max(self.min_period);
        // The upper bound forgives iterations that ran without credit because work was left over.
        let empty_bucket_refill_time = start + self.min_period * BURST_ITERATION_COUNT + period;
        self.refill_time = (self.refill_time.max(start) + period).min(empty_bucket_refill_time);
    }

    /// Returns how long to sleep before the next iteration, at most one period.
    pub fn get_delay(&self, now: Timestamp) -> Duration {
        self.refill_time - (now + self.min_period * BURST_ITERATION_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(1);

    fn count_immediate_iterations(pacer: &mut Pacer, now: Timestamp) -> u32 {
        let mut iteration_count = 0;
        while pacer.get_delay(now).is_zero() {
            pacer.record_iteration(now, Duration::ZERO);
            iteration_count += 1;
        }
        iteration_count
    }

    #[test]
    fn permits_a_burst_and_then_one_iteration_per_period() {
        let mut pacer = Pacer::new(PERIOD, 3 * PERIOD);
        assert_eq!(count_immediate_iterations(&mut pacer, Timestamp::ZERO), BURST_ITERATION_COUNT + 1);
        assert_eq!(pacer.get_delay(Timestamp(300)), Duration::from_micros(700), "work counts toward the period");
        assert_eq!(count_immediate_iterations(&mut pacer, Timestamp(1000)), 1);
        assert_eq!(count_immediate_iterations(&mut pacer, Timestamp(60_000_000)), BURST_ITERATION_COUNT + 1);
    }

    #[test]
    fn delay_is_one_period_that_grows_with_the_load() {
        let mut pacer = Pacer::new(PERIOD, 3 * PERIOD);
        for (busy_time, expected_delay) in [(PERIOD / 4, PERIOD), (2 * PERIOD, 3 * PERIOD), (PERIOD / 4, PERIOD)] {
            (0..10_000).for_each(|_| pacer.record_iteration(Timestamp::ZERO, busy_time));
            assert_eq!(pacer.get_delay(Timestamp::ZERO), expected_delay);
        }
    }
}
