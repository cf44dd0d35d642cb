//! Warns of a disk or a memory that is becoming too small, before quotas fall or turns queue up.

use kenvat_protocol::problem::{Alarm, ProblemKind, format_ids};
use kenvat_protocol::status::{Metric, WorkerStatus};

use super::Worker;

/// A disk is filling when less than this share of it is available.
const MIN_AVAILABLE_DISK_PERCENT: u64 = 20;
/// Or less than this, up to half of the disk. Quotas begin to fall at three quarters of that.
const MIN_AVAILABLE_DISK_BYTES: u64 = 32 << 30;
/// At twice this share, the reloads decide the 99th percentile of the latency.
const MAX_RELOADS_PER_MILLE: u64 = 5;

impl Worker {
    pub(super) fn add_capacity_status(&self, status: &mut WorkerStatus) {
        let node = self.id.node();
        if let Some(space) = self.storage.read_space() {
            status.metrics.add(Metric::DiskAvailableBytes, space.available_bytes);
            status.metrics.add(Metric::DiskSizeBytes, space.total_bytes);
            if space.available_bytes < get_min_available_bytes(space.total_bytes) {
                let [available_gib, total_gib] =
                    [space.available_bytes, space.total_bytes].map(|bytes| bytes as f64 / f64::from(1 << 30));
                status.warnings.push(Alarm::new(
                    ProblemKind::DiskFilling,
                    format!("The disk of node {node} is filling up"),
                    format!(
                        "{available_gib:.1} of {total_gib:.1} GiB are available; on a nearly full disk, quotas fall"
                    ),
                    "add space or machines, or delete data",
                ));
            }
        }
        let (mut reloading_shards, mut max_per_mille) = (Vec::new(), 0);
        for shard in &status.shards {
            let per_mille = shard.metrics.get_value(Metric::VatReloadsPerMille);
            reloading_shards.extend((per_mille >= MAX_RELOADS_PER_MILLE).then_some(shard.shard));
            max_per_mille = max_per_mille.max(per_mille);
        }
        if !reloading_shards.is_empty() {
            status.warnings.push(Alarm::new(
                ProblemKind::WorkingSetExceedsMemory,
                format!("The vats in use on node {node} exceed its memory"),
                format!(
                    "up to {:.1}% of the turns of shards {} load a vat that was evicted",
                    max_per_mille as f64 / 10.0,
                    format_ids(reloading_shards)
                ),
                "raise vat_memory_mib, or add machines",
            ));
        }
    }
}

fn get_min_available_bytes(total_bytes: u64) -> u64 {
    (total_bytes / 100 * MIN_AVAILABLE_DISK_PERCENT).max(MIN_AVAILABLE_DISK_BYTES.min(total_bytes / 2))
}
