//! Operator procedures that continue through faults and through rotations of the administrator token.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use kenvat_client::protocol::NodeId;
use kenvat_client::protocol::cluster::{AdminToken, ClusterMap, NodeRecord, NodeState};
use kenvat_client::protocol::operator::{ControlRequest, OperatorError, OperatorRequest, OperatorResponse};
use kenvat_client::{Client, ClientError, Operator, Token};
use parking_lot::Mutex;

/// A drain must leave three machines.
pub const MIN_NODE_COUNT_FOR_DRAIN: usize = 4;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A complete drain takes about as long, so some are cancelled while replicas move.
const MAX_DRAIN_DURATION_MS: u64 = 8_000;

#[derive(Clone)]
pub struct RetryingOperator {
    client: Client,
    /// The newest administrator token and its predecessor. During a rotation, a worker accepts only one of them.
    tokens: Arc<Mutex<[Token; 2]>>,
}

impl RetryingOperator {
    pub fn new(client: Client, token: Token) -> Self {
        Self { client, tokens: Arc::new(Mutex::new([token; 2])) }
    }

    pub fn get_newest_token(&self) -> Token {
        self.tokens.lock()[0]
    }

    pub async fn get_cluster_map(&self) -> Result<ClusterMap> {
        match self.send_request(OperatorRequest::GetClusterMap).await? {
            OperatorResponse::ClusterMap { map, .. } => Ok(map),
            response => bail!("expected a cluster map, but received {response:?}"),
        }
    }

    pub async fn rotate_admin_token(&self, generation: u64, token: Token) -> Result<(), ClientError> {
        *self.tokens.lock() = [token, self.get_newest_token()];
        self.send_control_request(ControlRequest::RotateAdminToken(AdminToken { generation, hash: token.to_hash() }))
            .await
    }

    pub async fn add_shard(&self) -> Result<()> {
        loop {
            let shard_count = self.get_cluster_map().await?.shard_count() + 1;
            // A count from a rolled-back worker's map can be less than the present one.
            if self.try_control_request(ControlRequest::GrowShards { shard_count }).await? {
                return Ok(());
            }
        }
    }

    /// Drains `node` for a random time, and activates it again.
    pub async fn interrupt_drain(&self, node: NodeId) -> Result<()> {
        self.try_set_draining(node, true).await?;
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..MAX_DRAIN_DURATION_MS))).await;
        while !self.try_set_draining(node, false).await? {}
        Ok(())
    }

    pub async fn cordon_briefly(&self, node: NodeId) -> Result<()> {
        for is_cordoned in [true, false] {
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..MAX_DRAIN_DURATION_MS))).await;
            let create_request =
                |map_version| ControlRequest::SetCordoned { nodes: vec![node], is_cordoned, map_version };
            while !self.try_control_request(create_request(self.get_cluster_map().await?.version)).await? {}
        }
        Ok(())
    }

    pub async fn remove_node(&self, node: NodeId) -> Result<()> {
        while !self.try_control_request(ControlRequest::Remove(node)).await? {
            self.try_set_draining(node, true).await?;
        }
        Ok(())
    }

    /// Repeats the declaration until the node is removed. `secret` is derived from the join token.
    pub async fn declare_lost(&self, node: NodeId, secret: [u8; 32]) -> Result<()> {
        loop {
            let map = self.get_cluster_map().await?;
            if map.get_node(node).is_some_and(|record| record.state == NodeState::Removed) {
                return Ok(());
            }
            let workers = map.members().filter(|member| member.id != node).flat_map(NodeRecord::workers);
            let requests = workers.map(|worker| {
                self.client.send_operator_request(secret, OperatorRequest::DeclareLost { worker, nodes: vec![node] })
            });
            for result in join_all(requests).await {
                if !matches!(result, Err(ClientError::Unavailable { .. })) {
                    result?;
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn try_set_draining(&self, node: NodeId, is_draining: bool) -> Result<bool> {
        let map_version = self.get_cluster_map().await?.version;
        self.try_control_request(ControlRequest::SetDraining { node, is_draining, map_version }).await
    }

    /// Returns whether `request` was accepted. After a refusal it waits for [`RETRY_DELAY`].
    async fn try_control_request(&self, request: ControlRequest) -> Result<bool> {
        let result = self.send_control_request(request).await;
        if let Err(ClientError::Operator(OperatorError::Refused(_))) = result {
            tokio::time::sleep(RETRY_DELAY).await;
            return Ok(false);
        }
        Ok(result.map(|()| true)?)
    }

    async fn send_control_request(&self, request: ControlRequest) -> Result<(), ClientError> {
        self.send_request(OperatorRequest::Control(request)).await.map(drop)
    }

    async fn send_request(&self, request: OperatorRequest) -> Result<OperatorResponse, ClientError> {
        loop {
            let tokens = *self.tokens.lock();
            for token in tokens {
                match (Operator { client: self.client.clone(), token }).send_request(request.clone()).await {
                    Err(ClientError::Unavailable { .. } | ClientError::Operator(OperatorError::Unauthorized)) => {}
                    result => return result,
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
