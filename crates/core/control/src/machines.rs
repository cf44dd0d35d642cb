//! The machine of each node: the name that it gets when it joins, and the hosts that nodes share after they have moved.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use kenvat_protocol::NodeId;
use kenvat_protocol::cluster::{ClusterMap, NodeDescriptor, NodeRecord, NodeState};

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

/// Returns the members with default names by their current host. A cluster with a single host is a test, or behind one
/// proxy, so it has none.
fn group_by_host(map: &ClusterMap) -> Vec<Vec<&NodeRecord>> {
    let mut hosts: BTreeMap<&str, Vec<&NodeRecord>> = BTreeMap::new();
    map.members().for_each(|node| hosts.entry(get_host(&node.descriptor)).or_default().push(node));
    if hosts.len() == 1 {
        return Vec::new();
    }
    hosts.values_mut().for_each(|nodes| nodes.retain(|node| has_default_name(&node.descriptor)));
    hosts.into_values().collect()
}

/// Returns the pairs of members that have different default names but one host, with the lower id first.
pub fn list_colocated_nodes(map: &ClusterMap) -> BTreeSet<(NodeId, NodeId)> {
    let mut pairs = BTreeSet::new();
    for nodes in group_by_host(map) {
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

/// Returns the number of `machine` names among the active nodes that `is_counted` accepts, or that of their hosts if moves
/// have made it lower.
pub(crate) fn count_active_machines(map: &ClusterMap, is_counted: impl Fn(NodeId) -> bool) -> usize {
    let is_active = |node: &&NodeRecord| node.state == NodeState::Active && is_counted(node.id);
    let names = Vec::from_iter(map.nodes.iter().filter(is_active).map(|node| &node.descriptor.machine));
    let surplus_counts =
        group_by_host(map).into_iter().map(|nodes| nodes.into_iter().filter(is_active).count().saturating_sub(1));
    let host_count = names.len() - surplus_counts.sum::<usize>();
    BTreeSet::from_iter(names).len().min(host_count)
}
