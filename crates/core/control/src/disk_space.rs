//! Which nodes have room for further replicas, and which replicas have none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::{NodeId, ShardId, Timestamp, WorkerId};
use serde::{Deserialize, Serialize};

/// A replica moves once it has refused snapshots for this long. Before that, its node may free kept or obsolete files.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);
/// After a refusal, a node gets no replica for this long. Its file system may report space that it does not grant.
const REFUSAL_BACKOFF: Duration = Duration::from_secs(60);

/// One worker's part of a [`crate::WorkerReport`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// By how much the node's replicas can grow before its reserve, if that is known.
    pub spare_bytes: Option<u64>,
    /// The shards whose replicas need a snapshot, and have no room for it.
    pub refused_shards: BTreeSet<ShardId>,
}

#[derive(Default)]
pub(crate) struct DiskObservations {
    workers: BTreeMap<WorkerId, DiskObservation>,
}

#[derive(Default)]
struct DiskObservation {
    spare_bytes: Option<u64>,
    /// Since when each shard has been refused.
    refusal_times: BTreeMap<ShardId, Timestamp>,
    backoff_end: Timestamp,
}

impl DiskObservations {
    pub fn handle_report(&mut self, worker: WorkerId, report: &DiskReport, now: Timestamp) {
        let observation = self.workers.entry(worker).or_default();
        observation.spare_bytes = report.spare_bytes;
        observation.refusal_times.retain(|shard, _| report.refused_shards.contains(shard));
        for &shard in &report.refused_shards {
            observation.refusal_times.entry(shard).or_insert(now);
            observation.backoff_end = now + REFUSAL_BACKOFF;
        }
    }

    pub fn is_refusing(&self, worker: WorkerId, shard: ShardId, now: Timestamp) -> bool {
        let refusal_time = self.workers.get(&worker).and_then(|observation| observation.refusal_times.get(&shard));
        refusal_time.is_some_and(|&time| time + REFUSAL_TIMEOUT <= now)
    }

    pub fn measure_spare_space(&self, now: Timestamp) -> SpareSpace {
        let mut spare_bytes = BTreeMap::new();
        for (worker, observation) in &self.workers {
            let reported_bytes = if now < observation.backoff_end { Some(0) } else { observation.spare_bytes };
            let node_bytes = spare_bytes.entry(worker.node()).or_insert(u64::MAX);
            *node_bytes = reported_bytes.unwrap_or(u64::MAX).min(*node_bytes);
        }
        SpareSpace(spare_bytes)
    }
}

/// The bytes that each node has left, for one round of decisions. The workers of a node share its disk.
pub(crate) struct SpareSpace(BTreeMap<NodeId, u64>);

impl SpareSpace {
    pub fn has_room(&self, node: NodeId, size_bytes: u64) -> bool {
        self.0.get(&node).is_none_or(|&spare_bytes| size_bytes < spare_bytes)
    }

    pub fn reserve_bytes(&mut self, node: NodeId, size_bytes: u64) {
        self.0.entry(node).and_modify(|spare_bytes| *spare_bytes = spare_bytes.saturating_sub(size_bytes));
    }
}
