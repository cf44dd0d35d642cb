//! Changes to the set of nodes and to the administrator token. Each function is idempotent, and leaves the map unchanged
//! when it returns an error.

use std::collections::BTreeSet;

use kenvat_protocol::cluster::{AdminToken, ClusterMap, NodeDescriptor, NodeRecord, NodeState, normalize_zone};
use kenvat_protocol::problem::format_ids;
use kenvat_protocol::topology::{MIN_ZONE_COUNT, Topology};
use kenvat_protocol::versions::{ClusterVersions, get_supported_versions};
use kenvat_protocol::{NodeId, ShardId, TokenHash};

use crate::REPLICA_COUNT;

/// Includes removed nodes, whose ids are never reused.
const MAX_NODE_COUNT: usize = 4096;
const MAX_NAME_BYTES: usize = 255;

/// Returns the map of a new cluster, which has one node and no shards.
pub fn create_founding_map(descriptor: NodeDescriptor, admin_token_hash: TokenHash) -> ClusterMap {
    let founder = NodeRecord::new(NodeId::FOUNDER, descriptor);
    let admin_token = AdminToken { generation: 0, hash: admin_token_hash };
    let formats = ClusterVersions::new(get_supported_versions().newest);
    ClusterMap { version: 1, formats, nodes: vec![founder], admin_token, ..ClusterMap::default() }
}

fn check_name(field: &str, value: &str) -> Result<(), String> {
    if value.is_empty() || value.len() > MAX_NAME_BYTES || value.contains(char::is_control) {
        return Err(format!("{field} must have 1 to {MAX_NAME_BYTES} bytes and no control characters"));
    }
    Ok(())
}

pub fn check_location(descriptor: &NodeDescriptor) -> Result<(), String> {
    check_name("address", &descriptor.address)?;
    if !descriptor.zone.is_empty() {
        check_name("zone", &descriptor.zone)?;
    }
    check_name("machine", descriptor.get_machine())
}

/// Returns the number of machines among the active nodes that `is_counted` accepts.
pub(crate) fn count_active_machines(map: &ClusterMap, is_counted: impl Fn(NodeId) -> bool) -> usize {
    let nodes = map.nodes.iter().filter(|node| node.state == NodeState::Active && is_counted(node.id));
    BTreeSet::from_iter(nodes.map(|node| node.descriptor.get_machine())).len()
}

/// Another member may still have `address`, because nodes that exchange their addresses change them one at a time.
pub(crate) fn change_address(
    map: &mut ClusterMap,
    node: NodeId,
    address: &str,
    machine: &str,
    zone: &str,
) -> Result<(), String> {
    let record = get_node_mut(map, node)?;
    let [address, machine, zone] = [address, machine, zone].map(str::to_owned);
    let descriptor = NodeDescriptor { address, machine, zone, ..record.descriptor };
    check_location(&descriptor)?;
    record.descriptor = descriptor;
    Ok(())
}

pub(crate) fn join_node(map: &mut ClusterMap, descriptor: &NodeDescriptor) -> Result<NodeId, String> {
    check_location(descriptor)?;
    if descriptor.worker_count == 0 {
        return Err("worker_count must be at least 1".to_owned());
    }
    // Another machine at a member's address is a new node: that member may be moving with its directory.
    let is_same_node = |known: &NodeDescriptor| {
        known.is_replaced_by(descriptor) || !map.is_formed() && known.address == descriptor.address
    };
    let member = map.members().find(|node| is_same_node(&node.descriptor));
    if let Some(node) = member {
        let (NodeDescriptor { address, worker_count, .. }, machine) = (&node.descriptor, node.descriptor.get_machine());
        if (machine, *worker_count) != (descriptor.get_machine(), descriptor.worker_count) {
            return Err(format!(
                "address {address} belongs to node {}, with machine {machine:?} and worker_count {worker_count}; \
                 start with those values, or remove that node first",
                node.id
            ));
        }
        // Before the formation a node has no identity, and so no other way to correct its zone.
        let id = node.id;
        if !map.is_formed() {
            get_node_mut(map, id)?.descriptor.zone.clone_from(&descriptor.zone);
        }
        return Ok(id);
    }
    if map.nodes.len() >= MAX_NODE_COUNT {
        return Err(format!("the cluster has used all {MAX_NODE_COUNT} node ids"));
    }
    let id = NodeId(map.nodes.len() as u32 + 1);
    map.nodes.push(NodeRecord::new(id, descriptor.clone()));
    Ok(id)
}

pub(crate) fn drain_node(map: &mut ClusterMap, node: NodeId) -> Result<(), String> {
    let machine_count = count_active_machines(map, |other| other != node);
    if machine_count < REPLICA_COUNT {
        return Err(format!(
            "draining node {node} would leave {machine_count} machines for {REPLICA_COUNT} replicas; add a node first"
        ));
    }
    let zone_count = list_active_zones(map, |other| other != node).len();
    if Topology::new(map).enforces_zones() && zone_count < MIN_ZONE_COUNT {
        return Err(format!(
            "draining node {node} would leave {zone_count} zones for {REPLICA_COUNT} replicas; \
             add a node in a further zone first"
        ));
    }
    set_node_state(map, node, NodeState::Draining)
}

fn list_active_zones(map: &ClusterMap, is_counted: impl Fn(NodeId) -> bool) -> BTreeSet<&str> {
    let nodes = map.nodes.iter().filter(|node| node.state == NodeState::Active && is_counted(node.id));
    nodes.map(|node| node.descriptor.zone.as_str()).filter(|zone| !zone.is_empty()).collect()
}

/// Returns `zones` as [`ClusterMap::leader_zones`] has them.
pub(crate) fn check_leader_zones(map: &ClusterMap, zones: &[String]) -> Result<Vec<String>, String> {
    let (zones, known_zones) = (zones.iter().map(|zone| normalize_zone(zone)), list_active_zones(map, |_| true));
    let zones = BTreeSet::from_iter(zones);
    match zones.iter().find(|zone| !known_zones.contains(zone.as_str())) {
        Some(_) if known_zones.is_empty() => Err("no node has a zone; start the nodes with --zone".to_owned()),
        Some(zone) => Err(format!("no active node is in zone {zone:?}; the zones are {}", format_ids(known_zones))),
        None => Ok(zones.into_iter().collect()),
    }
}

/// Refuses a mix of nodes with and without a zone, which is most likely a forgotten flag.
pub(crate) fn check_founding_zones(map: &ClusterMap, is_running: impl Fn(NodeId) -> bool) -> Result<(), String> {
    let nodes = map.members().filter(|node| is_running(node.id) && node.descriptor.zone.is_empty());
    let addresses = Vec::from_iter(nodes.map(|node| &node.descriptor.address));
    if addresses.is_empty() || list_active_zones(map, is_running).is_empty() {
        return Ok(());
    }
    Err(format!("the nodes at {} have no zone, but others have; restart them with --zone", format_ids(addresses)))
}

pub(crate) fn get_node_mut(map: &mut ClusterMap, node: NodeId) -> Result<&mut NodeRecord, String> {
    let record = (node.0 as usize).checked_sub(1).and_then(|index| map.nodes.get_mut(index));
    record.ok_or_else(|| format!("the cluster has no node {node}"))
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
    let record = get_node_mut(map, node)?;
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

    /// Joins a node for each of `nodes`, which are pairs of an address and a `machine`, and then applies `moves`.
    fn count_machines(nodes: &[(&str, &str)], moves: &[(u32, &str)]) -> usize {
        let mut map = ClusterMap::default();
        for &(address, machine) in nodes {
            join_node(&mut map, &describe_node(address, machine)).unwrap();
        }
        for &(node, address) in moves {
            change_address(&mut map, NodeId(node), address, nodes[node as usize - 1].1, "").unwrap();
        }
        count_active_machines(&map, |_| true)
    }

    fn describe_node(address: &str, machine: &str) -> NodeDescriptor {
        NodeDescriptor {
            address: address.to_owned(),
            machine: machine.to_owned(),
            zone: String::new(),
            worker_count: 1,
        }
    }

    #[test]
    fn node_that_returns_to_a_reused_host_shares_its_machine() {
        let mut map = ClusterMap::default();
        let node = join_node(&mut map, &describe_node("a:1", "")).unwrap();
        change_address(&mut map, node, "b:1", "", "").unwrap();
        join_node(&mut map, &describe_node("a:2", "")).unwrap();
        join_node(&mut map, &describe_node("c:1", "")).unwrap();
        join_node(&mut map, &describe_node("d:1", "")).unwrap();
        assert_eq!(count_active_machines(&map, |_| true), 4);
        change_address(&mut map, node, "a:1", "", "").unwrap();
        assert_eq!(count_active_machines(&map, |_| true), 3, "the nodes of one host count as two machines");
    }

    #[test]
    fn exchange_of_addresses_leaves_enough_machines_for_a_shard() {
        let nodes = ["[::1]:1", "[::1]:2", "[::2]:1", "[::3]:1"].map(|address| (address, ""));
        assert_eq!(count_machines(&nodes, &[(2, "[::2]:1"), (3, "[::1]:2")]), 3);
    }

    #[test]
    fn node_at_a_stopped_members_address_shares_the_machine_of_that_host() {
        let nodes = ["[::1]:1", "[::2]:1", "[::3]:1", "[::3]:2", "[::4]:1"].map(|address| (address, ""));
        assert_eq!(count_machines(&nodes, &[(5, "[::3]:1")]), 3);
    }

    #[test]
    fn explicit_machines_stay_distinct_on_one_host() {
        let nodes = [("10.0.0.1:1", ""), ("10.0.0.1:2", "a"), ("10.0.0.2:1", "b"), ("10.0.0.3:1", "c")];
        assert_eq!(count_machines(&nodes, &[(3, "10.0.0.1:3")]), 4);
    }

    #[test]
    fn cluster_that_moves_to_a_single_host_has_one_machine() {
        let nodes = ["10.0.0.1:1", "10.0.0.2:1", "10.0.0.3:1"].map(|address| (address, ""));
        assert_eq!(count_machines(&nodes, &[(1, "127.0.0.1:1"), (2, "127.0.0.1:2"), (3, "127.0.0.1:3")]), 1);
    }

    #[test]
    fn node_that_joined_by_host_name_shares_the_machine_of_its_new_host() {
        let machine_count = count_machines(&[("a:1", ""), ("b:1", ""), ("c:1", ""), ("d:1", "")], &[(2, "a:2")]);
        assert_eq!(machine_count, 3, "the nodes of one host count as two machines");
    }
}
