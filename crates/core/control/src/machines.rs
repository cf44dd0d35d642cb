//! The machine of each node: the name that it gets when it joins, and the one that counts after nodes have moved.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use kenvat_protocol::NodeId;
use kenvat_protocol::cluster::{ClusterMap, NodeDescriptor, NodeRecord};

use crate::REPLICA_COUNT;

fn get_host(descriptor: &NodeDescriptor) -> &str {
    descriptor.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
}

fn get_unsuffixed_name(descriptor: &NodeDescriptor) -> &str {
    descriptor.machine.split_once('#').map_or(&descriptor.machine, |(name, _)| name)
}

/// The map does not record whether a `machine` is explicit, so a former host name cannot be told from an explicit name.
fn has_default_name(descriptor: &NodeDescriptor) -> bool {
    let name = get_unsuffixed_name(descriptor);
    name == get_host(descriptor) || name.parse::<IpAddr>().is_ok()
}

/// Returns the machine of a joining node. If `descriptor` names none, that is its host, with a suffix if a member that has
/// moved away from the host has kept that name.
pub fn choose_machine(map: &ClusterMap, descriptor: &NodeDescriptor) -> String {
    if !descriptor.machine.is_empty() {
        return descriptor.machine.clone();
    }
    let host = get_host(descriptor);
    let members = map.members().map(|node| &node.descriptor);
    let candidates = Vec::from_iter(members.filter(|member| get_unsuffixed_name(member) == host));
    match candidates.iter().find(|member| get_host(member) == host) {
        Some(member) => member.machine.clone(),
        None if candidates.is_empty() => host.to_owned(),
        None => format!("{host}#{}", map.nodes.len() + 1),
    }
}

/// Returns the pairs of members that have different default names but one host, with the lower id first.
pub fn list_colocated_nodes(map: &ClusterMap) -> BTreeSet<(NodeId, NodeId)> {
    let mut hosts: BTreeMap<&str, Vec<&NodeRecord>> = BTreeMap::new();
    map.members().for_each(|node| hosts.entry(get_host(&node.descriptor)).or_default().push(node));
    let mut pairs = BTreeSet::new();
    // A cluster with a single host is a test, or behind one proxy.
    if hosts.len() == 1 {
        return pairs;
    }
    for mut nodes in hosts.into_values() {
        nodes.retain(|node| has_default_name(&node.descriptor));
        for (index, NodeRecord { id, descriptor, .. }) in nodes.iter().enumerate() {
            // Of two members with one address, one is stopped or has yet to change it, as when nodes exchange their addresses.
            let others = nodes[..index].iter().filter(|other| {
                other.descriptor.machine != descriptor.machine && other.descriptor.address != descriptor.address
            });
            pairs.extend(others.map(|other| (other.id, *id)));
        }
    }
    pairs
}

/// Returns the failure domain of every node. That is its stored `machine`, with the names of colocated nodes merged. Nodes
/// with one stored name are never separated, because it may be explicit. The result is not stored, so it follows later moves.
pub fn resolve_machines(map: &ClusterMap) -> BTreeMap<NodeId, String> {
    let stored = BTreeMap::from_iter(map.nodes.iter().map(|node| (node.id, node.descriptor.machine.clone())));
    let mut merged = stored.clone();
    for (first, second) in list_colocated_nodes(map) {
        let (kept_name, replaced_name) = (merged[&first].clone(), merged[&second].clone());
        merged.values_mut().filter(|name| **name == replaced_name).for_each(|name| name.clone_from(&kept_name));
    }
    // With too few machines no replica could be placed, and two replicas on one host are better than a missing one.
    let machine_count = BTreeSet::from_iter(map.members().map(|node| &merged[&node.id])).len();
    if machine_count >= REPLICA_COUNT { merged } else { stored }
}
