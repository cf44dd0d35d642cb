//! Typed operator requests.

use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::operator::{OperatorRequest, OperatorResponse};
use kenvat_protocol::status::WorkerStatus;
use kenvat_protocol::{Token, WorkerId};

use crate::{Client, ClientError};

impl Client {
    /// Returns one worker's cluster map, and the leaders that it has heard of, indexed by shard id.
    pub async fn get_cluster_map(
        &self,
        admin_token: &Token,
    ) -> Result<(ClusterMap, Vec<Option<WorkerId>>), ClientError> {
        match self.send_operator_request(admin_token.secret, OperatorRequest::GetClusterMap).await? {
            OperatorResponse::ClusterMap { map, leaders, .. } => Ok((map, leaders)),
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
