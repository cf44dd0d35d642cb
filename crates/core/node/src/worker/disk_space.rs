//! Tells each kernel how much space the fullest disk among its shard's replicas has to spare, and which accounts have taken their
//! part of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_kernel::{DiskUse, MIN_SHARD_RESERVE_BYTES, StorageAllowance};
use kenvat_protocol::cluster::NodeRecord;
use kenvat_protocol::{ShardId, Timestamp, WorkerId};

use super::Worker;
use crate::frame::{DiskLimits, LinkMessage};

/// A worker repeats its report at every tick while its disk limits any account.
const REPORT_LEASE: Duration = Duration::from_secs(3);
/// A grant outlasts a failover, and is repeated when it changes or after [`GRANT_RENEWAL_INTERVAL`].
const GRANT_LEASE: Duration = Duration::from_secs(30);
const GRANT_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// An alarm makes the cluster degraded, so with at least this much to spare, only an account that cannot grow raises one.
pub(super) const ALARM_SPARE_BYTES: u64 = 1 << 30;
/// The reserve for the log and for the writes that no quota refuses. It is larger with many shards, and at most an eighth
/// of the disk.
const RESERVE_BYTES: u64 = 8 << 30;
/// A disk is nearly full when it has less to spare than twice its reserve.
const NEARLY_FULL_FACTOR: u64 = 2;
/// No quota limits the logs, so those of a node share this part of its disk, or the reserve once that disk is nearly full.
const LOG_SPACE_DIVISOR: u64 = 8;
/// With a shorter log, a follower would need a snapshot after a small delay.
const MIN_LOG_SHARE_BYTES: u64 = 128 << 20;

struct Report<T> {
    value: T,
    time: Timestamp,
}

#[derive(Default)]
pub(super) struct DiskReports {
    /// The workers whose disks limit some account, which can include this one.
    limits: BTreeMap<WorkerId, Report<DiskLimits>>,
    /// By the shards with a replica on this node.
    disk_uses: BTreeMap<ShardId, Report<DiskUse>>,
    /// By how much the state on this worker's disk can still grow, if that is known.
    pub own_spare_bytes: Option<u64>,
    /// The sum of the reservations that this worker's disk cannot hold.
    pub excess_reservation_bytes: u64,
    /// `None` until the size of the disk is known.
    shard_reserve_bytes: Option<u64>,
    /// The least size of the node's stored and granted data since the disk has had nothing to spare.
    min_own_bytes: Option<u64>,
}

impl DiskReports {
    pub fn find_limits(&self, worker: WorkerId) -> Option<&DiskLimits> {
        self.limits.get(&worker).map(|report| &report.value)
    }

    /// Returns the spare space of the disk of `worker`, if that is nearly full.
    pub fn get_spare_bytes(&self, worker: WorkerId) -> Option<u64> {
        let limits = self.find_limits(worker)?;
        limits.is_nearly_full.then_some(limits.spare_bytes)
    }
}

impl Worker {
    pub(super) fn check_disk_space(&mut self) {
        self.disk_reports.limits.retain(|_, report| self.clock.now < report.time + REPORT_LEASE);
        self.disk_reports.disk_uses.retain(|_, report| self.clock.now < report.time + GRANT_LEASE);
        self.report_disk_uses();
        let mut limits = self.measure_limits().unwrap_or(DiskLimits { spare_bytes: u64::MAX, ..DiskLimits::default() });
        if let Some(indexable_bytes) = self.storage.get_indexable_bytes() {
            (limits.spare_bytes, limits.is_nearly_full) = (limits.spare_bytes.min(indexable_bytes), true);
        }
        self.storage.set_disk_nearly_full(limits.is_nearly_full);
        if limits.is_nearly_full || !limits.exhausted_accounts.is_empty() {
            // Followers are told too, so that a new leader starts with the lowered quotas.
            let placements = self.cluster_map().placements.iter().filter(|shard| shard.replicas.contains(&self.id));
            let replicas = placements.flat_map(|shard| &shard.replicas).copied().collect();
            self.send_to_other_workers(replicas, &LinkMessage::DiskLimits(limits.clone()));
            self.record_disk_limits(self.id, limits);
        }
        self.apply_disk_reports();
    }

    /// Returns `None` if the disk's space is unknown.
    fn measure_limits(&mut self) -> Option<DiskLimits> {
        let (space, shard_count) = (self.storage.read_space()?, u64::from(self.cluster_map().shard_count().max(1)));
        let reserve_bytes = RESERVE_BYTES.max(shard_count * MIN_SHARD_RESERVE_BYTES).min(space.total_bytes / 8);
        self.disk_reports.shard_reserve_bytes = Some(reserve_bytes / shard_count);
        let disk_uses = self.disk_reports.disk_uses.values().map(|report| &report.value);
        let small_grant_bytes = disk_uses.clone().map(DiskUse::get_small_grant_bytes).fold(0, u64::saturating_add);
        let reserved_space =
            DiskUse::fit_reservations(disk_uses.clone(), space.available_bytes.saturating_sub(small_grant_bytes));
        self.disk_reports.excess_reservation_bytes = reserved_space.excess_bytes;
        let required_bytes =
            reserve_bytes.saturating_add(small_grant_bytes).saturating_add(reserved_space.set_aside_bytes);
        let borrowed_bytes: u64 =
            disk_uses.clone().map(|disk_use| disk_use.borrowed_grant_bytes.min(disk_use.granted_bytes)).sum();
        let spare_bytes = space.available_bytes.saturating_sub(required_bytes).saturating_sub(borrowed_bytes);
        let exhausted_accounts = DiskUse::list_exhausted_accounts(disk_uses, spare_bytes);
        self.disk_reports.own_spare_bytes = Some(spare_bytes);
        let missing_bytes = required_bytes.saturating_sub(space.available_bytes);
        let used_bytes = self.measure_used_reserve(missing_bytes, small_grant_bytes);
        let is_nearly_full = spare_bytes < NEARLY_FULL_FACTOR * reserve_bytes;
        let log_bytes = if is_nearly_full { reserve_bytes } else { space.total_bytes / LOG_SPACE_DIVISOR };
        self.storage.limit_log_size((log_bytes / self.count_node_workers()).max(MIN_LOG_SHARE_BYTES));
        Some(DiskLimits {
            spare_bytes,
            is_nearly_full,
            used_reserve_percent: (100 * used_bytes.min(reserve_bytes) / reserve_bytes.max(1)) as u8,
            exhausted_accounts,
        })
    }

    fn count_node_workers(&self) -> u64 {
        self.cluster_map().get_node(self.id.node()).map_or(1, |node| node.workers().count().max(1) as u64)
    }

    /// Returns how much of the `missing_bytes` of the reserve the node's own growth has taken. A disk that another program fills
    /// thus does not stop the shards whose other replicas have room.
    fn measure_used_reserve(&mut self, missing_bytes: u64, granted_bytes: u64) -> u64 {
        if missing_bytes == 0 {
            self.disk_reports.min_own_bytes = None;
            return 0;
        }
        let (map, worker_count) = (self.cluster_map(), self.count_node_workers());
        let stored_bytes: u64 =
            (0..=map.shard_count()).map(|shard| self.storage.get_replica_bytes(ShardId(shard))).sum();
        let own_bytes = granted_bytes.saturating_add(stored_bytes * worker_count);
        let min_own_bytes = self.disk_reports.min_own_bytes.unwrap_or(own_bytes).min(own_bytes);
        self.disk_reports.min_own_bytes = Some(min_own_bytes);
        missing_bytes.min(own_bytes - min_own_bytes)
    }

    fn report_disk_uses(&mut self) {
        let disk_uses = self.led_shards.iter().map(|(&shard, led_shard)| (shard, led_shard.disk_use.clone()));
        let is_due = |(shard, disk_use): &(ShardId, DiskUse)| match self.disk_reports.disk_uses.get(shard) {
            Some(report) => report.value != *disk_use || report.time + GRANT_RENEWAL_INTERVAL <= self.clock.now,
            None => *disk_use != DiskUse::default(),
        };
        for (shard, disk_use) in Vec::from_iter(disk_uses.filter(is_due)) {
            self.record_disk_use(self.id, shard, disk_use.clone());
            let replicas =
                self.cluster_map().get_placement(shard).into_iter().flat_map(|shard| shard.members()).collect();
            self.send_to_other_workers(replicas, &LinkMessage::DiskUse { shard, disk_use });
        }
    }

    pub(super) fn record_disk_use(&mut self, from: WorkerId, shard: ShardId, disk_use: DiskUse) {
        if from == self.id || from.node() != self.id.node() {
            let workers =
                self.cluster_map().get_node(self.id.node()).into_iter().flat_map(NodeRecord::workers).collect();
            self.send_to_other_workers(workers, &LinkMessage::DiskUse { shard, disk_use: disk_use.clone() });
        }
        if disk_use == DiskUse::default() {
            self.disk_reports.disk_uses.remove(&shard);
        } else {
            self.disk_reports.disk_uses.insert(shard, Report { value: disk_use, time: self.clock.now });
        }
    }

    fn send_to_other_workers(&mut self, workers: BTreeSet<WorkerId>, message: &LinkMessage) {
        for peer in workers.into_iter().filter(|&worker| worker != self.id) {
            self.router.links.send_link_message(peer, message);
        }
    }

    pub(super) fn record_disk_limits(&mut self, worker: WorkerId, limits: DiskLimits) {
        self.disk_reports.limits.insert(worker, Report { value: limits, time: self.clock.now });
    }

    pub(super) fn apply_disk_reports(&mut self) {
        let (map, reports) = (self.router.map(), &self.disk_reports);
        let shard_reserve_bytes = reports.shard_reserve_bytes.unwrap_or(MIN_SHARD_RESERVE_BYTES);
        for (&shard, led_shard) in &mut self.led_shards {
            let replicas = map.get_placement(shard).map_or(&[][..], |placement| &placement.replicas);
            let limits = replicas.iter().filter_map(|&replica| reports.find_limits(replica));
            let disk_shard_count =
                (u64::from(map.shard_count()) * replicas.len() as u64).div_ceil(map.nodes.len().max(1) as u64);
            let pool_bytes = limits.clone().map(|limits| limits.spare_bytes).chain(reports.own_spare_bytes).min();
            led_shard.storage_allowance = StorageAllowance {
                spare_bytes: replicas.iter().filter_map(|&replica| reports.get_spare_bytes(replica)).min(),
                shard_reserve_bytes,
                shard_pool_bytes: pool_bytes.map(|bytes| bytes / disk_shard_count.max(1)),
                used_reserve_percent: limits.clone().map(|limits| limits.used_reserve_percent).max().unwrap_or(0),
            };
            led_shard.exhausted_accounts = limits.flat_map(|limits| &limits.exhausted_accounts).copied().collect();
        }
    }
}
