//! Frees the log's oldest segment. No peer can hold it beyond the limits, and no replica has to be active.

use std::time::Duration;

use kenvat_protocol::ShardId;
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_protocol::state::StateError;

use super::Storage;

/// The further log that a snapshot pins for each byte that has been read from it. A transfer keeps up with its worker's
/// proposals, and the log also takes those of the two other leaders that place a replica here.
const PINNED_BYTES_PER_SNAPSHOT_BYTE: u64 = 4;
/// That further log, or a young one, is pinned only while more than this fraction of the disk is available.
const MIN_AVAILABLE_SPACE_DIVISOR: u64 = 4;
/// While no peer lags, segments are kept for `log_retention` divided by this, in which a failure is noticed.
const SHORT_RETENTION_DIVISOR: u32 = 5;

impl Storage {
    /// While `are_current`, no peer needs older entries, and the log is kept at about the size that the memtables cover.
    pub fn set_peers_current(&mut self, are_current: bool) {
        self.are_peers_current = are_current;
    }

    /// Keeps the segments of the last `age` whatever their size, while the disk has room.
    pub fn set_min_log_age(&mut self, age: Duration) {
        self.min_log_age = age;
    }

    /// Truncates the segments that are due, and returns a replica that must be flushed before the next can be.
    pub(super) fn truncate_log(&mut self) -> Option<ShardId> {
        self.log.rotate_if_damaged();
        // When a snapshot ends, commits need not wait until the log that it has pinned is truncated.
        let allowance_bytes = self.pinned_log_bytes.max(self.get_pin_allowance_bytes().unwrap_or(0));
        let excess_bytes = self.log.get_sealed_bytes().saturating_sub(self.options.max_log_bytes);
        self.pinned_log_bytes = allowance_bytes.min(excess_bytes);
        while self.is_truncation_due() {
            if self.log.is_first_segment_younger(self.min_log_age) && self.has_room_for_pinned_log() {
                self.pinned_log_bytes = excess_bytes;
                break;
            }
            let segment = self.log.first_segment();
            let dependents =
                self.replicas.iter().filter(|(_, replica)| replica.has_entry_in_segment(replica.flushed, segment));
            if let Some((&shard, _)) = dependents.clone().find(|(_, replica)| replica.applied != replica.flushed) {
                return Some(shard);
            }
            for shard in dependents.map(|(&shard, _)| shard).collect::<Vec<_>>() {
                // The failed read has reported the replica, and truncation continues after its removal.
                self.rewrite_unapplied_entries(shard).ok()?;
            }
            let records = self.replicas.values_mut().flat_map(|replica| [&mut replica.metadata, &mut replica.manifest]);
            let worker_records = [&mut self.worker_record, &mut self.scrubber.record, &mut self.kept_files.record];
            for record in records.chain(worker_records).flatten() {
                record.move_out_of_first_segment(&mut self.log);
            }
            self.log.truncate_first_segment();
            self.replicas.values_mut().for_each(|replica| replica.compact_entries(segment + 1));
        }
        None
    }

    fn is_truncation_due(&self) -> bool {
        let allowance_bytes = self.get_pin_allowance_bytes();
        let (is_pinned, exempt_bytes) = (allowance_bytes.is_some(), allowance_bytes.unwrap_or(0));
        if !is_pinned && self.is_first_segment_unneeded() {
            return true;
        }
        // The first test avoids summing the entries in the usual case.
        self.log.is_truncation_due(is_pinned, exempt_bytes, &self.options)
            && self.log.is_truncation_due(is_pinned, exempt_bytes + 2 * self.get_irreducible_bytes(), &self.options)
    }

    fn is_first_segment_unneeded(&self) -> bool {
        let limit_bytes = self.options.min_log_bytes.max(2 * self.options.total_memtable_bytes as u64);
        self.are_peers_current
            && self.min_log_age.is_zero()
            && !self.log.is_first_segment_younger(self.options.log_retention / SHORT_RETENTION_DIVISOR)
            && self.log.get_sealed_bytes() > limit_bytes
            && self.log.get_sealed_bytes() > limit_bytes + 2 * self.get_irreducible_bytes()
    }

    /// If a snapshot needs the first segment, returns by how much the log may exceed its doubled limit.
    fn get_pin_allowance_bytes(&self) -> Option<u64> {
        let snapshots = self.snapshots.values().filter(|&&(owner, position, _)| {
            let replica = self.find_replica(owner);
            replica.is_some_and(|replica| replica.has_entry_in_segment(position, self.log.first_segment()))
        });
        let read_bytes = snapshots.map(|(_, _, snapshot)| snapshot.read_bytes).reduce(u64::saturating_add)?;
        let is_needed = self.log.get_size_bytes() > 2 * self.options.max_log_bytes;
        Some(if is_needed && self.has_room_for_pinned_log() { PINNED_BYTES_PER_SNAPSHOT_BYTE * read_bytes } else { 0 })
    }

    fn has_room_for_pinned_log(&self) -> bool {
        self.read_space().is_some_and(|space| space.available_bytes > space.total_bytes / MIN_AVAILABLE_SPACE_DIVISOR)
    }

    /// Returns the size of the records that truncation can only move. Without an allowance for them, a log that holds
    /// little else would be rewritten endlessly.
    pub(super) fn get_irreducible_bytes(&self) -> u64 {
        let unapplied_slots = self
            .replicas
            .values()
            .flat_map(|replica| replica.entries.range((replica.applied.index - replica.compacted.index) as usize..));
        let records = self.replicas.values().flat_map(|replica| &replica.metadata).chain(&self.worker_record);
        let lengths = unapplied_slots.map(|slot| slot.length as usize).chain(records.map(|saved| saved.data.len()));
        lengths.map(|length| (length + size_of::<crate::log::Record>()) as u64).sum()
    }

    fn rewrite_unapplied_entries(&mut self, shard: ShardId) -> Result<(), StateError> {
        let replica = self.get_replica(shard);
        let mut indexes = replica.applied.index + 1..replica.last.index + 1;
        let mut entries = Vec::new();
        while !indexes.is_empty() {
            entries.extend(self.read_entries(shard, indexes.clone(), usize::MAX)?);
            indexes.start = replica.applied.index + 1 + entries.len() as u64;
        }
        self.append_entries(shard, &entries);
        Ok(())
    }
}
