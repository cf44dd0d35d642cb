//! Keeps the files of discarded replicas until their peers have replaced them, and restores those that become readable.
//!
//! A read can fail although no byte is damaged, and it can do so on all replicas of a shard at once. Discarding a
//! replica therefore deletes nothing. See `journal/damaged-files.md`.

use std::collections::BTreeSet;

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::codec::{decode_value, encode_value};
use kenvat_protocol::replica_storage::{LogEntry, LogPosition};
use serde::{Deserialize, Serialize};

use super::Storage;
use super::recovery::{RecoveredState, load_replica};
use crate::disk::{Disk, FileCache};
use crate::log::{self, Log, LogScan, Record, ReplicaRecord};
use crate::replica::{Replica, SavedRecord};
use crate::{Caching, StorageError};

const VERIFICATION_STEP_BYTES: usize = 4 << 20;

/// One discarded replica or log, which a replay of the segments through `last_segment` yields again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incident {
    pub last_segment: u64,
    /// The shard and its last entry, or `None` for the whole log.
    pub replica: Option<(ShardId, LogPosition)>,
}

impl Incident {
    /// A loss of segments that has left no file to replay. It lasts until [`Storage::release_kept_files`].
    pub const MISSING_LOG: Self = Self { last_segment: 0, replica: None };
}

#[derive(Default)]
pub struct KeptFiles {
    pub incidents: BTreeSet<Incident>,
    /// The number of `incidents` whose files are intact. It is not stored, because a restart resolves those.
    pub outdated_count: usize,
    /// Holds `incidents`.
    pub record: Option<SavedRecord>,
    pub table_numbers: Vec<u64>,
}

impl KeptFiles {
    pub fn handle_record(&mut self, record: SavedRecord) {
        self.incidents = decode_value(&record.data).unwrap_or_default();
        self.record = Some(record);
    }

    /// Records `incidents` in the open frame, and keeps their segments from being recycled.
    pub fn save_incidents(&mut self, log: &mut Log) {
        let data = Bytes::from(encode_value(&self.incidents));
        if self.record.as_ref().map_or(!self.incidents.is_empty(), |saved| saved.data != data) {
            self.record = Some(SavedRecord::append(log, Record::KeptFiles, data));
        }
        log.keep_segments_through(self.incidents.last().map(|incident| incident.last_segment));
    }

    /// Records the removal of the replica of `shard`, whose last entry is `last`, as an incident.
    pub fn record_removal(&mut self, shard: ShardId, last: LogPosition, log: &mut Log) {
        let last_segment = log.append_record(Record::Replica(shard, ReplicaRecord::Removal), Bytes::new()).segment;
        let mut kept_replicas = self.incidents.iter().filter_map(|incident| incident.replica);
        if last.index > 0 && !kept_replicas.any(|(kept_shard, kept_last)| kept_shard == shard && kept_last >= last) {
            self.incidents.insert(Incident { last_segment, replica: Some((shard, last)) });
        }
    }
}

impl Storage {
    /// Returns whether the files of a discarded replica or log wait for [`Self::release_kept_files`].
    pub fn has_kept_files(&self) -> bool {
        !self.kept_files.incidents.is_empty()
    }

    /// Returns whether the kept files include a whole log, or the log's newest segments were missing.
    pub fn has_unreadable_log(&self) -> bool {
        self.kept_files.incidents.iter().any(|incident| incident.replica.is_none())
    }

    /// Returns whether one copy after another has been unreadable, so that further copies would only fill the disk.
    pub fn is_disk_failing(&self) -> bool {
        self.health.borrow().is_disk_failing()
    }

    /// Deletes the files of discarded replicas. Call it once every replica is rebuilt, or is intact on two peers.
    pub fn release_kept_files(&mut self) {
        tracing::info!("deleting the files of the discarded replicas, which are intact elsewhere");
        self.kept_files.incidents.clear();
        self.kept_files.outdated_count = 0;
        self.kept_files.save_incidents(&mut self.log);
        let table_numbers = std::mem::take(&mut self.kept_files.table_numbers);
        self.discard_tables(table_numbers);
        self.is_planning_due = true;
    }
}

/// Reads every incident's files again. A replica that is now intact replaces the current one if its log is further.
pub fn restore_replicas(
    disk: &Disk,
    segment_numbers: &[u64],
    log: &mut Log,
    state: &mut RecoveredState,
) -> Result<(), StorageError> {
    let mut pending_incidents = std::mem::take(&mut state.kept_files.incidents);
    let mut visited_incidents = BTreeSet::new();
    while let Some(incident) = pending_incidents.pop_last() {
        if !visited_incidents.insert(incident) {
            continue;
        }
        let mut is_resolved = false;
        if let Some(mut kept_state) = replay_incident(disk, segment_numbers, incident)? {
            is_resolved = restore_state(disk, &mut kept_state, log, state)?;
            // The record of an earlier incident may have been unreadable with the rest of this log.
            pending_incidents.append(&mut kept_state.kept_files.incidents);
        }
        if !is_resolved {
            state.kept_files.incidents.insert(incident);
        }
    }
    Ok(())
}

/// Returns what `incident` discarded, or `None` if its segments are still damaged.
fn replay_incident(
    disk: &Disk,
    segment_numbers: &[u64],
    incident: Incident,
) -> Result<Option<RecoveredState>, StorageError> {
    let numbers = &segment_numbers[..segment_numbers.partition_point(|&number| number <= incident.last_segment)];
    let mut state = RecoveredState { awaited_removal: incident.replica, ..RecoveredState::default() };
    let mut scan = LogScan::run(disk, numbers, &mut state)?;
    let Some((shard, _)) = incident.replica else {
        // A log whose first segment has no frame was never written.
        let is_present = scan.last_segment().is_some() || numbers.first() == Some(&1);
        return Ok((scan.take_damage().is_none() && is_present).then_some(state));
    };
    let replicas = state.removed_replica.map(|replica| [(shard, replica)].into_iter().collect());
    Ok(replicas.map(|replicas| RecoveredState { replicas, ..RecoveredState::default() }))
}

/// Returns whether no replica of `kept_state` is needed any more.
fn restore_state(
    disk: &Disk,
    kept_state: &mut RecoveredState,
    log: &mut Log,
    state: &mut RecoveredState,
) -> Result<bool, StorageError> {
    let mut is_resolved = true;
    // A worker that has copied nothing from its peers may not have learned their map either.
    let mut is_record_needed = state.replicas.values().all(|replica| replica.get_last_position().index == 0);
    for (shard, kept_replica) in std::mem::take(&mut kept_state.replicas) {
        let current_last = state.replicas.get(&shard).map(Replica::get_last_position).unwrap_or_default();
        if kept_replica.get_replayed_position() <= current_last {
            continue;
        }
        match copy_replica(disk, shard, kept_replica, log) {
            Ok(replica) => {
                tracing::warn!(%shard, last = ?replica.get_last_position(), "restored a replica that is readable again");
                state.replicas.insert(shard, replica);
                is_record_needed = true;
            }
            Err(StorageError::Damaged { .. }) => is_resolved = false,
            Err(error) => return Err(error),
        }
    }
    if let Some(saved) = kept_state.worker_record.take().filter(|_| is_record_needed) {
        state.worker_record = Some(SavedRecord::append(log, saved.record, saved.data));
    }
    Ok(is_resolved)
}

/// Verifies all of `kept_replica`, and then appends it to `log` in place of the shard's current replica.
pub fn copy_replica(
    disk: &Disk,
    shard: ShardId,
    mut kept_replica: Replica,
    log: &mut Log,
) -> Result<Replica, StorageError> {
    load_replica(disk, &mut kept_replica, 0)?;
    for table in &kept_replica.store.tables {
        let file = disk.open_file(table.name(), Caching::Buffered)?;
        let mut block_indexes = 0..table.block_count();
        while !block_indexes.is_empty() {
            table.read_blocks(&file, &mut block_indexes, VERIFICATION_STEP_BYTES, &mut Vec::new())?;
        }
    }
    let (flushed, files) = (kept_replica.flushed, FileCache::new(disk.clone(), 1));
    let mut entries = Vec::new();
    for (index, slot) in (flushed.index + 1..).map_while(|index| Some((index, kept_replica.get_entry(index)?))) {
        let data = log::read_data(&files, slot.address, slot.length as usize)?;
        entries.push(LogEntry { position: LogPosition { term: slot.term, index }, kind: slot.kind, data });
    }

    log.append_record(Record::Replica(shard, ReplicaRecord::Removal), Bytes::new());
    let metadata = kept_replica.metadata.map(|saved| SavedRecord::append(log, saved.record, saved.data));
    let store = kept_replica.store;
    let mut replica = Replica { metadata, compacted: flushed, flushed, applied: flushed, store, ..Replica::default() };
    replica.save_manifest(log, shard);
    for entry in &entries {
        replica.append_entry(log, shard, entry);
    }
    // Recovery writes the frame before anything reads these entries, and they are not counted in the entry cache.
    replica.entries.iter_mut().for_each(|slot| slot.data = None);
    Ok(replica)
}
