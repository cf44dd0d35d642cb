//! Moves leaderships off excluded and slow workers, and evens out leader load.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::{ShardId, WorkerId};

use crate::balancing::{Balancer, HOT_LOAD_RATIO};

/// Leadership moves only away from a worker above, or to a worker below, these fractions of the mean load. Each move
/// stalls the shard briefly and empties its caches, so small imbalances stay.
const HIGH_LOAD_RATIO: f64 = 1.25;
const LOW_LOAD_RATIO: f64 = 0.6;
/// Replaces the first on a grid, whose loads include congestion and delays, and so vary more.
const HIGHER_LOAD_RATIO: f64 = 1.5;
/// After a move, its target has at most this fraction of the load that its source had. The loads must therefore change by
/// more than half before the move is reversed, however light the shard is.
const MAX_TARGET_LOAD_RATIO: f64 = 0.8;
/// Replaces that fraction if the source is above one of the two high loads, and the target stays below it.
const MAX_UNLOADED_TARGET_RATIO: f64 = 0.9;
/// A follower takes a leadership from a slow worker if it then has at most this multiple of the mean load, and of the mean number
/// of leaderships. The number matters because the load may shift.
const MAX_RELIEF_LOAD_RATIO: f64 = 1.75;
/// A leadership moves only after its worker's imbalance has lasted for this many rounds, or for the second count if its relief is urgent on a grid.
const MIN_IMBALANCE_ROUND_COUNT: u32 = 5;
const MIN_URGENT_ROUND_COUNT: u32 = 2;
/// A worker's relief is urgent from the second of these multiples of the mean load, and from the first at this utilization of its threads.
const URGENT_LOAD_RATIOS: [f64; 2] = [HIGHER_LOAD_RATIO, HOT_LOAD_RATIO];
const URGENT_UTILIZATION: f64 = 0.75;
/// The moves of an urgent relief. Any other has at most two.
const MAX_CHAIN_LENGTH: usize = 5;
/// A shard with fewer turns than this multiple of the mean load is heavy only through its machine or its contracts.
const MIN_PINNED_DEMAND_RATIO: f64 = 0.75;
/// The moves that the search for one chain tries. It bounds the round's duration.
const MAX_SEARCH_STEP_COUNT: usize = 512;

#[derive(Clone, Copy)]
struct LeaderMove {
    shard: ShardId,
    /// The index of `target` in the placement.
    replica_index: usize,
    source: WorkerId,
    target: WorkerId,
    /// Whether the shard then shares its worker with more or fewer partitions of its ledgers.
    peer_count_change: Ordering,
}

struct ChainSearch {
    source: WorkerId,
    max_load: f64,
    moves: Vec<LeaderMove>,
    remaining_step_count: usize,
}

impl Balancer<'_> {
    /// Gives each shard whose leader is excluded the least loaded of its best available replicas, and makes excluded and slow
    /// followers the last choice of a failover.
    pub fn relieve_excluded_leaders(&mut self) {
        let has_exclusions = self.occupancy.has_exclusions();
        for index in (0..self.map.placements.len()).filter(|_| has_exclusions) {
            let (placement, occupancy) = (&self.map.placements[index], &self.occupancy);
            if self.conditions[index].leader.is_none() {
                continue;
            }
            let is_available = |worker: &WorkerId| occupancy.workers.contains_key(worker);
            let first_incoming_index = placement.replicas.len().saturating_sub(placement.outgoing.len());
            let candidates = placement.replicas.iter().enumerate().filter(|(_, worker)| is_available(worker));
            let best = candidates.min_by_key(|&(replica_index, worker)| {
                (occupancy.get_leader_rank(*worker), replica_index >= first_incoming_index, self.loads[worker] as u64)
            });
            if let Some((replica_index, &worker)) = best
                && occupancy.get_exclusion(worker) < occupancy.get_exclusion(occupancy.find_leader(&placement.replicas))
            {
                self.move_leader(ShardId(index as u32), replica_index);
            }
            let (placement, occupancy) = (&mut self.map.placements[index], &self.occupancy);
            // During an outage the order decides who leads, and that follows the loads.
            let is_complete = placement.replicas.iter().all(|&worker| occupancy.is_responsive(worker));
            let get_rank = |&id: &WorkerId| (occupancy.get_exclusion(id), is_complete && occupancy.is_slow(id));
            if placement.outgoing.is_empty() && !placement.replicas[1..].iter().is_sorted_by_key(get_rank) {
                placement.replicas[1..].sort_by_key(get_rank);
                placement.version += 1;
                self.conditions[index].unsettle();
            }
        }
    }

    /// Gives each shard of a slow worker to its least loaded follower that is not slow, unless that would overload it. A hot
    /// shard, which may itself be why its worker is slow, therefore moves only if it is expected to run clearly faster there.
    pub fn relieve_slow_leaders(&mut self) {
        let thread_count: usize = self.occupancy.workers.values().map(|worker| worker.thread_count).sum();
        let max_count_per_thread = MAX_RELIEF_LOAD_RATIO * f64::from(self.map.shard_count()) / thread_count as f64;
        for index in 0..self.map.placements.len() {
            let (replicas, condition, occupancy) =
                (&self.map.placements[index].replicas, &self.conditions[index], &self.occupancy);
            let Some(source) = condition.leader.filter(|&id| condition.is_leader_settled && occupancy.is_slow(id))
            else {
                continue;
            };
            let shard = ShardId(index as u32);
            let max_load =
                (MAX_TARGET_LOAD_RATIO * self.get_weight(shard, source)).max(MAX_RELIEF_LOAD_RATIO * self.mean_load);
            let candidates = replicas.iter().enumerate().filter_map(|(replica_index, &follower)| {
                let load = self.loads.get(&follower)? + self.get_weight(shard, follower);
                let is_better = occupancy.get_leader_rank(follower) < occupancy.get_leader_rank(source);
                let worker = &occupancy.workers[&follower];
                let is_led =
                    |id: &&ShardId| occupancy.find_leader(&self.map.placements[id.0 as usize].replicas) == follower;
                let count_per_thread =
                    (worker.shards.iter().filter(is_led).count() + 1) as f64 / worker.thread_count as f64;
                (is_better && load <= max_load && count_per_thread <= max_count_per_thread)
                    .then_some((load as u64, replica_index))
            });
            if let Some((_, replica_index)) = candidates.min().filter(|_| self.budgets.permits_move(shard)) {
                self.budgets.record_move(shard);
                self.move_leader(shard, replica_index);
            }
        }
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
        let mut cold_workers: BTreeSet<_> =
            cold_shards.map(|(placement, _)| self.occupancy.find_leader(&placement.replicas)).collect();
        let mut sources: Vec<WorkerId> = self.loads.keys().copied().collect();
        sources.sort_by_cached_key(|worker| (Reverse(self.loads[worker] as u64), *worker));
        for source in sources {
            let moves = self.find_leader_move(source).map(|best| vec![best]).or_else(|| self.find_move_chain(source));
            // The best moves wait for a cold worker, because the next best might move the hot shard itself. A source
            // that is this far above the mean cannot wait.
            let is_urgent = self.needs_urgent_relief(source);
            let is_warm =
                |step: &LeaderMove| !cold_workers.contains(&step.source) && !cold_workers.contains(&step.target);
            let Some(moves) = moves.filter(|moves| is_urgent || moves.iter().all(is_warm)) else { continue };
            let round_count = previous_counts.get(&source).map_or(1, |count| count + 1);
            imbalance_round_counts.insert(source, round_count);
            let min_round_count =
                if is_urgent && self.costs.is_on_grid() { MIN_URGENT_ROUND_COUNT } else { MIN_IMBALANCE_ROUND_COUNT };
            for step in moves.into_iter().filter(|_| round_count >= min_round_count) {
                self.budgets.record_move(step.shard);
                cold_workers.insert(self.move_leader(step.shard, step.replica_index));
            }
        }
    }

    /// Returns the moves of the shards that `source` leads to followers that are no less eligible. A slow one is better than
    /// an overloaded source, if its weights say so.
    fn list_leader_moves(&self, source: WorkerId) -> impl Iterator<Item = LeaderMove> {
        let is_overloaded = self.loads[&source] > self.get_overload_threshold();
        let is_movable = move |shard: &ShardId| {
            let condition = &self.conditions[shard.0 as usize];
            (*shard != ShardId::CONTROL && self.budgets.permits_move(*shard) && !self.is_pinned(*shard, source))
                && (condition.is_leader_settled && condition.leader == Some(source))
        };
        self.occupancy.workers[&source].shards.iter().copied().filter(is_movable).flat_map(move |shard| {
            let is_eligible = move |&(_, target): &(usize, WorkerId)| {
                let (exclusion, is_slow) = self.occupancy.get_leader_rank(target);
                target != source
                    && self.loads.contains_key(&target)
                    && (exclusion, is_slow && !is_overloaded) <= self.occupancy.get_leader_rank(source)
            };
            let followers = self.map.placements[shard.0 as usize].replicas.iter().copied().enumerate();
            followers.filter(is_eligible).map(move |(replica_index, target)| {
                let [source_peer_count, target_peer_count] =
                    [source, target].map(|worker| self.spread.count_peers(self.map, shard, worker));
                let peer_count_change = target_peer_count.cmp(&source_peer_count);
                LeaderMove { shard, replica_index, source, target, peer_count_change }
            })
        })
    }

    /// Returns whether `shard` is hot, and most of the load of a `leader` on a grid that is not late, and either is cold or does not fill a thread.
    /// Its move delays its calls for seconds, and its own congestion, or its backlog after a move, would make any other worker look faster.
    fn is_pinned(&self, shard: ShardId, leader: WorkerId) -> bool {
        let (condition, weight) = (&self.conditions[shard.0 as usize], self.get_weight(shard, leader));
        (self.costs.is_on_grid() && self.costs.get_delay_factor(leader) <= 1.0)
            && condition.load.demand_per_s() > MIN_PINNED_DEMAND_RATIO * self.mean_load
            && (weight > self.get_high_load() && self.loads[&leader] - weight <= self.mean_load)
            && (condition.is_cold || weight <= self.costs.get_thread_capacity())
    }

    /// A late node gets later with work. Its delay therefore counts twice for a shard that it gains, or the shard would leave it again.
    fn predict_load(&self, worker: WorkerId, moves: &[LeaderMove]) -> f64 {
        let get_change = |step: &LeaderMove| {
            if step.target == worker {
                let delay_factor = self.costs.get_delay_factor(worker) / self.costs.get_delay_factor(step.source);
                self.get_weight(step.shard, worker) * delay_factor.max(1.0)
            } else if step.source == worker {
                -self.get_weight(step.shard, worker)
            } else {
                0.0
            }
        };
        self.loads[&worker] + moves.iter().map(get_change).sum::<f64>()
    }

    /// Returns whether `source_load` is too high, and `target_load` is both acceptable and clearly lower.
    fn ends_overload(&self, source_load: f64, target_load: f64) -> bool {
        let high_loads = [self.get_high_load(), HIGHER_LOAD_RATIO * self.mean_load];
        high_loads.iter().any(|load| (target_load..source_load).contains(load))
            && target_load <= MAX_UNLOADED_TARGET_RATIO * source_load
    }

    /// Returns the useful move that leaves its target least loaded, so light shards go first.
    fn find_leader_move(&self, source: WorkerId) -> Option<LeaderMove> {
        let (source_load, high_load) = (self.loads[&source], self.get_high_load());
        let is_useful = |step: &LeaderMove| {
            let target_load = self.predict_load(step.target, &[*step]);
            let is_imbalanced = source_load > high_load || self.loads[&step.target] < LOW_LOAD_RATIO * self.mean_load;
            let evens_load = is_imbalanced && target_load <= MAX_TARGET_LOAD_RATIO * source_load
                || self.ends_overload(source_load, target_load);
            evens_load && step.peer_count_change.is_le()
                || target_load <= source_load.max(high_load) && step.peer_count_change.is_lt()
        };
        let moves = self.list_leader_moves(source).filter(is_useful);
        moves.min_by_key(|step| (self.predict_load(step.target, &[*step]) as u64, step.shard))
    }

    /// Returns the fewest moves that together relieve `source`: its followers make room by handing shards on, or back to `source`.
    fn find_move_chain(&self, source: WorkerId) -> Option<Vec<LeaderMove>> {
        let source_load = Some(self.loads[&source]).filter(|&load| load > self.get_high_load())?;
        let max_load = MAX_TARGET_LOAD_RATIO * source_load;
        let mut search =
            ChainSearch { source, max_load, moves: Vec::new(), remaining_step_count: MAX_SEARCH_STEP_COUNT };
        let max_move_count = if self.needs_urgent_relief(source) { MAX_CHAIN_LENGTH } else { 2 };
        (2..=max_move_count).any(|move_count| self.extend_chain(&mut search, move_count)).then_some(search.moves)
    }

    /// Returns whether at most `move_count` further moves leave all workers of the chain within its `max_load`, and adds those.
    fn extend_chain(&self, search: &mut ChainSearch, move_count: usize) -> bool {
        let mut workers = search.moves.iter().rev().map(|step| step.target).chain([search.source]);
        let Some(worker) = workers.find(|&worker| self.predict_load(worker, &search.moves) > search.max_load) else {
            return true;
        };
        if move_count == 0 {
            return false;
        }
        let mut steps = Vec::from_iter(self.list_leader_moves(worker).filter(|step| {
            (step.peer_count_change.is_le() && self.get_weight(step.shard, step.target) <= search.max_load)
                && search.moves.iter().all(|earlier| earlier.shard != step.shard)
        }));
        steps.sort_by_cached_key(|step| self.predict_load(step.target, &[*step]) as u64);
        for step in steps {
            let Some(step_count) = search.remaining_step_count.checked_sub(1) else { break };
            search.remaining_step_count = step_count;
            search.moves.push(step);
            if self.extend_chain(search, move_count - 1) {
                return true;
            }
            search.moves.pop();
        }
        false
    }

    fn get_high_load(&self) -> f64 {
        self.mean_load * if self.costs.is_on_grid() { HIGHER_LOAD_RATIO } else { HIGH_LOAD_RATIO }
    }

    /// Returns whether `worker` is far above the mean load, or clearly above it and so busy that its calls queue.
    pub fn needs_urgent_relief(&self, worker: WorkerId) -> bool {
        let [min_load, max_load] = URGENT_LOAD_RATIOS.map(|ratio| ratio * self.mean_load);
        self.loads[&worker] > (URGENT_UTILIZATION * self.costs.get_thread_capacity()).max(min_load).min(max_load)
    }

    /// Returns the new leader.
    fn move_leader(&mut self, shard: ShardId, replica_index: usize) -> WorkerId {
        let (placement, condition) =
            (&mut self.map.placements[shard.0 as usize], &mut self.conditions[shard.0 as usize]);
        let leader_index = self.occupancy.find_leader_index(&placement.replicas);
        let (source, target) = (placement.replicas[leader_index], placement.replicas[replica_index]);
        let [source_load, target_load] = [source, target].map(|id| self.loads.get(&id).map(|&load| load as u64));
        tracing::info!(%shard, %source, %target, source_load, target_load, "moving leadership");
        if placement.replicas.iter().all(|&worker| self.occupancy.is_responsive(worker)) {
            // The source becomes the least preferred, so that a failover does not return the shard to it.
            placement.replicas.swap(1, replica_index);
            placement.replicas.rotate_left(1);
        } else {
            // A replica that is down keeps its rank, and so gets its leaderships back.
            placement.replicas.swap(leader_index, replica_index);
        }
        placement.version += 1;
        condition.unsettle();
        if shard != ShardId::CONTROL {
            let [source_weight, target_weight] = [source, target].map(|worker| self.get_weight(shard, worker));
            self.loads.entry(source).and_modify(|load| *load -= source_weight);
            self.loads.entry(target).and_modify(|load| *load += target_weight);
        }
        target
    }
}
