//! A view of a shard's state that includes the writes that have not committed yet.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use kenvat_protocol::BatchId;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use serde::Serialize;
use serde::de::DeserializeOwned;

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
