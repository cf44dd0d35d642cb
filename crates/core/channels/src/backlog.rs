//! Bounds a queue in waiting time.

use std::time::Duration;

use kenvat_protocol::Timestamp;

/// A queue may hold what its receiver takes in this time. Any burst is admitted for as long.
pub const MAX_WAIT: Duration = Duration::from_millis(500);
/// A queue may also hold what this many round trips send. It is then slow only because they are, and refusing calls does not
/// shorten them.
pub const MAX_WAIT_ROUND_TRIP_COUNT: u64 = 4;

/// Exists while a queue is not empty, and measures how fast it drains. Lengths count messages.
pub struct Backlog {
    period_start: Timestamp,
    drained_count: u64,
    /// What the receiver took in the last [`MAX_WAIT`]. `None` before that has passed, and after an outage.
    drain_limit: Option<u64>,
    /// The shortest length since the receiver was last unavailable. An outage is not congestion.
    outage_length: u64,
    /// The calls that the length has refused in this period and in the previous one.
    refusal_counts: [u64; 2],
}

impl Backlog {
    pub fn new(now: Timestamp) -> Self {
        Self { period_start: now, drained_count: 0, drain_limit: None, outage_length: 0, refusal_counts: [0; 2] }
    }

    pub fn record_refusal(&mut self) {
        self.refusal_counts[0] += 1;
    }

    pub fn count_recent_refusals(&self) -> u64 {
        self.refusal_counts.iter().sum()
    }

    pub fn record_drained(&mut self, count: u64) {
        self.drained_count += count;
    }

    /// Must precede each question about a queue that now has `length`.
    pub fn update_length(&mut self, length: u64, is_recovering: bool, now: Timestamp) {
        let elapsed_time = now - self.period_start;
        if is_recovering || (elapsed_time >= MAX_WAIT && self.drained_count == 0) {
            *self = Self { outage_length: length, ..Self::new(now) };
        } else if elapsed_time >= MAX_WAIT {
            let drain_limit = (self.drained_count as f64 * MAX_WAIT.div_duration_f64(elapsed_time)).ceil() as u64;
            let (outage_length, refusal_counts) = (self.outage_length, [0, self.refusal_counts[0]]);
            *self = Self { drain_limit: Some(drain_limit), outage_length, refusal_counts, ..Self::new(now) };
        }
        self.outage_length = self.outage_length.min(length);
    }

    /// Returns whether a message that joins `length` others would wait for more than `factor` times the limit.
    pub fn is_too_long(&self, length: u64, factor: u64) -> bool {
        // A new leader is slow at first, so the backlog of an outage may grow before it shrinks.
        self.drain_limit.is_some_and(|drain_limit| length > factor * drain_limit + 2 * self.outage_length)
    }

    /// Estimates the wait behind `length` messages, apart from those of an outage.
    pub fn estimate_wait_us(&self, length: u64, now: Timestamp) -> u64 {
        let (count, time) = match self.drain_limit {
            Some(drain_limit) => (drain_limit, MAX_WAIT),
            None => (self.drained_count, now - self.period_start),
        };
        let congested_length = length.saturating_sub(2 * self.outage_length);
        congested_length.saturating_mul(time.as_micros() as u64).checked_div(count).unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers `rate` messages per millisecond to a queue whose receiver takes 10 after `outage_ms`. Returns the final
    /// length and the number of refusals.
    fn run_queue(rate: u64, outage_ms: u64) -> (u64, u64) {
        let (mut backlog, mut length, mut refused_count) = (Backlog::new(Timestamp::ZERO), 0, 0);
        for time_ms in 0..5_000 {
            backlog.update_length(length, false, Timestamp(time_ms * 1000));
            *if backlog.is_too_long(length, 1) { &mut refused_count } else { &mut length } += rate;
            let drained_count = if time_ms < outage_ms { 0 } else { length.min(10) };
            backlog.record_drained(drained_count);
            length -= drained_count;
        }
        (length, refused_count)
    }

    #[test]
    fn overload_leaves_half_a_second_of_work() {
        let (length, refused_count) = run_queue(40, 0);
        assert!((4_900..5_100).contains(&length) && refused_count > 100_000, "{length} wait, {refused_count} refused");
    }

    #[test]
    fn backlog_of_an_outage_refuses_nothing() {
        assert_eq!(run_queue(8, 2_400).1, 0);
    }
}
