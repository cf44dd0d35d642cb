//! Limits the rate of a worker's iterations.
//!
//! An iteration has a fixed cost, in wake-ups, packets and a sync, of dozens of turns. A loop that reacts to every
//! packet spends most of its core on that cost. A token bucket bounds it: a mostly idle worker has credit and reacts at
//! once, while a loaded one sleeps between iterations and finds larger batches. See `journal/loop-pacing.md`.

use std::time::Duration;

use kenvat_protocol::Timestamp;

/// Enough for every step that one worker takes in a few swaps.
const BURST_ITERATION_COUNT: u32 = 256;

pub(crate) struct LoopPacer {
    period: Duration,
    rate_factor: u32,
    /// When the bucket is full again.
    refill_time: Timestamp,
}

impl LoopPacer {
    pub fn new(period: Duration) -> Self {
        Self { period, rate_factor: 1, refill_time: Timestamp::ZERO }
    }

    pub fn is_enabled(&self) -> bool {
        !self.period.is_zero()
    }

    /// Permits `rate_factor` iterations per period.
    pub fn set_rate_factor(&mut self, rate_factor: u32) {
        self.rate_factor = rate_factor;
    }

    pub fn record_iteration(&mut self, start: Timestamp) {
        // The upper bound forgives iterations that ran without credit because work was left over.
        let empty_bucket_refill_time = start + self.period * (BURST_ITERATION_COUNT + 1);
        self.refill_time = (self.refill_time.max(start) + self.period / self.rate_factor).min(empty_bucket_refill_time);
    }

    /// Returns how long to sleep before the next iteration, at most one period.
    pub fn get_delay(&self, now: Timestamp) -> Duration {
        self.refill_time - (now + self.period * BURST_ITERATION_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(1);

    fn count_immediate_iterations(pacer: &mut LoopPacer, now: Timestamp) -> u32 {
        let mut iteration_count = 0;
        while pacer.get_delay(now).is_zero() {
            pacer.record_iteration(now);
            iteration_count += 1;
        }
        iteration_count
    }

    #[test]
    fn permits_a_burst_and_then_one_iteration_per_period() {
        let mut pacer = LoopPacer::new(PERIOD);
        assert_eq!(count_immediate_iterations(&mut pacer, Timestamp::ZERO), BURST_ITERATION_COUNT + 1);
        assert_eq!(pacer.get_delay(Timestamp(300)), Duration::from_micros(700), "work counts toward the period");
        assert_eq!(count_immediate_iterations(&mut pacer, Timestamp(1000)), 1);
        assert_eq!(count_immediate_iterations(&mut pacer, Timestamp(60_000_000)), BURST_ITERATION_COUNT + 1);
    }

    #[test]
    fn rate_factor_multiplies_the_iterations_per_period() {
        let mut pacer = LoopPacer::new(PERIOD);
        pacer.set_rate_factor(4);
        count_immediate_iterations(&mut pacer, Timestamp::ZERO);
        assert_eq!(count_immediate_iterations(&mut pacer, Timestamp(10_000)), 40);
    }

    #[test]
    fn delay_is_at_most_one_period() {
        let mut pacer = LoopPacer::new(PERIOD);
        (0..10_000).for_each(|_| pacer.record_iteration(Timestamp::ZERO));
        assert_eq!(pacer.get_delay(Timestamp::ZERO), PERIOD);
    }
}
