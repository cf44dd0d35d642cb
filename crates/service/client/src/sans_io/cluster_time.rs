//! A lower bound of the cluster's time, by which a client dates its keyed calls. It needs no wall clock of its own.

use std::time::Duration;

use kenvat_protocol::Timestamp;

const READING_LIFETIME: Duration = Duration::from_secs(10);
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
            (self.reading, self.next_request_time) = (Some((time_us, now)), now + READING_LIFETIME);
        }
    }
}
