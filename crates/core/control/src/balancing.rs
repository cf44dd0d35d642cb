//! Moves replicas off lost and draining nodes, and evens out replica counts.

use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::cluster::{ClusterMap, Placement};
use kenvat_protocol::{HashMap, HashSet, NodeId, ShardId, WorkerId};

use crate::REPLICA_COUNT;
use crate::disk_space::SpareSpace;
use crate::load::{AverageLoad, CostModel};
use crate::move_budgets::MoveBudgets;
use crate::occupancy::Occupancy;
use crate::partition_spread::PartitionSpread;
use crate::successors::FailureDomain;

/// The most replica moves in which one worker takes part at a time. This is the rate limit of repairs.
const MAX_REPAIRS_PER_WORKER: usize = 3;
/// The most replica moves that a round starts, for repairs and for balancing each. It bounds the round's duration.
const MAX_MOVES_PER_ROUND: usize = 128;
/// The replicas that are compared for one move. It bounds a round in which hundreds of workers have joined.
const MAX_CANDIDATE_COUNT: usize = 64;
/// A worker above this multiple of the mean load gets a new replica only if no other can take it.
pub(crate) const HOT_LOAD_RATIO: f64 = 2.0;
/// Such a worker is overloaded if its kernel threads are also busy for this share of the time.
const MIN_OVERLOAD_UTILIZATION: f64 = 0.6;

/// What the controller has observed of one shard.
pub(crate) struct ShardCondition<'a> {
    /// The leader that has reported recently. Only a leader can carry out a change.
    pub leader: Option<WorkerId>,
    /// Whether the Raft group and its leader are as placed.
    pub is_settled: bool,
    /// The same, except for replicas that are down. Leaderships are balanced during an outage too.
    pub is_leader_settled: bool,
    /// Whether the leader has changed recently.
    pub is_cold: bool,
    /// What a new replica takes on its disk.
    pub size_bytes: u64,
    /// The replicas that have been refusing a snapshot for lack of disk space.
    pub refusing_replicas: Vec<WorkerId>,
    pub load: &'a AverageLoad,
}

impl ShardCondition<'_> {
    /// Call it after a change of the placement.
    pub fn unsettle(&mut self) {
        (self.is_settled, self.is_leader_settled) = (false, false);
    }
}

fn compute_weight(costs: &CostModel, occupancy: &Occupancy, condition: &ShardCondition, worker: WorkerId) -> f64 {
    costs.estimate_weight(condition.load, worker) / occupancy.get_thread_count(worker) as f64
}

/// One round of changes to the placements of `map`.
pub(crate) struct Balancer<'a> {
    pub map: &'a mut ClusterMap,
    pub occupancy: Occupancy,
    space: SpareSpace,
    /// Indexed by shard id.
    pub conditions: Vec<ShardCondition<'a>>,
    /// For each shard, the results of [`Self::get_weight`] for the replicas with which it began the round.
    replica_weights: Vec<[(WorkerId, f64); REPLICA_COUNT]>,
    /// The weight of the shards that each worker of `occupancy` should lead now, per kernel thread.
    pub loads: HashMap<WorkerId, f64>,
    /// Of the workers that should lead.
    pub mean_load: f64,
    /// The weight that the loss of a failure domain would add to a worker's load.
    pub standby_loads: HashMap<(FailureDomain, WorkerId), f64>,
    pub costs: CostModel,
    pub budgets: &'a mut MoveBudgets,
    pub spread: PartitionSpread,
    /// The part of each worker's `move_count` that was stalled when the round began.
    stalled_move_counts: HashMap<WorkerId, usize>,
}

impl<'a> Balancer<'a> {
    pub fn new(
        map: &'a mut ClusterMap,
        occupancy: Occupancy,
        mut space: SpareSpace,
        conditions: Vec<ShardCondition<'a>>,
        costs: CostModel,
        budgets: &'a mut MoveBudgets,
        spread: PartitionSpread,
    ) -> Self {
        let mut loads: HashMap<_, _> = occupancy.workers.keys().map(|&worker| (worker, 0.0)).collect();
        let replica_weights = Vec::from_iter(map.placements.iter().zip(&conditions).map(|(placement, condition)| {
            let replicas = std::array::from_fn(|index| placement.replicas[index]);
            replicas.map(|worker| (worker, compute_weight(&costs, &occupancy, condition, worker)))
        }));
        for (placement, weights) in map.placements.iter().zip(&replica_weights).skip(1) {
            let (leader, weight) = weights[occupancy.find_leader_index(&placement.replicas)];
            loads.entry(leader).and_modify(|load| *load += weight);
        }
        let best_rank = loads.keys().map(|&worker| occupancy.get_leader_rank(worker)).min();
        let leaders = loads.keys().filter(|&&id| Some(occupancy.get_leader_rank(id)) == best_rank);
        let thread_count: usize = leaders.map(|&id| occupancy.get_thread_count(id)).sum();
        let workers = occupancy.zones.values().flatten();
        let total_load: f64 = workers.map(|&id| loads[&id] * occupancy.get_thread_count(id) as f64).sum();
        let mean_load = total_load / thread_count.max(1) as f64;
        for (placement, condition) in map.placements.iter().zip(&conditions) {
            // Each move has put its target last.
            let targets = placement.replicas.iter().rev().take(placement.outgoing.len());
            targets.for_each(|target| space.reserve_bytes(target.node(), condition.size_bytes));
        }
        let mut balancer = Self {
            map,
            occupancy,
            space,
            conditions,
            replica_weights,
            loads,
            mean_load,
            standby_loads: HashMap::default(),
            costs,
            budgets,
            spread,
            stalled_move_counts: HashMap::default(),
        };
        for (shard, placement) in balancer.map.shards() {
            if balancer.is_move_stalled(shard) {
                placement.replicas.iter().for_each(|&id| *balancer.stalled_move_counts.entry(id).or_default() += 1);
            }
        }
        balancer
    }

    /// Returns the load that leading `shard` puts on each kernel thread of `worker`.
    pub fn get_weight(&self, shard: ShardId, worker: WorkerId) -> f64 {
        match self.replica_weights[shard.0 as usize].iter().find(|(replica, _)| *replica == worker) {
            Some(&(_, weight)) => weight,
            None => compute_weight(&self.costs, &self.occupancy, &self.conditions[shard.0 as usize], worker),
        }
    }

    pub fn get_overload_threshold(&self) -> f64 {
        (HOT_LOAD_RATIO * self.mean_load).max(MIN_OVERLOAD_UTILIZATION * self.costs.get_thread_capacity())
    }

    pub fn are_all_replicas_available(&self) -> bool {
        let mut replicas = self.map.placements.iter().flat_map(|placement| &placement.replicas);
        replicas.all(|id| self.occupancy.workers.contains_key(id))
    }

    /// Starts to replace the replicas that are on `nodes`, have no room on their disks, or share a machine or a zone, as far as
    /// the rate limit permits.
    pub fn evacuate_nodes(&mut self, nodes: &BTreeSet<NodeId>) {
        // A silent node may be about to change its address too. And a separation must not delay a repair.
        let can_separate = self.are_all_replicas_available();
        let mut move_count = 0;
        for index in 0..self.map.placements.len() {
            let (shard, placement) = (ShardId(index as u32), &self.map.placements[index]);
            let condition = &self.conditions[index];
            let needs_move = |id: &WorkerId| nodes.contains(&id.node()) || condition.refusing_replicas.contains(id);
            let mut sources = Vec::from_iter(placement.replicas.iter().copied().filter(needs_move));
            sources.sort_by_key(|&id| self.is_working(shard, id));
            if sources.is_empty() && can_separate && condition.is_settled {
                // The leader is first, so a follower moves.
                sources.extend(self.find_colocated_follower(placement));
            }
            let find_move = |source| Some((source, self.find_repair_target(shard, source)?));
            if move_count < MAX_MOVES_PER_ROUND
                && let Some((source, target)) = sources.into_iter().find_map(find_move)
            {
                self.move_replica(shard, source, target);
                move_count += 1;
            }
        }
    }

    fn is_working(&self, shard: ShardId, replica: WorkerId) -> bool {
        self.occupancy.is_responsive(replica) && !self.conditions[shard.0 as usize].refusing_replicas.contains(&replica)
    }

    /// Returns whether a move of `shard` waits for a leader or for a replica, and so may last for any time without copying.
    fn is_move_stalled(&self, shard: ShardId) -> bool {
        let placement = &self.map.placements[shard.0 as usize];
        let has_leader = self.conditions[shard.0 as usize].leader.is_some();
        let can_proceed = || has_leader && placement.replicas.iter().all(|&id| self.is_working(shard, id));
        !(placement.outgoing.is_empty() || can_proceed())
    }

    pub fn find_colocated_follower(&self, placement: &Placement) -> Option<WorkerId> {
        let topology = &self.occupancy.topology;
        let mut zone_replicas = topology.list_replicas_in_critical_zone(&placement.replicas);
        let zone_replica = zone_replicas.pop().filter(|_| topology.enforces_zones());
        zone_replica.or_else(|| self.map.list_colocated_replicas(placement).pop())
    }

    fn find_repair_target(&self, shard: ShardId, source: WorkerId) -> Option<WorkerId> {
        let placement = &self.map.placements[shard.0 as usize];
        // A shard that is already moving is exempt from the rate limit: its move cannot end without this one.
        let is_moving = !placement.outgoing.is_empty();
        let remaining = self.list_remaining_replicas(shard, source);
        // Stalled moves hold back a drain, but not a shard that has lost a copy.
        let is_rebuild = !self.is_working(shard, source);
        let is_saturated = |id: &WorkerId| {
            self.occupancy.workers.get(id).is_some_and(|worker| {
                let stalled_count = if is_rebuild { self.stalled_move_counts.get(id).copied().unwrap_or(0) } else { 0 };
                worker.move_count.saturating_sub(stalled_count) >= MAX_REPAIRS_PER_WORKER
            })
        };
        let is_rate_limited = !is_moving && remaining.iter().any(is_saturated);
        if self.conditions[shard.0 as usize].leader.is_none() || is_rate_limited {
            return None;
        }
        let Occupancy { workers, zones, topology, .. } = &self.occupancy;
        let zones = zones.values().filter(|ids| topology.permits_zone(ids[0], &remaining, placement.replicas.len()));
        let candidates = zones.flatten().map(|id| (id, &workers[id]));
        let target = candidates
            .filter(|(id, _)| is_moving || !is_saturated(id))
            .filter(|(id, _)| !topology.shares_machine(**id, &remaining))
            .filter(|(id, _)| **id != source && self.has_room(**id, shard))
            .min_by_key(|(id, worker)| {
                // The machine of the source or of an outgoing replica is the last resort, since its fault may be the cause.
                let shares_machine =
                    placement.members().any(|member| member != **id && topology.shares_machine(**id, &[member]));
                let cost = worker.shards.len() / worker.thread_count + self.count_new_partners(**id, &remaining);
                (shares_machine, self.is_hot(**id), cost, **id)
            });
        target.map(|(&id, _)| id)
    }

    /// An outgoing replica that becomes the target again has its data already.
    pub fn has_room(&self, target: WorkerId, shard: ShardId) -> bool {
        let is_outgoing = self.map.placements[shard.0 as usize].outgoing.contains(&target);
        self.space.has_room(target.node(), if is_outgoing { 0 } else { self.conditions[shard.0 as usize].size_bytes })
    }

    /// Moves follower replicas to workers that hold clearly fewer per thread than the mean, one per worker at a time.
    pub fn balance_replicas(&mut self) {
        let Occupancy { workers, topology, .. } = &self.occupancy;
        let get_zone = |id: WorkerId| topology.get_zone_index(id).filter(|_| topology.enforces_zones());
        let mut zone_totals = BTreeMap::<_, (usize, usize)>::new();
        for (&id, worker) in workers {
            let (replica_count, thread_count) = zone_totals.entry(get_zone(id)).or_default();
            (*replica_count, *thread_count) =
                (*replica_count + worker.shards.len(), *thread_count + worker.thread_count);
        }
        let totals = zone_totals.values().fold((0, 0), |sum, totals| (sum.0 + totals.0, sum.1 + totals.1));
        let get_expected_count = |id| {
            let get_share = |(replica_count, thread_count)| replica_count * workers[&id].thread_count / thread_count;
            let own_totals = zone_totals[&get_zone(id)];
            // A zone with a replica of every shard can take none from another zone.
            let is_zone_full = get_zone(id).is_some() && own_totals.0 >= self.map.placements.len();
            get_share(own_totals).max(if is_zone_full { 0 } else { get_share(totals) })
        };
        let [mut targets, mut sources] = [1, -1]
            .map(|change| Vec::from_iter(workers.keys().map(|&id| (self.occupancy.predict_density(id, change), id))));
        // Otherwise each copy for a successor would cause a second one, to the worker that it has relieved.
        let slack = usize::from(self.costs.get_thread_capacity().is_finite());
        targets.retain(|&(_, id)| workers[&id].shards.len() + slack < get_expected_count(id) && !self.is_hot(id));
        targets.sort_unstable();
        sources.sort_unstable_by(|left, right| right.cmp(left));
        let Some(&(lowest_density, _)) = targets.first() else { return };
        let sources = sources.into_iter().take_while(|&(density, _)| density >= lowest_density);
        let replicas = sources.flat_map(|(_, id)| workers[&id].shards.iter().map(move |&shard| (shard, id)));
        let mut replicas = Vec::from_iter(replicas.filter(|&replica| self.is_movable(replica)));
        let (mut replicas_by_zone, mut move_count) = (BTreeMap::new(), 0);
        for (_, target) in targets {
            if move_count == MAX_MOVES_PER_ROUND {
                break;
            }
            let topology = &self.occupancy.topology;
            let zone_replicas = replicas_by_zone.entry(topology.get_zone_index(target)).or_insert_with(|| {
                let fits_zone = |&(shard, source): &(ShardId, WorkerId)| {
                    let remaining = self.list_remaining_replicas(shard, source);
                    topology.permits_zone(target, &remaining, remaining.len() + 1)
                };
                Vec::from_iter(replicas.iter().copied().filter(fits_zone))
            });
            if let Some((shard, source)) = self.find_replica_for(target, zone_replicas) {
                self.move_replica(shard, source, target);
                move_count += 1;
                let members = Vec::from_iter(self.map.placements[shard.0 as usize].members());
                let shards = members.iter().flat_map(|id| &self.occupancy.workers[id].shards);
                let affected_shards = HashSet::from_iter(shards);
                replicas_by_zone
                    .values_mut()
                    .chain([&mut replicas])
                    .for_each(|replicas| replicas.retain(|(id, _)| !affected_shards.contains(id)));
            }
        }
    }

    pub fn is_idle(&self, worker: WorkerId) -> bool {
        self.occupancy.workers.get(&worker).is_some_and(|worker| worker.move_count == 0)
    }

    fn is_movable(&self, (shard, source): (ShardId, WorkerId)) -> bool {
        let replicas = &self.map.placements[shard.0 as usize].replicas;
        self.conditions[shard.0 as usize].is_settled
            && replicas[0] != source
            && replicas.iter().all(|&replica| self.is_idle(replica))
            && !self.is_needed_successor(shard, source)
    }

    /// `replicas` are the movable ones, those of the fullest workers first.
    fn find_replica_for(&self, target: WorkerId, replicas: &[(ShardId, WorkerId)]) -> Option<(ShardId, WorkerId)> {
        let (workers, topology) = (&self.occupancy.workers, &self.occupancy.topology);
        let target_density = self.occupancy.predict_density(target, 1);
        let replicas = replicas.iter().take_while(|(_, id)| self.occupancy.predict_density(*id, -1) >= target_density);
        let candidates = replicas.filter_map(|&(shard, source)| {
            let source_count = workers[&source].shards.len() / workers[&source].thread_count;
            let remaining = self.list_remaining_replicas(shard, source);
            let is_possible =
                topology.permits_replica(target, &remaining, remaining.len() + 1) && self.has_room(target, shard);
            let score = || source_count.saturating_sub(self.count_new_partners(target, &remaining));
            is_possible.then(|| (score(), shard, source))
        });
        let best = candidates.take(if self.is_idle(target) { MAX_CANDIDATE_COUNT } else { 0 }).max();
        best.map(|(_, shard, source)| (shard, source))
    }

    /// Returns whether `worker` is slow, or has much more load than the mean.
    pub fn is_hot(&self, worker: WorkerId) -> bool {
        self.occupancy.is_slow(worker)
            || self.costs.get_delay_factor(worker) > 1.0
            || self.loads[&worker] > HOT_LOAD_RATIO * self.mean_load
    }

    pub fn list_remaining_replicas(&self, shard: ShardId, source: WorkerId) -> Vec<WorkerId> {
        self.map.placements[shard.0 as usize].replicas.iter().copied().filter(|&worker| worker != source).collect()
    }

    fn count_new_partners(&self, target: WorkerId, replicas: &[WorkerId]) -> usize {
        replicas.iter().filter(|replica| !self.occupancy.workers[&target].partners.contains(replica)).count()
    }

    pub fn move_replica(&mut self, shard: ShardId, source: WorkerId, target: WorkerId) {
        let (is_source_slow, mean_load) = (self.costs.is_slow(source), self.mean_load as u64);
        tracing::info!(%shard, %source, %target, is_source_slow, mean_load, "moving replica");
        let replicas = &self.map.placements[shard.0 as usize].replicas;
        if replicas[0] == source && self.occupancy.is_responsive(source) && shard != ShardId::CONTROL {
            let weight = self.get_weight(shard, replicas[1]);
            self.loads.entry(replicas[1]).and_modify(|load| *load += weight);
        }
        let placement = &mut self.map.placements[shard.0 as usize];
        assert!(placement.replicas.contains(&source), "worker {source} has no replica of shard {shard}");
        placement.replicas.retain(|&worker| worker != source);
        placement.outgoing.retain(|&worker| worker != target);
        placement.outgoing.push(source);
        placement.version += 1;
        self.conditions[shard.0 as usize].unsettle();
        self.space.reserve_bytes(target.node(), self.conditions[shard.0 as usize].size_bytes);

        let workers = &mut self.occupancy.workers;
        workers.entry(source).and_modify(|worker| worker.shards.retain(|&other| other != shard));
        workers.entry(target).and_modify(|worker| {
            worker.shards.push(shard);
            worker.partners.extend(&placement.replicas);
        });
        placement.replicas.push(target);
        for &replica in &placement.replicas {
            workers.entry(replica).and_modify(|worker| worker.move_count += 1);
        }
    }
}
