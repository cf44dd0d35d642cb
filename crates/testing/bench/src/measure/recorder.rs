//! Outcomes and latencies as clients saw them, in a form that merges across generators.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};

use hdrhistogram::Histogram;
use kenvat_protocol::ShardId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::load::SECOND_US;
use crate::progress::Progress;

/// The latency of a rejected or unfinished operation: slower than any limit.
const FAILURE_LATENCY_US: u64 = 3_600 * SECOND_US;
const MAX_LISTED_VIOLATION_COUNT: usize = 20;
/// An external fault is noticed late, so operations are classified as unaffected only after this delay.
const CLASSIFICATION_DELAY_US: u64 = 5 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outcome {
    Settled,
    Refunded,
    Rejected,
    Unfinished,
}

/// A histogram with a precision of 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        buckets.into_iter().for_each(|(latency_us, count)| latencies.record_latency(latency_us, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl Latencies {
    pub fn record_latency(&mut self, latency_us: u64, count: u64) {
        self.0.record_n(latency_us.min(FAILURE_LATENCY_US), count).expect("the histogram grows as needed");
    }

    /// Returns the upper bound of the bucket at `quantile`, or zero without samples.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile).min(FAILURE_LATENCY_US) as f64 / 1e3
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }
}

/// The operations that ended in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    pub settled_count: u64,
    pub latencies: Latencies,
    pub unaffected_latencies: Latencies,
    /// The latencies of the operations that began in this second instead, which show a delay when it arises.
    pub started_latencies: Latencies,
}

impl Interval {
    pub fn merge_from(&mut self, other: &Self) {
        self.settled_count += other.settled_count;
        self.latencies.merge_from(&other.latencies);
        self.unaffected_latencies.merge_from(&other.unaffected_latencies);
        self.started_latencies.merge_from(&other.started_latencies);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    /// Indexed by [`Outcome`]. Unlike the timeline, it includes the warm-up.
    pub outcome_counts: [u64; 4],
    pub timeline: Vec<Interval>,
    pub violation_count: u64,
    /// The first few violations.
    pub violations: Vec<String>,
    /// Further fields of the report, which are summed over the generators.
    pub counts: BTreeMap<String, u64>,
    /// Further fields of the report, each from one generator.
    pub figures: BTreeMap<String, f64>,
    /// Further distributions, which are merged over the generators and reported as `NAME_p50_ms`, `_p99_ms` and `_max_ms`.
    pub distributions: BTreeMap<String, Latencies>,
    /// The p99 of the operations that began in each second, from the first second of a disturbance.
    pub disturbed_p99_ms_by_second: Vec<f64>,
}

impl Measurements {
    pub fn get_count(&self, outcome: Outcome) -> u64 {
        self.outcome_counts[outcome as usize]
    }

    pub fn add_count(&mut self, name: &str, count: u64) {
        match self.counts.get_mut(name) {
            Some(total) => *total += count,
            None => _ = self.counts.insert(name.to_owned(), count),
        }
    }

    pub fn set_figure(&mut self, name: &str, figure: f64) {
        self.figures.insert(name.to_owned(), figure);
    }

    pub fn record_violation(&mut self, description: String) {
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATION_COUNT {
            self.violations.push(description);
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.outcome_counts.iter_mut().zip(other.outcome_counts).for_each(|(total, count)| *total += count);
        for (second, interval) in other.timeline.iter().enumerate() {
            self.get_interval(second).merge_from(interval);
        }
        self.violation_count += other.violation_count;
        self.violations.extend(other.violations);
        self.violations.truncate(MAX_LISTED_VIOLATION_COUNT);
        other.counts.iter().for_each(|(name, &count)| self.add_count(name, count));
        self.figures.extend(other.figures);
        for (name, latencies) in other.distributions {
            self.distributions.entry(name).or_default().merge_from(&latencies);
        }
        self
    }

    fn get_interval(&mut self, second: usize) -> &mut Interval {
        if self.timeline.len() <= second {
            self.timeline.resize_with(second + 1, Interval::default);
        }
        &mut self.timeline[second]
    }
}

/// For each shard, until when it counts as led by a faulted node.
pub struct AffectedShards(Vec<AtomicU64>);

impl AffectedShards {
    pub fn new(shard_count: u32) -> Self {
        Self((0..=shard_count).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn mark_shard(&self, shard: ShardId, end_us: u64) {
        if let Some(time) = self.0.get(shard.0 as usize) {
            time.fetch_max(end_us, Ordering::Relaxed);
        }
    }

    fn is_affected(&self, shard: ShardId, start_us: u64) -> bool {
        self.0.get(shard.0 as usize).is_some_and(|end_us| end_us.load(Ordering::Relaxed) > start_us)
    }
}

struct UnclassifiedOperation {
    start_us: u64,
    end_us: u64,
    second: usize,
    latency_us: u64,
    shards: SmallVec<[ShardId; 8]>,
}

/// Collects one generator's [`Measurements`].
pub struct Recorder<'a> {
    pub measurements: Measurements,
    progress: &'a Progress,
    /// `None` in a run without faults.
    affected_shards: Option<&'a AffectedShards>,
    warmup_us: u64,
    /// Successful operations that begin from this time on are counted, but not timed.
    pub timing_end_us: u64,
    unclassified: VecDeque<UnclassifiedOperation>,
}

impl<'a> Recorder<'a> {
    pub fn new(progress: &'a Progress, affected_shards: Option<&'a AffectedShards>, warmup_us: u64) -> Self {
        Self {
            measurements: Measurements::default(),
            progress,
            affected_shards,
            warmup_us,
            timing_end_us: u64::MAX,
            unclassified: VecDeque::new(),
        }
    }

    /// `list_shards` returns the shards of the operation's vats.
    pub fn record_operation(
        &mut self,
        outcome: Outcome,
        latency_us: u64,
        end_us: u64,
        list_shards: impl FnOnce() -> SmallVec<[ShardId; 8]>,
    ) {
        self.progress.count_outcome(outcome);
        self.measurements.outcome_counts[outcome as usize] += 1;
        let Some(measured_us) = end_us.checked_sub(self.warmup_us) else { return };
        let (start_us, second) = (end_us.saturating_sub(latency_us), (measured_us / SECOND_US) as usize);
        if start_us >= self.timing_end_us && outcome < Outcome::Rejected {
            return;
        }
        let latency_us = if outcome >= Outcome::Rejected { FAILURE_LATENCY_US } else { latency_us };
        let interval = self.measurements.get_interval(second);
        interval.settled_count += u64::from(outcome == Outcome::Settled);
        interval.latencies.record_latency(latency_us, 1);
        if let Some(measured_start_us) = start_us.checked_sub(self.warmup_us) {
            let interval = self.measurements.get_interval((measured_start_us / SECOND_US) as usize);
            interval.started_latencies.record_latency(latency_us, 1);
        }
        if self.affected_shards.is_some() {
            self.unclassified.push_back(UnclassifiedOperation {
                start_us,
                end_us,
                second,
                latency_us,
                shards: list_shards(),
            });
            self.classify_operations(end_us.saturating_sub(CLASSIFICATION_DELAY_US));
        }
    }

    pub fn into_measurements(mut self) -> Measurements {
        self.classify_operations(u64::MAX);
        self.measurements
    }

    fn classify_operations(&mut self, before_us: u64) {
        let Some(affected_shards) = self.affected_shards else { return };
        while let Some(operation) = self.unclassified.pop_front_if(|operation| operation.end_us < before_us) {
            if !operation.shards.iter().any(|&shard| affected_shards.is_affected(shard, operation.start_us)) {
                let interval = self.measurements.get_interval(operation.second);
                interval.unaffected_latencies.record_latency(operation.latency_us, 1);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::codec::{decode_value, encode_value};
    use smallvec::smallvec;

    use super::*;

    #[test]
    fn merged_measurements_count_a_rejection_as_slower_than_any_limit() {
        let progress = Progress::new(2);
        let measure = |outcome, count| {
            let mut recorder = Recorder::new(&progress, None, 0);
            (0..count).for_each(|_| recorder.record_operation(outcome, 200, 1_500_000, SmallVec::new));
            decode_value::<Measurements>(&encode_value(&recorder.into_measurements())).unwrap()
        };
        let merged = measure(Outcome::Settled, 98).merge(measure(Outcome::Rejected, 2));
        assert_eq!(merged.outcome_counts, [98, 0, 2, 0]);
        let Interval { settled_count, latencies, .. } = &merged.timeline[1];
        assert_eq!((*settled_count, latencies.get_quantile_ms(0.5), latencies.get_quantile_ms(0.99)), (98, 0.2, 3.6e6));
    }

    #[test]
    fn fault_that_is_noticed_late_still_excludes_its_operations() {
        let (progress, affected_shards) = (Progress::new(1), AffectedShards::new(2));
        let mut recorder = Recorder::new(&progress, Some(&affected_shards), 0);
        recorder.record_operation(Outcome::Settled, 900_000, 950_000, || smallvec![ShardId(1), ShardId(2)]);
        recorder.record_operation(Outcome::Settled, 100, 960_000, || smallvec![ShardId(1)]);
        affected_shards.mark_shard(ShardId(2), 12 * SECOND_US);
        assert_eq!(recorder.into_measurements().timeline[0].unaffected_latencies.get_quantile_ms(1.0), 0.1);
    }
}
