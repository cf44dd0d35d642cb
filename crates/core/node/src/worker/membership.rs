//! Stores the cluster map and the fenced nodes and processes, and starts and stops replicas to match them.

use std::collections::BTreeSet;

use kenvat_protocol::client::{ClientAddress, ClientResponse, NodeEndpoint};
use kenvat_protocol::cluster::{ClusterMap, NodeState, Placement};
use kenvat_protocol::codec::{DecodeError, Reader, encode_value};
use kenvat_protocol::eras::{ERA_TERM_COUNT, ERA_VERSION_COUNT};
use kenvat_protocol::operator::OperatorResponse;
use kenvat_protocol::replica_storage::{ReplicaStorage, WriteSequence};
use kenvat_protocol::stored_map::{StoredMap, read_map};
use kenvat_protocol::topology::Topology;
use kenvat_protocol::{NodeId, ShardId, WorkerId};
use kenvat_replication::membership::MIN_VOTER_COUNT;
use kenvat_replication::{FencingRecord, read_log_summary};
use kenvat_storage::Storage;

use super::Worker;
use super::map_forks::continues_map;
use crate::frame::LinkMessage;
use crate::routing::FOUNDING_WORKER;

/// The cluster map and the worker's `lost_nodes`. After each is the generation of the administrator token that
/// has declared it in a version before 0.4.0, and otherwise `u64::MAX`.
type StoredMembership = (ClusterMap, Vec<(NodeId, u64)>);

/// A declaration of lost `nodes` that takes effect once `write` is durable.
pub(super) struct Declaration {
    write: WriteSequence,
    nodes: Vec<NodeId>,
    /// The client and the id of the operator's request.
    request: Option<(ClientAddress, u64)>,
}

pub(super) fn read_worker_record(storage: &Storage) -> Result<(StoredMembership, FencingRecord), DecodeError> {
    let Some(record) = storage.worker_record() else { return Ok(Default::default()) };
    let mut reader = Reader::new(&record);
    let membership = (read_map(&mut reader)?, reader.read_value()?);
    // Version 0.1.0 wrote only the first part, and version 0.3.0 a third that is unused.
    Ok((membership, if reader.is_empty() { FencingRecord::default() } else { reader.read_value()? }))
}

fn list_control_nodes(map: &ClusterMap) -> BTreeSet<NodeId> {
    map.get_placement(ShardId::CONTROL).into_iter().flat_map(Placement::members).map(WorkerId::node).collect()
}

impl Worker {
    pub(super) fn load_membership(&mut self, (stored_map, mut lost_nodes): StoredMembership, initial_map: ClusterMap) {
        let map = if stored_map.version > initial_map.version { stored_map } else { initial_map };
        // Version 0.2.0 has kept declarations that the control group can never confirm.
        lost_nodes.retain(|&(_, generation)| generation >= map.admin_token.generation);
        self.lost_nodes = lost_nodes.into_iter().map(|(node, _)| node).collect();
        let control_nodes = list_control_nodes(&map);
        if control_nodes.difference(&self.lost_nodes).count() < MIN_VOTER_COUNT {
            self.lost_nodes.retain(|node| !control_nodes.contains(node));
        }
        self.lost_nodes.clone().into_iter().for_each(|node| self.fence_node(node));
        self.activate_map(map);
        if self.id == FOUNDING_WORKER && !self.cluster_map().is_formed() {
            self.start_control_leader(self.cluster_map().clone());
        }
    }

    /// Tells the worker the address of its process, so that it accepts the map that moves its node there.
    /// With `reclaims_address`, it also accepts one map that moves the node away, which the process is about to undo.
    pub fn set_address(&mut self, address: String, reclaims_address: bool) {
        (self.address, self.reclaims_address) = (Some(address), reclaims_address);
    }

    /// Adopts `map` if it continues the current one. Returns the write that stores it.
    pub(super) fn install_map(&mut self, map: ClusterMap) -> Option<WriteSequence> {
        if continues_map(&map, self.cluster_map()) { self.replace_map(map) } else { None }
    }

    pub(super) fn replace_map(&mut self, map: ClusterMap) -> Option<WriteSequence> {
        // An operator who forms a rolled-back founder a second time assigns ids again. Two nodes with one id could both
        // vote as the same replica.
        let [known_descriptor, new_descriptor] =
            [self.cluster_map(), &map].map(|map| map.get_node(self.id.node()).map(|node| &node.descriptor));
        if let Some((known, new)) = known_descriptor.zip(new_descriptor)
            && known.worker_count == new.worker_count
            && let Some(address) = &self.address
        {
            if known.address == *address && new.address != *address {
                if !self.reclaims_address {
                    (self.foreign_address, self.has_conflicting_id) = (Some(new.address.clone()), true);
                    return None;
                }
                self.reclaims_address = false;
            }
        } else if known_descriptor != new_descriptor {
            self.has_conflicting_id = true;
            return None;
        }
        if !self.cluster_map().is_formed() && map.is_formed() {
            // The control group takes over from the founding worker.
            self.control_leader = None;
        }
        if let Some(leader) = self.control_leader.as_mut().filter(|leader| !leader.includes(&map)) {
            // Either another leader has taken over, or the control group has lost committed state.
            leader.resume_from_map(map.clone(), self.clock.now);
        }
        self.remove_given_up_shards(&map);
        let write = self.activate_map(map);
        // A node that was declared lost by mistake may have turns that no other replica has.
        if !self.is_removed(self.id.node()) {
            self.release_unplaced_replicas();
        }
        Some(write)
    }

    /// This is not done at the start, when the only map at hand may be older than the replicas.
    fn release_unplaced_replicas(&mut self) {
        let running_shards = self.replicator.get_status().into_iter().map(|replica| replica.shard);
        for shard in BTreeSet::from_iter(running_shards.chain(self.storage.list_replicas())) {
            let Some(placement) = self.router.map().get_placement(shard) else { continue };
            if placement.members().all(|member| member != self.id) {
                self.replicator.set_placement(shard, placement, self.clock.now, &mut self.storage);
                self.stop_leading(shard);
                self.standby_shards.remove(&shard);
            }
        }
    }

    /// Stores that `nodes` are lost, and then fences them and answers `request`. Returns the reason for a refusal, which fences none.
    pub(super) fn declare_lost(
        &mut self,
        nodes: &[NodeId],
        request: Option<(ClientAddress, u64)>,
    ) -> Result<(), String> {
        if let Some(node) = self.find_needed_control_node(nodes) {
            return Err(format!(
                "without node {node} the control group would have one replica, and could admit no new node; start node \
                 {node} at its address with an empty data directory, or run `kenvat backup salvage`"
            ));
        }
        self.lost_nodes.extend(nodes);
        let write = self.save_membership();
        self.unstored_declarations.push_back(Declaration { write, nodes: nodes.to_vec(), request });
        Ok(())
    }

    /// Must be called at every tick. A worker whose disk hangs thus acts on no declaration, and goes on answering its peers.
    pub(super) fn apply_stored_declarations(&mut self) {
        let durable_write = self.storage.get_durable_sequence();
        while let Some(declaration) = self.unstored_declarations.pop_front_if(|next| next.write <= durable_write) {
            declaration.nodes.into_iter().for_each(|node| self.fence_node(node));
            if let Some((client, request_id)) = declaration.request {
                self.send_operator_result(client, request_id, Ok(OperatorResponse::Done));
            }
        }
    }

    /// A peer that was down or has lost its disk would otherwise wait for the lost nodes, and the control group with it.
    pub(super) fn send_declarations(&mut self, peer: WorkerId) {
        for node in Vec::from_iter(self.list_unremoved_lost_nodes().filter(|&node| node != peer.node())) {
            self.router.links.send_link_message(peer, &LinkMessage::LostNode(node));
        }
    }

    pub(super) fn adopt_declaration(&mut self, node: NodeId) {
        if !self.fenced_nodes.contains(&node)
            && !self.lost_nodes.contains(&node)
            && let Err(reason) = self.declare_lost(&[node], None)
        {
            tracing::warn!(worker = %self.id, %node, reason, "ignoring a peer's declaration of a lost node");
        }
    }

    /// Returns one of `lost_nodes` with a replica of the control group, if they leave it fewer than two that are not fenced. Such a group could
    /// never remove the lost nodes, nor give an id to their replacements.
    fn find_needed_control_node(&self, lost_nodes: &[NodeId]) -> Option<NodeId> {
        let mut nodes = &list_control_nodes(self.cluster_map()) - &(&self.fenced_nodes | &self.lost_nodes);
        let last_lost_node = nodes.extract_if(.., |node| lost_nodes.contains(node)).last();
        last_lost_node.filter(|_| nodes.len() < MIN_VOTER_COUNT)
    }

    pub(super) fn is_removed(&self, node: NodeId) -> bool {
        self.cluster_map().get_node(node).is_some_and(|record| record.state == NodeState::Removed)
    }

    /// Returns the entries of `lost_nodes` that the map does not show as removed yet.
    pub(super) fn list_unremoved_lost_nodes(&self) -> impl Iterator<Item = NodeId> {
        let is_member = |node| self.cluster_map().get_node(node).is_some_and(|node| node.state != NodeState::Removed);
        self.lost_nodes.iter().copied().filter(move |&node| is_member(node))
    }

    fn activate_map(&mut self, map: ClusterMap) -> WriteSequence {
        for node in map.nodes.iter().filter(|node| node.state == NodeState::Removed) {
            self.fence_node(node.id);
        }
        self.runtime.set_admin_token(map.admin_token);
        self.runtime.set_format_version(map.formats.active);
        self.replicator
            .set_resume_permit(map.get_node(self.id.node()).map(|node| node.resume_permit).unwrap_or_default());
        self.replicator.set_leader_excluded(map.get_leader_exclusion(self.id.node()).is_some());
        self.replicator.set_topology(Topology::new(&map));
        let was_slow = self.router.is_slow();
        self.router.set_map(map);
        if self.router.is_slow() && !was_slow {
            // The clients choose other gateways.
            self.clients.broadcast_response(&ClientResponse::Nodes(NodeEndpoint::list_members(self.router.map())));
        }
        let write = self.save_membership();
        for (shard, placement) in self.router.map().shards() {
            if placement.members().any(|member| member == self.id) {
                self.replicator.set_placement(shard, placement, self.clock.now, &mut self.storage);
            }
        }
        write
    }

    fn fence_node(&mut self, node: NodeId) {
        if self.fenced_nodes.insert(node) {
            self.replicator.declare_lost(node);
        }
    }

    /// Removes the logs that have the ids of the shards which `map` adds, if they are from before its era. They belong to shards
    /// that an operator of an earlier version has given up together with a newer map.
    fn remove_given_up_shards(&mut self, map: &ClusterMap) {
        for shard in (self.cluster_map().shard_count() + 1..=map.shard_count()).map(ShardId) {
            let last = self.storage.get_replica(shard).last;
            if last.index > 0
                && last.term / ERA_TERM_COUNT < map.version / ERA_VERSION_COUNT
                && read_log_summary(&mut self.storage, shard).is_ok_and(|log| log.evidence.last.leadership.id == 0)
            {
                self.replicator.remove_replica(shard, &mut self.storage);
            }
        }
    }

    pub(super) fn save_membership(&mut self) -> WriteSequence {
        let lost_nodes = Vec::from_iter(self.lost_nodes.iter().map(|&node| (node, u64::MAX)));
        let record = (StoredMap::new(self.router.map()), lost_nodes, self.replicator.create_fencing_record());
        let write = self.storage.save_worker_record(encode_value(&record).into());
        self.replicator.handle_fencing_record_write(write);
        write
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kenvat_protocol::cluster::NodeDescriptor;
    use kenvat_protocol::replica_storage::{LogEntry, LogPosition};
    use kenvat_protocol::{Clock, Timestamp, TokenHash};
    use kenvat_sandbox::{Engine, EngineOptions};
    use kenvat_storage::SimulatedFileSystem;

    use super::*;
    use crate::{WorkerConfig, WorkerError, create_founding_map};

    fn create_map(address: &str) -> ClusterMap {
        let descriptor =
            NodeDescriptor { address: address.into(), machine: address.into(), zone: String::new(), worker_count: 1 };
        create_founding_map(descriptor, TokenHash::default())
    }

    fn start_worker(initial_map: ClusterMap) -> Worker {
        let (settings, join_token_hashes, seed, incarnation, options) = Default::default();
        let config =
            WorkerConfig { id: FOUNDING_WORKER, settings, join_token_hashes, initial_map, seed, incarnation, options };
        let (engine, clock) = (Engine::new(EngineOptions::default()), Clock { now: Timestamp::ZERO, unix_time_us: 0 });
        Worker::new(config, Arc::new(SimulatedFileSystem::new(0)), engine, clock).unwrap()
    }

    #[test]
    fn is_not_ready_while_an_outgoing_replica_rejoins() {
        let replicas = Vec::from_iter((2..5).map(|node| WorkerId::new(NodeId(node), 0)));
        for (outgoing, is_expected_ready) in [(vec![], true), (vec![FOUNDING_WORKER], false)] {
            let placement = Placement { replicas: replicas.clone(), outgoing, ..Placement::default() };
            let mut worker = start_worker(ClusterMap { placements: vec![placement], ..create_map("own") });
            assert!(!worker.is_ready(), "no other node has answered");
            worker.last_peer_answer_at = Some(Timestamp::ZERO);
            assert_eq!(worker.is_ready(), is_expected_ready);
        }
    }

    #[test]
    fn added_shard_does_not_continue_the_log_of_a_lost_shard_with_its_id() {
        for (term, expected_index) in [(5, 0), (ERA_TERM_COUNT + 5, 1)] {
            let placement = Placement { replicas: vec![FOUNDING_WORKER], ..Placement::default() };
            let mut map =
                ClusterMap { version: ERA_VERSION_COUNT, placements: vec![placement.clone()], ..create_map("own") };
            let mut worker = start_worker(map.clone());
            let entry = LogEntry { position: LogPosition { term, index: 1 }, kind: 0, data: Default::default() };
            worker.storage.append_entries(ShardId::ROOT, &[entry]);
            map.version += 1;
            map.placements.push(placement);
            worker.install_map(map);
            assert_eq!(worker.storage.get_replica(ShardId::ROOT).last.index, expected_index);
        }
    }

    #[test]
    fn stops_when_a_newer_map_gives_its_id_to_another_address() {
        let mut worker = start_worker(create_map("own"));
        assert!(worker.check_identity().is_ok());
        worker.install_map(ClusterMap { version: 2, ..create_map("other") });
        assert!(matches!(worker.check_identity(), Err(WorkerError::ConflictingNodeId(NodeId::FOUNDER))));
    }
}
