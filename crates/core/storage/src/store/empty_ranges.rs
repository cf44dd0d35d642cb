//! Remembers the ranges in which a scan has found only deleted keys, so that later scans skip them.
//!
//! A deleted key stays in the tables until a full merge, and takes about 70 ns to pass. An account can delete millions.

use std::collections::BTreeMap;

use bytes::Bytes;
use kenvat_protocol::codec::{DecodeError, Reader};
use kenvat_protocol::state::{Operation, StateKey, read_operation};

/// About 2 MiB. All ranges are forgotten beyond it.
const MAX_RANGE_COUNT: usize = 16_384;
/// They are also forgotten once this many bytes of batches have been checked without a use, because each check takes time.
const MAX_UNUSED_BYTES: usize = 64 << 20;
/// A scan looks for a range after each such number of consecutive deleted keys. Skipping a few takes longer than passing them.
const LOOKUP_INTERVAL: u64 = 64;
/// The least number of deleted keys for which a range is recorded.
const MIN_KEY_COUNT: u64 = 256;

#[derive(Default)]
pub struct EmptyRanges {
    /// The exclusive end of each range, by its start. No two overlap.
    ends: BTreeMap<StateKey, StateKey>,
    /// The batches whose keys may still be in a range.
    unchecked_batches: Vec<Bytes>,
    unused_bytes: usize,
}

impl EmptyRanges {
    /// Must get every batch that becomes visible to the scans.
    pub fn push_batch(&mut self, batch: &Bytes) {
        if !self.ends.is_empty() {
            self.unchecked_batches.push(batch.clone());
        }
    }

    /// Splits the ranges at the keys that the pushed batches have written.
    pub fn check_batches(&mut self) -> Result<(), DecodeError> {
        for batch in std::mem::take(&mut self.unchecked_batches) {
            self.unused_bytes += batch.len();
            let mut reader = Reader::new(&batch);
            while !reader.is_empty() {
                let (key, operation) = read_operation(&mut reader).inspect_err(|_| self.ends.clear())?;
                if operation != Operation::Delete {
                    self.remove_key(key);
                }
            }
        }
        if self.ends.len() > MAX_RANGE_COUNT || self.unused_bytes > MAX_UNUSED_BYTES {
            *self = Self::default();
        }
        Ok(())
    }

    fn find_range(&self, key: StateKey) -> Option<(StateKey, StateKey)> {
        self.ends.range(..=key).next_back().map(|(&start, &end)| (start, end)).filter(|&(_, end)| key < end)
    }

    fn remove_key(&mut self, key: StateKey) {
        let Some((start, end)) = self.find_range(key) else { return };
        self.ends.remove(&start);
        let [first, second, third] = key.parts;
        let next_key = third.checked_add(1).map_or(end, |third| StateKey::new(key.table, [first, second, third]));
        self.ends.extend([(start, key), (next_key, end)].into_iter().filter(|(start, end)| start < end));
    }

    /// Returns a later key before which no key from `key` on exists.
    fn find_end(&mut self, key: StateKey) -> Result<Option<StateKey>, DecodeError> {
        self.check_batches()?;
        Ok(self.find_range(key).map(|(_, end)| end))
    }

    /// Records that no key from `start` up to `end` exists. [`Self::find_end`] must have been called since the last batch.
    fn insert_range(&mut self, start: StateKey, end: StateKey) {
        debug_assert!(self.unchecked_batches.is_empty() && start <= end);
        let start = self.find_range(start).map_or(start, |(start, _)| start);
        let covered_ends = self.ends.extract_if(start..=end, |_, _| true).map(|(_, end)| end);
        let end = covered_ends.fold(end, StateKey::max);
        self.ends.insert(start, end);
        self.unused_bytes = 0;
    }
}

/// The consecutive deleted keys that a scan has just passed.
#[derive(Default)]
pub(super) struct DeletedRun {
    start: StateKey,
    end: StateKey,
    key_count: u64,
    has_skipped: bool,
}

impl DeletedRun {
    /// Adds a deleted key. Returns the key at which the scan should continue, if it can skip some.
    #[inline]
    pub fn push_key(&mut self, key: StateKey, ranges: &mut EmptyRanges) -> Result<Option<StateKey>, DecodeError> {
        if self.key_count == 0 {
            self.start = key;
        }
        (self.end, self.key_count) = (key, self.key_count + 1);
        let end = if self.key_count.is_multiple_of(LOOKUP_INTERVAL) { ranges.find_end(key)? } else { None };
        Ok(end.inspect(|&end| (self.end, self.has_skipped) = (end, true)))
    }

    #[inline]
    pub fn finish(&mut self, ranges: &mut EmptyRanges) {
        if std::mem::take(&mut self.has_skipped) | (std::mem::take(&mut self.key_count) >= MIN_KEY_COUNT) {
            ranges.insert_range(self.start, self.end);
        }
    }
}
