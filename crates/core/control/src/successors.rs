//! Prepares for the loss of a zone, by giving each busy shard a follower that can lead it. See `journal/slow-nodes.md`.
//!
//! A shard's *successor* is its first follower, which leads while the leader is down. A worker's *failover load* for a shard is its
//! load if it is that shard's successor, and the leader's zone is down. Without zones, only the leader's machine is.

use std::collections::BTreeMap;

use kenvat_protocol::{ShardId, WorkerId};

use crate::balancing::Balancer;

/// The other follower replaces an overloaded successor if its failover load is at most this fraction of the successor's.
const MAX_FOLLOWER_LOAD_RATIO: f64 = 0.8;
/// The same for a worker that needs a copy of the shard first.
const MAX_COPY_LOAD_RATIO: f64 = 0.7;
/// The rounds for which a shard must lack a successor before its followers change their order, and before it is copied.
const MIN_REORDER_ROUND_COUNT: u32 = 10;
const MIN_COPY_ROUND_COUNT: u32 = 20;
/// Replaces both if its leader is starved. No follower has had room for it in that time.
const MIN_STARVED_ROUND_COUNT: u32 = 3;
/// The shards for which a round compares all workers. It bounds the round's duration.
const MAX_SEARCH_COUNT: usize = 16;
/// No copy starts while one is in progress for every this many workers.
const WORKERS_PER_COPY: usize = 16;

/// See [`kenvat_protocol::topology::Topology::get_failure_domain`].
pub(crate) type FailureDomain = Option<usize>;

impl Balancer<'_> {
    /// Replaces overloaded successors, and slow followers of hot shards and of those with two slow replicas. Leaderships then move to the
    /// new replicas by the usual rules. It does nothing while a replica is down, so an outage starts no copy.
    ///
    /// `round_counts` carries each shard's run of such rounds from one call to the next.
    pub fn choose_successors(&mut self, round_counts: &mut BTreeMap<ShardId, u32>) {
        let previous_counts = std::mem::take(round_counts);
        if !self.are_all_replicas_available() {
            return;
        }
        let shards = (1..=self.map.shard_count()).map(ShardId);
        shards.clone().for_each(|shard| self.add_standby_load(shard, 1.0));
        let mut due_shards = Vec::new();
        for shard in shards.filter(|&shard| self.lacks_successor(shard)) {
            let round_count = previous_counts.get(&shard).map_or(1, |count| count + 1);
            round_counts.insert(shard, round_count);
            let min_round_count =
                if self.has_starved_leader(shard) { MIN_STARVED_ROUND_COUNT } else { MIN_REORDER_ROUND_COUNT };
            due_shards.extend((round_count >= min_round_count).then(|| (self.get_successor_load(shard), shard)));
        }
        due_shards.sort_by(|left, right| right.0.total_cmp(&left.0));

        let copy_count = self.map.placements.iter().filter(|placement| !placement.outgoing.is_empty()).count();
        let mut free_copy_count = self.occupancy.workers.len().div_ceil(WORKERS_PER_COPY).saturating_sub(copy_count);
        let mut search_count = 0;
        for (_, shard) in due_shards {
            let (index, replicas) = (shard.0 as usize, &self.map.placements[shard.0 as usize].replicas);
            let can_copy = (round_counts[&shard] >= MIN_COPY_ROUND_COUNT || self.has_starved_leader(shard))
                && (free_copy_count > 0 && self.budgets.permits_move(shard))
                && (self.budgets.permits_copy() || self.is_heavy_on_all_replicas(shard))
                && replicas.iter().all(|&replica| self.is_idle(replica));
            if self.prefers_second_follower(shard) {
                let load = self.get_successor_load(shard) as u64;
                tracing::info!(%shard, source = %replicas[1], target = %replicas[2], load, "changing successor");
                self.add_standby_load(shard, -1.0);
                self.map.placements[index].replicas.swap(1, 2);
                self.map.placements[index].version += 1;
                self.conditions[index].unsettle();
                self.add_standby_load(shard, 1.0);
            } else if can_copy && search_count < MAX_SEARCH_COUNT && self.lacks_successor(shard) {
                search_count += 1;
                round_counts.remove(&shard);
                let Some((source, target)) = self.find_new_follower(shard) else { continue };
                self.add_standby_load(shard, -1.0);
                self.move_replica(shard, source, target);
                self.add_standby_load(shard, 1.0);
                self.budgets.record_copy(shard, self.map.shard_count());
                free_copy_count -= 1;
            }
        }
    }

    /// Returns whether `worker` is the only follower that can lead `shard`. Call it after [`Self::choose_successors`].
    pub fn is_needed_successor(&self, shard: ShardId, worker: WorkerId) -> bool {
        let [_, successor, other] = self.map.placements[shard.0 as usize].replicas[..] else { return false };
        worker == successor
            && self.is_busy(shard)
            && self.predict_failover_load(shard, other) > self.get_overload_threshold()
    }

    fn is_busy(&self, shard: ShardId) -> bool {
        shard != ShardId::CONTROL && self.conditions[shard.0 as usize].load.is_busy()
    }

    /// Such a shard is exempt from the cluster's budget of copies. Its weight is its own, and not due to a slow machine.
    fn is_heavy_on_all_replicas(&self, shard: ShardId) -> bool {
        self.map.placements[shard.0 as usize].replicas.iter().all(|&id| self.get_weight(shard, id) > self.mean_load)
    }

    fn has_starved_leader(&self, shard: ShardId) -> bool {
        let leader = self.map.placements[shard.0 as usize].replicas[0];
        self.costs.is_slow(leader) && self.needs_urgent_relief(leader)
    }

    fn lacks_successor(&self, shard: ShardId) -> bool {
        let (condition, threshold) = (&self.conditions[shard.0 as usize], self.get_overload_threshold());
        // Unlike a zone, a lost machine is replaced within a minute, so only an overloaded leader needs a successor then.
        let needs_successor = self.occupancy.topology.enforces_zones()
            || self.loads[&self.map.placements[shard.0 as usize].replicas[0]] > threshold;
        (self.is_busy(shard) && condition.is_settled && (!condition.is_cold || self.has_starved_leader(shard)))
            && (self.has_excess_slow_replica(shard) || needs_successor && self.get_successor_load(shard) > threshold)
    }

    /// A shard that is heavier than the mean worker's load tolerates no slow follower, and any other one slow replica.
    fn has_excess_slow_replica(&self, shard: ShardId) -> bool {
        let replicas = &self.map.placements[shard.0 as usize].replicas;
        match replicas[1..].iter().filter(|&&follower| self.costs.is_slow(follower)).count() {
            0 => false,
            1 => self.costs.is_slow(replicas[0]) || self.get_weight(shard, replicas[0]) > self.mean_load,
            _ => true,
        }
    }

    fn prefers_second_follower(&self, shard: ShardId) -> bool {
        let (replicas, load) = (&self.map.placements[shard.0 as usize].replicas, self.get_successor_load(shard));
        load > self.get_overload_threshold()
            && self.occupancy.get_leader_rank(replicas[2]) <= self.occupancy.get_leader_rank(replicas[1])
            && self.predict_failover_load(shard, replicas[2]) <= MAX_FOLLOWER_LOAD_RATIO * load
    }

    /// Returns a follower, and the worker with the lowest failover load that should replace it.
    fn find_new_follower(&self, shard: ShardId) -> Option<(WorkerId, WorkerId)> {
        let (replicas, occupancy) = (&self.map.placements[shard.0 as usize].replicas, &self.occupancy);
        let (has_excess_slow_replica, mut moves) = (self.has_excess_slow_replica(shard), Vec::new());
        let has_slow_follower = replicas[1..].iter().any(|&follower| self.costs.is_slow(follower));
        // The second follower is first, so that it is replaced if a target can replace either.
        for &source in replicas[1..].iter().rev().filter(|&&id| self.costs.is_slow(id) == has_slow_follower) {
            let (max_load, max_exclusion) = if has_excess_slow_replica {
                let load = self.predict_failover_load(shard, source).max(self.get_overload_threshold());
                (load, occupancy.get_exclusion(source))
            } else {
                (MAX_COPY_LOAD_RATIO * self.get_successor_load(shard), occupancy.get_exclusion(replicas[1]))
            };
            let remaining = self.list_remaining_replicas(shard, source);
            let permits_zone =
                |ids: &&Vec<WorkerId>| occupancy.topology.permits_zone(ids[0], &remaining, replicas.len());
            for &target in occupancy.zones.values().filter(permits_zone).flatten() {
                let load = self.predict_failover_load(shard, target);
                if load <= max_load
                    && (self.is_idle(target) && !self.is_hot(target) && self.has_room(target, shard))
                    && occupancy.get_exclusion(target) <= max_exclusion
                    && !occupancy.topology.shares_machine(target, replicas)
                {
                    moves.push((load as u64, source, target));
                }
            }
        }
        moves.into_iter().min_by_key(|&(load, ..)| load).map(|(_, source, target)| (source, target))
    }

    /// The target of a move counts as the successor already, so that it is not chosen for further shards meanwhile.
    fn get_successor(&self, shard: ShardId) -> WorkerId {
        let placement = &self.map.placements[shard.0 as usize];
        placement.replicas[if placement.outgoing.is_empty() { 1 } else { placement.replicas.len() - 1 }]
    }

    fn get_successor_load(&self, shard: ShardId) -> f64 {
        self.predict_failover_load(shard, self.get_successor(shard))
    }

    fn get_leader_domain(&self, shard: ShardId) -> FailureDomain {
        self.occupancy.topology.get_failure_domain(self.map.placements[shard.0 as usize].replicas[0])
    }

    fn predict_failover_load(&self, shard: ShardId, worker: WorkerId) -> f64 {
        let standby_load = self.standby_loads.get(&(self.get_leader_domain(shard), worker)).unwrap_or(&0.0);
        let added_load = if worker == self.get_successor(shard) { 0.0 } else { self.get_weight(shard, worker) };
        self.loads[&worker] + standby_load + added_load
    }

    /// Adds `factor` times the weight of `shard` to the standby load of its successor.
    fn add_standby_load(&mut self, shard: ShardId, factor: f64) {
        let (domain, successor) = (self.get_leader_domain(shard), self.get_successor(shard));
        let weight = self.get_weight(shard, successor);
        *self.standby_loads.entry((domain, successor)).or_default() += factor * weight;
    }
}
