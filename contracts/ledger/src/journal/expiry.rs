//! Erases the entries that have reached the journal's maximum age. All times here are steady times.

use kenvat::Result;
use kenvat::system::{RecordBuffer, estimate_deadline_us, get_steady_time_us, write_record};

use super::Journal;
use super::reading::EntryReader;
use crate::policy::set_required_timer;

/// No operation has this id.
pub const EXPIRY_TIMER: u64 = 0;
/// The entries that one turn erases.
const MAX_ERASED_COUNT: u64 = 256;
/// Lets entries collect, so that a busy ledger does not run a turn for each.
const EXPIRY_DELAY_US: u64 = 1_000_000;

impl Journal {
    /// Replaces the timer. `time_us` is when the oldest entry was written, or `None` if there is none.
    pub(super) fn schedule_expiry(&mut self, time_us: Option<u64>) {
        if let Some(deadline_us) = self.expiry_deadline_us {
            kenvat::cancel_timer(EXPIRY_TIMER, deadline_us);
        }
        self.expiry_deadline_us = time_us.zip(self.max_age_us).map(|(time_us, max_age_us)| {
            estimate_deadline_us(time_us.saturating_add(max_age_us).saturating_add(EXPIRY_DELAY_US))
        });
        if let Some(deadline_us) = self.expiry_deadline_us {
            set_required_timer(EXPIRY_TIMER, deadline_us);
        }
    }

    /// Returns the first number in `start..end` whose entry is newer than `cutoff_us`, or `end`.
    fn find_first_newer(&self, cutoff_us: u64, (mut start, mut end): (u64, u64)) -> Result<u64> {
        while start < end {
            let middle = start + (end - start) / 2;
            if self.read_time(middle)? > cutoff_us { end = middle } else { start = middle + 1 }
        }
        Ok(start)
    }

    fn read_time(&self, number: u64) -> Result<u64> {
        let mut buffer = RecordBuffer::default();
        let mut reader = EntryReader::new(self, &mut buffer);
        let record = reader.read_record(number, number..number + 1)?;
        Ok(record.time_us.saturating_sub_signed(record.clock_offset_ms.unwrap_or(0) * 1000))
    }

    pub fn erase_expired_entries(&mut self) -> Result {
        let Some(max_age_us) = self.max_age_us else { return Ok(()) };
        let start = self.get_first_number();
        let end = (self.last_number + 1).min(start + MAX_ERASED_COUNT);
        let first_number = self.find_first_newer(get_steady_time_us().saturating_sub(max_age_us), (start, end))?;
        (start..first_number).try_for_each(|number| write_record(number % self.capacity, &[]))?;
        self.last_erased_number = first_number - 1;
        let time_us = (first_number <= self.last_number).then(|| self.read_time(first_number)).transpose()?;
        self.schedule_expiry(time_us);
        Ok(())
    }
}
