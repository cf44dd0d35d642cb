//! The workers that can take replicas, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState};
use kenvat_protocol::{ShardId, WorkerId};

#[derive(Default)]
pub(crate) struct WorkerOccupancy {
    pub shards: Vec<ShardId>,
    /// The workers that share a shard with this one. Few partners mean full replication frames.
    pub partners: BTreeSet<WorkerId>,
    /// The number of this worker's shards that are moving a replica.
    pub move_count: usize,
}

/// An index of a cluster map, for one round of decisions.
pub(crate) struct Occupancy {
    /// The workers of active, responsive nodes.
    pub workers: BTreeMap<WorkerId, WorkerOccupancy>,
    /// Each node's machine, numbered in order of first appearance.
    machine_indexes: Vec<usize>,
}

impl Occupancy {
    pub fn new(map: &ClusterMap, is_responsive: impl Fn(&NodeRecord) -> bool) -> Self {
        let nodes = map.nodes.iter().filter(|node| node.state == NodeState::Active && is_responsive(node));
        let mut workers: BTreeMap<_, _> =
            nodes.flat_map(|node| node.workers()).map(|worker| (worker, WorkerOccupancy::default())).collect();
        for (shard, placement) in map.shards() {
            for replica in &placement.replicas {
                let Some(worker) = workers.get_mut(replica) else { continue };
                worker.shards.push(shard);
                worker.partners.extend(placement.replicas.iter().filter(|other| *other != replica));
                worker.move_count += usize::from(!placement.outgoing.is_empty());
            }
        }
        let mut machines = BTreeMap::new();
        let machine_indexes = map.nodes.iter().map(|node| {
            let next_index = machines.len();
            *machines.entry(node.descriptor.get_machine()).or_insert(next_index)
        });
        Self { workers, machine_indexes: machine_indexes.collect() }
    }

    pub fn get_machine_index(&self, worker: WorkerId) -> usize {
        self.machine_indexes[worker.node().0 as usize - 1]
    }

    pub fn shares_machine(&self, worker: WorkerId, others: &[WorkerId]) -> bool {
        others.iter().any(|&other| self.get_machine_index(other) == self.get_machine_index(worker))
    }
}
