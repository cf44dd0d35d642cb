//! Operator requests with timeouts, and the search for a shard's leader.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{Either, select, select_ok};
use kenvat_client::{ClientError, Operator};
use kenvat_protocol::backup::{BackupRequest, BackupResponse};
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings};
use kenvat_protocol::operator::{ControlRequest, OperatorRequest, OperatorResponse};
use kenvat_protocol::{ShardId, WorkerId};

/// Longer than an election.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A connection to a cluster with the administrator token, and a clock.
pub trait Transport {
    /// Repeats `request` until it is answered.
    fn send_request(&self, request: OperatorRequest) -> impl Future<Output = Result<OperatorResponse, ClientError>>;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;
}

impl Transport for Operator {
    async fn send_request(&self, request: OperatorRequest) -> Result<OperatorResponse, ClientError> {
        Operator::send_request(self, request).await
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}

pub(crate) async fn send_with_timeout(
    transport: &impl Transport,
    request: OperatorRequest,
    timeout: Duration,
) -> Result<OperatorResponse> {
    match select(pin!(transport.send_request(request)), pin!(transport.sleep(timeout))).await {
        Either::Left((response, _)) => Ok(response?),
        Either::Right(_) => Err(anyhow!("no answer within {timeout:?}")),
    }
}

pub(crate) async fn get_cluster_map(transport: &impl Transport) -> Result<(ClusterSettings, ClusterMap)> {
    match transport.send_request(OperatorRequest::GetClusterMap).await? {
        OperatorResponse::ClusterMap { settings, map, .. } => Ok((settings, map)),
        _ => bail!("the response is not a cluster map"),
    }
}

/// Prefers the control group's map, because the worker that answers first may be cut off. Without the control group an
/// attempt fails later, with its cause.
pub(crate) async fn get_current_map(transport: &impl Transport) -> Result<ClusterMap> {
    match send_with_timeout(transport, OperatorRequest::Control(ControlRequest::GetCurrentMap), REQUEST_TIMEOUT).await {
        Ok(OperatorResponse::ClusterMap { map, .. }) => Ok(map),
        _ => Ok(get_cluster_map(transport).await?.1),
    }
}

/// One worker's replica of one shard.
#[derive(Clone, Copy)]
pub(crate) struct Replica {
    pub worker: WorkerId,
    pub shard: ShardId,
}

impl Replica {
    /// Returns the first replica of `shard` that accepts `request`, which only a leader does.
    pub async fn find_leader(
        transport: &impl Transport,
        map: &ClusterMap,
        shard: ShardId,
        request: BackupRequest,
    ) -> Result<(Self, BackupResponse)> {
        let workers: Vec<WorkerId> = map.get_placement(shard).into_iter().flat_map(|shard| shard.members()).collect();
        ensure!(!workers.is_empty(), "the cluster has no shard {shard}");
        let requests = workers.into_iter().map(|worker| {
            let (replica, request) = (Self { worker, shard }, request.clone());
            Box::pin(
                async move { anyhow::Ok((replica, replica.send_request(transport, request, REQUEST_TIMEOUT).await?)) },
            )
        });
        Ok(select_ok(requests).await.with_context(|| format!("shard {shard} has no leader; see `kenvat status`"))?.0)
    }

    pub async fn send_request(
        self,
        transport: &impl Transport,
        request: BackupRequest,
        timeout: Duration,
    ) -> Result<BackupResponse> {
        let Self { worker, shard } = self;
        let response = send_with_timeout(transport, OperatorRequest::Backup { worker, shard, request }, timeout).await;
        match response.with_context(|| format!("a request to worker {worker} for shard {shard} failed"))? {
            OperatorResponse::Backup(response) => Ok(response),
            _ => bail!("worker {worker} sent another kind of response"),
        }
    }
}
