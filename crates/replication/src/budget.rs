//! The rate limit on catch-up traffic, which keeps a worker's time for its live traffic.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::{ShardId, Timestamp};

/// The unused time that may be spent in one burst.
const MAX_BURST: Duration = Duration::from_millis(4);

/// A token bucket, expressed as the time at which the bytes already sent are paid for. Groups take turns.
pub struct CatchUpBudget {
    bytes_per_s: u64,
    paid_at: Timestamp,
    waiting_shards: VecDeque<ShardId>,
}

impl CatchUpBudget {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, paid_at: Timestamp::ZERO, waiting_shards: VecDeque::new() }
    }

    /// Returns whether `shard` may send one message. If not, it is queued for [`Self::poll_waiting_shard`].
    pub fn request_send(&mut self, shard: ShardId, now: Timestamp) -> bool {
        if self.paid_at > now && !self.waiting_shards.contains(&shard) {
            self.waiting_shards.push_back(shard);
        }
        self.paid_at <= now
    }

    pub fn charge_bytes(&mut self, size_bytes: usize, now: Timestamp) {
        let earliest = now.0.saturating_sub(MAX_BURST.as_micros() as u64);
        self.paid_at = Timestamp(self.paid_at.0.max(earliest) + self.compute_cost_us(size_bytes));
    }

    /// Raises the budget by newly proposed bytes, so that a follower gains on a leader at any load.
    pub fn credit_bytes(&mut self, size_bytes: usize) {
        self.paid_at.0 = self.paid_at.0.saturating_sub(self.compute_cost_us(size_bytes));
    }

    pub fn poll_waiting_shard(&mut self, now: Timestamp) -> Option<ShardId> {
        self.waiting_shards.pop_front_if(|_| self.paid_at <= now)
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.waiting_shards.is_empty() { Timestamp::MAX } else { self.paid_at }
    }

    fn compute_cost_us(&self, size_bytes: usize) -> u64 {
        size_bytes as u64 * 1_000_000 / self.bytes_per_s
    }
}
