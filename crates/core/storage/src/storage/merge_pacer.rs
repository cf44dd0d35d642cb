//! Spreads merges over time, in proportion to the writes that cause them.
//!
//! Replicas with equal load need their merges at the same time, and at full speed those take the disk from the log for
//! seconds. See `journal/background-disk-writes.md`.

use crate::StorageOptions;

/// The bytes that merges may read for each byte that flushes write, while no replica has many tables.
const MIN_CREDIT_FACTOR: f64 = 2.0;
/// The factor doubles this many times for each `merge_fan_in` tables by which a replica exceeds twice `merge_fan_in`.
const DOUBLING_COUNT_PER_FAN_IN: f64 = 1.5;
/// The weight of the earlier flushes at each new one.
const FLUSH_HISTORY_WEIGHT: f64 = 0.75;
/// `job_step_bytes` over the smallest step.
const MIN_STEP_DIVISOR: usize = 16;
/// Each tick also adds the credit by which its batches fall short of `job_step_bytes` divided by this.
const TICK_CREDIT_DIVISOR: usize = 2;

#[derive(Default)]
pub struct MergePacer {
    credit_bytes: usize,
    /// The size of the batches that have been applied since the last tick.
    tick_batch_bytes: usize,
    /// Whether a batch was applied between the last two ticks. Otherwise merges are not paced.
    is_active: bool,
    /// Whether a merge waits for credit.
    is_merge_waiting: bool,
    /// The output and the input of the recent flushes, as weighted sums.
    recent_table_bytes: f64,
    recent_batch_bytes: f64,
    credit_per_batch_byte: f64,
}

impl MergePacer {
    /// Adds the credit for an applied batch. Returns whether a merge that waited can continue.
    pub fn record_batch(&mut self, size_bytes: usize, options: &StorageOptions) -> bool {
        self.tick_batch_bytes = self.tick_batch_bytes.saturating_add(size_bytes);
        self.add_credit((size_bytes as f64 * self.credit_per_batch_byte) as usize, options);
        self.is_merge_waiting && self.credit_bytes >= get_min_step_bytes(options)
    }

    /// `max_table_count` is that of the replica with the most tables.
    pub fn record_flush(
        &mut self,
        batch_bytes: usize,
        table_bytes: u64,
        max_table_count: usize,
        options: &StorageOptions,
    ) {
        self.recent_batch_bytes = self.recent_batch_bytes * FLUSH_HISTORY_WEIGHT + batch_bytes as f64;
        self.recent_table_bytes = self.recent_table_bytes * FLUSH_HISTORY_WEIGHT + table_bytes as f64;
        let excess_ratio =
            max_table_count.saturating_sub(2 * options.merge_fan_in) as f64 / options.merge_fan_in as f64;
        let factor = MIN_CREDIT_FACTOR * (excess_ratio * DOUBLING_COUNT_PER_FAN_IN).exp2();
        self.credit_per_batch_byte = factor * self.recent_table_bytes / self.recent_batch_bytes.max(1.0);
    }

    pub fn handle_tick(&mut self, options: &StorageOptions) {
        let batch_bytes = std::mem::take(&mut self.tick_batch_bytes);
        self.is_active = batch_bytes > 0;
        self.add_credit((options.job_step_bytes / TICK_CREDIT_DIVISOR).saturating_sub(batch_bytes), options);
    }

    /// Returns how much the next step of a merge may read, or `None` if it must wait.
    pub fn poll_step_bytes(&mut self, options: &StorageOptions) -> Option<usize> {
        let step_bytes = if self.is_active { self.credit_bytes } else { options.job_step_bytes };
        self.is_merge_waiting = step_bytes < get_min_step_bytes(options);
        (!self.is_merge_waiting).then_some(step_bytes)
    }

    pub fn record_step(&mut self, input_bytes: usize) {
        self.credit_bytes = self.credit_bytes.saturating_sub(input_bytes);
    }

    /// Keeps the next merge from starting with a large step.
    pub fn discard_excess_credit(&mut self, options: &StorageOptions) {
        self.credit_bytes = self.credit_bytes.min(get_min_step_bytes(options));
    }

    fn add_credit(&mut self, added_bytes: usize, options: &StorageOptions) {
        self.credit_bytes = self.credit_bytes.saturating_add(added_bytes).min(options.job_step_bytes);
    }
}

fn get_min_step_bytes(options: &StorageOptions) -> usize {
    options.job_step_bytes.div_ceil(MIN_STEP_DIVISOR)
}
