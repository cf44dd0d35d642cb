//! The state machine that joins the log and the page stores.

mod backup;
mod completion;
mod disk_ids;
mod disk_space;
mod health;
mod kept_files;
mod merge_pacer;
mod prefetch;
mod recovery;
mod replica_storage;
mod salvage;
mod scheduler;
mod scrub;
mod table_files;
mod truncation;
mod view;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk_ids::DiskIds;
use health::Health;
use kenvat_protocol::replica_storage::{LogPosition, SnapshotId, WriteSequence};
use kenvat_protocol::state::{ScanVisitor, StateError, StateKey, StateReader};
use kenvat_protocol::status::{Metric, Metrics};
use kenvat_protocol::{HashMap, ShardId, Timestamp};
use kept_files::KeptFiles;
use merge_pacer::MergePacer;
use scrub::Scrubber;
use table_files::TableFiles;
pub use view::ReplicaView;

use crate::disk::{Disk, FileCache};
use crate::job::Owner;
use crate::log::{Log, LogAddress, Record};
use crate::replica::{Replica, SavedRecord};
use crate::store::{Install, Merge, Snapshot};
use crate::{FileSystem, StorageError, StorageOptions};

/// The logs and states of all replicas of one worker.
///
/// After each batch of calls, drain [`Self::poll_job`]. Writes made between two such drains become durable atomically.
pub struct Storage {
    options: StorageOptions,
    /// `options.max_log_bytes` before [`Self::limit_log_size`].
    configured_max_log_bytes: u64,
    disk: Disk,
    files: FileCache,
    health: RefCell<Health>,
    log: Log,
    worker_record: Option<SavedRecord>,
    replicas: HashMap<ShardId, Replica>,
    /// The source of table numbers, generations and snapshot ids.
    numbers: NumberSource,
    /// From oldest to newest.
    cached_entries: VecDeque<CachedEntry>,
    cached_entry_bytes: usize,
    /// At most one per replica.
    prefetch_requests: VecDeque<prefetch::PrefetchRequest>,
    memtable_bytes: usize,
    snapshots: BTreeMap<SnapshotId, (Owner, LogPosition, Snapshot)>,
    /// See [`Self::set_min_log_age`].
    min_log_age: Duration,
    /// The part of the log that snapshots or `min_log_age` have pinned beyond the usual limits. It delays no commit.
    pinned_log_bytes: u64,
    are_peers_current: bool,
    installs: BTreeMap<ShardId, (Owner, Install)>,
    /// Merges between two steps. Each is much smaller than the one before it, and the last runs first.
    merges: Vec<(Owner, Merge)>,
    merge_pacer: MergePacer,
    table_files: TableFiles,
    kept_files: KeptFiles,
    disk_ids: DiskIds,
    scrubber: Scrubber,
    is_background_job_running: bool,
    is_flush_running: bool,
    /// The replica that must be flushed before the log's first segment can be truncated.
    blocking_shard: Option<ShardId>,
    /// Set by the events that can create background work, so that `poll_job` usually scans nothing.
    is_planning_due: bool,
    now: Timestamp,
    counters: Counters,
}

struct NumberSource(u64);

impl NumberSource {
    fn allocate_number(&mut self) -> u64 {
        self.0 += 1;
        self.0
    }
}

struct CachedEntry {
    shard: ShardId,
    index: u64,
    address: LogAddress,
    size_bytes: usize,
    sequence: WriteSequence,
}

#[derive(Default)]
struct Counters {
    log_bytes: u64,
    log_disk_bytes: u64,
    log_sync_count: u64,
    flush_count: u64,
    flushed_bytes: u64,
    recycled_table_count: u64,
    merge_count: u64,
    merged_bytes: u64,
    install_count: u64,
    read_count: u64,
    passed_deletion_count: u64,
    backpressure_tick_count: u64,
}

impl Storage {
    /// Recovers from `file_system`, blocking until done. A damaged replica comes back as empty, with an alarm.
    pub fn open(file_system: Arc<dyn FileSystem>, options: StorageOptions) -> Result<Self, StorageError> {
        let disk = Disk(file_system);
        let mut health = Health::default();
        let (log, recovered) = recovery::recover_directory(&disk, &options, &mut health)?;
        Ok(Self {
            files: FileCache::new(disk.clone(), options.max_open_files),
            configured_max_log_bytes: options.max_log_bytes,
            options,
            disk,
            health: RefCell::new(health),
            log,
            worker_record: recovered.worker_record,
            replicas: recovered.replicas,
            numbers: NumberSource(recovered.last_table_number),
            cached_entries: VecDeque::new(),
            cached_entry_bytes: 0,
            prefetch_requests: VecDeque::new(),
            memtable_bytes: 0,
            snapshots: BTreeMap::new(),
            min_log_age: Duration::ZERO,
            pinned_log_bytes: 0,
            are_peers_current: false,
            installs: BTreeMap::new(),
            merges: Vec::new(),
            merge_pacer: MergePacer::default(),
            table_files: TableFiles::default(),
            kept_files: recovered.kept_files,
            disk_ids: recovered.disk_ids,
            scrubber: Scrubber::new(recovered.scrub_record),
            is_background_job_running: false,
            is_flush_running: false,
            blocking_shard: None,
            is_planning_due: true,
            now: Timestamp::ZERO,
            counters: Counters::default(),
        })
    }

    pub fn state_reader(&mut self, shard: ShardId) -> ReplicaReader<'_> {
        ReplicaReader { storage: self, shard }
    }

    /// Call this about every 100 ms.
    pub fn handle_tick(&mut self, now: Timestamp) {
        self.now = now;
        self.log.handle_tick(now);
        self.health.get_mut().handle_tick(now);
        self.merge_pacer.handle_tick(&self.options);
        self.scrubber.is_step_due = true;
        self.is_planning_due = true;
        self.counters.backpressure_tick_count += u64::from(self.is_backlogged());
    }

    /// Returns a replica that must be removed and copied from its peers. Each is returned once.
    pub fn poll_damaged_replica(&mut self) -> Option<ShardId> {
        self.health.get_mut().poll_damaged_replica()
    }

    pub fn alarms(&self) -> Vec<String> {
        let kept_files_alarm = (self.kept_files.incidents.len() > self.kept_files.outdated_count).then(|| {
            "damaged files are kept until this worker's replicas are rebuilt from their peers; \
             if a shard waits, repair the disk and restart the node, which reads them again"
                .to_owned()
        });
        self.health.borrow().list_alarms().into_iter().chain(kept_files_alarm).collect()
    }

    /// Replaces the one record that belongs to no replica.
    pub fn save_worker_record(&mut self, record: Bytes) -> WriteSequence {
        self.worker_record = Some(SavedRecord::append(&mut self.log, Record::Worker, record));
        self.log.last_sequence()
    }

    pub fn worker_record(&self) -> Option<Bytes> {
        self.worker_record.as_ref().map(|saved| saved.data.clone())
    }

    pub fn collect_metrics(&self, metrics: &mut Metrics) {
        let tables = self.replicas.values().flat_map(|replica| &replica.store.tables);
        for (metric, value) in [
            (Metric::LogBytesTotal, self.counters.log_bytes),
            (Metric::LogDiskBytesTotal, self.counters.log_disk_bytes),
            (Metric::LogSyncsTotal, self.counters.log_sync_count),
            (Metric::LogSizeBytes, self.log.get_size_bytes()),
            (Metric::StorageEntryCacheBytes, self.cached_entry_bytes as u64),
            (Metric::StorageMemtableBytes, self.memtable_bytes as u64),
            (Metric::StorageTables, tables.clone().count() as u64),
            (Metric::StorageTableBytes, tables.map(|table| table.size_bytes()).sum()),
            (Metric::StorageIndexBytes, self.sum_index_bytes()),
            (Metric::StorageOpenFiles, self.files.file_count() as u64),
            (Metric::StorageFlushesTotal, self.counters.flush_count),
            (Metric::StorageFlushedBytesTotal, self.counters.flushed_bytes),
            (Metric::StorageMergesTotal, self.counters.merge_count),
            (Metric::StorageMergedBytesTotal, self.counters.merged_bytes),
            (Metric::StorageRecycledTablesTotal, self.counters.recycled_table_count),
            (Metric::StorageInstallsTotal, self.counters.install_count),
            (Metric::StorageReadsTotal, self.counters.read_count),
            (Metric::StoragePassedDeletionsTotal, self.counters.passed_deletion_count),
            (Metric::StorageBackpressureTicksTotal, self.counters.backpressure_tick_count),
            (Metric::StorageScrubPassesTotal, self.scrubber.pass_count),
            (Metric::StorageDamageReportsTotal, self.health.borrow().damage_count),
        ] {
            metrics.add(metric, value);
        }
    }

    /// Returns the replica, which is created if it is unknown, and the log.
    fn open_replica(&mut self, shard: ShardId) -> (&mut Replica, &mut Log) {
        let create_replica = || Replica { generation: self.numbers.allocate_number(), ..Replica::default() };
        (self.replicas.entry(shard).or_insert_with(create_replica), &mut self.log)
    }

    /// Returns the replica of `owner` unless its state has been replaced since.
    fn find_replica(&self, owner: Owner) -> Option<&Replica> {
        self.replicas.get(&owner.shard).filter(|replica| replica.generation == owner.generation)
    }

    /// Drops a replica whose removal or replacement the open frame records, and returns its metadata.
    fn discard_replica(&mut self, shard: ShardId) -> Option<SavedRecord> {
        let is_damaged = self.health.get_mut().is_damaged(shard);
        self.health.get_mut().forget_replica(shard);
        let replica = self.replicas.remove(&shard)?;
        self.memtable_bytes -= replica.store.memtable.size_bytes();
        // Overwriting part of a page reads the rest, so an unreadable sector in a spare file would fail a write.
        let retention = if is_damaged { Duration::ZERO } else { self.options.spare_file_retention };
        self.retire_tables(&replica.store.tables, retention);
        let merges: Vec<_> = self.merges.extract_if(.., |(owner, _)| owner.shard == shard).collect();
        self.discard_tables(merges.iter().map(|(_, merge)| merge.table_number));
        replica.metadata
    }

    fn discard_install(&mut self, shard: ShardId) {
        if let Some((_, install)) = self.installs.remove(&shard) {
            self.discard_tables(install.table_numbers);
        }
    }
}

/// Reads one replica's applied state.
pub struct ReplicaReader<'a> {
    storage: &'a mut Storage,
    shard: ShardId,
}

impl StateReader for ReplicaReader<'_> {
    fn read_value(&mut self, key: StateKey) -> Result<Option<Bytes>, StateError> {
        view::read_single_value(self, key)
    }

    fn scan_range(&mut self, range: RangeInclusive<StateKey>, visit: &mut ScanVisitor<'_>) -> Result<(), StateError> {
        let Storage { replicas, files, health, counters, .. } = &mut *self.storage;
        let Some(replica) = replicas.get_mut(&self.shard) else { return Ok(()) };
        counters.read_count += 1;
        let result = replica.store.scan_range(files, &mut Default::default(), range, u64::MAX, visit);
        let result = result.map(|(deleted_count, _)| counters.passed_deletion_count += deleted_count);
        result.map_err(|error| health.get_mut().handle_read_error(Some(self.shard), error))
    }
}
