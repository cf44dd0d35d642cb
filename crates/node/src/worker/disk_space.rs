//! Tells each kernel how much space the fullest disk among its shard's replicas has to spare.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::{Timestamp, WorkerId};

use super::Worker;
use crate::frame::LinkMessage;

/// A worker repeats its report at every tick while its disk is nearly full.
const REPORT_LEASE: Duration = Duration::from_secs(3);
/// An alarm makes the cluster degraded, so with at least this much to spare, only an account that cannot grow raises one.
pub(super) const ALARM_SPARE_BYTES: u64 = 1 << 30;

pub(super) struct DiskReport {
    pub spare_bytes: u64,
    expiry: Timestamp,
}

/// The workers whose disks are nearly full, which can include this one.
pub(super) type DiskReports = BTreeMap<WorkerId, DiskReport>;

impl Worker {
    pub(super) fn check_disk_space(&mut self) {
        self.disk_reports.retain(|_, report| self.clock.now < report.expiry);
        if let Some(spare_bytes) = self.storage.read_spare_bytes() {
            self.record_disk_report(self.id, spare_bytes);
            // Followers are told too, so that a new leader starts with the lowered quotas.
            let placements = self.cluster_map().placements.iter().filter(|shard| shard.replicas.contains(&self.id));
            let replicas = BTreeSet::from_iter(placements.flat_map(|shard| &shard.replicas).copied());
            for peer in replicas.into_iter().filter(|&replica| replica != self.id) {
                self.router.links.send_link_message(peer, &LinkMessage::DiskNearlyFull { spare_bytes });
            }
        }
        self.apply_disk_reports();
    }

    pub(super) fn record_disk_report(&mut self, worker: WorkerId, spare_bytes: u64) {
        self.disk_reports.insert(worker, DiskReport { spare_bytes, expiry: self.clock.now + REPORT_LEASE });
    }

    pub(super) fn apply_disk_reports(&mut self) {
        for (&shard, led_shard) in &mut self.led_shards {
            let replicas = self.router.map().get_placement(shard).into_iter().flat_map(|placement| &placement.replicas);
            let reports = replicas.filter_map(|replica| self.disk_reports.get(replica));
            led_shard.kernel.set_spare_disk_bytes(reports.map(|report| report.spare_bytes).min());
        }
    }
}
