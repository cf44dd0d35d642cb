//! What a worker reports to operators. Status commands, metrics and the console all derive from it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::leadership::LeaderExclusion;
pub use crate::metrics::{Metric, Metrics};
use crate::problem::Alarm;
use crate::versions::VersionRange;
use crate::{AccountId, ShardId, VatId, WorkerId};

/// Counts durations in buckets whose bounds double.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    /// Not cumulative. The last bucket has no upper bound.
    pub bucket_counts: [u64; 16],
    pub sum_us: u64,
}

impl LatencyHistogram {
    /// Returns the inclusive upper bound of a bucket.
    pub const fn get_bucket_bound_us(bucket_index: usize) -> u64 {
        250 << bucket_index
    }

    pub fn record_duration(&mut self, duration: Duration) {
        let (duration_us, last_index) = (duration.as_micros() as u64, self.bucket_counts.len() - 1);
        let bucket_index = (0..last_index).find(|&index| duration_us <= Self::get_bucket_bound_us(index));
        self.bucket_counts[bucket_index.unwrap_or(last_index)] += 1;
        self.sum_us += duration_us;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub worker: WorkerId,
    /// Changes on every start, which also resets the counters.
    pub incarnation: u64,
    /// The release of the node's executable.
    pub version: String,
    /// From the version of its data directory to the newest that its executable supports.
    pub format_versions: VersionRange,
    pub map_version: u64,
    /// The median of the wall clocks of this worker's machine and its peers', or 0 until a peer has answered.
    pub cluster_time_us: u64,
    /// Whether the node was started with a new join token and the one that it replaces.
    pub is_rotating_join_token: bool,
    pub leader_exclusion: Option<LeaderExclusion>,
    /// Includes `log_bytes_total` and `turns_total`, and for the whole process `process_cpu_microseconds_total` and
    /// `process_resident_bytes`.
    pub metrics: Metrics,
    /// The time from the proposal of a batch to its commit, for the shards that this worker has led.
    pub commit_latency: LatencyHistogram,
    pub replicas: Vec<ReplicaStatus>,
    /// The shards that this worker leads.
    pub shards: Vec<ShardStatus>,
    pub alarms: Vec<Alarm>,
    /// What will become a problem unless the operator adds capacity.
    pub warnings: Vec<Alarm>,
    /// The zones of the cluster's members, each with whether it is this node's.
    pub zones: BTreeMap<String, bool>,
    /// Whether [`Self::redact`] has removed what concerns vats and accounts.
    pub is_redacted: bool,
}

impl WorkerStatus {
    /// Leaves the cluster's health, which the metrics show to anyone.
    pub fn redact(&mut self) {
        self.is_redacted = true;
        for shard in &mut self.shards {
            (shard.hottest_vats, shard.recent_load) = Default::default();
            for alarm in shard.alarms.iter_mut().filter(|alarm| alarm.kind.concerns_accounts()) {
                alarm.summary = format!("Shard {} has a problem of the kind {}", shard.shard, alarm.kind);
                alarm.cause = "it is withheld until the control group confirms the administrator token".to_owned();
                alarm.remedy = "repeat the command once shard 0 is available".to_owned();
            }
            shard.alarms.dedup();
        }
    }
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
    /// On a leader, the voters and learners that have been behind for 5 s. They are not a current copy of the shard.
    pub lagging_followers: Vec<WorkerId>,
    /// The peers whose answers a rejoining replica still needs.
    pub awaited_peers: Vec<WorkerId>,
    /// The replicas that have lost their data, if a rejoining replica waits because they may have made a quorum.
    pub empty_replicas: Vec<WorkerId>,
    /// The peers whose logs contradict this replica's, which is stopped while there is one.
    pub forked_peers: Vec<WorkerId>,
    /// Whether the replica knows no leader, or lacks entries that its leader has reported as committed.
    pub is_behind: bool,
}

impl ReplicaStatus {
    /// Returns the voters that have caught up. Only a leader knows this.
    pub fn list_current_voters(&self) -> impl Iterator<Item = &WorkerId> {
        self.voters.iter().filter(|voter| !self.lagging_followers.contains(voter))
    }
}

/// Counters start at zero with each leadership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    /// Includes `turns_total`, `vats`, `resident_vats`, `inbox_messages` and `outbox_messages`.
    pub metrics: Metrics,
    /// The time that the shard's contracts see, in microseconds since the Unix epoch.
    pub time_us: u64,
    /// The last `reset-time` in which the shard has taken part.
    pub time_generation: u32,
    /// The vats with the most turns under this leader.
    pub hottest_vats: Vec<VatActivity>,
    /// Only a worker's status has it.
    pub recent_load: RecentLoad,
    /// The peers whose channels are stopped, because this shard has lost committed state.
    pub stopped_channels: Vec<ShardId>,
    pub alarms: Vec<Alarm>,
    /// Only a worker's status has it, while an archive is running.
    pub archive: Option<ArchiveStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub archive_id: u64,
    /// The archive has every turn that the shard saved before this time.
    pub restorable_time_us: Option<u64>,
    pub is_writing_base: bool,
    pub error: Option<String>,
}

/// The vats and accounts that have done the most work on a shard in the last few seconds, busiest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentLoad {
    /// Each with its owner.
    pub vats: Vec<((VatId, AccountId), Load)>,
    /// A contract's turn counts for its owner, and a ledger's for the account that caused it.
    pub accounts: Vec<(AccountId, Load)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub turns_per_s: u64,
    pub fuel_per_s: u64,
    /// The fuel plus the scheduler's fixed charge per turn, by which loads are ranked.
    pub work_per_s: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VatActivity {
    pub vat: VatId,
    pub account: AccountId,
    pub turn_count: u64,
    pub inbox_message_count: u64,
}
