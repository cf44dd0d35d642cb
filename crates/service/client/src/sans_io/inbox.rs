//! A session's events, from their arrival in any order until the shard knows of their confirmation.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use kenvat_protocol::session::{Event, EventKind, MAX_CONFIRMED_REPLY_COUNT};

/// Events that arrive ahead of a gap are kept up to this count. Later ones are requested again.
const MAX_REORDERED_EVENT_COUNT: usize = 65_536;
/// Beyond this size, events are confirmed without waiting for a command to carry the confirmation.
const MAX_UNCONFIRMED_BYTES: usize = 256 << 10;
/// Beyond this size, single replies are confirmed at once, and so before the caller's next command. It is half of what a session
/// may hold beyond its unhandled messages whatever its account's quota, so consumed replies never get a command refused.
const MAX_CONSUMED_BYTES: usize = 16 << 10;
/// What the shard adds to the size of a saved event.
const EVENT_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Inbox {
    /// The messages and the replies to untagged commands, in order.
    pub events: VecDeque<Event>,
    pub size_bytes: usize,
    /// All events through this index have arrived.
    pub received_event: u64,
    reordered_events: BTreeMap<u64, Event>,
    /// The last index of each range of confirmed events that has arrived ahead of a gap, by its first.
    skipped_ranges: BTreeMap<u64, u64>,
    /// The replies through this index may have been confirmed through another client.
    pub last_possible_gap: u64,
    /// The highest confirmation that has been sent.
    pub sent_confirmation: u64,
    unconfirmed_bytes: usize,
    /// The replies behind the first of `events` that the shard may delete, and is not known to have deleted. A handler
    /// that makes a call for each event would otherwise fill the session with them.
    pub consumed_replies: BTreeSet<u64>,
    /// The size of those that no request has confirmed yet.
    consumed_bytes: usize,
}

fn measure_event(event: &Event) -> usize {
    size_of::<Event>() + event.payload.len() + size_of_val(&*event.references)
}

fn is_reply(event: &Event) -> bool {
    matches!(event.kind, EventKind::Reply { .. })
}

impl Inbox {
    pub fn measure_bytes(&self) -> usize {
        let reordered_bytes: usize = self.reordered_events.values().map(measure_event).sum();
        self.size_bytes + self.consumed_replies.len() * size_of::<u64>() + reordered_bytes
    }

    /// Returns the index through which all events have arrived and are not in `events`.
    pub fn get_confirmable_event(&self) -> u64 {
        self.events.front().map_or(self.received_event, |event| event.index - 1)
    }

    pub fn is_confirmation_urgent(&self) -> bool {
        self.unconfirmed_bytes > MAX_UNCONFIRMED_BYTES
    }

    /// Returns the `confirmed_event` for a request.
    pub fn take_confirmation(&mut self) -> u64 {
        self.unconfirmed_bytes = 0;
        self.sent_confirmation = self.get_confirmable_event();
        self.sent_confirmation
    }

    /// Returns the `indexes` for a `ConfirmReplies`.
    pub fn take_reply_confirmation(&mut self) -> Vec<u64> {
        self.consumed_bytes = 0;
        Vec::from_iter(self.consumed_replies.iter().copied().take(MAX_CONFIRMED_REPLY_COUNT))
    }

    /// See [`super::SessionState::list_unverified_replies`].
    pub fn list_unverified_replies(
        &self,
        after_index: u64,
        max_count: usize,
        max_bytes: usize,
    ) -> impl Iterator<Item = u64> {
        let events = self.events.range(self.events.partition_point(|event| event.index <= after_index)..);
        let mut size_bytes = 0;
        let events = events.take(max_count).take_while(move |event| {
            let is_within_limit = size_bytes < max_bytes;
            size_bytes += measure_event(event) - size_of::<Event>();
            is_within_limit && event.index <= self.last_possible_gap
        });
        events.filter(|event| is_reply(event)).map(|event| event.index)
    }

    pub fn insert_reordered_event(&mut self, event: Event) {
        if self.reordered_events.len() < MAX_REORDERED_EVENT_COUNT {
            self.reordered_events.insert(event.index, event);
        }
    }

    pub fn insert_skipped_range(&mut self, indexes: RangeInclusive<u64>) {
        if self.skipped_ranges.len() < MAX_REORDERED_EVENT_COUNT || *indexes.start() <= self.received_event + 1 {
            self.skipped_ranges.insert(*indexes.start(), *indexes.end());
        }
    }

    /// Moves past the skipped ranges that follow `received_event`, and returns the next event if it has arrived.
    pub fn take_next_event(&mut self) -> Option<Event> {
        while let Some(entry) = self.skipped_ranges.first_entry()
            && *entry.key() <= self.received_event + 1
        {
            self.received_event = self.received_event.max(entry.remove());
        }
        loop {
            let event =
                self.reordered_events.first_entry().filter(|entry| *entry.key() <= self.received_event + 1)?.remove();
            if event.index > self.received_event {
                return Some(event);
            }
        }
    }

    pub fn discard_reordered_events(&mut self) {
        self.reordered_events.clear();
    }

    /// Keeps the next event until it is confirmed.
    pub fn push_event(&mut self, event: Event) {
        (self.received_event, self.size_bytes) = (event.index, self.size_bytes + measure_event(&event));
        self.events.push_back(event);
    }

    /// Records that the next event has gone to its caller. Returns whether a `ConfirmReplies` is due.
    pub fn consume_reply(&mut self, event: &Event) -> bool {
        self.received_event = event.index;
        self.unconfirmed_bytes += EVENT_OVERHEAD_BYTES + event.payload.len();
        if self.events.is_empty() {
            return false;
        }
        self.consumed_replies.insert(event.index);
        self.consumed_bytes += EVENT_OVERHEAD_BYTES + event.payload.len() + size_of_val(&*event.references);
        self.consumed_bytes > MAX_CONSUMED_BYTES
    }

    pub fn confirm_events(&mut self, last_index: u64) {
        while let Some(event) = self.events.pop_front_if(|event| event.index <= last_index) {
            self.size_bytes -= measure_event(&event);
            self.unconfirmed_bytes += EVENT_OVERHEAD_BYTES + event.payload.len();
        }
        while self.consumed_replies.first().is_some_and(|&index| index <= self.get_confirmable_event()) {
            self.consumed_replies.pop_first();
        }
        if self.consumed_replies.is_empty() {
            self.consumed_bytes = 0;
        }
    }

    /// Removes those of `indexes` that are replies from `events`, and returns them.
    pub fn remove_replies(&mut self, indexes: &BTreeSet<u64>) -> Vec<u64> {
        let (Some(&first_index), Some(&last_index)) = (indexes.first(), indexes.last()) else { return Vec::new() };
        let start = self.events.partition_point(|event| event.index < first_index);
        let end = self.events.partition_point(|event| event.index <= last_index);
        let mut retained_end = start;
        for offset in start..end {
            if !(is_reply(&self.events[offset]) && indexes.contains(&self.events[offset].index)) {
                self.events.swap(retained_end, offset);
                retained_end += 1;
            }
        }
        let events = self.events.drain(retained_end..end);
        events.inspect(|event| self.size_bytes -= measure_event(event)).map(|event| event.index).collect()
    }
}
