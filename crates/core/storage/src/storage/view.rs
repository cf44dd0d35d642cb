//! A replica's applied state, for a reader on another thread.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::state::{ScanVisitor, StateError, StateKey, StateReader};

use super::Storage;
use crate::StorageError;
use crate::disk::FileCache;
use crate::job::Owner;
use crate::store::{EmptyRanges, PageStore};

/// The deleted keys that [`StateReader::scan_part`] passes, in about 10 ms.
const MAX_PART_DELETION_COUNT: u64 = 1 << 17;

/// The state of one replica as of the last [`Storage::refresh_view`]. It shares the batches and the tables, and keeps them
/// from being freed, so refresh it regularly.
pub struct ReplicaView {
    owner: Owner,
    /// The index of the last entry that the tables of `store` include.
    flushed_index: u64,
    /// The index of the last entry that `store` includes.
    applied_index: u64,
    store: PageStore,
    empty_ranges: EmptyRanges,
    files: FileCache,
    read_count: u64,
    passed_deletion_count: u64,
    /// The first failure since the last [`Storage::collect_view_results`].
    failure: Option<StorageError>,
}

impl ReplicaView {
    /// Does the indexing that the next read would do, which takes milliseconds for a full memtable.
    pub fn index_memtable(&mut self) {
        if let Err(error) = self.store.memtable.update_index() {
            self.failure.get_or_insert(error);
        }
        // The memtable has reported a malformed batch.
        _ = self.empty_ranges.check_batches();
    }

    #[inline]
    fn scan_store(
        &mut self,
        range: RangeInclusive<StateKey>,
        max_deleted_count: u64,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<Option<StateKey>, StateError> {
        self.read_count += 1;
        let result = self.store.scan_range(&self.files, &mut self.empty_ranges, range, max_deleted_count, visit);
        let (deleted_count, stop_key) = result.map_err(|error| {
            let state_error = StateError(error.to_string());
            self.failure.get_or_insert(error);
            state_error
        })?;
        self.passed_deletion_count += deleted_count;
        Ok(stop_key)
    }
}

impl StateReader for ReplicaView {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        read_single_value(self, key)
    }

    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        self.scan_store(range, u64::MAX, visit).map(drop)
    }

    fn scan_part(
        &mut self,
        range: RangeInclusive<StateKey>,
        visit: &mut ScanVisitor<'_>,
    ) -> Result<Option<StateKey>, StateError> {
        self.scan_store(range, MAX_PART_DELETION_COUNT, visit)
    }
}

pub(super) fn read_single_value(reader: &mut impl StateReader, key: StateKey) -> Result<Option<Bytes>, StateError> {
    let mut result = None;
    reader.scan_range(key..=key, &mut |_, value| {
        result = Some(Bytes::copy_from_slice(value));
        ControlFlow::Break(())
    })?;
    Ok(result)
}

impl Storage {
    pub fn open_view(&self, shard: ShardId) -> ReplicaView {
        let (flushed_index, applied_index, store, empty_ranges, read_count, passed_deletion_count, failure) =
            Default::default();
        let (owner, files) = (Owner { shard, generation: 0 }, self.files.clone());
        let mut view = ReplicaView {
            owner,
            flushed_index,
            applied_index,
            store,
            empty_ranges,
            files,
            read_count,
            passed_deletion_count,
            failure,
        };
        self.refresh_view(&mut view);
        view
    }

    /// Makes `view` include every applied entry. A view of a removed replica stays as it is.
    pub fn refresh_view(&self, view: &mut ReplicaView) {
        let Some(replica) = self.replicas.get(&view.owner.shard) else { return };
        let PageStore { memtable, tables, .. } = &mut view.store;
        // The ranges stay valid only if they get every batch.
        let applied_index = std::mem::replace(&mut view.applied_index, replica.applied.index);
        if view.owner.generation != replica.generation
            || !(replica.flushed.index..=replica.applied.index).contains(&applied_index)
        {
            view.empty_ranges = EmptyRanges::default();
        }
        if (view.owner.generation, view.flushed_index) != (replica.generation, replica.flushed.index) {
            (view.owner.generation, view.flushed_index) = (replica.generation, replica.flushed.index);
            *memtable = Default::default();
        }
        for batch in &replica.store.memtable.batches()[memtable.batches().len()..] {
            memtable.push_batch(batch.clone());
            view.empty_ranges.push_batch(batch);
        }
        if !tables.iter().map(Arc::as_ptr).eq(replica.store.tables.iter().map(Arc::as_ptr)) {
            tables.clone_from(&replica.store.tables);
        }
    }

    /// Call it after reading from `view`. A failed read is then reported by [`Self::poll_damaged_replica`].
    pub fn collect_view_results(&mut self, view: &mut ReplicaView) {
        self.counters.read_count += std::mem::take(&mut view.read_count);
        self.counters.passed_deletion_count += std::mem::take(&mut view.passed_deletion_count);
        if let Some(error) = view.failure.take() {
            let shard = self.find_replica(view.owner).map(|_| view.owner.shard);
            self.health.get_mut().handle_read_error(shard, error);
        }
    }
}
