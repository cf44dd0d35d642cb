//! Translates between a journal's consecutive numbers and those that readers see, which jump with each id epoch.
//!
//! A jump ends at the time in microseconds, which advances faster than any journal. A cursor from after a backup thus lies before
//! all new entries of the restored ledger, also if it comes from an earlier restore, of which that ledger knows nothing.

use kenvat_shard_state::{Host, choose_restored_number};
use serde::{Deserialize, Serialize};

/// No restore reaches this number. Clients find the end of a journal by the refusal of a higher cursor.
const MAX_VISIBLE_NUMBER: u64 = (1 << 53) - 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Numbering {
    /// That of the newest entry.
    pub id_epoch: u32,
    /// The first entry after each jump, and what readers see added to its number and all later ones.
    pub jumps: Vec<(u64, u64)>,
}

impl Numbering {
    /// Must precede the entry `next_number`.
    pub(super) fn adopt_id_epoch(&mut self, next_number: u64, host: &dyn Host) {
        if let Some(jump) = self.find_due_jump(next_number, host) {
            self.jumps.push(jump);
            self.id_epoch = host.get_id_epoch();
        }
    }

    fn find_due_jump(&self, next_number: u64, host: &dyn Host) -> Option<(u64, u64)> {
        let (id_epoch, offset) = (host.get_id_epoch(), self.jumps.last().map_or(0, |&(_, offset)| offset));
        (id_epoch != self.id_epoch).then(|| {
            (next_number, choose_restored_number(next_number + offset, host.get_time_us(), id_epoch) - next_number)
        })
    }

    /// Returns what readers see of `number`.
    pub(super) fn to_visible(&self, number: u64) -> u64 {
        number + self.jumps.iter().rfind(|&&(first_number, _)| first_number <= number).map_or(0, |&(_, offset)| offset)
    }

    /// Returns the first entry whose visible number is at least `cursor`. The next one will be `next_number`. After a restore, a
    /// cursor beyond that is from another restore, whose clocks were ahead, and continues at the last jump.
    pub(super) fn resolve_cursor(&self, cursor: u64, next_number: u64, host: &dyn Host) -> u64 {
        let (mut number, mut last_jump) = (cursor, None);
        for (first_number, offset) in self.jumps.iter().copied().chain(self.find_due_jump(next_number, host)) {
            if number >= first_number {
                number = cursor.saturating_sub(offset).max(first_number);
            }
            last_jump = Some(first_number);
        }
        last_jump.filter(|_| number > next_number && cursor < MAX_VISIBLE_NUMBER).unwrap_or(number)
    }

    /// Returns what readers see of the entry before `number`, if `cursor`, which resolves to `number`, is from another history.
    pub(super) fn find_fork(&self, cursor: u64, number: u64) -> Option<u64> {
        let previous_number = self.to_visible(number - 1);
        (cursor != previous_number + 1 && cursor != self.to_visible(number)).then_some(previous_number)
    }

    /// Returns the first entry after `number` that follows a jump.
    pub(super) fn find_next_jump(&self, number: u64) -> Option<u64> {
        self.jumps.iter().map(|&(first_number, _)| first_number).find(|&first_number| first_number > number)
    }
}
