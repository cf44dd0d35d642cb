//! Estimates how busy leading a shard would make each worker. Turns differ in length, and machines in speed.
//! See `journal/balancing.md`.

use std::collections::BTreeMap;

use kenvat_protocol::{HashMap, NodeId, VatId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::slow_nodes::SLOW_DELAY_RATIO;

/// The weight of an idle shard, so that leader counts are even when there is no load.
const BASE_SHARD_WEIGHT: f64 = 500.0;
/// The share of each new report in an average.
const LOAD_SMOOTHING: f64 = 0.15;
/// Its share in the timings of former leaders, which are thus forgotten within about ten minutes. A machine may recover.
const FORMER_LEADER_SMOOTHING: f64 = 0.002;
/// The most by which a shard is expected to be faster or slower on another worker. A larger difference between the two
/// workers' turns is rather one between their contracts.
const MAX_SPEED_RATIO: f64 = 2.0;
/// A node's weights grow in proportion to its sustained delay above this multiple of the median node's.
const MAX_NORMAL_DELAY_RATIO: f64 = 1.5;
/// A saturated kernel thread waits for its worker for the rest of the time, so a higher utilization is noise.
const MAX_MEASURED_UTILIZATION: f64 = 0.92;

/// What a leader measured in one report interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub turns_per_s: u64,
    /// The time that the turns and their batches took, including any wait for a core, and on a grid times
    /// [`compute_congestion_factor`]. It is zero if it is not measured.
    pub busy_us_per_s: u64,
    /// The messages that wait for a turn.
    pub backlog_count: u64,
    /// The ledgers that have a partition among the shard's busiest vats.
    pub partitioned_ledgers: Vec<VatId>,
}

impl ShardLoad {
    /// Returns the rate of turns that would also clear the backlog in one second. A worker that is too slow for its input
    /// runs few turns, and must not look underloaded.
    pub(crate) fn get_demand_per_s(&self) -> u64 {
        self.turns_per_s.saturating_add(self.backlog_count)
    }
}

/// Returns the factor that makes the busy time of a kernel thread on a grid proportional to its work.
///
/// Such a thread starts a slice whenever it has input, so more work makes its slices longer and each turn cheaper. Its `utilization` approaches
/// 1 exponentially, and by that alone a saturated thread would look fast and little busier than the mean. See `journal/slow-nodes.md`.
pub fn compute_congestion_factor(utilization: f64) -> f64 {
    let utilization = utilization.clamp(1e-6, MAX_MEASURED_UTILIZATION);
    -(-utilization).ln_1p() / utilization
}

/// Turns, and the time that they took.
#[derive(Clone, Copy, Default)]
struct Timing {
    turn_count: f64,
    busy_us: f64,
}

impl Timing {
    fn add_timing(&mut self, other: Self) {
        self.turn_count += other.turn_count;
        self.busy_us += other.busy_us;
    }

    /// Returns the length of a turn relative to `mean_turn_us`. It tends to 1 for few turns, whose time is mostly overhead.
    fn get_cost(self, mean_turn_us: f64) -> f64 {
        (self.busy_us / mean_turn_us + BASE_SHARD_WEIGHT) / (self.turn_count + BASE_SHARD_WEIGHT)
    }
}

/// One shard's load.
#[derive(Clone, Default)]
pub(crate) struct AverageLoad {
    demand_per_s: f64,
    /// The leader of the last sample.
    leader: Option<WorkerId>,
    /// For each replica that has led the shard. A move that was a mistake is therefore not repeated soon.
    timings: BTreeMap<WorkerId, Timing>,
}

impl AverageLoad {
    pub fn add_sample(&mut self, load: &ShardLoad, leader: WorkerId, replicas: &[WorkerId]) {
        self.demand_per_s += LOAD_SMOOTHING * (load.get_demand_per_s() as f64 - self.demand_per_s);
        self.timings.retain(|worker, _| replicas.contains(worker));
        let (turn_count, busy_us) = (load.turns_per_s as f64, load.busy_us_per_s as f64);
        self.timings.entry(leader).or_insert(Timing { turn_count, busy_us });
        for (&worker, timing) in &mut self.timings {
            let smoothing = if worker == leader { LOAD_SMOOTHING } else { FORMER_LEADER_SMOOTHING };
            timing.turn_count += smoothing * (turn_count - timing.turn_count);
            timing.busy_us += smoothing * (busy_us - timing.busy_us);
        }
        self.leader = Some(leader);
    }

    /// Takes a sample of a cold leader, whose rate is a lower bound and whose time says nothing.
    pub fn raise_demand(&mut self, load: &ShardLoad) {
        self.demand_per_s += LOAD_SMOOTHING * (load.turns_per_s as f64 - self.demand_per_s).max(0.0);
    }

    pub fn demand_per_s(&self) -> f64 {
        self.demand_per_s
    }

    pub fn is_busy(&self) -> bool {
        self.demand_per_s > BASE_SHARD_WEIGHT
    }

    fn get_last_timing(&self) -> Option<(WorkerId, Timing)> {
        self.leader.map(|leader| (leader, self.timings[&leader]))
    }
}

/// The sums for the shards that a worker leads, and for those that it has led.
#[derive(Default)]
struct WorkerTimings {
    current: Timing,
    former: Timing,
}

impl WorkerTimings {
    /// Returns `current` without its part `excluded` or, if that leaves no turns, `former`.
    fn select_timing(&self, excluded: Timing) -> Timing {
        let turn_count = self.current.turn_count - excluded.turn_count;
        if turn_count < 1.0 {
            self.former
        } else {
            Timing { turn_count, busy_us: self.current.busy_us - excluded.busy_us }
        }
    }
}

/// The speed of each worker, for one round of decisions.
pub(crate) struct CostModel {
    /// `None` if no time was measured.
    mean_turn_us: Option<f64>,
    worker_timings: HashMap<WorkerId, WorkerTimings>,
    /// See [`crate::slow_nodes::SlowNodes::list_sustained_ratios`].
    delay_ratios: HashMap<NodeId, f64>,
}

impl CostModel {
    pub fn new<'a>(loads: impl Iterator<Item = &'a AverageLoad>, delay_ratios: HashMap<NodeId, f64>) -> Self {
        let (mut total, mut worker_timings) = (Timing::default(), HashMap::<_, WorkerTimings>::default());
        for load in loads {
            for (&worker, &timing) in &load.timings {
                let timings = worker_timings.entry(worker).or_default();
                if load.leader == Some(worker) {
                    total.add_timing(timing);
                    timings.current.add_timing(timing);
                } else {
                    timings.former.add_timing(timing);
                }
            }
        }
        let mean_turn_us = Some(total.busy_us / total.turn_count).filter(|turn_us| turn_us.is_normal());
        Self { mean_turn_us, worker_timings, delay_ratios }
    }

    /// Returns the load that keeps a kernel thread busy. It is infinite if no time was measured.
    pub fn get_thread_capacity(&self) -> f64 {
        self.mean_turn_us.map_or(f64::INFINITY, |turn_us| 1e6 / turn_us)
    }

    /// Returns whether the workers report delays. Their loads then include congestion too.
    pub fn is_on_grid(&self) -> bool {
        !self.delay_ratios.is_empty()
    }

    pub fn is_slow(&self, worker: WorkerId) -> bool {
        self.get_delay_ratio(worker) > SLOW_DELAY_RATIO
    }

    /// Returns the load of leading a shard on `worker`, in turns per second of the cluster's mean length. A node's pauses delay
    /// its shards by more than they lengthen its turns, so its delay counts too.
    pub fn estimate_weight(&self, load: &AverageLoad, worker: WorkerId) -> f64 {
        let weight = BASE_SHARD_WEIGHT + load.demand_per_s * self.estimate_cost(load, worker).unwrap_or(1.0);
        weight * self.get_delay_factor(worker)
    }

    pub fn get_delay_factor(&self, worker: WorkerId) -> f64 {
        (self.get_delay_ratio(worker) / MAX_NORMAL_DELAY_RATIO).max(1.0)
    }

    fn get_delay_ratio(&self, worker: WorkerId) -> f64 {
        self.delay_ratios.get(&worker.node()).copied().unwrap_or(1.0)
    }

    fn estimate_cost(&self, load: &AverageLoad, worker: WorkerId) -> Option<f64> {
        let (mean_turn_us, (leader, last_timing)) = (self.mean_turn_us?, load.get_last_timing()?);
        if let Some(timing) = load.timings.get(&worker) {
            return Some(timing.get_cost(mean_turn_us));
        }
        // The shard's own turns say nothing of its leader's speed. Otherwise an expensive one would look better on every other worker.
        let [worker_cost, leader_cost] = [(worker, Timing::default()), (leader, last_timing)].map(|(id, excluded)| {
            self.worker_timings.get(&id).map_or(1.0, |timings| timings.select_timing(excluded).get_cost(mean_turn_us))
        });
        // If the leader's other shards have longer turns, that is due to their contracts and not to its speed.
        let cost = last_timing.get_cost(mean_turn_us);
        Some(cost * (worker_cost / leader_cost.min(cost)).clamp(MAX_SPEED_RATIO.recip(), MAX_SPEED_RATIO))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pairs are the turns per second and the utilizations of two-core machines without stolen time.
    #[test]
    fn congestion_factor_keeps_a_saturated_thread_from_looking_fast() {
        let [light_us, saturated_us] = [(46_000.0, 0.48), (113_000.0, 0.91)]
            .map(|(turns_per_s, utilization)| 1e6 * utilization * compute_congestion_factor(utilization) / turns_per_s);
        assert!(saturated_us > light_us, "saturated_us {saturated_us}, light_us {light_us}");
        assert!((1.0..1.001).contains(&compute_congestion_factor(0.0)) && compute_congestion_factor(1.2) < 3.0);
    }
}
