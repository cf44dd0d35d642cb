//! Requests about the cluster itself. Unlike calls, they need no session, so some work while shards are unavailable.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::archive::ArchiveSettings;
use crate::backup::{BackupRequest, BackupResponse};
use crate::cluster::{AdminToken, ClusterMap, ClusterSettings, NodeDescriptor};
use crate::events::{EventKey, EventPage};
use crate::settlement_feed::{FeedPage, FeedQuery};
use crate::status::WorkerStatus;
use crate::usage::{UsageAnswer, UsageQuery};
use crate::versions::{ClusterVersions, VersionRange};
use crate::{NodeId, ShardId, VatId, WorkerId};

/// A worker obeys an administrator token for this long after it has asked the control group, which confirmed the token.
pub const ADMIN_TOKEN_LEASE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// Is answered by the connected worker.
    GetClusterMap,
    /// Is answered by `worker`, if it is reachable.
    GetWorkerStatus { worker: WorkerId },
    /// Makes `worker` fence all of `nodes` for good, or none. It is sent with the join token, because a worker
    /// that cannot reach the control group does not know whether the administrator token was replaced.
    DeclareLost { worker: WorkerId, nodes: Vec<NodeId> },
    /// Makes `worker`, if its process is still `incarnation`, trust its disk and finish its rejoins without `absent_nodes`.
    /// It is sent with the join token, like `DeclareLost`.
    VouchForDisk { worker: WorkerId, incarnation: u64, absent_nodes: Vec<NodeId> },
    /// Makes `worker`, if it leads `shard`, move that shard's time back to the cluster's.
    ResetTime { worker: WorkerId, shard: ShardId, generation: u32 },
    /// Is answered by `worker`, for its replica of `shard`.
    Backup { worker: WorkerId, shard: ShardId, request: BackupRequest },
    /// Is answered by the control group.
    Control(ControlRequest),
    /// Is answered by `worker`, if it leads `shard`, with the payouts that the shard's ledgers could not apply.
    Payouts { worker: WorkerId, shard: ShardId, request: PayoutRequest },
    /// Is sent with the join token, by a process that a seed with the map `map_version` has recognized as `node`. The
    /// connected worker refuses it if it knows that `node` is fenced, or has left `address`.
    ConfirmJoin { node: NodeId, address: String, map_version: u64 },
    /// Is passed to the presumed leader of `shard`, and is refused if that does not lead it. With `is_retry`, the connected
    /// worker also asks the replicas for their leader.
    QueryShard { shard: ShardId, query: ShardQuery, is_retry: bool },
    /// Is sent with the join token before a join, and is refused if a node with these versions cannot be a member.
    CheckVersions(VersionRange),
    /// Like `ResetTime`, from format version 5 on. The references that have expired by `highest_time_us` stay expired.
    ResetTimeFrom { worker: WorkerId, shard: ShardId, generation: u32, highest_time_us: u64 },
}

/// A read of a shard's records whose answer is not written to its log. The answer reflects every change that was confirmed before the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardQuery {
    Settlements(FeedQuery),
    Usage(UsageQuery),
    Events { start: EventKey },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardAnswer {
    Settlements(FeedPage),
    Usage(UsageAnswer),
    Events(EventPage),
}

impl OperatorRequest {
    /// Returns the worker that must answer, if the request names one.
    pub fn target_worker(&self) -> Option<WorkerId> {
        match *self {
            Self::GetWorkerStatus { worker } | Self::DeclareLost { worker, .. } | Self::Payouts { worker, .. } => {
                Some(worker)
            }
            Self::ResetTime { worker, .. }
            | Self::ResetTimeFrom { worker, .. }
            | Self::VouchForDisk { worker, .. }
            | Self::Backup { worker, .. } => Some(worker),
            Self::GetClusterMap
            | Self::CheckVersions(_)
            | Self::Control(_)
            | Self::ConfirmJoin { .. }
            | Self::QueryShard { .. } => None,
        }
    }
}

/// The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayoutRequest {
    /// From now on, a payout from one of these shards that a ledger cannot apply is discarded.
    pub accepted_peers: Vec<ShardId>,
    /// The operator has seen this many of the shard's discarded payouts.
    pub acknowledged_count: u64,
    /// The index of the first discarded payout to report.
    pub first_index: u64,
    /// Ends [`PayoutReport::is_reset_due`].
    pub has_reset_partitions: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayoutReport {
    pub blocked: Vec<OrphanedPayout>,
    /// One page. It is empty after the last one.
    pub discarded: Vec<OrphanedPayout>,
    /// Whether the request and all discarded payouts have committed. The client repeats the request until then.
    pub is_committed: bool,
    /// Whether a salvage has found the shard damaged, and `kenvat cluster reconcile` has not completed since.
    pub is_reset_due: bool,
}

/// A payout or refund for which its ledger has no hold. It is stored in this encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrphanedPayout {
    pub ledger: VatId,
    pub sender: VatId,
    pub method: String,
    /// The purse and the offer key of each hold that the message names.
    pub holds: Vec<(u64, u64)>,
    pub time_us: u64,
    /// The ledger's panic message.
    pub cause: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    Join(NodeDescriptor),
    /// Starts to move the node's replicas to other nodes, or cancels that.
    SetDraining {
        node: NodeId,
        is_draining: bool,
        /// The version of the sender's map. The request is refused if another for `node` was decided after it, so a delayed
        /// duplicate cannot undo a later request.
        map_version: u64,
    },
    /// `map_version` is as in [`Self::SetDraining`].
    SetCordoned {
        nodes: Vec<NodeId>,
        is_cordoned: bool,
        map_version: u64,
    },
    /// Starts or prolongs the maintenance of `nodes`, or without a `duration` ends it.
    SetMaintenance {
        nodes: Vec<NodeId>,
        duration: Option<Duration>,
        map_version: u64,
    },
    /// With no `zones`, the nodes of all zones lead.
    SetLeaderZones {
        zones: Vec<String>,
        map_version: u64,
    },
    /// Fences a node that holds no replicas.
    Remove(NodeId),
    /// Adds shards until there are `shard_count`.
    GrowShards {
        shard_count: u32,
    },
    /// Places the control group and the first shards, unless they exist. Is refused until the initial nodes have
    /// joined. Only an operator sends it, so a founder whose disk was rolled back cannot repeat the formation.
    Form,
    /// Is refused unless the token's generation is the next one, so a delayed duplicate cannot undo a later rotation.
    RotateAdminToken(AdminToken),
    /// Changes nothing, and is refused unless the current map has these values.
    ConfirmMap {
        shard_count: u32,
        token_generation: u64,
    },
    /// Is sent with the join token, by a node that has started with its data directory at another address, on another
    /// machine or in another zone. The fields are as in [`NodeDescriptor`].
    ChangeAddress {
        node: NodeId,
        address: String,
        machine: String,
        zone: String,
    },
    /// Like [`OperatorRequest::GetClusterMap`], but the map has every change that was confirmed before the request.
    GetCurrentMap,
    /// Returns the events that the control group has stored.
    ReadEvents {
        start: EventKey,
    },
    /// Starts, changes or stops the archive.
    SetArchive(ArchiveSettings),
    /// One of the two steps of `kenvat cluster finalize-upgrade`, which checks the nodes before each.
    RaiseFormatVersions(ClusterVersions),
    /// Replaces [`Self::ChangeAddress`] from format version 5. It is refused if a request for `node` was decided after the sender's
    /// `map_version`, so that a delayed request of an earlier process does not move the node back.
    ChangeAddressAfter {
        node: NodeId,
        address: String,
        machine: String,
        zone: String,
        map_version: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperatorResponse {
    Done,
    /// The change has not committed yet. The client repeats its request.
    Pending,
    /// The founder has recorded a join, but ids are final only in a formed cluster. The node repeats its request.
    AwaitingFormation,
    Joined {
        node: NodeId,
        settings: ClusterSettings,
        map: ClusterMap,
    },
    /// `leaders` is indexed by shard id, and holds the leaders that the worker has heard of.
    ClusterMap {
        settings: ClusterSettings,
        map: ClusterMap,
        leaders: Vec<Option<WorkerId>>,
    },
    WorkerStatus(WorkerStatus),
    Backup(BackupResponse),
    Payouts(PayoutReport),
    Events(EventPage),
    /// `shard_count` is that of the leader's cluster map.
    Shard {
        answer: ShardAnswer,
        shard_count: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OperatorError {
    #[error("the token does not permit this request: it is wrong, or is not the one that the request needs")]
    Unauthorized,
    #[error("{0}")]
    Refused(String),
}

pub type OperatorResult = Result<Box<OperatorResponse>, OperatorError>;
