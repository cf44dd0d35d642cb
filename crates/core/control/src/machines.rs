//! The machine of each node: the name that it gets when it joins, and the one that counts after nodes have moved.

use std::collections::BTreeMap;
use std::net::IpAddr;

use kenvat_protocol::NodeId;
use kenvat_protocol::cluster::{ClusterMap, NodeDescriptor, NodeRecord};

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

/// Returns the failure domain of every node. That is its stored `machine`, except that the members of one host with
/// different default names get a common one. The result is not stored, so it follows later moves.
pub fn resolve_machines(map: &ClusterMap) -> BTreeMap<NodeId, String> {
    let mut machines = BTreeMap::from_iter(map.nodes.iter().map(|node| (node.id, node.descriptor.machine.clone())));
    let mut hosts: BTreeMap<&str, Vec<&NodeRecord>> = BTreeMap::new();
    map.members().for_each(|node| hosts.entry(get_host(&node.descriptor)).or_default().push(node));
    // A cluster with a single host is a test, or behind one proxy. As one machine it could place no replica.
    if hosts.len() == 1 {
        return machines;
    }
    for (host, mut nodes) in hosts {
        nodes.retain(|node| has_default_name(&node.descriptor));
        let Some(first) = nodes.first() else { continue };
        // Of two members with one address, one is stopped or has yet to change it, as when nodes exchange their addresses.
        let is_distinct = |node: &&NodeRecord| {
            node.descriptor.machine != first.descriptor.machine && node.descriptor.address != first.descriptor.address
        };
        if nodes.iter().any(is_distinct) {
            // The name of a former host may still be that of the nodes which have stayed there.
            let resident = nodes.iter().find(|node| get_unsuffixed_name(&node.descriptor) == host);
            let name = resident.map_or_else(|| format!("{host}#{}", first.id), |node| node.descriptor.machine.clone());
            machines.extend(nodes.iter().map(|node| (node.id, name.clone())));
        }
    }
    machines
}
