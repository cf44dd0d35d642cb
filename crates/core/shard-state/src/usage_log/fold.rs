//! Adds a run of journal records to the rows, and then deletes them. A new leader sums the same run again, and continues after the
//! last key that its predecessor has committed.

use std::collections::BTreeMap;

use kenvat_protocol::HashMap;
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::usage::{UsageCounters, UsageKey};

use super::{PROGRESS_KEY, TAIL_KEY, UsageLog, create_record_key, decode_record, rows};
use crate::StateOverlay;

const READ_RECORD_COUNT: usize = 16;
/// A step reads no further records once it has this much.
const READ_BYTES: usize = 64 << 10;
const WRITTEN_ROW_COUNT: usize = 128;
const DELETED_RECORD_COUNT: u64 = 256;

/// What this leader has read of the current fold.
#[derive(Default)]
pub struct Fold {
    next_serial: u64,
    sums: BTreeMap<UsageKey, UsageCounters>,
}

impl UsageLog {
    /// `current_hour` must not be ahead, because rows expire by it.
    pub fn run_step(
        &mut self,
        current_hour: u64,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        let progress = &mut self.progress;
        self.fold.next_serial = self.fold.next_serial.max(progress.folded_serial);
        if self.fold.next_serial < progress.end_serial {
            return self.read_records(overlay, state);
        } else if progress.folded_serial < progress.end_serial {
            self.write_rows(overlay, state)?;
            // The sweep passes more rows than the step can add.
            let sweep_key = self.progress.sweep_key;
            self.progress.sweep_key =
                rows::delete_expired_rows(sweep_key, 4 * WRITTEN_ROW_COUNT, current_hour, overlay, state)?;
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
                decode_record(&record, |key, counters| *step_sums.entry(key).or_default() += counters)?;
            }
        }
        for (key, counters) in step_sums.into_iter().filter(|&(key, _)| Some(key) > progress.last_folded_key) {
            *fold.sums.entry(key).or_default() += counters;
        }
        Ok(())
    }

    fn write_rows(&mut self, overlay: &mut StateOverlay, state: &mut dyn StateReader) -> Result<(), StateError> {
        for (key, counters) in std::iter::from_fn(|| self.fold.sums.pop_first()).take(WRITTEN_ROW_COUNT) {
            rows::add_to_rows(key, counters, overlay, state)?;
            self.progress.last_folded_key = Some(key);
            if let Some(total) = self.unfolded_totals.as_mut().and_then(|totals| totals.get_mut(&key.account)) {
                total.subtract(counters);
            }
        }
        if self.fold.sums.is_empty() {
            (self.progress.folded_serial, self.progress.last_folded_key) = (self.progress.end_serial, None);
        }
        Ok(())
    }
}
