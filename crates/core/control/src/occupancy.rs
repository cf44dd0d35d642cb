//! The workers that can take replicas, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState};
use kenvat_protocol::leadership::LeaderExclusion;
use kenvat_protocol::topology::Topology;
use kenvat_protocol::{NodeId, ShardId, WorkerId};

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
    /// The workers of active, responsive nodes, except those that lack a required zone.
    pub workers: BTreeMap<WorkerId, WorkerOccupancy>,
    /// The keys of `workers`, by [`Topology::get_zone_index`].
    pub zones: BTreeMap<Option<usize>, Vec<WorkerId>>,
    /// Includes those that are not active.
    responsive_nodes: BTreeSet<NodeId>,
    slow_nodes: BTreeSet<NodeId>,
    pub topology: Topology,
    /// The workers, responsive or not, that should not lead.
    exclusions: BTreeMap<WorkerId, LeaderExclusion>,
}

impl Occupancy {
    /// `faults` are the exclusions that workers have reported of themselves.
    pub fn new(
        map: &ClusterMap,
        faults: &BTreeMap<WorkerId, LeaderExclusion>,
        is_responsive: impl Fn(&NodeRecord) -> bool,
    ) -> Self {
        let topology = Topology::new(map);
        let responsive_nodes =
            BTreeSet::from_iter(map.members().filter(|node| is_responsive(node)).map(|node| node.id));
        let nodes = map.members().filter(|node| node.state == NodeState::Active && responsive_nodes.contains(&node.id));
        let has_zone = |&worker: &WorkerId| !topology.enforces_zones() || topology.get_zone_index(worker).is_some();
        let workers = nodes.flat_map(|node| node.workers()).filter(has_zone);
        let mut workers = BTreeMap::from_iter(workers.map(|worker| (worker, WorkerOccupancy::default())));
        for (shard, placement) in map.shards() {
            for replica in &placement.replicas {
                let Some(worker) = workers.get_mut(replica) else { continue };
                worker.shards.push(shard);
                worker.partners.extend(placement.replicas.iter().filter(|other| *other != replica));
                worker.move_count += usize::from(!placement.outgoing.is_empty());
            }
        }
        let exclusions = map.members().flat_map(NodeRecord::workers).filter_map(|worker| {
            Some((worker, faults.get(&worker).copied().or_else(|| map.get_leader_exclusion(worker.node()))?))
        });
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        workers.keys().for_each(|&worker| zones.entry(topology.get_zone_index(worker)).or_default().push(worker));
        let slow_nodes = map.members().filter(|node| node.is_slow).map(|node| node.id).collect();
        Self { workers, zones, responsive_nodes, slow_nodes, topology, exclusions: exclusions.collect() }
    }

    pub fn is_responsive(&self, worker: WorkerId) -> bool {
        self.responsive_nodes.contains(&worker.node())
    }

    pub fn is_slow(&self, worker: WorkerId) -> bool {
        self.slow_nodes.contains(&worker.node())
    }

    /// Returns the index of the one of `replicas` to which a leader hands over: the first that is not down.
    pub fn find_leader_index(&self, replicas: &[WorkerId]) -> usize {
        replicas.iter().position(|&worker| self.is_responsive(worker)).unwrap_or(0)
    }

    pub fn find_leader(&self, replicas: &[WorkerId]) -> WorkerId {
        replicas[self.find_leader_index(replicas)]
    }

    pub fn has_exclusions(&self) -> bool {
        !self.exclusions.is_empty() || !self.slow_nodes.is_empty()
    }

    /// Like [`Self::get_exclusion`], but a slow worker is the worse of two with the same exclusion.
    pub fn get_leader_rank(&self, worker: WorkerId) -> (Option<LeaderExclusion>, bool) {
        (self.get_exclusion(worker), self.is_slow(worker))
    }

    /// The worker with the lower result is the better leader.
    pub fn get_exclusion(&self, worker: WorkerId) -> Option<LeaderExclusion> {
        self.exclusions.get(&worker).copied()
    }
}
