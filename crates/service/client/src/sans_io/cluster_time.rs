//! A lower bound of the cluster's time, by which a client dates its keyed calls. It needs no wall clock of its own.

use std::time::Duration;

use kenvat_protocol::Timestamp;

/// An older reading is not passed on, because the clocks may have stepped since. It is still the best for the client's own calls.
const MAX_SHARED_AGE: Duration = Duration::from_secs(3);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A slower answer, as of a paused node, would make new calls look old.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ClusterTime {
    /// The cluster's time in microseconds, and when it has arrived.
    reading: Option<(u64, Timestamp)>,
    next_request_time: Timestamp,
}

impl ClusterTime {
    #[inline]
    pub fn get_time_ms(&self, now: Timestamp) -> Option<u64> {
        self.reading.map(|(time_us, arrival)| time_us.saturating_add(now.0 - arrival.0) / 1000)
    }

    pub fn get_recent_time_ms(&self, now: Timestamp) -> Option<u64> {
        self.reading.filter(|&(_, arrival)| now <= arrival + MAX_SHARED_AGE).and_then(|_| self.get_time_ms(now))
    }

    /// Returns whether a request for the time should accompany one that is sent at `now`.
    #[inline]
    pub fn poll_request(&mut self, now: Timestamp) -> bool {
        let is_due = self.next_request_time <= now;
        if is_due {
            self.next_request_time = now + REQUEST_INTERVAL;
        }
        is_due
    }

    pub fn record_reading(&mut self, time_us: u64, request_time: Timestamp, now: Timestamp) {
        if now <= request_time + MAX_ROUND_TRIP {
            self.reading = Some((time_us, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_reading_is_not_shared_and_a_late_one_is_ignored() {
        let (mut time, at_s) = (ClusterTime::default(), |time_s: u64| Timestamp(time_s * 1_000_000));
        time.record_reading(500_000_000, at_s(1), at_s(2));
        time.record_reading(501_000_000, at_s(3), at_s(60));
        assert_eq!([4, 60].map(|time_s| time.get_recent_time_ms(at_s(time_s))), [Some(502_000), None]);
        assert_eq!(time.get_time_ms(at_s(60)), Some(558_000));
    }
}
