//! Translates between the journal's consecutive numbers and those that readers see, which jump with each id epoch.
//!
//! A jump ends at the time in microseconds, which advances faster than any journal. A cursor from after a backup thus lies before
//! all new entries of the restored ledger, also if it comes from an earlier restore, of which that ledger knows nothing.

use alloc::vec::Vec;

use kenvat::system::{count_skipped_ids, get_id_epoch};
use kenvat::{Decode, Encode, get_time_us};

#[derive(Default, Encode, Decode)]
#[value(positional)]
pub struct Numbering {
    /// That of the newest entry.
    id_epoch: u32,
    /// The first entry after each jump, and what readers see added to its number and all later ones.
    jumps: Vec<(u64, u64)>,
}

impl Numbering {
    pub fn new(id_epoch: u32) -> Self {
        Self { id_epoch, jumps: Vec::new() }
    }

    /// Must precede the entry `next_number`.
    pub fn adopt_id_epoch(&mut self, next_number: u64) {
        if let Some(jump) = self.find_due_jump(next_number) {
            self.jumps.push(jump);
            self.id_epoch = get_id_epoch();
        }
    }

    fn find_due_jump(&self, next_number: u64) -> Option<(u64, u64)> {
        let (id_epoch, offset) = (get_id_epoch(), self.jumps.last().map_or(0, |&(_, offset)| offset));
        (id_epoch != self.id_epoch).then(|| {
            // The time is too low only if the clocks have been set back since the previous jump.
            let time_offset = get_time_us().checked_sub(next_number).filter(|&time_offset| time_offset > offset);
            (next_number, time_offset.unwrap_or(offset + count_skipped_ids(id_epoch)))
        })
    }

    /// Returns what readers see of `number`.
    pub fn to_visible(&self, number: u64) -> u64 {
        number + self.jumps.iter().rfind(|&&(first_number, _)| first_number <= number).map_or(0, |&(_, offset)| offset)
    }

    /// Returns the first entry whose visible number is at least `cursor`. The next one will be `next_number`.
    pub fn resolve_cursor(&self, cursor: u64, next_number: u64) -> u64 {
        let mut number = cursor;
        for (first_number, offset) in self.jumps.iter().copied().chain(self.find_due_jump(next_number)) {
            if number >= first_number {
                number = cursor.saturating_sub(offset).max(first_number);
            }
        }
        number
    }

    /// Returns the first entry after `number` that follows a jump.
    pub fn find_next_jump(&self, number: u64) -> Option<u64> {
        self.jumps.iter().map(|&(first_number, _)| first_number).find(|&first_number| first_number > number)
    }
}
