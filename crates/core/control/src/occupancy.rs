//! The workers that can take replicas, and what they hold.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::cluster::{ClusterMap, NodeRecord, NodeState};
use kenvat_protocol::leadership::LeaderExclusion;
use kenvat_protocol::replica_storage::DiskId;
use kenvat_protocol::topology::Topology;
use kenvat_protocol::{HashMap, HashSet, NodeId, ShardId, WorkerId};

#[derive(Default)]
pub(crate) struct WorkerOccupancy {
    pub shards: Vec<ShardId>,
    /// The workers that share a shard with this one. Few partners mean full replication frames.
    pub partners: BTreeSet<WorkerId>,
    /// The number of this worker's shards that are moving a replica.
    pub move_count: usize,
    /// The threads that run its kernels. Its share of replicas and load is in proportion.
    pub thread_count: usize,
}

/// What a worker has last reported of itself.
pub(crate) struct WorkerObservation {
    pub incarnation: u64,
    pub disk: Option<DiskId>,
    pub thread_count: u8,
    /// An exclusion that is not in the map.
    pub fault: Option<LeaderExclusion>,
}

/// A number of shards per kernel thread, in a unit that is small enough to compare them as integers.
pub(crate) type Density = usize;
const DENSITY_OF_ONE_SHARD: Density = 720_720;

/// An index of a cluster map, for one round of decisions.
pub(crate) struct Occupancy {
    /// The workers of active, responsive nodes, except those that lack a required zone.
    pub workers: HashMap<WorkerId, WorkerOccupancy>,
    /// The keys of `workers` in ascending order, by [`Topology::get_zone_index`].
    pub zones: BTreeMap<Option<usize>, Vec<WorkerId>>,
    /// Includes those that are not active.
    responsive_nodes: HashSet<NodeId>,
    slow_nodes: HashSet<NodeId>,
    pub topology: Topology,
    /// The workers, responsive or not, that should not lead.
    exclusions: HashMap<WorkerId, LeaderExclusion>,
}

impl Occupancy {
    pub fn new(
        map: &ClusterMap,
        observations: &BTreeMap<WorkerId, WorkerObservation>,
        is_responsive: impl Fn(&NodeRecord) -> bool,
    ) -> Self {
        let topology = Topology::new(map);
        let responsive_nodes = HashSet::from_iter(map.members().filter(|node| is_responsive(node)).map(|node| node.id));
        let nodes = map.members().filter(|node| node.state == NodeState::Active && responsive_nodes.contains(&node.id));
        let has_zone = |&worker: &WorkerId| !topology.enforces_zones() || topology.get_zone_index(worker).is_some();
        let workers = nodes.flat_map(|node| node.workers()).filter(has_zone);
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        workers.for_each(|worker| zones.entry(topology.get_zone_index(worker)).or_default().push(worker));
        let mut workers = HashMap::from_iter(zones.values().flatten().copied().map(|worker| {
            let thread_count =
                observations.get(&worker).map_or(1, |observation| observation.thread_count.max(1).into());
            (worker, WorkerOccupancy { thread_count, ..WorkerOccupancy::default() })
        }));
        for (shard, placement) in map.shards() {
            for replica in &placement.replicas {
                let Some(worker) = workers.get_mut(replica) else { continue };
                worker.shards.push(shard);
                worker.partners.extend(placement.replicas.iter().filter(|other| *other != replica));
                worker.move_count += usize::from(!placement.outgoing.is_empty());
            }
        }
        let exclusions = map.members().flat_map(NodeRecord::workers).filter_map(|worker| {
            let fault = observations.get(&worker).and_then(|observation| observation.fault);
            Some((worker, fault.or_else(|| map.get_leader_exclusion(worker.node()))?))
        });
        let slow_nodes = map.members().filter(|node| node.is_slow).map(|node| node.id).collect();
        Self { workers, zones, responsive_nodes, slow_nodes, topology, exclusions: exclusions.collect() }
    }

    pub fn is_responsive(&self, worker: WorkerId) -> bool {
        self.responsive_nodes.contains(&worker.node())
    }

    pub fn get_thread_count(&self, worker: WorkerId) -> usize {
        self.workers.get(&worker).map_or(1, |worker| worker.thread_count)
    }

    pub fn compute_density(&self, worker: WorkerId, shard_count: usize) -> Density {
        shard_count * DENSITY_OF_ONE_SHARD / self.get_thread_count(worker)
    }

    /// Returns the density of the replicas of `worker` after it has gained `change` of them.
    pub fn predict_density(&self, worker: WorkerId, change: isize) -> Density {
        self.compute_density(worker, self.workers[&worker].shards.len().saturating_add_signed(change))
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
