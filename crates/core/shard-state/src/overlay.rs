//! A view of a shard's state that includes the writes that have not committed yet.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use kenvat_protocol::BatchId;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A page takes no further entry once its values have this size.
const MAX_PAGE_BYTES: usize = 128 << 10;

/// The start of a range, which took a bounded time to read. It can be short or empty although the range has more entries.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ScanPage {
    pub entries: Vec<(StateKey, Bytes)>,
    /// Where the rest of the range starts, unless that is known to be empty.
    pub next_key: Option<StateKey>,
}

struct PendingWrite {
    /// `None` is a deletion.
    value: Option<Bytes>,
    /// `None` until the write is in a batch.
    batch: Option<BatchId>,
}

/// Buffers writes until they commit. Several writes to one key within a batch are logged once.
#[derive(Default)]
pub struct StateOverlay {
    writes: BTreeMap<StateKey, PendingWrite>,
    dirty_keys: Vec<StateKey>,
    dirty_bytes: usize,
    uncommitted_keys: VecDeque<(BatchId, StateKey)>,
}

impl StateOverlay {
    pub fn put_bytes(&mut self, key: StateKey, value: Bytes) {
        self.dirty_bytes += value.len();
        self.insert_write(key, Some(value));
    }

    pub fn put_record<T: Serialize>(&mut self, key: StateKey, record: &T) {
        self.put_bytes(key, encode_value(record).into());
    }

    pub fn delete(&mut self, key: StateKey) {
        self.insert_write(key, None);
    }

    fn insert_write(&mut self, key: StateKey, value: Option<Bytes>) {
        let previous = self.writes.insert(key, PendingWrite { value, batch: None });
        if previous.is_none_or(|write| write.batch.is_some()) {
            self.dirty_keys.push(key);
            self.dirty_bytes += size_of::<StateKey>();
        }
    }

    /// Returns an upper bound of what the next [`Self::write_changes`] adds to its batch.
    pub fn dirty_bytes(&self) -> usize {
        self.dirty_bytes
    }

    /// Returns whether an uncommitted write has deleted `key`.
    pub fn is_deleted(&self, key: StateKey) -> bool {
        self.writes.get(&key).is_some_and(|write| write.value.is_none())
    }

    pub fn read_bytes(&self, state: &mut dyn StateReader, key: StateKey) -> Result<Option<Bytes>, StateError> {
        match self.writes.get(&key) {
            Some(write) => Ok(write.value.clone()),
            None => state.read_value(key),
        }
    }

    pub fn read_record<T: DeserializeOwned>(
        &self,
        state: &mut dyn StateReader,
        key: StateKey,
    ) -> Result<Option<T>, StateError> {
        Ok(self.read_bytes(state, key)?.map(|value| decode_value(&value)).transpose()?)
    }

    /// Returns the first `limit` entries of `range`, in ascending order.
    pub fn scan_bytes(
        &self,
        state: &mut dyn StateReader,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, Bytes)>, StateError> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let mut entries = Vec::new();
        state.scan_range(range.clone(), &mut |key, value| {
            if !self.writes.contains_key(&key) {
                entries.push((key, Bytes::copy_from_slice(value)));
            }
            if entries.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        let pending_entries = self.writes.range(range).filter_map(|(key, write)| Some((*key, write.value.clone()?)));
        entries.extend(pending_entries.take(limit));
        entries.sort_by_key(|(key, _)| *key);
        entries.truncate(limit);
        Ok(entries)
    }

    /// Returns at most the first `limit` entries of `range`. A scan that an account can direct at large or deleted entries uses it.
    pub fn scan_page(
        &self,
        state: &mut dyn StateReader,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<ScanPage, StateError> {
        let mut page = ScanPage::default();
        if range.is_empty() {
            return Ok(page);
        }
        let mut pending_entries =
            self.writes.range(range.clone()).filter_map(|(key, write)| Some((*key, write.value.as_ref()?))).peekable();
        let mut size_bytes = 0;
        let mut push_entry = |key, value: &[u8]| {
            if page.entries.len() == limit || size_bytes >= MAX_PAGE_BYTES {
                page.next_key.get_or_insert(key);
                return ControlFlow::Break(());
            }
            size_bytes += value.len();
            page.entries.push((key, Bytes::copy_from_slice(value)));
            ControlFlow::Continue(())
        };
        let stop_key = state.scan_part(range, &mut |key, value| {
            while let Some((pending_key, value)) = pending_entries.next_if(|&(pending_key, _)| pending_key <= key) {
                push_entry(pending_key, value)?;
            }
            if self.writes.contains_key(&key) { ControlFlow::Continue(()) } else { push_entry(key, value) }
        })?;
        _ = pending_entries
            .take_while(|&(key, _)| stop_key.is_none_or(|stop_key| key < stop_key))
            .try_for_each(|(key, value)| push_entry(key, value));
        Ok(ScanPage { next_key: page.next_key.or(stop_key), ..page })
    }

    /// Decodes the entries that [`Self::scan_bytes`] returns.
    pub fn scan_records<T: DeserializeOwned>(
        &self,
        state: &mut dyn StateReader,
        range: RangeInclusive<StateKey>,
        limit: usize,
    ) -> Result<Vec<(StateKey, T)>, StateError> {
        self.scan_bytes(state, range, limit)?.into_iter().map(|(key, value)| Ok((key, decode_value(&value)?))).collect()
    }

    /// Adds the writes since the last call to `batch`.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        self.dirty_bytes = 0;
        for key in self.dirty_keys.drain(..) {
            let write = self.writes.get_mut(&key).expect("a dirty key has a pending write");
            write.batch = Some(batch_id);
            match &write.value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
            self.uncommitted_keys.push_back((batch_id, key));
        }
    }

    /// Frees the writes through `committed_batch`, which the state reader now returns.
    pub fn handle_commit(&mut self, committed_batch: BatchId) {
        while let Some((batch_id, key)) = self.uncommitted_keys.pop_front_if(|entry| entry.0 <= committed_batch) {
            if self.writes.get(&key).is_some_and(|write| write.batch == Some(batch_id)) {
                self.writes.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::state::{MemoryState, ScanVisitor};

    use super::*;

    fn create_key(index: u64) -> StateKey {
        StateKey::new(1, [index, 0, 0])
    }

    /// Each part ends after seven keys, as if those that do not exist were deleted.
    struct ShortParts(MemoryState);

    impl StateReader for ShortParts {
        fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
            self.0.read_value(key)
        }

        fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor) -> Result<(), StateError> {
            self.0.scan_range(range, visit)
        }

        fn scan_part(
            &mut self,
            range: RangeInclusive<StateKey>,
            visit: &mut ScanVisitor,
        ) -> Result<Option<StateKey>, StateError> {
            let [last_key, stop_key] = [6, 7].map(|offset| create_key(range.start().parts[0] + offset));
            let mut entries = self.0.values.range(*range.start()..=last_key.min(*range.end()));
            let is_stopped = entries.try_for_each(|(key, value)| visit(*key, value)).is_continue();
            Ok((is_stopped && range.contains(&stop_key)).then_some(stop_key))
        }
    }

    #[test]
    fn pages_of_any_size_have_each_entry_once() {
        let (mut state, mut overlay) = (ShortParts(MemoryState::default()), StateOverlay::default());
        state.0.values.extend((0..60).step_by(3).map(|index| (create_key(index), vec![1; 50_000])));
        (0..90).step_by(5).for_each(|index| overlay.put_bytes(create_key(index), vec![2; 50_000].into()));
        (0..90).step_by(4).for_each(|index| overlay.delete(create_key(index)));
        let expected_entries = overlay.scan_bytes(&mut state, create_key(0)..=create_key(99), usize::MAX).unwrap();
        for limit in [1, 2, 100] {
            let (mut entries, mut next_key) = (Vec::new(), Some(create_key(0)));
            while let Some(key) = next_key {
                let page = overlay.scan_page(&mut state, key..=create_key(99), limit).unwrap();
                assert!(page.entries.len() <= limit.min(3));
                entries.extend(page.entries);
                next_key = page.next_key;
            }
            assert!(entries == expected_entries, "limit {limit}");
        }
    }
}
