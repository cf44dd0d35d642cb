//! The machines and zones of a cluster's nodes, and which workers they permit in one Raft group.

use std::collections::{BTreeMap, BTreeSet};

use crate::WorkerId;
use crate::cluster::{ClusterMap, NodeRecord, NodeState, Placement};

/// With fewer zones, one of them holds a quorum of every group.
pub const MIN_ZONE_COUNT: usize = 3;

/// An index of one cluster map. Machines and zones are numbered in the order of their first nodes.
#[derive(Clone, Debug, Default)]
pub struct Topology {
    /// Indexed like [`ClusterMap::nodes`].
    machine_indexes: Vec<usize>,
    zone_indexes: Vec<Option<usize>>,
    zone_count: usize,
    enforces_zones: bool,
}

impl Topology {
    pub fn new(map: &ClusterMap) -> Self {
        let occupied_nodes =
            BTreeSet::from_iter(map.placements.iter().flat_map(Placement::members).map(WorkerId::node));
        // A zone that was declared lost counts until its replicas are rebuilt, so that they wait for a new zone.
        let is_present = |node: &NodeRecord| node.state != NodeState::Removed || occupied_nodes.contains(&node.id);
        let (mut machines, mut zones, mut topology) = (BTreeMap::new(), BTreeMap::new(), Self::default());
        let mut has_replica_without_zone = false;
        for node in &map.nodes {
            let (next_machine_index, next_zone_index, zone) = (machines.len(), zones.len(), &node.descriptor.zone);
            topology.machine_indexes.push(*machines.entry(node.descriptor.get_machine()).or_insert(next_machine_index));
            let has_zone = !zone.is_empty() && is_present(node);
            topology.zone_indexes.push(has_zone.then(|| *zones.entry(zone).or_insert(next_zone_index)));
            has_replica_without_zone |= zone.is_empty() && occupied_nodes.contains(&node.id);
        }
        let enforces_zones = zones.len() >= MIN_ZONE_COUNT && !has_replica_without_zone;
        Self { zone_count: zones.len(), enforces_zones, ..topology }
    }

    pub fn zone_count(&self) -> usize {
        self.zone_count
    }

    /// Returns whether there are enough zones, and every node with a replica has one. While the nodes of a running cluster
    /// get their zones one by one, replicas would otherwise crowd onto the first few.
    pub fn enforces_zones(&self) -> bool {
        self.enforces_zones
    }

    pub fn get_machine_index(&self, worker: WorkerId) -> Option<usize> {
        self.machine_indexes.get((worker.node().0 as usize).checked_sub(1)?).copied()
    }

    pub fn get_zone_index(&self, worker: WorkerId) -> Option<usize> {
        *self.zone_indexes.get((worker.node().0 as usize).checked_sub(1)?)?
    }

    /// Returns the largest unit whose loss every group must survive: the zone, or without zones the machine.
    pub fn get_failure_domain(&self, worker: WorkerId) -> Option<usize> {
        if self.enforces_zones { self.get_zone_index(worker) } else { self.get_machine_index(worker) }
    }

    pub fn shares_machine(&self, worker: WorkerId, others: &[WorkerId]) -> bool {
        others.iter().any(|&other| self.get_machine_index(other) == self.get_machine_index(worker))
    }

    /// Returns whether `worker` may join `others` in a group that has `replica_count` replicas in the end.
    pub fn permits_replica(&self, worker: WorkerId, others: &[WorkerId], replica_count: usize) -> bool {
        self.permits_zone(worker, others, replica_count) && !self.shares_machine(worker, others)
    }

    /// The part of [`Self::permits_replica`] that is the same for all workers of a zone.
    pub fn permits_zone(&self, worker: WorkerId, others: &[WorkerId], replica_count: usize) -> bool {
        !self.enforces_zones || self.count_in_zone(worker, others).is_some_and(|count| count < replica_count / 2)
    }

    /// Returns those of `replicas` that are in a zone without which the others are no quorum.
    pub fn list_replicas_in_critical_zone(&self, replicas: &[WorkerId]) -> Vec<WorkerId> {
        let is_critical =
            |&id: &WorkerId| self.count_in_zone(id, replicas).is_some_and(|count| 2 * count >= replicas.len());
        replicas.iter().copied().filter(is_critical).collect()
    }

    /// Returns `None` if `worker` has no zone.
    fn count_in_zone(&self, worker: WorkerId, others: &[WorkerId]) -> Option<usize> {
        let zone = self.get_zone_index(worker)?;
        Some(others.iter().filter(|&&other| self.get_zone_index(other) == Some(zone)).count())
    }
}
