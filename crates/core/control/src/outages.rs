//! Decides which silent nodes have their replicas rebuilt elsewhere. In an outage of many nodes, copying so much would overload
//! those that remain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState};
use kenvat_protocol::{NodeId, Timestamp};

/// What the controller knows of a node's silence.
pub(crate) struct Silence {
    pub duration: Duration,
    /// Whether the node has missed several reports.
    pub is_unresponsive: bool,
}

#[derive(Default)]
pub(crate) struct Outages {
    /// When each zone was last in an outage. Its nodes return one by one, so the last ones get the whole timeout from then.
    zone_outage_times: BTreeMap<String, Timestamp>,
}

impl Outages {
    pub fn includes_zone_of(&self, node: &NodeRecord) -> bool {
        self.zone_outage_times.contains_key(&node.descriptor.zone)
    }

    /// Returns the nodes that are not active, and those that have been silent for `timeout` outside of an outage.
    pub fn list_evacuated_nodes(
        &mut self,
        map: &ClusterMap,
        get_silence: impl Fn(&NodeRecord) -> Silence,
        timeout: Duration,
        now: Timestamp,
    ) -> BTreeSet<NodeId> {
        let replicas = map.placements.iter().flat_map(|placement| &placement.replicas);
        let occupied_ids = BTreeSet::from_iter(replicas.map(|worker| worker.node()));
        let occupied_nodes = map.nodes.iter().filter(|node| occupied_ids.contains(&node.id));
        let silences = Vec::from_iter(occupied_nodes.map(|node| (node, get_silence(node))));

        let mut zone_counts = BTreeMap::<&str, (usize, usize)>::new();
        for (node, silence) in silences.iter().filter(|(node, _)| !node.descriptor.zone.is_empty()) {
            let (node_count, unresponsive_count) = zone_counts.entry(&node.descriptor.zone).or_default();
            *node_count += 1;
            *unresponsive_count += usize::from(silence.is_unresponsive && node.state == NodeState::Active);
        }
        self.zone_outage_times.retain(|_, time| now - *time <= timeout);
        for (zone, (node_count, unresponsive_count)) in zone_counts {
            if unresponsive_count > 1 && is_outage(unresponsive_count, node_count) {
                self.zone_outage_times.insert(zone.to_owned(), now);
            }
        }

        let mut nodes = Vec::from_iter(silences.iter().filter(|(_, silence)| silence.duration > timeout));
        if is_outage(nodes.len(), silences.len()) {
            nodes.clear();
        }
        let nodes = nodes
            .into_iter()
            .map(|&(node, _)| node)
            .filter(|node| node.maintenance_end_us.is_none() && !self.includes_zone_of(node));
        nodes.chain(map.nodes.iter().filter(|node| node.state != NodeState::Active)).map(|node| node.id).collect()
    }
}

fn is_outage(silent_count: usize, node_count: usize) -> bool {
    silent_count * 3 > node_count
}
