//! What an operator does to the set of nodes and shards while faults continue.

use std::time::Duration;

use kenvat_protocol::NodeId;
use kenvat_protocol::operator::{ControlRequest, OperatorRequest};

use super::FaultInjector;
use crate::configuration::{ADMIN_TOKEN, JOIN_SECRET};
use crate::simulation::run_concurrently;
use crate::violation::Result;

pub const MAX_ADDED_NODE_COUNT: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug)]
pub enum Change {
    AddNode,
    AddShard,
    DrainAndActivate,
    DrainAndRemove,
}

impl Change {
    pub const ALL: [Self; 4] = [Self::AddNode, Self::AddShard, Self::DrainAndActivate, Self::DrainAndRemove];
}

impl FaultInjector<'_> {
    /// Returns whether the change was possible.
    pub(super) async fn change_membership(
        &self,
        change: Change,
        node_index: usize,
        duration: Duration,
    ) -> Result<bool> {
        let cluster = &self.simulation.cluster;
        Ok(match change {
            Change::AddNode => {
                let initial_count = self.simulation.configuration.settings.initial_node_count as usize;
                let has_capacity = cluster.borrow().nodes.len() < initial_count + MAX_ADDED_NODE_COUNT;
                has_capacity.then(|| cluster.borrow_mut().add_node()).is_some()
            }
            Change::AddShard => {
                let shard_count = cluster.borrow().find_newest_map().map_or(0, |map| map.shard_count()) + 1;
                self.send_control_request(ControlRequest::GrowShards { shard_count }).await
            }
            Change::DrainAndActivate | Change::DrainAndRemove => {
                let Some(node) = self.reserve_operator(node_index) else { return Ok(false) };
                let is_draining = self.set_draining(node, true).await;
                if is_draining && matches!(change, Change::DrainAndRemove) {
                    self.remove_node(node, node_index).await;
                } else {
                    self.simulation.sleep(duration).await;
                    self.set_draining(node, false).await;
                }
                self.is_operator_busy.set(false);
                is_draining
            }
        })
    }

    /// Returns the id of a node that is in service, unless the operator is busy with another.
    pub(super) fn reserve_operator(&self, node_index: usize) -> Option<NodeId> {
        let node = &self.simulation.cluster.borrow().nodes[node_index];
        // A node whose join is in flight would become a new member after its removal.
        let has_joined = node.initial_map.is_some();
        node.id.filter(|_| has_joined && !node.is_decommissioned && !self.is_operator_busy.replace(true))
    }

    /// Returns whether the request was accepted.
    pub(super) async fn send_control_request(&self, request: ControlRequest) -> bool {
        let result =
            self.simulation.send_operator_request(ADMIN_TOKEN.secret, OperatorRequest::Control(request.clone())).await;
        tracing::info!(?request, ?result);
        result.is_ok()
    }

    /// Returns whether the request was accepted with a current map.
    async fn set_draining(&self, node: NodeId, is_draining: bool) -> bool {
        let get_version = || self.simulation.cluster.borrow().find_newest_map().map_or(0, |map| map.version);
        loop {
            let map_version = get_version();
            let is_accepted =
                self.send_control_request(ControlRequest::SetDraining { node, is_draining, map_version }).await;
            if is_accepted || get_version() <= map_version {
                return is_accepted;
            }
        }
    }

    async fn remove_node(&self, node: NodeId, node_index: usize) {
        while !self.send_control_request(ControlRequest::Remove(node)).await {
            self.simulation.sleep(RETRY_DELAY).await;
            // A machine that is lost meanwhile may leave too few for the drain.
            if !self.set_draining(node, true).await && self.set_draining(node, false).await {
                return;
            }
        }
        // A machine that was wiped meanwhile may have joined as a new member, which the operator has not drained.
        if self.simulation.cluster.borrow().nodes[node_index].id == Some(node) {
            self.decommission_node(node_index);
        }
    }

    fn decommission_node(&self, node_index: usize) {
        let cluster = &mut *self.simulation.cluster.borrow_mut();
        cluster.nodes[node_index].is_decommissioned = true;
        cluster.stop_node(node_index, true);
    }

    pub(super) async fn destroy_node(&self, node_index: usize, detection_delay: Duration) -> Result<bool> {
        let simulation = self.simulation;
        let Some(node) = self.reserve_operator(node_index) else { return Ok(false) };
        self.decommission_node(node_index);
        simulation.sleep(detection_delay).await;
        let workers: Vec<_> = {
            let nodes = &simulation.cluster.borrow().nodes;
            nodes.iter().filter(|node| !node.is_decommissioned).flat_map(|node| node.list_workers()).collect()
        };
        tracing::info!(%node, "declaring the node lost");
        run_concurrently(workers.into_iter().map(async |worker| {
            let request = OperatorRequest::DeclareLost { worker, nodes: vec![node] };
            while simulation.send_operator_request(JOIN_SECRET, request.clone()).await.is_err() {
                simulation.sleep(RETRY_DELAY).await;
            }
            Ok(())
        }))
        .await?;
        self.is_operator_busy.set(false);
        Ok(true)
    }
}
