//! Changes to the set of nodes and to the administrator token. Each function is idempotent, and leaves the map unchanged
//! when it returns an error.

use std::collections::BTreeSet;

use kenvat_protocol::cluster::{AdminToken, ClusterMap, NodeDescriptor, NodeRecord, NodeState};
use kenvat_protocol::{NodeId, ShardId, TokenHash};

use crate::REPLICA_COUNT;

/// Includes removed nodes, whose ids are never reused.
const MAX_NODE_COUNT: usize = 4096;
const MAX_NAME_BYTES: usize = 255;

/// Returns the map of a new cluster, which has one node and no shards.
pub fn create_founding_map(descriptor: NodeDescriptor, admin_token_hash: TokenHash) -> ClusterMap {
    let founder = NodeRecord { id: NodeId::FOUNDER, descriptor, state: NodeState::Active };
    let admin_token = AdminToken { generation: 0, hash: admin_token_hash };
    ClusterMap { version: 1, nodes: vec![founder], placements: Vec::new(), admin_token }
}

pub(crate) fn count_active_machines(map: &ClusterMap, is_counted: impl Fn(NodeId) -> bool) -> usize {
    let nodes = map.nodes.iter().filter(|node| node.state == NodeState::Active && is_counted(node.id));
    nodes.map(|node| &node.descriptor.machine).collect::<BTreeSet<_>>().len()
}

fn check_name(field: &str, value: &str) -> Result<(), String> {
    if value.is_empty() || value.len() > MAX_NAME_BYTES || value.contains(char::is_control) {
        return Err(format!("{field} must have 1 to {MAX_NAME_BYTES} bytes and no control characters"));
    }
    Ok(())
}

/// Another member may still have `address`, because nodes that exchange their addresses change them one at a time.
pub(crate) fn change_address(map: &mut ClusterMap, node: NodeId, address: &str) -> Result<(), String> {
    check_name("address", address)?;
    let record = map.nodes.iter_mut().find(|record| record.id == node);
    record.ok_or_else(|| format!("the cluster has no node {node}"))?.descriptor.address = address.to_owned();
    Ok(())
}

fn get_host(descriptor: &NodeDescriptor) -> &str {
    descriptor.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
}

/// Returns the machine of a joining node. If `descriptor` names none, that is its host, with a suffix if a member that has
/// moved away from the host has kept that name.
pub fn choose_machine(map: &ClusterMap, descriptor: &NodeDescriptor) -> String {
    if !descriptor.machine.is_empty() {
        return descriptor.machine.clone();
    }
    let host = get_host(descriptor);
    let members = map.members().map(|node| &node.descriptor);
    let candidates = Vec::from_iter(members.filter(|member| member.machine.split('#').next() == Some(host)));
    match candidates.iter().find(|member| get_host(member) == host) {
        Some(member) => member.machine.clone(),
        None if candidates.is_empty() => host.to_owned(),
        None => format!("{host}#{}", map.nodes.len() + 1),
    }
}

pub(crate) fn join_node(map: &mut ClusterMap, descriptor: &NodeDescriptor) -> Result<NodeId, String> {
    let descriptor = &NodeDescriptor { machine: choose_machine(map, descriptor), ..descriptor.clone() };
    check_name("address", &descriptor.address)?;
    check_name("machine", &descriptor.machine)?;
    if descriptor.worker_count == 0 {
        return Err("worker_count must be at least 1".to_owned());
    }
    if let Some(node) = map.members().find(|node| node.descriptor.address == descriptor.address) {
        let NodeDescriptor { address, machine, worker_count } = &node.descriptor;
        if node.descriptor != *descriptor {
            return Err(format!(
                "address {address} belongs to node {}, with machine {machine:?} and worker_count {worker_count}; \
                 start with those values, or remove that node first",
                node.id
            ));
        }
        return Ok(node.id);
    }
    if map.nodes.len() >= MAX_NODE_COUNT {
        return Err(format!("the cluster has used all {MAX_NODE_COUNT} node ids"));
    }
    let id = NodeId(map.nodes.len() as u32 + 1);
    map.nodes.push(NodeRecord { id, descriptor: descriptor.clone(), state: NodeState::Active });
    Ok(id)
}

pub(crate) fn drain_node(map: &mut ClusterMap, node: NodeId) -> Result<(), String> {
    let machine_count = count_active_machines(map, |other| other != node);
    if machine_count < REPLICA_COUNT {
        return Err(format!(
            "draining node {node} would leave {machine_count} machines for {REPLICA_COUNT} replicas; add a node first"
        ));
    }
    set_node_state(map, node, NodeState::Draining)
}

pub(crate) fn remove_node(map: &mut ClusterMap, node: NodeId) -> Result<(), String> {
    // A node that was declared lost is removed before its replicas are replaced.
    if map.get_node(node).is_some_and(|record| record.state == NodeState::Removed) {
        return Ok(());
    }
    // The other nodes get their ids and their first map from the founder, so it must outlast the formation.
    let has_control_group = map.get_placement(ShardId::CONTROL).is_some_and(|placement| placement.is_initialized);
    let members = map.placements.iter().flat_map(|placement| placement.members());
    match members.filter(|worker| worker.node() == node).count() {
        0 if node == NodeId::FOUNDER && !has_control_group => Err(format!(
            "node {node} holds the cluster map until the control group runs; \
             run `kenvat cluster form` and `kenvat status --wait` first"
        )),
        0 => set_node_state(map, node, NodeState::Removed),
        replica_count => Err(format!("node {node} still holds {replica_count} replicas; drain it first")),
    }
}

pub(crate) fn set_node_state(map: &mut ClusterMap, node: NodeId, state: NodeState) -> Result<(), String> {
    let record = map.nodes.iter_mut().find(|record| record.id == node);
    let record = record.ok_or_else(|| format!("the cluster has no node {node}"))?;
    if record.state == NodeState::Removed && state != NodeState::Removed {
        return Err(format!("node {node} is removed; erase its data directory and join it as a new node"));
    }
    record.state = state;
    Ok(())
}

pub(crate) fn rotate_admin_token(map: &mut ClusterMap, token: AdminToken) -> Result<(), String> {
    let expected_generation = map.get_next_token_generation();
    if token != map.admin_token && !(map.admin_token.generation + 1..=expected_generation).contains(&token.generation) {
        return Err(format!(
            "token generation {} is not the next one, {expected_generation}; another rotation has taken place",
            token.generation
        ));
    }
    map.admin_token = token;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the nodes of one host count as two machines")]
    fn known_issue_node_that_returns_to_a_reused_host_shares_its_machine() {
        let describe_node =
            |address: &str| NodeDescriptor { address: address.to_owned(), machine: String::new(), worker_count: 1 };
        let mut map = ClusterMap::default();
        let node = join_node(&mut map, &describe_node("a:1")).unwrap();
        change_address(&mut map, node, "b:1").unwrap();
        join_node(&mut map, &describe_node("a:2")).unwrap();
        change_address(&mut map, node, "a:1").unwrap();
        assert_eq!(count_active_machines(&map, |_| true), 1, "the nodes of one host count as two machines");
    }
}
