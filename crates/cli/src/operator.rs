//! Requests about the cluster itself. They need no session, so they work while shards are unavailable.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use kenvat_client::{Client, ClientError, ClientOptions, Token};
use kenvat_protocol::WorkerId;
use kenvat_protocol::cluster::{ClusterMap, ClusterSettings};
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse};
use kenvat_protocol::status::WorkerStatus;

use crate::connection::{Authority, ConnectionArguments};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A worker that is silent for this long counts as unreachable.
const WORKER_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Operator {
    client: Client,
    token: Token,
}

impl Operator {
    pub fn connect(connection: &ConnectionArguments) -> Result<Self> {
        let (profile, token) = connection.load_profile(Authority::Administrator)?;
        let options = ClientOptions { request_timeout: REQUEST_TIMEOUT, ..ClientOptions::default() };
        Ok(Self { client: Client::connect_lazily(&profile, options)?, token })
    }

    pub async fn send_request(&self, request: OperatorRequest) -> Result<OperatorResponse, ClientError> {
        self.client.send_operator_request(self.token.secret, request).await
    }

    /// Sends all `requests` at once. An entry is `None` if its worker gave no successful answer in time.
    pub async fn query_workers(
        &self,
        requests: impl Iterator<Item = OperatorRequest>,
    ) -> Vec<Option<OperatorResponse>> {
        let query_worker =
            async |request| tokio::time::timeout(WORKER_TIMEOUT, self.send_request(request)).await.ok()?.ok();
        join_all(requests.map(query_worker)).await
    }

    pub async fn get_cluster_map(&self) -> Result<(ClusterSettings, ClusterMap), ClientError> {
        match self.send_request(OperatorRequest::GetClusterMap).await? {
            OperatorResponse::ClusterMap { settings, map, .. } => Ok((settings, map)),
            _ => Err(ClientError::UnexpectedReply { reason: "the response is not a cluster map".to_owned() }),
        }
    }

    /// Omits the unreachable workers.
    pub async fn get_worker_statuses(&self, workers: impl Iterator<Item = WorkerId>) -> Vec<WorkerStatus> {
        let responses = self.query_workers(workers.map(|worker| OperatorRequest::GetWorkerStatus { worker })).await;
        let statuses = responses.into_iter().filter_map(|response| match response? {
            OperatorResponse::WorkerStatus(status) => Some(status),
            _ => None,
        });
        statuses.collect()
    }
}
