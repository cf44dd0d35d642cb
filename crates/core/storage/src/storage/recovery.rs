//! Rebuilds the replicas from the log and their tables after a start.

use std::sync::Arc;

use bytes::Bytes;
use kenvat_protocol::codec::{DecodeError, decode_value};
use kenvat_protocol::replica_storage::LogPosition;
use kenvat_protocol::{HashMap, HashSet, ShardId};

use super::disk_ids::DiskIds;
use super::health::Health;
use super::kept_files::{Incident, KeptFiles, restore_replicas};
use crate::disk::{Disk, FileName};
use crate::log::{Log, LogAddress, LogScan, Record, RecordVisitor, ReplicaRecord};
use crate::replica::{EntrySlot, Replica, SavedRecord};
use crate::store::{Table, TableDescriptor};
use crate::{Caching, StorageError, StorageOptions};

#[derive(Default)]
pub struct RecoveredState {
    pub worker_record: Option<SavedRecord>,
    pub scrub_record: Option<SavedRecord>,
    pub replicas: HashMap<ShardId, Replica>,
    pub last_table_number: u64,
    pub kept_files: KeptFiles,
    pub disk_ids: DiskIds,
    /// The shard and last entry of the replica that `removed_replica` captures at its removal.
    pub awaited_removal: Option<(ShardId, LogPosition)>,
    pub removed_replica: Option<Replica>,
}

pub fn recover_directory(
    disk: &Disk,
    options: &StorageOptions,
    health: &mut Health,
) -> Result<(Log, RecoveredState), StorageError> {
    let (mut segment_numbers, mut table_numbers) = (Vec::new(), Vec::new());
    let mut disk_ids = DiskIds::default();
    for name in disk.list_files()? {
        match name {
            FileName::Segment(number) => segment_numbers.push(number),
            FileName::Table(number) => table_numbers.push(number),
            FileName::OwnDisk { id, is_late } => (disk_ids.own_id, disk_ids.is_late) = (Some(id), is_late),
            FileName::PeerDisk(peer, id) => _ = disk_ids.first_ids.insert(peer, id),
        }
    }
    let last_table_number = table_numbers.last().copied().unwrap_or(0);
    let mut state = RecoveredState { last_table_number, disk_ids, ..RecoveredState::default() };
    let mut log = recover_log(disk, &segment_numbers, options, &mut state, health)?;
    load_replicas(disk, &mut log, &mut state, health)?;
    // An incident can be replayed only once its removal is in the log.
    state.kept_files.save_incidents(&mut log);
    write_open_frame(disk, &mut log)?;
    if !state.kept_files.incidents.is_empty() {
        restore_replicas(disk, &segment_numbers, &mut log, &mut state)?;
        state.kept_files.save_incidents(&mut log);
        write_open_frame(disk, &mut log)?;
    }

    let tables = state.replicas.values().flat_map(|replica| &replica.store.tables);
    let live_tables: HashSet<_> = tables.map(|table| table.descriptor.number).collect();
    table_numbers.retain(|number| !live_tables.contains(number));
    // The file after the active segment is kept, because it is already prepared.
    let live_segments = log.first_segment()..=log.segment_numbers().end() + 1;
    segment_numbers.retain(|number| !live_segments.contains(number));
    if !state.kept_files.incidents.is_empty() {
        state.kept_files.table_numbers = std::mem::take(&mut table_numbers);
        let is_kept = |number: &mut u64| *number < log.first_segment() && log.is_kept(*number);
        log.kept_segments = segment_numbers.extract_if(.., is_kept).collect();
    }
    let unused_segments = segment_numbers.into_iter().map(FileName::Segment);
    for name in unused_segments.chain(table_numbers.into_iter().map(FileName::Table)) {
        disk.remove_if_present(name)?;
    }
    disk.sync_directory()?;
    Ok((log, state))
}

pub fn write_open_frame(disk: &Disk, log: &mut Log) -> Result<(), StorageError> {
    if let Some((mut writer, frame)) = log.take_frame() {
        writer.write_frame(disk, &frame)?;
        log.handle_frame_durable(writer, &frame);
    }
    Ok(())
}

/// Replays the log into `state`. If records are missing from its middle, any replica may lack one, so all are dropped.
fn recover_log(
    disk: &Disk,
    segment_numbers: &[u64],
    options: &StorageOptions,
    state: &mut RecoveredState,
    health: &mut Health,
) -> Result<Log, StorageError> {
    let mut scan = LogScan::run(disk, segment_numbers, state)?;
    let damage = scan.take_damage();
    if let (None, Some(last_segment)) = (&damage, scan.last_segment()) {
        if segment_numbers.iter().find(|&&number| number > last_segment) > Some(&(last_segment + 1)) {
            let error = StorageError::from_damage(FileName::Segment(last_segment + 1), "it is missing");
            health.report_damage(&error, "any entries that it held are copied again from other replicas");
            // The log prepares that file again, so only the incident shows the loss after another start.
            state.kept_files.incidents.insert(Incident::MISSING_LOG);
        }
        return Log::resume(disk, &scan);
    }
    // Nothing else would show that a log without any frame has lost its replicas.
    if let Some(name) = state.disk_ids.get_own_file_name().filter(|_| damage.is_none()) {
        disk.remove_if_present(name)?;
        disk.sync_directory()?;
        state.disk_ids.own_id = None;
    }
    let has_tables = state.last_table_number > 0;
    if let Some(error) = damage.or_else(|| has_tables.then(|| StorageError::from_damage("the log", "it is missing"))) {
        health.report_damage(&error, "all shards of this worker are copied again from their other replicas");
        let last_segment = segment_numbers.last().copied().unwrap_or(0);
        state.kept_files.incidents.insert(Incident { last_segment, replica: None });
    }
    state.replicas.clear();
    let mut log = Log::create(disk, segment_numbers.last().map_or(1, |number| number + 1), options)?;
    for record in [&mut state.worker_record, &mut state.kept_files.record].into_iter().flatten() {
        record.move_out_of_first_segment(&mut log);
    }
    Ok(log)
}

fn load_replicas(
    disk: &Disk,
    log: &mut Log,
    state: &mut RecoveredState,
    health: &mut Health,
) -> Result<(), StorageError> {
    for (shard, mut replica) in std::mem::take(&mut state.replicas) {
        let last = replica.get_replayed_position();
        match load_replica(disk, &mut replica, log.first_segment()) {
            Ok(()) => _ = state.replicas.insert(shard, replica),
            Err(error @ StorageError::Damaged { .. }) => {
                health.report_lost_replica(shard, &error);
                state.kept_files.record_removal(shard, last, log);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Joins the replayed entries to the flushed state, and loads the tables' indexes.
pub fn load_replica(disk: &Disk, replica: &mut Replica, first_segment: u64) -> Result<(), StorageError> {
    replica.applied = replica.flushed;
    if replica.compacted.index == replica.flushed.index || replica.entries.is_empty() {
        replica.compacted = replica.flushed;
    } else if let Some(slot) = replica.entries.pop_front() {
        // The term before the first replayed entry is unknown, so that entry becomes the compacted position.
        replica.compacted = LogPosition { term: slot.term, index: replica.compacted.index + 1 };
    }
    replica.compact_entries(first_segment);
    if replica.get_term(replica.flushed.index) != Some(replica.flushed.term) {
        return Err(StorageError::from_damage("the log", format!("no entries follow {:?}", replica.flushed)));
    }
    let Some(manifest) = &replica.manifest else { return Ok(()) };
    let descriptors = decode_value::<Vec<TableDescriptor>>(&manifest.data);
    for descriptor in descriptors.map_err(|error| StorageError::from_damage("a manifest", error))? {
        let file = disk.open_file(FileName::Table(descriptor.number), Caching::Buffered)?;
        replica.store.tables.push(Arc::new(Table::load(&file, descriptor)?));
    }
    Ok(())
}

impl RecordVisitor for RecoveredState {
    fn visit_record(&mut self, record: Record, data: &[u8], address: LogAddress) -> Result<(), DecodeError> {
        let copy_record = || Some(SavedRecord { record, data: Bytes::copy_from_slice(data), segment: address.segment });
        match record {
            Record::Worker => self.worker_record = copy_record(),
            Record::ScrubProgress => self.scrub_record = copy_record(),
            Record::KeptFiles => copy_record().into_iter().for_each(|saved| self.kept_files.handle_record(saved)),
            _ => {}
        }
        let Record::Replica(shard, change) = record else { return Ok(()) };
        let replica = self.replicas.entry(shard).or_default();
        match change {
            ReplicaRecord::Entry { position: LogPosition { term, index }, kind } => {
                let slot =
                    EntrySlot { term, kind, length: data.len() as u32, address, data: None, is_prefetched: true };
                replay_entry(replica, index, slot)?;
            }
            ReplicaRecord::Metadata => replica.metadata = copy_record(),
            ReplicaRecord::Manifest { flushed } => (replica.flushed, replica.manifest) = (flushed, copy_record()),
            ReplicaRecord::LogReset => replica.entries.clear(),
            ReplicaRecord::Removal => {
                let is_awaited = self.awaited_removal == Some((shard, replica.get_replayed_position()));
                self.removed_replica =
                    self.replicas.remove(&shard).filter(|_| is_awaited).or(self.removed_replica.take());
            }
        }
        Ok(())
    }

    /// The worker record stays, because an outdated one is more useful than none.
    fn handle_gap(&mut self) {
        self.replicas.clear();
    }
}

/// Replay starts in the middle of a replica's history, so an entry may replace ones that it has not seen.
fn replay_entry(replica: &mut Replica, index: u64, slot: EntrySlot) -> Result<(), DecodeError> {
    let previous_index = index.checked_sub(1).ok_or(DecodeError::InvalidValue { field: "entry index", value: 0 })?;
    if !(replica.compacted.index..=replica.get_last_position().index).contains(&previous_index) {
        replica.compacted.index = previous_index;
    }
    replica.entries.truncate((previous_index - replica.compacted.index) as usize);
    replica.entries.push_back(slot);
    Ok(())
}
