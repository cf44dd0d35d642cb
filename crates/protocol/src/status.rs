//! What a worker reports to operators. Status commands, metrics and the console all derive from it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AccountId, ShardId, VatId, WorkerId};

/// Measurements by Prometheus name, without a prefix. A name that ends in `_total` is a counter, any other a gauge.
pub type Metrics = BTreeMap<String, u64>;

/// Adds `value` to the metric `name`.
pub fn add_metric(metrics: &mut Metrics, name: &str, value: u64) {
    *metrics.entry(name.to_owned()).or_default() += value;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub worker: WorkerId,
    /// Changes on every start, which also resets the counters.
    pub incarnation: u64,
    pub map_version: u64,
    /// Includes `log_bytes_total` and `turns_total`, and for the whole process `process_cpu_microseconds_total` and
    /// `process_resident_bytes`.
    pub metrics: Metrics,
    pub replicas: Vec<ReplicaStatus>,
    /// The shards that this worker leads.
    pub shards: Vec<ShardStatus>,
    pub alarms: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    Rejoining,
    Learner,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub role: ReplicaRole,
    pub term: u64,
    pub leader: Option<WorkerId>,
    pub last_index: u64,
    pub applied_index: u64,
    pub voters: Vec<WorkerId>,
    pub learners: Vec<WorkerId>,
    /// The peers whose answers a rejoining replica still needs.
    pub awaited_peers: Vec<WorkerId>,
}

/// Counters start at zero with each leadership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    /// Includes `turns_total`, `vats`, `resident_vats`, `inbox_messages` and `outbox_messages`.
    pub metrics: Metrics,
    pub hottest_vats: Vec<VatActivity>,
    pub alarms: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VatActivity {
    pub vat: VatId,
    pub account: AccountId,
    pub turn_count: u64,
    pub inbox_message_count: u64,
}
