//! Finds the nodes of a grid that read their frames much later than their peers do. See `journal/slow-nodes.md`.
//!
//! The map marks them. Records and clients then use other relays, and leaderships move to other replicas.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kenvat_protocol::cluster::ClusterMap;
use kenvat_protocol::{NodeId, Timestamp, WorkerId};

/// A node's delay is the median of this many samples, so one stall marks no node.
const SAMPLE_COUNT: usize = 5;
/// A node becomes slow above this multiple of the median node's delay, and counts as recovered below the second.
const SLOW_DELAY_RATIO: f64 = 2.0;
const RECOVERED_DELAY_RATIO: f64 = 1.5;
/// A lower median counts as this. Twice as much is still a small part of a round.
const MIN_REFERENCE_DELAY_US: f64 = 1_500.0;
/// At most one node in this many is marked, because the others take over its work.
const MAX_SLOW_SHARE_DIVISOR: usize = 5;
/// How long a mark outlasts its symptom. A node may have none only because it has little work, so each relapse multiplies this.
const MIN_HOLD_DURATION: Duration = Duration::from_secs(60);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(3_840);
const RELAPSE_FACTOR: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Sample {
    delay_us: f64,
    turns_per_s: f64,
}

#[derive(Default)]
struct NodeHistory {
    /// Since the last round, the sample of the worker with the longest delay.
    sample: Option<Sample>,
    /// Each delay over the one that is normal for its load. Newest first.
    delay_ratios: VecDeque<f64>,
    last_symptom_at: Option<Timestamp>,
    hold_duration: Duration,
}

#[derive(Default)]
pub(crate) struct SlowNodes {
    histories: BTreeMap<NodeId, NodeHistory>,
}

impl SlowNodes {
    pub fn record_delay(&mut self, worker: WorkerId, delay_us: u32, turns_per_s: u64) {
        let sample = self.histories.entry(worker.node()).or_default().sample.get_or_insert_default();
        if f64::from(delay_us) >= sample.delay_us {
            *sample = Sample { delay_us: delay_us.into(), turns_per_s: turns_per_s as f64 };
        }
    }

    /// Sets [`kenvat_protocol::cluster::NodeRecord::is_slow`] from the samples. Call it once per report interval.
    pub fn update_marks(&mut self, map: &mut ClusterMap, now: Timestamp) {
        let sampled_count = self.compare_samples();
        let mut candidates = Vec::new();
        for node in &mut map.nodes {
            let history = self.histories.entry(node.id).or_default();
            let ratio = get_median(history.delay_ratios.iter().copied().chain([0.0; SAMPLE_COUNT]).take(SAMPLE_COUNT));
            if !node.is_slow {
                candidates.extend((ratio > SLOW_DELAY_RATIO).then_some((ratio, node.id)));
            } else if ratio > RECOVERED_DELAY_RATIO || history.last_symptom_at.is_none() {
                history.last_symptom_at = Some(now);
                // An earlier control leader may have set the mark.
                history.hold_duration = history.hold_duration.max(MIN_HOLD_DURATION);
            } else if history.last_symptom_at.is_some_and(|time| now - time >= history.hold_duration) {
                tracing::info!(node = %node.id, "the node is no longer slow");
                node.is_slow = false;
            }
        }
        let slow_count = map.members().filter(|node| node.is_slow && self.is_sampled(node.id)).count();
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        candidates.truncate((sampled_count / MAX_SLOW_SHARE_DIVISOR).saturating_sub(slow_count));
        for (delay_ratio, id) in candidates {
            tracing::warn!(node = %id, delay_ratio, "the node is slow, so other nodes relay and lead in its place");
            let history = self.histories.entry(id).or_default();
            let previous_time = history.last_symptom_at.replace(now);
            let is_relapse = previous_time.is_some_and(|time| now - time < history.hold_duration + MAX_HOLD_DURATION);
            history.hold_duration = match is_relapse {
                true => (history.hold_duration * RELAPSE_FACTOR).min(MAX_HOLD_DURATION),
                false => MIN_HOLD_DURATION,
            };
            map.nodes[id.0 as usize - 1].is_slow = true;
        }
    }

    /// Returns the number of nodes with a recent sample.
    fn compare_samples(&mut self) -> usize {
        let samples = self.histories.values().filter_map(|history| history.sample);
        let reference_delay_us = get_median(samples.clone().map(|sample| sample.delay_us)).max(MIN_REFERENCE_DELAY_US);
        let median_turns_per_s = get_median(samples.map(|sample| sample.turns_per_s));
        for history in self.histories.values_mut() {
            // A node that is late because it has more work would only pass that on to another.
            let get_load_ratio = |sample: Sample| match median_turns_per_s > 0.0 {
                true => (sample.turns_per_s / median_turns_per_s).max(1.0),
                false => 1.0 + sample.turns_per_s,
            };
            let ratio =
                history.sample.take().map(|sample| sample.delay_us / reference_delay_us / get_load_ratio(sample));
            history.delay_ratios.push_front(ratio.unwrap_or(0.0));
            history.delay_ratios.truncate(SAMPLE_COUNT);
        }
        self.histories.keys().filter(|&&node| self.is_sampled(node)).count()
    }

    fn is_sampled(&self, node: NodeId) -> bool {
        self.histories.get(&node).is_some_and(|history| history.delay_ratios.iter().any(|&ratio| ratio > 0.0))
    }
}

/// Returns 0 for no values.
fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let index = values.len() / 2;
    if values.is_empty() { 0.0 } else { *values.select_nth_unstable_by(index, f64::total_cmp).1 }
}
