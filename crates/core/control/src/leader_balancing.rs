//! Moves leaderships off excluded and slow workers, and evens out leader load.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kenvat_protocol::{ShardId, WorkerId};

use crate::balancing::Balancer;

/// Leadership moves only away from a worker above, or to a worker below, these fractions of the mean load. Each move
/// stalls the shard briefly and empties its caches, so small imbalances stay.
const HIGH_LOAD_RATIO: f64 = 1.3;
const LOW_LOAD_RATIO: f64 = 0.6;
/// After a move, its target has at most this fraction of the load that its source had. The loads must therefore change by
/// more than half before the move is reversed, however light the shard is.
const MAX_TARGET_LOAD_RATIO: f64 = 0.8;
/// Replaces that fraction if the source is above [`HIGH_LOAD_RATIO`] and the target stays below it.
const MAX_UNLOADED_TARGET_RATIO: f64 = 0.9;
/// A follower takes a leadership from a slow worker if it then has at most this multiple of the mean load.
const MAX_RELIEF_LOAD_RATIO: f64 = 2.0;
/// A leadership moves only after its worker's imbalance has lasted for this many rounds.
const MIN_IMBALANCE_ROUND_COUNT: u32 = 5;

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
    /// shard, which may itself be why its worker is slow, therefore moves only if it is expected to run faster there.
    pub fn relieve_slow_leaders(&mut self) {
        for index in 0..self.map.placements.len() {
            let (replicas, condition, occupancy) =
                (&self.map.placements[index].replicas, &self.conditions[index], &self.occupancy);
            let Some(source) = condition.leader.filter(|&id| condition.is_leader_settled && occupancy.is_slow(id))
            else {
                continue;
            };
            let max_load = condition.get_weight(source).max(MAX_RELIEF_LOAD_RATIO * self.mean_load);
            let candidates = replicas.iter().enumerate().filter_map(|(replica_index, &follower)| {
                let load = self.loads.get(&follower)? + condition.get_weight(follower);
                let is_better = occupancy.get_leader_rank(follower) < occupancy.get_leader_rank(source);
                (is_better && load <= max_load).then_some((load as u64, replica_index))
            });
            if let Some((_, replica_index)) = candidates.min() {
                self.move_leader(ShardId(index as u32), replica_index);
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
            if shard == ShardId::CONTROL || !condition.is_leader_settled || condition.leader != Some(source) {
                continue;
            }
            for (replica_index, follower) in replicas.iter().enumerate().filter(|(_, id)| **id != source) {
                let is_eligible = self.occupancy.get_leader_rank(*follower) <= self.occupancy.get_leader_rank(source);
                let Some(&load) = self.loads.get(follower).filter(|_| is_eligible) else { continue };
                let is_imbalanced =
                    source_load > HIGH_LOAD_RATIO * self.mean_load || load < LOW_LOAD_RATIO * self.mean_load;
                let target_load = load + condition.get_weight(*follower);
                let [source_peer_count, target_peer_count] =
                    [source, *follower].map(|worker| self.spread.count_peers(self.map, shard, worker));
                let ends_overload = (target_load..source_load).contains(&(HIGH_LOAD_RATIO * self.mean_load));
                let max_ratio = if ends_overload { MAX_UNLOADED_TARGET_RATIO } else { MAX_TARGET_LOAD_RATIO };
                let evens_load = is_imbalanced && target_load <= max_ratio * source_load;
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

    /// Returns the new leader.
    fn move_leader(&mut self, shard: ShardId, replica_index: usize) -> WorkerId {
        let (placement, condition) =
            (&mut self.map.placements[shard.0 as usize], &mut self.conditions[shard.0 as usize]);
        let leader_index = self.occupancy.find_leader_index(&placement.replicas);
        let (source, target) = (placement.replicas[leader_index], placement.replicas[replica_index]);
        tracing::info!(%shard, %source, %target, "moving leadership");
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
            self.loads.entry(source).and_modify(|load| *load -= condition.get_weight(source));
            self.loads.entry(target).and_modify(|load| *load += condition.get_weight(target));
        }
        target
    }
}
