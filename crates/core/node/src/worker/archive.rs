//! Stamps the batches with their cuts, and gives an archive's uploader the committed logs of the shards that this worker leads.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::archive::{
    ArchiveAssignment, ArchiveProgress, ArchiveSettings, CUT_STAMP_KEY, CutStamp, LogRead, ShardLogs, UploaderRole,
};
use kenvat_protocol::codec::decode_value;
use kenvat_protocol::problem::{Alarm, ProblemKind, format_duration};
use kenvat_protocol::replica_storage::{ReplicaStorage, SnapshotId};
use kenvat_protocol::state::StateError;
use kenvat_protocol::status::{ArchiveStatus, Metric, ReplicaStatus, WorkerStatus};
use kenvat_protocol::{ShardId, Timestamp};

use super::Worker;
use crate::frame::LinkMessage;

const MAX_LOG_READ_BYTES: usize = 4 << 20;
const BASE_READ_BYTES: usize = 256 << 10;
/// A snapshot keeps obsolete tables on disk, so a store that hangs must not keep it open.
const BASE_TIMEOUT: Duration = Duration::from_secs(60);
/// It outlasts a failover, and the time until the new leader's queue has waited.
const COPY_LEASE: Duration = Duration::from_secs(5);
/// The logs have the only copy of a segment until it is uploaded or copied. This outlasts its cut, a failover and the next reads.
const MIN_LOG_AGE: Duration = Duration::from_secs(10);
/// A replica whose shard has waited for this long copies its segments unasked, because other shards may overwrite the log.
const UNASKED_COPY_DELAY: Duration = Duration::from_secs(2);
const REPLICA_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Archiving {
    /// The archive that `shards` describes.
    id: u64,
    shards: BTreeMap<ShardId, ArchivedShard>,
    base_expiries: BTreeMap<SnapshotId, Timestamp>,
    copy_expiries: BTreeMap<ShardId, Timestamp>,
    stalls: BTreeMap<ShardId, Stall>,
    /// Those of the replicas at their last check.
    applied_indexes: BTreeMap<ShardId, u64>,
    next_replica_check: Timestamp,
    uploaded_bytes: u64,
    gap_count: u64,
}

/// A period in which this worker has seen that a shard is not archived, under any leaders or none.
struct Stall {
    start: Timestamp,
    /// It ends unless it is seen again before this.
    expiry: Timestamp,
}

struct ArchivedShard {
    /// When this worker began to lead or to archive it, or the start of its [`Stall`] at that time.
    start: Timestamp,
    last_report: ArchiveProgress,
    /// Since when every report has had an error.
    error_start: Option<Timestamp>,
}

impl Worker {
    fn find_archive_settings(&self) -> Option<&ArchiveSettings> {
        self.cluster_map().archive.as_ref().filter(|settings| settings.is_running)
    }

    pub(super) fn handle_archive_tick(&mut self) {
        let (now, settings) = (self.clock.now, self.find_archive_settings());
        let settings = settings.map(|settings| (settings.id, settings.interval_s));
        self.storage.set_min_log_age(if settings.is_some() { MIN_LOG_AGE } else { Duration::ZERO });
        let Archiving { id, shards, base_expiries, copy_expiries, stalls, .. } = &mut self.archiving;
        stalls.retain(|_, stall| now < stall.expiry);
        copy_expiries.retain(|_, expiry| now < *expiry);
        for (snapshot, _) in base_expiries.extract_if(.., |_, expiry| *expiry <= now) {
            self.storage.close_snapshot(snapshot);
        }
        let Some((current_id, interval_s)) = settings else { return shards.clear() };
        let cut_clock = &mut self.router.links.cut_clock;
        cut_clock.handle_tick(self.clock, interval_s);
        cut_clock.limit_cut_size(self.clock, self.storage.get_written_log_bytes(), &self.options.storage);
        let is_same_archive = std::mem::replace(id, current_id) == current_id;
        shards.retain(|shard, _| is_same_archive && self.led_shards.contains_key(shard));
        self.led_shards.keys().for_each(|&shard| {
            _ = shards.entry(shard).or_insert(ArchivedShard {
                start: stalls.get(&shard).map_or(now, |stall| stall.start),
                last_report: ArchiveProgress::default(),
                error_start: None,
            })
        });
        if now >= self.archiving.next_replica_check {
            self.archiving.next_replica_check = now + REPLICA_CHECK_INTERVAL;
            let replicas = self.replicator.get_status();
            let waiting_shards = self.replicator.list_waiting_shards(UNASKED_COPY_DELAY, now).into_iter();
            waiting_shards.filter(|&shard| shard != ShardId::CONTROL).for_each(|shard| self.record_copy_request(shard));
            self.record_stalls(&replicas);
            self.end_cut_after_snapshot(&replicas);
        }
    }

    /// The log of a replica that was copied from a snapshot starts within a cut. As a leader, it could not finish that cut's segment.
    fn end_cut_after_snapshot(&mut self, replicas: &[ReplicaStatus]) {
        let indexes = replicas.iter().map(|replica| (replica.shard, replica.applied_index)).collect();
        let earlier_indexes = std::mem::replace(&mut self.archiving.applied_indexes, indexes);
        let has_skipped_entries = |shard: &ShardId| {
            self.storage.get_replica(*shard).compacted.index > earlier_indexes.get(shard).copied().unwrap_or(0)
        };
        if self.storage.list_replicas().iter().filter(|&&shard| shard != ShardId::CONTROL).any(has_skipped_entries) {
            self.end_cut();
        }
    }

    fn record_stalls(&mut self, replicas: &[ReplicaStatus]) {
        let (now, leaderless_shards) = (self.clock.now, Vec::from_iter(self.list_leaderless_shards(replicas)));
        let Archiving { shards, copy_expiries, stalls, .. } = &mut self.archiving;
        let failing_shards = shards.iter().filter(|(_, shard)| shard.error_start.is_some()).map(|(shard, _)| shard);
        for &shard in failing_shards.chain(copy_expiries.keys()).chain(&leaderless_shards) {
            stalls.entry(shard).or_insert(Stall { start: now, expiry: now }).expiry = now + COPY_LEASE;
        }
    }

    fn list_leaderless_shards(&self, replicas: &[ReplicaStatus]) -> impl Iterator<Item = ShardId> {
        let shards = replicas.iter().filter(|replica| replica.leader.is_none()).map(|replica| replica.shard);
        shards.filter(|&shard| {
            let mut members =
                self.cluster_map().get_placement(shard).into_iter().flat_map(|placement| placement.members());
            shard != ShardId::CONTROL && members.any(|worker| worker == self.id)
        })
    }

    pub(super) fn record_copy_request(&mut self, shard: ShardId) {
        self.archiving.copy_expiries.insert(shard, self.clock.now + COPY_LEASE);
    }

    /// Returns the cut of the last batch of `shard`. Call it before a new kernel repeats the output of that batch.
    pub(super) fn adopt_stored_cut(&mut self, shard: ShardId) -> Result<u64, StateError> {
        let cut = self.read_cut_stamp(shard)?.cut;
        self.router.links.cut_clock.observe_cut(cut, self.clock.now);
        Ok(cut)
    }

    fn read_cut_stamp(&mut self, shard: ShardId) -> Result<CutStamp, StateError> {
        let encoded = self.storage.read_state(shard, CUT_STAMP_KEY)?;
        Ok(encoded.map(|encoded| decode_value(&encoded)).transpose()?.unwrap_or_default())
    }

    /// Returns the stamp for the next batch of each shard whose last one is in an earlier cut.
    pub(super) fn create_stamp(&self) -> CutStamp {
        let (cut, unix_time_us) = (self.router.links.cut_clock.cut(), self.clock.unix_time_us);
        CutStamp { cut, unix_time_us, shard_count: self.cluster_map().shard_count() }
    }

    pub(super) fn add_archive_status(&self, status: &mut WorkerStatus) {
        let Some(settings) = self.find_archive_settings().filter(|settings| settings.id == self.archiving.id) else {
            return;
        };
        let create_alarm = |shard: ShardId, lag, cause: &str| {
            Alarm::new(
                ProblemKind::ArchiveBehind,
                "The archive is behind or has an error",
                format!("shard {shard} on node {} lacks its last {}: {cause}", self.id.node(), format_duration(lag)),
                format!(
                    "check that the nodes can write to {}; `kenvat archive status` lists all shards",
                    settings.location
                ),
            )
        };
        let (mut max_lag, mut alarm) = (Duration::ZERO, None);
        for shard_status in &mut status.shards {
            let Some(ArchivedShard { start, last_report, error_start }) =
                self.archiving.shards.get(&shard_status.shard)
            else {
                continue;
            };
            let &ArchiveProgress { restorable_time_us, first_cut, end_cut, is_writing_base, ref error, .. } =
                last_report;
            let lag = restorable_time_us.map_or(self.clock.now - *start, |time_us| {
                Duration::from_micros(self.clock.unix_time_us.saturating_sub(time_us))
            });
            max_lag = max_lag.max(lag);
            shard_status.archive = Some(ArchiveStatus {
                archive_id: settings.id,
                restorable_time_us,
                is_writing_base,
                error: error.clone(),
            });
            if restorable_time_us.is_some() {
                shard_status.metrics.add(Metric::ArchiveFirstCut, first_cut);
                shard_status.metrics.add(Metric::ArchiveEndCut, end_cut);
            }
            let is_starting = restorable_time_us.is_none() && is_writing_base && error.is_none();
            let has_lasting_error = error_start.is_some_and(|start| self.clock.now - start > settings.get_max_lag());
            if has_lasting_error || lag > settings.get_max_lag() && !is_starting {
                let cause = match error {
                    Some(error) => error,
                    None if is_writing_base => "it has a gap, and waits for a new base",
                    None => "the store or the node is too slow",
                };
                alarm.get_or_insert_with(|| create_alarm(shard_status.shard, lag, cause));
            }
        }
        for shard in self.list_leaderless_shards(&status.replicas) {
            let lag = self.archiving.stalls.get(&shard).map_or(Duration::ZERO, |stall| self.clock.now - stall.start);
            max_lag = max_lag.max(lag);
            if lag > settings.get_max_lag() {
                alarm.get_or_insert_with(|| create_alarm(shard, lag, "it has no leader that this node can reach"));
            }
        }
        status.alarms.extend(alarm);
        status.metrics.add(Metric::ArchiveLagMicroseconds, max_lag.as_micros() as u64);
        status.metrics.add(Metric::ArchiveUploadedBytesTotal, self.archiving.uploaded_bytes);
        status.metrics.add(Metric::ArchiveGapsTotal, self.archiving.gap_count);
    }
}

impl ShardLogs for Worker {
    fn get_archive_assignment(&self) -> Option<ArchiveAssignment> {
        Some(ArchiveAssignment {
            settings: self.find_archive_settings()?.clone(),
            led_shards: self.led_shards.keys().copied().collect(),
            copied_shards: self.archiving.copy_expiries.keys().copied().collect(),
            admin_token_generation: self.cluster_map().get_next_token_generation() - 1,
        })
    }

    fn request_copies(&mut self, shard: ShardId) {
        let replicas = self.cluster_map().get_placement(shard).into_iter().flat_map(|placement| placement.members());
        for peer in Vec::from_iter(replicas.filter(|&worker| worker != self.id)) {
            self.router.links.send_link_message(peer, &LinkMessage::CopyArchiveQueue { shard });
        }
    }

    fn read_committed_batches(&mut self, shard: ShardId, role: UploaderRole, first_index: Option<u64>) -> LogRead {
        let is_assigned = match role {
            UploaderRole::Leader => self.led_shards.contains_key(&shard),
            UploaderRole::Follower => {
                self.archiving.copy_expiries.contains_key(&shard) && self.storage.list_replicas().contains(&shard)
            }
        };
        if !is_assigned {
            return LogRead::Unassigned;
        }
        let replica = self.storage.get_replica(shard);
        let end_index = replica.applied.index + 1;
        let first_index = first_index.unwrap_or(end_index);
        // An archived index is beyond the log after a rollback of all replicas.
        if first_index <= replica.compacted.index || first_index > end_index {
            return LogRead::Truncated { oldest_index: replica.compacted.index + 1 };
        }
        let mut batches = Vec::new();
        if first_index < end_index {
            let indexes = first_index..self.storage.prefetch_entries(shard, first_index..end_index);
            // Storage repairs an unreadable replica, which ends this leadership.
            let entries = self.storage.read_entries(shard, indexes, MAX_LOG_READ_BYTES).unwrap_or_default();
            batches.extend(entries.into_iter().map(|entry| entry.data));
        }
        LogRead::Batches { first_index, has_more: first_index + (batches.len() as u64) < end_index, batches }
    }

    fn end_cut(&mut self) {
        self.router.links.cut_clock.request_end();
    }

    fn open_base(&mut self, shard: ShardId) -> Result<(SnapshotId, CutStamp), StateError> {
        if !self.led_shards.contains_key(&shard) {
            return Err(StateError(format!("worker {} does not lead shard {shard}", self.id)));
        }
        let stamp = self.read_cut_stamp(shard)?;
        let (snapshot, _) = self.storage.open_snapshot(shard)?;
        self.archiving.base_expiries.insert(snapshot, self.clock.now + BASE_TIMEOUT);
        Ok((snapshot, stamp))
    }

    fn read_base(&mut self, snapshot: SnapshotId) -> Result<Option<Bytes>, StateError> {
        let expiry = self.archiving.base_expiries.get_mut(&snapshot);
        *expiry.ok_or_else(|| StateError(format!("a snapshot has waited for the store for {BASE_TIMEOUT:?}")))? =
            self.clock.now + BASE_TIMEOUT;
        self.storage.read_snapshot_operations(snapshot, BASE_READ_BYTES)
    }

    fn close_base(&mut self, snapshot: SnapshotId) {
        self.archiving.base_expiries.remove(&snapshot);
        self.storage.close_snapshot(snapshot);
    }

    fn report_archive_progress(&mut self, shard: ShardId, progress: ArchiveProgress) {
        self.archiving.uploaded_bytes += progress.uploaded_bytes;
        self.archiving.gap_count += progress.gap_count;
        if let Some(shard) = self.archiving.shards.get_mut(&shard) {
            shard.error_start = progress.error.as_ref().map(|_| shard.error_start.unwrap_or(self.clock.now));
            shard.last_report = progress;
        }
    }
}
