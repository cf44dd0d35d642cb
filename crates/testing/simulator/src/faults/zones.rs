//! Faults of a whole zone, and an operator's choice of leaders. Only a run with zones has them.

use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::operator::ControlRequest;

use super::{FaultInjector, TransientFault, inject_transient_fault, isolate_nodes};
use crate::cluster::Cluster;

#[derive(Clone, Copy, Debug)]
pub enum ZoneOutage {
    Crash,
    PowerLoss,
    Pause,
    Isolation,
}

impl ZoneOutage {
    pub const ALL: [Self; 4] = [Self::Crash, Self::PowerLoss, Self::Pause, Self::Isolation];
}

#[derive(Clone, Copy, Debug)]
pub enum LeaderChoice {
    Cordon,
    Maintenance,
    LeaderZone,
}

impl LeaderChoice {
    pub const ALL: [Self; 3] = [Self::Cordon, Self::Maintenance, Self::LeaderZone];
}

/// Makes the zone of node `node_index` fail until `end`.
pub fn inject_zone_outage(cluster: &mut Cluster, outage: ZoneOutage, node_index: usize, end: Timestamp) {
    let node_indexes = cluster.list_zone_nodes(node_index);
    let fault = match outage {
        ZoneOutage::Crash => TransientFault::Crash,
        ZoneOutage::PowerLoss => TransientFault::PowerLoss,
        ZoneOutage::Pause => TransientFault::Pause,
        ZoneOutage::Isolation => return isolate_nodes(cluster, node_indexes.into_iter().collect(), end),
    };
    node_indexes.into_iter().for_each(|index| inject_transient_fault(cluster, fault, index, end));
}

impl FaultInjector<'_> {
    /// Returns whether the request was accepted. It is never undone, except by a later one.
    pub(super) async fn choose_leaders(&self, choice: LeaderChoice, node_index: usize, duration: Duration) -> bool {
        let request = {
            let cluster = self.simulation.cluster.borrow();
            let (node, Some(map)) = (&cluster.nodes[node_index], cluster.find_newest_map()) else { return false };
            let Some(record) = node.id.and_then(|id| map.get_node(id)) else { return false };
            let (nodes, map_version) = (vec![record.id], map.version);
            match choice {
                LeaderChoice::Cordon => {
                    ControlRequest::SetCordoned { nodes, is_cordoned: !record.is_cordoned, map_version }
                }
                LeaderChoice::Maintenance => {
                    ControlRequest::SetMaintenance { nodes, duration: Some(duration), map_version }
                }
                LeaderChoice::LeaderZone => {
                    ControlRequest::SetLeaderZones { zones: vec![node.descriptor.zone.clone()], map_version }
                }
            }
        };
        self.send_control_request(request).await
    }
}
