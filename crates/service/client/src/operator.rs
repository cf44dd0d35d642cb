//! Requests about the cluster itself. They need no session, so they work while shards are unavailable.

use std::time::Duration;

use futures_util::future::join_all;
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings, NodeRecord};
use kenvat_protocol::operator::{
    ControlRequest, OperatorError, OperatorRequest, OperatorResponse, ShardAnswer, ShardQuery,
};
use kenvat_protocol::status::WorkerStatus;
use kenvat_protocol::{NodeId, ShardId, Token, WorkerId};
use tokio::time::Instant;

use crate::{Client, ClientError};

/// A worker that is silent for this long counts as unreachable.
const WORKER_TIMEOUT: Duration = Duration::from_secs(3);
const SHARD_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// A client with the administrator token.
#[derive(Clone)]
pub struct Operator {
    pub client: Client,
    pub token: Token,
}

impl Operator {
    pub async fn send_request(&self, request: OperatorRequest) -> Result<OperatorResponse, ClientError> {
        self.client.send_operator_request(self.token.secret, request).await
    }

    /// Sends all `requests` at once. An entry is `None` if its worker gave no successful answer in time.
    pub async fn query_workers(
        &self,
        requests: impl Iterator<Item = OperatorRequest>,
    ) -> Vec<Option<OperatorResponse>> {
        self.send_to_workers(requests).await.into_iter().map(|answer| answer?.ok()).collect()
    }

    /// Like [`Self::query_workers`], but keeps the errors. An entry is `None` if its worker gave no answer in time.
    pub async fn send_to_workers(
        &self,
        requests: impl Iterator<Item = OperatorRequest>,
    ) -> Vec<Option<Result<OperatorResponse, ClientError>>> {
        let answers =
            join_all(requests.map(|request| tokio::time::timeout(WORKER_TIMEOUT, self.send_request(request))));
        answers.await.into_iter().map(Result::ok).collect()
    }

    /// Asks the leader of `shard` until `timeout`, and for as long as its answer may be crossing a slow link. Returns that answer,
    /// and the number of shards that the leader knows of.
    pub async fn query_shard(
        &self,
        shard: ShardId,
        query: ShardQuery,
        timeout: Duration,
    ) -> Result<(ShardAnswer, u32), ClientError> {
        self.query_shard_with_retry_delay(shard, query, timeout, get_retry_delay(timeout)).await
    }

    /// A request that is lost with a failed leader is repeated unchanged, and so would start no search for its successor. After
    /// `retry_delay`, one that does replaces it.
    pub(crate) async fn query_shard_with_retry_delay(
        &self,
        shard: ShardId,
        query: ShardQuery,
        timeout: Duration,
        retry_delay: Duration,
    ) -> Result<(ShardAnswer, u32), ClientError> {
        let (start_time, mut cause) = (Instant::now(), None);
        loop {
            let is_retry = cause.is_some();
            let remaining_time = timeout.saturating_sub(start_time.elapsed()).max(SHARD_RETRY_INTERVAL);
            let request = OperatorRequest::QueryShard { shard, query: query.clone(), is_retry };
            let attempt_timeout = if is_retry { remaining_time } else { retry_delay };
            let reason =
                match self.client.send_operator_request_with_timeout(self.token.secret, request, attempt_timeout).await
                {
                    Ok(OperatorResponse::Shard { answer, shard_count }) => return Ok((answer, shard_count)),
                    Ok(_) => return Err(ClientError::from_unexpected_reply("the response is not a shard's")),
                    Err(ClientError::Operator(OperatorError::Refused(reason))) => reason,
                    Err(ClientError::Unavailable { reason }) => cause.unwrap_or(reason),
                    Err(error) => return Err(error),
                };
            if start_time.elapsed() >= timeout {
                return Err(ClientError::Unavailable {
                    reason: format!("shard {shard} has no leader that answers: {reason}"),
                });
            }
            cause = Some(reason);
            tokio::time::sleep(SHARD_RETRY_INTERVAL).await;
        }
    }

    pub async fn get_cluster_map(&self) -> Result<(ClusterSettings, ClusterMap), ClientError> {
        self.client.request_cluster_map(&self.token).await.map(|(settings, map, _)| (settings, map))
    }

    /// Returns a map with every change that was confirmed before the call. It needs the control group.
    pub async fn get_current_map(&self) -> Result<ClusterMap, ClientError> {
        match self.send_request(OperatorRequest::Control(ControlRequest::GetCurrentMap)).await? {
            OperatorResponse::ClusterMap { map, .. } => Ok(map),
            _ => Err(ClientError::from_unexpected_reply("the response is not a cluster map")),
        }
    }

    /// Starts or cancels the drain of `node`.
    pub async fn set_draining(&self, node: NodeId, is_draining: bool) -> Result<(), ClientError> {
        self.change_setting(|map_version| ControlRequest::SetDraining { node, is_draining, map_version }).await
    }

    /// A cordoned node keeps its replicas, and leads none that another node can lead.
    pub async fn set_cordoned(&self, nodes: &[NodeId], is_cordoned: bool) -> Result<(), ClientError> {
        self.change_setting(|map_version| ControlRequest::SetCordoned {
            nodes: nodes.to_vec(),
            is_cordoned,
            map_version,
        })
        .await
    }

    /// For `duration`, the nodes are like cordoned ones, and their replicas are not rebuilt while they are down. `None` ends that.
    pub async fn set_maintenance(&self, nodes: &[NodeId], duration: Option<Duration>) -> Result<(), ClientError> {
        self.change_setting(|map_version| ControlRequest::SetMaintenance {
            nodes: nodes.to_vec(),
            duration,
            map_version,
        })
        .await
    }

    /// With no `zones`, the nodes of all zones lead.
    pub async fn set_leader_zones(&self, zones: &[String]) -> Result<(), ClientError> {
        self.change_setting(|map_version| ControlRequest::SetLeaderZones { zones: zones.to_vec(), map_version }).await
    }

    /// A refusal is final only if the cluster map has not changed meanwhile.
    async fn change_setting(&self, create_request: impl Fn(u64) -> ControlRequest) -> Result<(), ClientError> {
        let mut map_version = self.get_current_map().await?.version;
        loop {
            let request = create_request(map_version);
            let result = self.send_request(OperatorRequest::Control(request)).await.map(drop);
            if !matches!(result, Err(ClientError::Operator(OperatorError::Refused(_)))) {
                return result;
            }
            let current_version = self.get_current_map().await?.version;
            if std::mem::replace(&mut map_version, current_version) >= current_version {
                return result;
            }
        }
    }

    /// Omits the unreachable workers.
    pub async fn get_worker_statuses(&self, workers: impl Iterator<Item = WorkerId>) -> Vec<WorkerStatus> {
        let queries = workers.map(|worker| await_answer(self.client.get_worker_status(&self.token, worker)));
        join_all(queries).await.into_iter().flatten().collect()
    }

    /// Returns the settings, the map and the statuses of all reachable workers.
    pub async fn get_cluster_status(&self) -> Result<(ClusterSettings, ClusterMap, Vec<WorkerStatus>), ClientError> {
        let (settings, map) = self.get_cluster_map().await?;
        let workers: Vec<WorkerId> = map.list_started_members().flat_map(NodeRecord::workers).collect();
        Ok((settings, map, self.get_worker_statuses(workers.into_iter()).await))
    }
}

/// Returns how long a query with `timeout` waits for the presumed leader.
pub(crate) fn get_retry_delay(timeout: Duration) -> Duration {
    timeout.min(WORKER_TIMEOUT) / 2
}

async fn await_answer<T>(request: impl Future<Output = Result<T, ClientError>>) -> Option<T> {
    tokio::time::timeout(WORKER_TIMEOUT, request).await.ok()?.ok()
}

impl Client {
    /// Returns one worker's cluster map, and the leaders that it has heard of, indexed by shard id.
    pub async fn get_cluster_map(
        &self,
        admin_token: &Token,
    ) -> Result<(ClusterMap, Vec<Option<WorkerId>>), ClientError> {
        self.request_cluster_map(admin_token).await.map(|(_, map, leaders)| (map, leaders))
    }

    async fn request_cluster_map(
        &self,
        admin_token: &Token,
    ) -> Result<(ClusterSettings, ClusterMap, Vec<Option<WorkerId>>), ClientError> {
        match self.send_operator_request(admin_token.secret, OperatorRequest::GetClusterMap).await? {
            OperatorResponse::ClusterMap { settings, map, leaders } => Ok((settings, map, leaders)),
            _ => Err(ClientError::from_unexpected_reply("the response is not a cluster map")),
        }
    }

    pub async fn get_worker_status(&self, admin_token: &Token, worker: WorkerId) -> Result<WorkerStatus, ClientError> {
        match self.send_operator_request(admin_token.secret, OperatorRequest::GetWorkerStatus { worker }).await? {
            OperatorResponse::WorkerStatus(status) => Ok(status),
            _ => Err(ClientError::from_unexpected_reply("the response is not a worker status")),
        }
    }
}
