//! Finds the nodes of a grid that read their frames much later than their peers do. See `journal/slow-nodes.md`.
//!
//! The map marks them. Records and clients then use other relays, and leaderships move to other replicas. Time is counted in
//! the controller's rounds with load, since an idle cluster shows neither a symptom nor a recovery.

use std::collections::{BTreeMap, VecDeque};

use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::{HashMap, NodeId, WorkerId};

use crate::balancing::HOT_LOAD_RATIO;
use crate::load::ShardLoad;

/// A node's delay is the median of this many samples, so one stall marks no node.
const SAMPLE_COUNT: usize = 5;
/// A node becomes slow above this multiple of the median node's delay, and counts as recovered below the second.
pub(crate) const SLOW_DELAY_RATIO: f64 = 2.5;
const RECOVERED_DELAY_RATIO: f64 = 1.75;
/// A lower median counts as this. A node that is not slow by it adds only a small part of a round.
const MIN_REFERENCE_DELAY_US: f64 = 1_500.0;
/// The cluster is idle while its median node runs fewer turns.
const MIN_TURNS_PER_S: f64 = 100.0;
/// At most one node in this many is marked, because the others take over its work.
const MAX_SLOW_SHARE_DIVISOR: usize = 8;
/// At that limit, a node takes the mark of one whose severity is less by this factor.
const DISPLACEMENT_RATIO: f64 = 1.5;
const SEVERITY_DECAY_FACTOR: f64 = 0.995;
/// How long a mark outlasts its symptom. A node may have none only because it has little work, so each relapse multiplies this.
const MIN_HOLD_ROUND_COUNT: u32 = 60;
const MAX_HOLD_ROUND_COUNT: u32 = 3_840;
const RELAPSE_FACTOR: u32 = 4;
/// The share of each round in a node's sustained ratio. That falls slowly, because the delay may end only with the node's work.
const RISING_SMOOTHING: f64 = 0.25;
const FALLING_SMOOTHING: f64 = 0.02;
/// A round counts as at most this ratio, so that a few seconds do not outweigh a minute.
const MAX_SUSTAINED_RATIO: f64 = 6.0;
/// The share of each sample with a normal delay in the average of those.
const NORMAL_SMOOTHING: f64 = 0.2;
/// A node has slowed down if its turns take this many times as long as they did with a normal delay, and their rate has grown by less.
const SLOWDOWN_RATIO: f64 = 1.25;

#[derive(Clone, Copy, Default)]
struct Sample {
    delay_us: f64,
    turns_per_s: f64,
    busy_us_per_s: f64,
    /// The part of `busy_us_per_s` that is due to the busiest shard.
    max_shard_busy_us_per_s: f64,
}

impl Sample {
    fn move_towards(&mut self, sample: Self) {
        self.turns_per_s += NORMAL_SMOOTHING * (sample.turns_per_s - self.turns_per_s);
        self.busy_us_per_s += NORMAL_SMOOTHING * (sample.busy_us_per_s - self.busy_us_per_s);
    }

    /// Returns whether the node takes longer for no more turns than in `earlier`.
    fn is_slower_than(self, earlier: Self) -> bool {
        self.turns_per_s < SLOWDOWN_RATIO * earlier.turns_per_s
            && self.busy_us_per_s * earlier.turns_per_s > SLOWDOWN_RATIO * earlier.busy_us_per_s * self.turns_per_s
    }
}

#[derive(Default)]
struct NodeHistory {
    /// Since the last round, the sample of the worker with the longest delay.
    sample: Option<Sample>,
    /// Each delay over the one that is normal for its load, or 0 for a round without a sample. Newest first.
    delay_ratios: VecDeque<f64>,
    /// The highest recent result of [`Self::compute_ratio`].
    severity: f64,
    /// The smoothed result of [`Self::compute_ratio`], less 1.
    sustained_excess: f64,
    /// The average of its recent samples with a normal delay.
    normal_sample: Sample,
    /// Whether a sample since the last of those was slower. Its delay is then due to its machine, whatever its load.
    has_slowed_down: bool,
    /// How many of the next rounds still have a sample with a hot shard in `delay_ratios`.
    hot_round_count: usize,
    /// The rounds since a marked node last had its symptom. They continue after the mark has ended.
    recovered_round_count: u32,
    /// It is 0 if this control leader has never marked the node.
    hold_round_count: u32,
}

impl NodeHistory {
    fn compute_ratio(&self) -> f64 {
        get_median(self.delay_ratios.iter().copied().chain([0.0; SAMPLE_COUNT]).take(SAMPLE_COUNT))
    }

    fn update_sustained_ratio(&mut self) {
        let change = self.compute_ratio().clamp(1.0, MAX_SUSTAINED_RATIO) - 1.0 - self.sustained_excess;
        self.sustained_excess += change * if change > 0.0 { RISING_SMOOTHING } else { FALLING_SMOOTHING };
    }

    fn is_sampled(&self) -> bool {
        self.delay_ratios.iter().any(|&ratio| ratio > 0.0)
    }
}

#[derive(Default)]
pub(crate) struct SlowNodes {
    histories: BTreeMap<NodeId, NodeHistory>,
}

impl SlowNodes {
    pub fn record_delay<'a>(&mut self, worker: WorkerId, delay_us: u32, loads: impl Iterator<Item = &'a ShardLoad>) {
        let sample = self.histories.entry(worker.node()).or_default().sample.get_or_insert_default();
        if f64::from(delay_us) >= sample.delay_us {
            *sample = Sample { delay_us: delay_us.into(), ..Sample::default() };
            for load in loads {
                sample.turns_per_s += load.turns_per_s as f64;
                sample.busy_us_per_s += load.busy_us_per_s as f64;
                sample.max_shard_busy_us_per_s = sample.max_shard_busy_us_per_s.max(load.busy_us_per_s as f64);
            }
        }
    }

    /// Returns each node's delay over the median node's, smoothed over about a minute. It is at least 1.
    pub fn list_sustained_ratios(&self) -> HashMap<NodeId, f64> {
        self.histories.iter().map(|(&node, history)| (node, 1.0 + history.sustained_excess)).collect()
    }

    /// Sets [`kenvat_protocol::cluster::NodeRecord::is_slow`] from the samples. Call it once per report interval.
    pub fn update_marks(&mut self, map: &mut ClusterMap) {
        if !self.compare_samples() {
            return;
        }
        let (mut candidates, mut marked_nodes) = (Vec::new(), Vec::new());
        for node in &mut map.nodes {
            let history = self.histories.entry(node.id).or_default();
            let ratio = history.compute_ratio();
            history.severity = ratio.max(history.severity * SEVERITY_DECAY_FACTOR);
            let has_symptom = node.is_slow && ratio > RECOVERED_DELAY_RATIO;
            history.recovered_round_count =
                if has_symptom { 0 } else { history.recovered_round_count.saturating_add(1) };
            if !node.is_slow {
                candidates.extend((ratio > SLOW_DELAY_RATIO).then_some((ratio, node.id)));
            } else if history.recovered_round_count >= history.hold_round_count.max(MIN_HOLD_ROUND_COUNT) {
                tracing::info!(node = %node.id, "the node is no longer slow");
                node.is_slow = false;
            } else if history.is_sampled() {
                marked_nodes.push((history.severity, node.id));
            }
        }
        for nodes in [&mut candidates, &mut marked_nodes] {
            nodes.sort_by(|left, right| right.0.total_cmp(&left.0));
        }
        let max_count = self.histories.values().filter(|history| history.is_sampled()).count() / MAX_SLOW_SHARE_DIVISOR;
        let free_count = max_count.saturating_sub(marked_nodes.len());
        for (rank, (delay_ratio, node)) in candidates.into_iter().enumerate() {
            if rank >= free_count {
                let is_milder = |(severity, _): &mut (f64, NodeId)| *severity * DISPLACEMENT_RATIO < delay_ratio;
                let Some((_, displaced_node)) = marked_nodes.pop_if(is_milder) else { break };
                tracing::info!(node = %displaced_node, "the node no longer counts as slow, because others are slower");
                map.nodes[displaced_node.0 as usize - 1].is_slow = false;
            }
            tracing::warn!(%node, delay_ratio, "the node is slow, so other nodes relay and lead in its place");
            let history = self.histories.entry(node).or_default();
            let is_relapse = std::mem::take(&mut history.recovered_round_count) < 2 * MAX_HOLD_ROUND_COUNT;
            let round_count = if is_relapse { history.hold_round_count * RELAPSE_FACTOR } else { 0 };
            history.hold_round_count = round_count.clamp(MIN_HOLD_ROUND_COUNT, MAX_HOLD_ROUND_COUNT);
            map.nodes[node.0 as usize - 1].is_slow = true;
        }
    }

    /// Turns the samples into ratios. Returns false, and drops them, if the cluster is idle.
    fn compare_samples(&mut self) -> bool {
        let samples = self.histories.values().filter_map(|history| history.sample);
        let reference_delay_us = get_median(samples.clone().map(|sample| sample.delay_us)).max(MIN_REFERENCE_DELAY_US);
        // With leader zones, most nodes lead nothing.
        let leaders = samples.filter(|sample| sample.turns_per_s > 0.0);
        let median_turns_per_s = get_median(leaders.clone().map(|sample| sample.turns_per_s));
        let max_busy_us_per_s = HOT_LOAD_RATIO * get_median(leaders.map(|sample| sample.busy_us_per_s));
        let is_busy = median_turns_per_s >= MIN_TURNS_PER_S;
        for history in self.histories.values_mut() {
            let sample = history.sample.take();
            if is_busy {
                let current = sample.unwrap_or_default();
                if current.delay_us > RECOVERED_DELAY_RATIO * reference_delay_us {
                    history.has_slowed_down |= current.is_slower_than(history.normal_sample);
                } else if sample.is_some() {
                    history.normal_sample.move_towards(current);
                    history.has_slowed_down = false;
                }
                // A node that is late because it has more work would only pass that on to another.
                let load_ratio = if history.has_slowed_down { 1.0 } else { current.turns_per_s / median_turns_per_s };
                history.delay_ratios.push_front(current.delay_us / reference_delay_us / load_ratio.max(1.0));
                history.delay_ratios.truncate(SAMPLE_COUNT);
                // The delay beside a hot shard may be due to that shard, and not to the machine.
                let is_hot = current.max_shard_busy_us_per_s > max_busy_us_per_s && !history.has_slowed_down;
                history.hot_round_count = if is_hot { SAMPLE_COUNT } else { history.hot_round_count.saturating_sub(1) };
                if sample.is_some() && history.hot_round_count == 0 {
                    history.update_sustained_ratio();
                }
            }
        }
        is_busy
    }
}

/// Returns 0 for no values.
fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let index = values.len() / 2;
    if values.is_empty() { 0.0 } else { *values.select_nth_unstable_by(index, f64::total_cmp).1 }
}
