//! Finds the destinations that receive far more of a worker's records than the others.

use kenvat_protocol::{HashMap, HashSet, WorkerId};

/// A destination is hot above this multiple of the mean record count.
const HOT_RATIO: u64 = 4;

#[derive(Default)]
pub(super) struct HotWorkers {
    record_counts: HashMap<WorkerId, u64>,
    workers: HashSet<WorkerId>,
}

impl HotWorkers {
    pub fn count_record(&mut self, destination: WorkerId) {
        *self.record_counts.entry(destination).or_default() += 1;
    }

    pub fn contains(&self, worker: WorkerId) -> bool {
        self.workers.contains(&worker)
    }

    /// Decides by the records since the last call.
    pub fn end_period(&mut self) {
        let mean_count = self.record_counts.values().sum::<u64>() / self.record_counts.len().max(1) as u64;
        let counts = self.record_counts.drain().filter(|&(_, count)| count > HOT_RATIO * mean_count);
        self.workers = counts.map(|(worker, _)| worker).collect();
    }
}
