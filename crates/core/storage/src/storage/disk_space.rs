//! Measures the disk space that is left for the state, and finds the merges that free some.

use std::time::Duration;

use kenvat_protocol::replica_storage::LogPosition;
use kenvat_protocol::{ShardId, Timestamp};

use super::Storage;
use super::scheduler::sum_table_bytes;
use crate::file_system::DiskSpace;
use crate::job::{Owner, Task};
use crate::store::{Install, MergeRequest, Sampling};

/// The smallest records take about this many times their part of the index.
const MIN_TABLE_BYTES_PER_INDEX_BYTE: u64 = 8;
/// No install takes this much of the disk, or a sixteenth if that is less. It is half of what the quotas leave free, so a disk
/// whose quotas are exhausted can still receive a snapshot.
const LOG_RESERVE_BYTES: u64 = 4 << 30;

/// When obsolete values are worth a merge.
struct ReclamationPolicy {
    /// One replica is sampled per interval.
    sampling_interval: Duration,
    /// The least obsolete part of the merge's inputs, which bounds the write amplification.
    min_obsolete_percent: u64,
    /// The merge must free `replica_memtable_bytes` divided by this.
    min_bytes_divisor: u64,
}

const DEFAULT_POLICY: ReclamationPolicy =
    ReclamationPolicy { sampling_interval: Duration::from_secs(10), min_obsolete_percent: 60, min_bytes_divisor: 1 };
const NEARLY_FULL_POLICY: ReclamationPolicy =
    ReclamationPolicy { sampling_interval: Duration::from_millis(500), min_obsolete_percent: 5, min_bytes_divisor: 16 };

/// Writes cause the other flushes and merges. Deletions are too small for that, and lowered quotas stop the other writes.
#[derive(Default)]
pub struct Reclamation {
    pub is_disk_nearly_full: bool,
    last_sampling_time: Timestamp,
    last_sampled_shard: Option<ShardId>,
}

impl Reclamation {
    fn get_policy(&self) -> ReclamationPolicy {
        if self.is_disk_nearly_full { NEARLY_FULL_POLICY } else { DEFAULT_POLICY }
    }
}

impl Storage {
    /// While `is_nearly_full`, fewer obsolete values cause a merge, and no spare table files are kept.
    pub fn set_disk_nearly_full(&mut self, is_nearly_full: bool) {
        self.table_files.reclamation.is_disk_nearly_full = is_nearly_full;
    }

    /// Lowers `max_log_bytes` to `limit_bytes` until the next call.
    pub fn limit_log_size(&mut self, limit_bytes: u64) {
        self.options.max_log_bytes = self.configured_max_log_bytes.min(limit_bytes);
    }

    fn get_min_reclaimed_bytes(&self) -> u64 {
        (self.options.replica_memtable_bytes as u64)
            .div_ceil(self.table_files.reclamation.get_policy().min_bytes_divisor)
    }

    /// Samples the replicas round-robin. One with a requested or started merge is skipped, since its tables will change.
    pub(super) fn plan_sampling(&mut self) -> Option<Task> {
        let reclamation = &self.table_files.reclamation;
        if self.now < reclamation.last_sampling_time + reclamation.get_policy().sampling_interval {
            return None;
        }
        let (owner, replica) = self
            .iter_healthy_replicas()
            .filter(|(owner, replica)| {
                sum_table_bytes(&replica.store.tables) >= self.get_min_reclaimed_bytes()
                    && replica.store.merge_request.is_none()
                    && self.merges.iter().all(|(merge_owner, _)| merge_owner != owner)
            })
            .min_by_key(|(owner, _)| (Some(owner.shard) <= reclamation.last_sampled_shard, owner.shard))?;
        let sampling = Sampling::new(&replica.store.tables, replica.store.memtable.batches());
        let task = Task::Sample(owner, replica.applied, sampling);
        self.table_files.reclamation.last_sampling_time = self.now;
        self.table_files.reclamation.last_sampled_shard = Some(owner.shard);
        Some(task)
    }

    /// Among the merges whose output fits on the disk, requests the one that exceeds `min_obsolete_percent` by the most bytes.
    pub(super) fn request_merge(&mut self, owner: Owner, position: LogPosition, sampling: &Sampling) {
        // On a slow disk, the interval would otherwise have passed already, and no merge would get its turn.
        self.table_files.reclamation.last_sampling_time = self.now;
        // A snapshot keeps the inputs, so the merge would only add its output.
        let has_snapshot = self.snapshots.values().any(|(snapshot_owner, ..)| *snapshot_owner == owner);
        if has_snapshot || self.find_replica(owner).is_none() {
            return;
        }
        let min_obsolete_percent = self.table_files.reclamation.get_policy().min_obsolete_percent;
        let available_bytes = self.disk.0.read_space().map_or(u64::MAX, |space| space.available_bytes);
        let requests = (0..sampling.tables.len()).filter_map(|start| {
            let input_bytes = sum_table_bytes(&sampling.tables[start..]);
            let obsolete_bytes: u64 = sampling.obsolete_bytes[start..].iter().sum();
            let excess_bytes = obsolete_bytes.checked_sub(input_bytes * min_obsolete_percent / 100)?;
            let estimated_output_bytes = input_bytes - obsolete_bytes;
            // The memtable is written twice: by its flush, and by the merge.
            let has_room = estimated_output_bytes + 2 * self.replicas[&owner.shard].store.memtable.size_bytes() as u64
                <= available_bytes;
            (has_room && obsolete_bytes >= self.get_min_reclaimed_bytes())
                .then_some((excess_bytes, MergeRequest { start, entry_index: position.index, estimated_output_bytes }))
        });
        let request = requests.max_by_key(|&(excess_bytes, _)| excess_bytes).map(|(_, request)| request);
        self.open_replica(owner.shard).0.store.merge_request = request;
    }

    /// Returns by how much the tables can grow until their indexes reach `max_index_bytes`, if those exceed half of it.
    pub fn get_indexable_bytes(&self) -> Option<u64> {
        let free_bytes = self.options.max_index_bytes.saturating_sub(self.sum_index_bytes());
        (free_bytes < self.options.max_index_bytes / 2).then_some(free_bytes * MIN_TABLE_BYTES_PER_INDEX_BYTE)
    }

    /// Other workers and programs share the disk, so every chunk repeats this check.
    pub(super) fn has_room_for_installs(&self) -> bool {
        let reserved_bytes =
            self.installs.values().map(|(_, install)| install.reserved_bytes).fold(0, u64::saturating_add);
        self.disk.0.read_space().ok().is_none_or(|space| {
            reserved_bytes <= space.available_bytes.saturating_sub(LOG_RESERVE_BYTES.min(space.total_bytes / 16))
        })
    }

    pub(super) fn refuse_install(&mut self, shard: ShardId) {
        self.discard_install(shard);
        let owner = Owner { shard, generation: self.numbers.allocate_number() };
        self.installs.insert(shard, (owner, Install::create_refused()));
    }

    /// Returns the size of a snapshot of `shard`.
    pub fn get_replica_bytes(&self, shard: ShardId) -> u64 {
        let store = self.replicas.get(&shard).map(|replica| &replica.store);
        store.map_or(0, |store| sum_table_bytes(&store.tables) + store.memtable.size_bytes() as u64)
    }

    /// Returns whether a write has failed for lack of space in the last seconds.
    pub fn was_disk_full_recently(&self) -> bool {
        self.health.borrow().has_disk_full_alarm()
    }

    pub(super) fn sum_index_bytes(&self) -> u64 {
        self.replicas.values().flat_map(|replica| &replica.store.tables).map(|table| table.get_resident_bytes()).sum()
    }

    /// Returns the disk's space, if that is known. What flushes and merges need does not count as available.
    pub fn read_space(&self) -> Option<DiskSpace> {
        let space = self.disk.0.read_space().ok()?;
        // A merge keeps its inputs until its output is complete.
        let merge_bytes = self.replicas.values().map(|replica| sum_table_bytes(&replica.store.tables)).max();
        let needed_bytes = merge_bytes.unwrap_or(0) + self.memtable_bytes as u64;
        Some(DiskSpace { available_bytes: space.available_bytes.saturating_sub(needed_bytes), ..space })
    }
}
