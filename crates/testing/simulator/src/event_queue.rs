//! Events in order of time, and then of insertion.

use std::collections::BTreeMap;

use kenvat_protocol::Timestamp;

pub struct EventQueue<T> {
    events: BTreeMap<(Timestamp, u64), T>,
    event_count: u64,
}

impl<T> Default for EventQueue<T> {
    fn default() -> Self {
        Self { events: BTreeMap::new(), event_count: 0 }
    }
}

impl<T> EventQueue<T> {
    pub fn schedule_event(&mut self, time: Timestamp, event: T) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    pub fn next_deadline(&self) -> Timestamp {
        self.events.first_key_value().map_or(Timestamp::MAX, |(&(time, _), _)| time)
    }

    pub fn pop_due_event(&mut self, now: Timestamp) -> Option<T> {
        Some(self.events.first_entry().filter(|entry| entry.key().0 <= now)?.remove())
    }
}
