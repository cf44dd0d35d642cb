//! Where an inbox's spilled messages are, so that a read need not pass the deleted keys between them.
//!
//! A scan takes time for every deleted key that the store has not compacted yet. See `journal/scans-over-deleted-keys.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// With more senders, a pass scans the keys between the indexed ones, and finds at least this many messages.
const MAX_SENDER_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Default, PartialEq)]
enum Coverage {
    /// Every sender that has a spilled message has a position.
    #[default]
    Complete,
    /// The senders before the read cursor are covered.
    Building,
    Partial,
}

#[derive(Default)]
pub struct SpillIndex {
    /// By sender, the sequence number before which none of its messages is spilled.
    positions: BTreeMap<u64, u64>,
    coverage: Coverage,
}

impl SpillIndex {
    /// `is_empty` means that no message is spilled.
    pub fn new(is_empty: bool) -> Self {
        Self { positions: BTreeMap::new(), coverage: if is_empty { Coverage::Complete } else { Coverage::Partial } }
    }

    /// A pass visits all senders in order, and inserts the position of each that it leaves with spilled messages.
    pub fn start_pass(&mut self) {
        if self.coverage == Coverage::Partial {
            self.coverage = Coverage::Building;
        }
    }

    pub fn finish_pass(&mut self) {
        if self.coverage == Coverage::Building {
            self.coverage = Coverage::Complete;
        }
    }

    /// Returns the next senders from `first_sender` on that one scan must cover. Only the first can have a position.
    pub fn find_next_senders(&self, first_sender: u64) -> Option<RangeInclusive<u64>> {
        let mut senders = self.positions.range(first_sender..).map(|(&sender, _)| sender);
        if self.coverage == Coverage::Complete {
            return senders.next().map(|sender| sender..=sender);
        }
        Some(first_sender..=senders.find(|&sender| sender > first_sender).map_or(u64::MAX, |sender| sender - 1))
    }

    pub fn contains_sender(&self, sender: u64) -> bool {
        self.positions.contains_key(&sender)
    }

    /// Returns false only if `sender` has no spilled message.
    pub fn may_contain_sender(&self, sender: u64) -> bool {
        self.coverage != Coverage::Complete || self.contains_sender(sender)
    }

    /// Removes the position of `sender`, and returns it or 0.
    pub fn take_position(&mut self, sender: u64) -> u64 {
        self.positions.remove(&sender).unwrap_or(0)
    }

    /// Keeps the position that `sender` has, if any.
    pub fn insert_position(&mut self, sender: u64, sequence: u64) {
        if self.positions.len() < MAX_SENDER_COUNT {
            self.positions.entry(sender).or_insert(sequence);
        } else if !self.contains_sender(sender) {
            self.coverage = Coverage::Partial;
        }
    }

    /// Records a newly spilled message. Unless the index is complete, its sender may have earlier ones.
    pub fn record_spill(&mut self, sender: u64, sequence: u64) {
        self.insert_position(sender, if self.coverage == Coverage::Complete { sequence } else { 0 });
    }
}
