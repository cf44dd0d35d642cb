//! Tells each kernel how much space the fullest disk among its shard's replicas has to spare.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_kernel::{MIN_SHARD_RESERVE_BYTES, StorageAllowance};
use kenvat_protocol::cluster::NodeRecord;
use kenvat_protocol::{ShardId, Timestamp, WorkerId};

use super::Worker;
use crate::frame::LinkMessage;

/// A worker repeats its report at every tick while its disk is nearly full.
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

struct Report {
    size_bytes: u64,
    time: Timestamp,
}

#[derive(Default)]
pub(super) struct DiskReports {
    /// The workers whose disks are nearly full, which can include this one.
    spare_space: BTreeMap<WorkerId, Report>,
    /// What the shards with a replica on this node can still store without passing a quota.
    granted_space: BTreeMap<ShardId, Report>,
    /// By how much the state on this worker's disk can still grow, if that is known.
    pub own_spare_bytes: Option<u64>,
    /// `None` until the size of the disk is known.
    shard_reserve_bytes: Option<u64>,
}

impl DiskReports {
    pub fn get_spare_bytes(&self, worker: WorkerId) -> Option<u64> {
        self.spare_space.get(&worker).map(|report| report.size_bytes)
    }
}

impl Worker {
    pub(super) fn check_disk_space(&mut self) {
        self.disk_reports.spare_space.retain(|_, report| self.clock.now < report.time + REPORT_LEASE);
        self.disk_reports.granted_space.retain(|_, report| self.clock.now < report.time + GRANT_LEASE);
        self.report_grants();
        let spare_bytes = self.measure_spare_bytes().into_iter().chain(self.storage.get_indexable_bytes()).min();
        self.storage.set_disk_nearly_full(spare_bytes.is_some());
        if let Some(spare_bytes) = spare_bytes {
            self.record_disk_report(self.id, spare_bytes);
            // Followers are told too, so that a new leader starts with the lowered quotas.
            let placements = self.cluster_map().placements.iter().filter(|shard| shard.replicas.contains(&self.id));
            let replicas = placements.flat_map(|shard| &shard.replicas).copied().collect();
            self.send_to_other_workers(replicas, &LinkMessage::DiskNearlyFull { spare_bytes });
        }
        self.apply_disk_reports();
    }

    /// Returns by how much the state can still grow, or `None` unless the disk is known to be nearly full.
    fn measure_spare_bytes(&mut self) -> Option<u64> {
        let (space, shard_count) = (self.storage.read_space()?, u64::from(self.cluster_map().shard_count().max(1)));
        let reserve_bytes = RESERVE_BYTES.max(shard_count * MIN_SHARD_RESERVE_BYTES).min(space.total_bytes / 8);
        self.disk_reports.shard_reserve_bytes = Some(reserve_bytes / shard_count);
        let granted_bytes: u64 = self.disk_reports.granted_space.values().map(|report| report.size_bytes).sum();
        let spare_bytes = space.available_bytes.saturating_sub(reserve_bytes + granted_bytes);
        self.disk_reports.own_spare_bytes = Some(spare_bytes);
        (spare_bytes < NEARLY_FULL_FACTOR * reserve_bytes).then_some(spare_bytes)
    }

    fn report_grants(&mut self) {
        let grants = self.led_shards.iter().map(|(&shard, led_shard)| (shard, led_shard.granted_bytes));
        let is_due = |&(shard, granted_bytes): &(ShardId, u64)| match self.disk_reports.granted_space.get(&shard) {
            Some(report) => {
                report.size_bytes != granted_bytes || report.time + GRANT_RENEWAL_INTERVAL <= self.clock.now
            }
            None => granted_bytes > 0,
        };
        for (shard, granted_bytes) in Vec::from_iter(grants.filter(is_due)) {
            self.record_grant(self.id, shard, granted_bytes);
            let replicas =
                self.cluster_map().get_placement(shard).into_iter().flat_map(|shard| shard.members()).collect();
            self.send_to_other_workers(replicas, &LinkMessage::GrantedDiskSpace { shard, granted_bytes });
        }
    }

    pub(super) fn record_grant(&mut self, from: WorkerId, shard: ShardId, granted_bytes: u64) {
        let (reports, time) = (&mut self.disk_reports.granted_space, self.clock.now);
        if granted_bytes == 0 {
            reports.remove(&shard);
        } else {
            reports.insert(shard, Report { size_bytes: granted_bytes, time });
        }
        if from == self.id || from.node() != self.id.node() {
            let workers =
                self.cluster_map().get_node(self.id.node()).into_iter().flat_map(NodeRecord::workers).collect();
            self.send_to_other_workers(workers, &LinkMessage::GrantedDiskSpace { shard, granted_bytes });
        }
    }

    fn send_to_other_workers(&mut self, workers: BTreeSet<WorkerId>, message: &LinkMessage) {
        for peer in workers.into_iter().filter(|&worker| worker != self.id) {
            self.router.links.send_link_message(peer, message);
        }
    }

    pub(super) fn record_disk_report(&mut self, worker: WorkerId, spare_bytes: u64) {
        self.disk_reports.spare_space.insert(worker, Report { size_bytes: spare_bytes, time: self.clock.now });
    }

    pub(super) fn apply_disk_reports(&mut self) {
        let shard_reserve_bytes = self.disk_reports.shard_reserve_bytes.unwrap_or(MIN_SHARD_RESERVE_BYTES);
        for (&shard, led_shard) in &mut self.led_shards {
            let replicas = self.router.map().get_placement(shard).into_iter().flat_map(|placement| &placement.replicas);
            let spare_bytes = replicas.filter_map(|&replica| self.disk_reports.get_spare_bytes(replica)).min();
            led_shard.storage_allowance = StorageAllowance { spare_bytes, shard_reserve_bytes };
        }
    }
}
