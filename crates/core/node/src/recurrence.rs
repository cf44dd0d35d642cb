//! Decides whether an event, such as a crash or an election, keeps happening.

use std::time::Duration;

const MIN_ALARM_DURATION: Duration = Duration::from_secs(10);

/// An event recurs if its last `event_count` occurrences were on average at most `max_interval` apart.
#[derive(Clone, Copy, Debug)]
pub struct Recurrence {
    /// At least 2.
    pub event_count: usize,
    pub max_interval: Duration,
}

impl Recurrence {
    /// Returns for how long after its last occurrence the event counts as recurring, given the time from the first of the
    /// `event_count` occurrences to the last. That is until the next one is clearly overdue.
    pub fn get_alarm_duration(self, span: Duration) -> Option<Duration> {
        let mean_interval = span / (self.event_count as u32 - 1);
        (mean_interval <= self.max_interval).then(|| MIN_ALARM_DURATION.max(mean_interval * 2))
    }
}
