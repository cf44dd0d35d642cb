//! Adds a run of journal records to the rows, or carries their sums over into new records, and then deletes them. A new leader sums
//! the same run again, and continues after the last key that its predecessor has committed.

use std::collections::BTreeMap;

use kenvat_protocol::HashMap;
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::usage::{UsageCounters, UsageKey};
use kenvat_protocol::versions::{FORMAT_VERSION_5, FormatVersion};

use super::{FOLDED_BYTES, PROGRESS_KEY, TAIL_KEY, UsageLog, create_record_key, decode_record, encode_record, rows};
use crate::StateOverlay;

const READ_RECORD_COUNT: usize = 16;
/// A step reads no further records once it has this much.
const READ_BYTES: usize = 64 << 10;
/// The keys whose rows one step writes, with three reads for each, and the same while a reader waits.
const WRITTEN_KEY_COUNT: usize = 32;
const AWAITED_KEY_COUNT: usize = 128;
const CARRIED_SUM_COUNT: usize = 1024;
/// Sums are carried only while the journal of the next fold is smaller than this, which holds about 60,000.
const MAX_CARRIED_BYTES: u64 = FOLDED_BYTES / 4;
const DELETED_RECORD_COUNT: u64 = 256;

/// What this leader has read of the current fold.
#[derive(Default)]
pub struct Fold {
    next_serial: u64,
    sums: BTreeMap<UsageKey, UsageCounters>,
    /// That of the last record.
    hour: u64,
}

impl UsageLog {
    /// `current_hour` must not be ahead, because rows expire by it.
    pub fn run_step(
        &mut self,
        current_hour: u64,
        format_version: FormatVersion,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        let progress = &mut self.progress;
        self.fold.next_serial = self.fold.next_serial.max(progress.folded_serial);
        if self.fold.next_serial < progress.end_serial {
            return self.read_records(overlay, state);
        } else if progress.folded_serial < progress.end_serial {
            let is_awaited = self.is_fold_awaited();
            let key_count = if is_awaited { AWAITED_KEY_COUNT } else { WRITTEN_KEY_COUNT };
            // An earlier release that took over would answer a waiting reader without the carried sums.
            let can_carry =
                format_version >= FORMAT_VERSION_5 && !is_awaited && self.tail.size_bytes < MAX_CARRIED_BYTES;
            self.write_sums(key_count, can_carry, overlay, state)?;
            // The sweep passes more rows than the step can add.
            let sweep_key = self.progress.sweep_key;
            self.progress.sweep_key =
                rows::delete_expired_rows(sweep_key, 4 * key_count, current_hour, overlay, state)?;
        } else if progress.first_serial < progress.end_serial {
            let end_serial = progress.end_serial.min(progress.first_serial + DELETED_RECORD_COUNT);
            (progress.first_serial..end_serial).for_each(|serial| overlay.delete(create_record_key(serial)));
            progress.first_serial = end_serial;
        } else {
            (progress.end_serial, self.tail.size_bytes) = (self.tail.next_serial, 0);
            overlay.put_record(TAIL_KEY, &self.tail);
        }
        overlay.put_record(PROGRESS_KEY, &self.progress);
        Ok(())
    }

    fn read_records(&mut self, overlay: &StateOverlay, state: &mut dyn StateReader) -> Result<(), StateError> {
        let (fold, progress, mut size_bytes) = (&mut self.fold, &self.progress, 0);
        // Most increments repeat a key of the same step, and so need no search in the tree.
        let mut step_sums = HashMap::<UsageKey, UsageCounters>::default();
        while fold.next_serial < progress.end_serial && size_bytes < READ_BYTES {
            let range = create_record_key(fold.next_serial)..=create_record_key(progress.end_serial - 1);
            let records = overlay.scan_bytes(state, range, READ_RECORD_COUNT)?;
            fold.next_serial = records.last().map_or(progress.end_serial, |(key, _)| key.parts[1] + 1);
            for (_, record) in records {
                size_bytes += super::RECORD_OVERHEAD_BYTES as usize + record.len();
                decode_record(&record, |key, counters| {
                    *step_sums.entry(key).or_default() += counters;
                    fold.hour = key.hour;
                })?;
            }
        }
        for (key, counters) in step_sums.into_iter().filter(|&(key, _)| Some(key) > progress.last_folded_key) {
            *fold.sums.entry(key).or_default() += counters;
        }
        Ok(())
    }

    /// Writes the rows of at most `key_count` sums.
    fn write_sums(
        &mut self,
        mut key_count: usize,
        can_carry: bool,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        let mut carried_sums = Vec::new();
        while key_count > 0
            && carried_sums.len() < CARRIED_SUM_COUNT
            && let Some((key, counters)) = self.fold.sums.pop_first()
        {
            self.progress.last_folded_key = Some(key);
            if can_carry && key.hour == self.fold.hour {
                carried_sums.push(((key.account, key.vat), counters));
                continue;
            }
            rows::add_to_rows(key, counters, overlay, state)?;
            key_count -= 1;
            if let Some(total) = self.unfolded_totals.as_mut().and_then(|totals| totals.get_mut(&key.account)) {
                total.subtract(counters);
            }
        }
        if !carried_sums.is_empty() {
            let mut record = Vec::new();
            encode_record(self.fold.hour, carried_sums.into_iter(), &mut record);
            self.push_record(record, overlay);
            self.carried_end_serial = self.tail.next_serial;
        }
        if self.fold.sums.is_empty() {
            (self.progress.folded_serial, self.progress.last_folded_key) = (self.progress.end_serial, None);
        }
        Ok(())
    }
}
