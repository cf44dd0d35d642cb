//! Moves replicas off lost and draining nodes, evens out replica counts, and evens out leader load.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::{NodeId, ShardId, WorkerId};

use crate::disk_space::SpareSpace;
use crate::occupancy::Occupancy;
use crate::partition_spread::PartitionSpread;

/// The most replica moves in which one worker takes part at a time. This is the rate limit of repairs.
const MAX_REPAIRS_PER_WORKER: usize = 3;
/// Leadership moves only away from a worker above, or to a worker below, these fractions of the mean load. Each move
/// stalls the shard briefly and empties its caches, so small imbalances stay.
const HIGH_LOAD_RATIO: f64 = 1.3;
const LOW_LOAD_RATIO: f64 = 0.6;
/// After a move, its target has at most this fraction of the load that its source had. The loads must therefore change by
/// more than half before the move is reversed, however light the shard is.
const MAX_TARGET_LOAD_RATIO: f64 = 0.8;
/// A leadership moves only after its worker's imbalance has lasted for this many rounds.
const MIN_IMBALANCE_ROUND_COUNT: u32 = 5;
/// A worker above this multiple of the mean load gets a new replica only if no other can take it.
const HOT_LOAD_RATIO: f64 = 2.0;

/// What the controller has observed of one shard.
pub(crate) struct ShardCondition {
    /// Whether a leader reported recently. Only a leader can carry out a change.
    pub has_leader: bool,
    /// Whether the Raft group and its leader are as placed.
    pub is_settled: bool,
    /// Whether the leader has changed recently.
    pub is_cold: bool,
    /// What a new replica takes on its disk.
    pub size_bytes: u64,
    /// The replicas that have been refusing a snapshot for lack of disk space.
    pub refusing_replicas: Vec<WorkerId>,
    /// The load that leading the shard puts on each of its replicas' workers.
    pub weights: Vec<(WorkerId, f64)>,
}

impl ShardCondition {
    /// A worker that has become a replica in this round gets the leader's weight.
    fn get_weight(&self, leader: WorkerId) -> f64 {
        self.weights.iter().find(|(worker, _)| *worker == leader).unwrap_or(&self.weights[0]).1
    }
}

/// One round of changes to the placements of `map`.
pub(crate) struct Balancer<'a> {
    map: &'a mut ClusterMap,
    occupancy: Occupancy,
    space: SpareSpace,
    /// Indexed by shard id.
    conditions: Vec<ShardCondition>,
    /// The weight of the shards whose preferred leader is each worker of `occupancy`.
    loads: BTreeMap<WorkerId, f64>,
    mean_load: f64,
    spread: PartitionSpread,
}

impl<'a> Balancer<'a> {
    pub fn new(
        map: &'a mut ClusterMap,
        occupancy: Occupancy,
        mut space: SpareSpace,
        conditions: Vec<ShardCondition>,
        spread: PartitionSpread,
    ) -> Self {
        let mut loads: BTreeMap<_, _> = occupancy.workers.keys().map(|&worker| (worker, 0.0)).collect();
        for (placement, condition) in map.placements.iter().zip(&conditions).skip(1) {
            loads.entry(placement.replicas[0]).and_modify(|load| *load += condition.get_weight(placement.replicas[0]));
        }
        let mean_load = loads.values().sum::<f64>() / loads.len().max(1) as f64;
        for (placement, condition) in map.placements.iter().zip(&conditions) {
            // Each move has put its target last.
            let targets = placement.replicas.iter().rev().take(placement.outgoing.len());
            targets.for_each(|target| space.reserve_bytes(target.node(), condition.size_bytes));
        }
        Self { map, occupancy, space, conditions, loads, mean_load, spread }
    }

    /// Starts to replace the replicas that are on `nodes`, have no room on their disks, or share a machine, as far as the rate
    /// limit permits.
    pub fn evacuate_nodes(&mut self, nodes: &BTreeSet<NodeId>) {
        // A silent node may be about to change its address too. And a separation must not delay a repair.
        let mut replicas = self.map.placements.iter().flat_map(|placement| &placement.replicas);
        let can_separate = replicas.all(|id| self.occupancy.workers.contains_key(id));
        for index in 0..self.map.placements.len() {
            let (shard, placement) = (ShardId(index as u32), &self.map.placements[index]);
            let condition = &self.conditions[index];
            let evacuated_replica = placement.replicas.iter().find(|worker| nodes.contains(&worker.node()));
            let source = match evacuated_replica.or(condition.refusing_replicas.first()) {
                // The leader is first, so a follower moves.
                None if can_separate && condition.is_settled => self.map.list_colocated_replicas(placement).pop(),
                source => source.copied(),
            };
            if let Some(source) = source
                && let Some(target) = self.find_repair_target(shard, source)
            {
                self.move_replica(shard, source, target);
            }
        }
    }

    fn find_repair_target(&self, shard: ShardId, source: WorkerId) -> Option<WorkerId> {
        let placement = &self.map.placements[shard.0 as usize];
        // A shard that is already moving is exempt from the rate limit: its move cannot end without this one.
        let is_moving = !placement.outgoing.is_empty();
        let remaining = self.list_remaining_replicas(shard, source);
        let is_saturated = |worker: &WorkerId| {
            self.occupancy.workers.get(worker).is_some_and(|worker| worker.move_count >= MAX_REPAIRS_PER_WORKER)
        };
        let is_rate_limited = !is_moving && remaining.iter().any(is_saturated);
        if !self.conditions[shard.0 as usize].has_leader || is_rate_limited {
            return None;
        }
        let candidates = self.occupancy.workers.iter();
        let target = candidates
            .filter(|(id, _)| !self.occupancy.shares_machine(**id, &remaining) && (is_moving || !is_saturated(id)))
            .filter(|(id, _)| **id != source && self.has_room(**id, shard))
            .min_by_key(|(id, worker)| {
                // A second voter on one machine is the last resort, for a node that is replaced in a cluster of
                // three machines. The source and the outgoing replicas vote until the move ends.
                let other_members = Vec::from_iter(placement.members().filter(|member| member != *id));
                let shares_machine = self.occupancy.shares_machine(**id, &other_members);
                let cost = worker.shards.len() + self.count_new_partners(**id, &remaining);
                (shares_machine, self.is_hot(**id), cost)
            });
        target.map(|(&id, _)| id)
    }

    /// An outgoing replica that becomes the target again has its data already.
    fn has_room(&self, target: WorkerId, shard: ShardId) -> bool {
        let is_outgoing = self.map.placements[shard.0 as usize].outgoing.contains(&target);
        self.space.has_room(target.node(), if is_outgoing { 0 } else { self.conditions[shard.0 as usize].size_bytes })
    }

    /// Moves follower replicas to workers that hold clearly fewer than the mean, one per worker at a time.
    pub fn balance_replicas(&mut self) {
        let workers = &self.occupancy.workers;
        let mean_count = workers.values().map(|worker| worker.shards.len()).sum::<usize>() / workers.len().max(1);
        let mut targets: Vec<_> = workers.iter().map(|(&id, worker)| (worker.shards.len(), id)).collect();
        targets.retain(|&(replica_count, id)| replica_count < mean_count && !self.is_hot(id));
        targets.sort_unstable();
        for (_, target) in targets {
            if let Some((shard, source)) = self.find_replica_for(target) {
                self.move_replica(shard, source, target);
            }
        }
    }

    fn find_replica_for(&self, target: WorkerId) -> Option<(ShardId, WorkerId)> {
        let workers = &self.occupancy.workers;
        let is_idle = |id: &WorkerId| workers.get(id).is_some_and(|worker| worker.move_count == 0);
        if !is_idle(&target) {
            return None;
        }
        let min_source_count = workers[&target].shards.len() + 2;
        let sources = workers.iter().filter(|(_, worker)| worker.shards.len() >= min_source_count);
        let replicas = sources.flat_map(|(&source, worker)| worker.shards.iter().map(move |&shard| (shard, source)));
        let candidates = replicas.filter_map(|(shard, source)| {
            let replicas = &self.map.placements[shard.0 as usize].replicas;
            if !self.conditions[shard.0 as usize].is_settled || replicas[0] == source || !replicas.iter().all(is_idle) {
                return None;
            }
            let remaining = self.list_remaining_replicas(shard, source);
            let score = workers[&source].shards.len() - self.count_new_partners(target, &remaining);
            // The source counts too: during the move both vote, and one machine must not hold half of the voters.
            let is_possible = !self.occupancy.shares_machine(target, replicas) && self.has_room(target, shard);
            is_possible.then_some((score, shard, source))
        });
        candidates.max().map(|(_, shard, source)| (shard, source))
    }

    /// Hands leaderships to less loaded followers. A move never makes its target busier than its source, so
    /// balancing converges, and a hot shard stays where it is while the other shards of its worker leave. No move
    /// brings partitions of a ledger together, and those that share a worker are separated if a follower has room.
    ///
    /// `imbalance_round_counts` carries each worker's run of imbalanced rounds from one call to the next.
    pub fn balance_leaders(&mut self, imbalance_round_counts: &mut BTreeMap<WorkerId, u32>) {
        let previous_counts = std::mem::take(imbalance_round_counts);
        let cold_shards = self.map.placements.iter().zip(&self.conditions).skip(1).filter(|(_, shard)| shard.is_cold);
        // A cold shard slows its whole worker, so one move would otherwise cause the next.
        let mut cold_workers: BTreeSet<_> = cold_shards.map(|(placement, _)| placement.replicas[0]).collect();
        let mut sources: Vec<WorkerId> = self.loads.keys().copied().collect();
        sources.sort_by_key(|worker| Reverse(self.loads[worker] as u64));
        for source in sources {
            let Some((shard, replica_index)) = self.find_leader_move(source, &cold_workers) else { continue };
            let round_count = previous_counts.get(&source).map_or(1, |count| count + 1);
            imbalance_round_counts.insert(source, round_count);
            if round_count >= MIN_IMBALANCE_ROUND_COUNT {
                cold_workers.insert(self.move_leader(shard, replica_index));
            }
        }
    }

    /// Returns a shard that `source` leads and the index of a follower that should lead it instead. Of all such moves it
    /// leaves its target least loaded, so light shards go first.
    fn find_leader_move(&self, source: WorkerId, cold_workers: &BTreeSet<WorkerId>) -> Option<(ShardId, usize)> {
        let (source_load, mut candidates) = (self.loads[&source], Vec::new());
        for &shard in &self.occupancy.workers[&source].shards {
            let (replicas, condition) =
                (&self.map.placements[shard.0 as usize].replicas, &self.conditions[shard.0 as usize]);
            if shard == ShardId::CONTROL || replicas[0] != source || !condition.is_settled {
                continue;
            }
            for (replica_index, follower) in replicas.iter().enumerate().skip(1) {
                let Some(&load) = self.loads.get(follower) else { continue };
                let is_imbalanced =
                    source_load > HIGH_LOAD_RATIO * self.mean_load || load < LOW_LOAD_RATIO * self.mean_load;
                let target_load = load + condition.get_weight(*follower);
                let [source_peer_count, target_peer_count] =
                    [source, *follower].map(|worker| self.spread.count_peers(self.map, shard, worker));
                let evens_load = is_imbalanced && target_load <= MAX_TARGET_LOAD_RATIO * source_load;
                let has_room = target_load <= source_load.max(HIGH_LOAD_RATIO * self.mean_load);
                if (evens_load && target_peer_count <= source_peer_count)
                    || (has_room && target_peer_count < source_peer_count)
                {
                    candidates.push((target_load as u64, shard, replica_index, follower));
                }
            }
        }
        // The best move waits for a cold worker, because the next best might move the hot shard itself.
        let (_, shard, replica_index, target) = candidates.into_iter().min()?;
        (!cold_workers.contains(&source) && !cold_workers.contains(target)).then_some((shard, replica_index))
    }

    /// Returns the new preferred leader.
    fn move_leader(&mut self, shard: ShardId, replica_index: usize) -> WorkerId {
        let (placement, condition) =
            (&mut self.map.placements[shard.0 as usize], &mut self.conditions[shard.0 as usize]);
        let (source, target) = (placement.replicas[0], placement.replicas[replica_index]);
        tracing::info!(%shard, %source, %target, "moving leadership");
        // The source becomes the least preferred, so that a failover does not return the shard to it.
        placement.replicas.swap(1, replica_index);
        placement.replicas.rotate_left(1);
        placement.version += 1;
        condition.is_settled = false;
        self.loads.entry(source).and_modify(|load| *load -= condition.get_weight(source));
        self.loads.entry(target).and_modify(|load| *load += condition.get_weight(target));
        target
    }

    fn is_hot(&self, worker: WorkerId) -> bool {
        self.loads[&worker] > HOT_LOAD_RATIO * self.mean_load
    }

    fn list_remaining_replicas(&self, shard: ShardId, source: WorkerId) -> Vec<WorkerId> {
        self.map.placements[shard.0 as usize].replicas.iter().copied().filter(|&worker| worker != source).collect()
    }

    fn count_new_partners(&self, target: WorkerId, replicas: &[WorkerId]) -> usize {
        replicas.iter().filter(|replica| !self.occupancy.workers[&target].partners.contains(replica)).count()
    }

    fn move_replica(&mut self, shard: ShardId, source: WorkerId, target: WorkerId) {
        tracing::info!(%shard, %source, %target, "moving replica");
        let placement = &mut self.map.placements[shard.0 as usize];
        if placement.replicas[0] == source && shard != ShardId::CONTROL {
            let weight = self.conditions[shard.0 as usize].get_weight(placement.replicas[1]);
            self.loads.entry(placement.replicas[1]).and_modify(|load| *load += weight);
        }
        placement.replicas.retain(|&worker| worker != source);
        placement.outgoing.retain(|&worker| worker != target);
        placement.outgoing.push(source);
        placement.version += 1;
        self.conditions[shard.0 as usize].is_settled = false;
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
