//! Requests about the cluster itself. Unlike calls, they need no session, so some work while shards are unavailable.

use serde::{Deserialize, Serialize};

use crate::cluster::{ClusterMap, ClusterSettings, NodeDescriptor};
use crate::status::WorkerStatus;
use crate::{NodeId, WorkerId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorRequest {
    /// Is answered by the connected worker.
    GetClusterMap,
    /// Is answered by `worker`, if it is reachable.
    GetWorkerStatus { worker: WorkerId },
    /// Makes `worker` fence `node` for good and stop waiting for it. It needs no control group.
    DeclareLost { worker: WorkerId, node: NodeId },
    /// Is answered by the control group.
    Control(ControlRequest),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    Join(NodeDescriptor),
    /// Moves the node's replicas to other nodes.
    Drain(NodeId),
    /// Cancels a drain.
    Activate(NodeId),
    /// Fences a node that holds no replicas.
    Remove(NodeId),
    /// Adds shards until there are `shard_count`.
    GrowShards {
        shard_count: u32,
    },
    /// Places the control group and the first shards, unless they exist. Is refused until the initial nodes have
    /// joined. Only an operator sends it, so a founder whose disk was rolled back cannot repeat the formation.
    Form,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperatorResponse {
    Done,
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OperatorError {
    #[error("the token does not permit this request")]
    Unauthorized,
    #[error("{0}")]
    Refused(String),
}

pub type OperatorResult = Result<Box<OperatorResponse>, OperatorError>;
