//! Estimates how busy leading a shard would make each worker. Turns differ in length, and machines in speed.
//! See `journal/balancing.md`.

use std::collections::BTreeMap;

use kenvat_protocol::{HashMap, VatId, WorkerId};
use serde::{Deserialize, Serialize};

/// The weight of an idle shard, so that leader counts are even when there is no load.
const BASE_SHARD_WEIGHT: f64 = 500.0;
/// The share of each new report in an average.
const LOAD_SMOOTHING: f64 = 0.15;
/// The most by which a shard is expected to be faster or slower on another worker. A larger difference between the two
/// workers' turns is rather one between their contracts.
const MAX_SPEED_RATIO: f64 = 2.0;

/// What a leader measured in one report interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub turns_per_s: u64,
    /// The time that the turns and their batches took, including any wait for a core. It is zero if it is not measured.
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
    /// For each replica that has led the shard. A move that was a mistake is therefore not repeated.
    timings: BTreeMap<WorkerId, Timing>,
}

impl AverageLoad {
    pub fn add_sample(&mut self, load: &ShardLoad, leader: WorkerId, replicas: &[WorkerId]) {
        let smooth_value = |average: &mut f64, value: u64| *average += LOAD_SMOOTHING * (value as f64 - *average);
        smooth_value(&mut self.demand_per_s, load.get_demand_per_s());
        self.timings.retain(|worker, _| replicas.contains(worker));
        let (turn_count, busy_us) = (load.turns_per_s as f64, load.busy_us_per_s as f64);
        let timing = self.timings.entry(leader).or_insert(Timing { turn_count, busy_us });
        smooth_value(&mut timing.turn_count, load.turns_per_s);
        smooth_value(&mut timing.busy_us, load.busy_us_per_s);
        self.leader = Some(leader);
    }

    /// Takes a sample of a cold leader, whose rate is a lower bound and whose time says nothing.
    pub fn raise_demand(&mut self, load: &ShardLoad) {
        self.demand_per_s += LOAD_SMOOTHING * (load.turns_per_s as f64 - self.demand_per_s).max(0.0);
    }

    fn get_last_timing(&self) -> Option<(WorkerId, Timing)> {
        self.leader.map(|leader| (leader, self.timings[&leader]))
    }
}

/// The speed of each worker, for one round of decisions.
pub(crate) struct CostModel {
    /// `None` if no time was measured.
    mean_turn_us: Option<f64>,
    worker_timings: HashMap<WorkerId, Timing>,
}

impl CostModel {
    pub fn new<'a>(loads: impl Iterator<Item = &'a AverageLoad>) -> Self {
        let (mut total, mut worker_timings) = (Timing::default(), HashMap::<_, Timing>::default());
        for (leader, timing) in loads.filter_map(AverageLoad::get_last_timing) {
            total.add_timing(timing);
            worker_timings.entry(leader).or_default().add_timing(timing);
        }
        Self {
            mean_turn_us: Some(total.busy_us / total.turn_count).filter(|turn_us| turn_us.is_normal()),
            worker_timings,
        }
    }

    /// Returns the load of leading a shard on `worker`, in turns per second of the cluster's mean length.
    pub fn estimate_weight(&self, load: &AverageLoad, worker: WorkerId) -> f64 {
        BASE_SHARD_WEIGHT + load.demand_per_s * self.estimate_cost(load, worker).unwrap_or(1.0)
    }

    fn estimate_cost(&self, load: &AverageLoad, worker: WorkerId) -> Option<f64> {
        let (mean_turn_us, (leader, last_timing)) = (self.mean_turn_us?, load.get_last_timing()?);
        if let Some(timing) = load.timings.get(&worker) {
            return Some(timing.get_cost(mean_turn_us));
        }
        let [worker_cost, leader_cost] =
            [worker, leader].map(|id| self.worker_timings.get(&id).copied().unwrap_or_default().get_cost(mean_turn_us));
        // If the leader's other shards have longer turns, that is due to their contracts and not to its speed.
        let cost = last_timing.get_cost(mean_turn_us);
        Some(cost * (worker_cost / leader_cost.min(cost)).clamp(MAX_SPEED_RATIO.recip(), MAX_SPEED_RATIO))
    }
}
