//! The rate limit on catch-up traffic, which keeps a worker's time for its live traffic.

use std::collections::VecDeque;
use std::time::Duration;

use kenvat_protocol::{HashSet, ShardId, Timestamp};

/// The unused time that may be spent in one burst.
const MAX_BURST: Duration = Duration::from_millis(4);
/// What a worker with live traffic sends per commit latency. A slow network, disk or worker thus lowers the rate, and so
/// does any queue that the catch-up itself causes. See `journal/recovery-latency.md`.
const BYTES_PER_COMMIT_LATENCY: u64 = 64 << 10;
/// A longer latency counts as this, which keeps the rate above 3 MiB/s.
const MAX_COMMIT_LATENCY: Duration = Duration::from_millis(20);
/// A worker that has committed nothing for this long has no live traffic to protect.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Credit expires this long after its last renewal, so that the next catch-up does not start with a burst.
const CREDIT_LIFETIME: Duration = Duration::from_millis(250);
/// One byte keeps up with the leader, and the other gains on it. A catch-up then takes no longer than the lag that has caused it.
const CREDIT_PER_PROPOSED_BYTE: usize = 2;
const MAX_CREDIT_BYTES: usize = 256 << 20;

/// A token bucket, expressed as the time at which the bytes already sent are paid for. Groups take turns.
pub struct CatchUpBudget {
    bytes_per_s: u64,
    paid_at: Timestamp,
    /// A moving average over the groups that this worker leads.
    commit_latency: Duration,
    latency_expiry: Timestamp,
    /// The bytes that may be sent at no cost. They are separate from `paid_at`, because one batch can exceed `MAX_BURST`.
    credit_bytes: usize,
    credit_expiry: Timestamp,
    waiting_shards: VecDeque<ShardId>,
    /// The groups that commit nothing until a follower has caught up. Their catch-up is live traffic, and has no limit.
    exempt_shards: HashSet<ShardId>,
}

impl CatchUpBudget {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            bytes_per_s,
            paid_at: Timestamp::ZERO,
            commit_latency: Duration::ZERO,
            latency_expiry: Timestamp::ZERO,
            credit_bytes: 0,
            credit_expiry: Timestamp::ZERO,
            waiting_shards: VecDeque::new(),
            exempt_shards: HashSet::default(),
        }
    }

    pub fn is_exempt(&self, shard: ShardId) -> bool {
        self.exempt_shards.contains(&shard)
    }

    pub fn set_exempt(&mut self, shard: ShardId, is_exempt: bool) {
        if is_exempt {
            self.exempt_shards.insert(shard);
        } else {
            self.exempt_shards.remove(&shard);
        }
    }

    /// Returns whether `shard` may send one message. If not, it is queued for [`Self::poll_waiting_shard`].
    pub fn request_send(&mut self, shard: ShardId, now: Timestamp) -> bool {
        self.renew_credit(now);
        if self.paid_at > now && !self.waiting_shards.contains(&shard) {
            self.waiting_shards.push_back(shard);
        }
        self.paid_at <= now
    }

    pub fn charge_bytes(&mut self, size_bytes: usize, now: Timestamp) {
        if now >= self.latency_expiry {
            self.commit_latency = Duration::ZERO;
        }
        let earliest = now.0.saturating_sub(MAX_BURST.as_micros() as u64);
        let credited_bytes = size_bytes.min(self.credit_bytes);
        self.credit_bytes -= credited_bytes;
        self.paid_at = Timestamp(self.paid_at.0.max(earliest) + self.compute_cost_us(size_bytes - credited_bytes));
    }

    /// Raises the budget for `size_bytes` of new proposals, so that a follower gains on a leader at any load.
    pub fn record_proposal(&mut self, size_bytes: usize) {
        self.credit_bytes(CREDIT_PER_PROPOSED_BYTE * size_bytes);
    }

    fn credit_bytes(&mut self, size_bytes: usize) {
        self.credit_bytes = (self.credit_bytes + size_bytes).min(MAX_CREDIT_BYTES);
    }

    /// Records that a catch-up is in progress, although it may be waiting for its receiver.
    pub fn renew_credit(&mut self, now: Timestamp) {
        if now >= self.credit_expiry {
            self.credit_bytes = 0;
        }
        self.credit_expiry = now.max(self.paid_at) + CREDIT_LIFETIME;
    }

    /// Records that the worker has not run for `duration`, in which no catch-up could renew the credit.
    pub fn record_stall(&mut self, duration: Duration) {
        self.credit_expiry = self.credit_expiry + duration;
    }

    pub fn record_commit(&mut self, latency: Duration, now: Timestamp) {
        self.commit_latency = (self.commit_latency * 7 + latency.min(MAX_COMMIT_LATENCY)) / 8;
        self.latency_expiry = now + IDLE_TIMEOUT;
    }

    pub fn poll_waiting_shard(&mut self, now: Timestamp) -> Option<ShardId> {
        self.waiting_shards.pop_front_if(|_| self.paid_at <= now)
    }

    pub fn next_deadline(&self) -> Timestamp {
        if self.waiting_shards.is_empty() { Timestamp::MAX } else { self.paid_at }
    }

    fn compute_cost_us(&self, size_bytes: usize) -> u64 {
        let paced_us = size_bytes as u64 * self.commit_latency.as_micros() as u64 / BYTES_PER_COMMIT_LATENCY;
        paced_us.max(size_bytes as u64 * 1_000_000 / self.bytes_per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the rounded MiB sent in second `second`, during which each commit takes `latency_ms`.
    fn measure_sent_mib(budget: &mut CatchUpBudget, second: u64, latency_ms: Option<u64>) -> usize {
        let mut sent_bytes = 0;
        for now in (0..1_000).map(|millisecond| Timestamp((second * 1_000 + millisecond) * 1_000)) {
            latency_ms.inspect(|&latency_ms| budget.record_commit(Duration::from_millis(latency_ms), now));
            while budget.request_send(ShardId(1), now) {
                budget.charge_bytes(64 << 10, now);
                sent_bytes += 64 << 10;
            }
        }
        (sent_bytes + (1 << 19)) >> 20
    }

    #[test]
    fn burst_of_proposals_is_credited_in_full_but_only_during_a_catch_up() {
        let mut budget = CatchUpBudget::new(3 << 20);
        for (second, expected_mib) in [(0, 3), (1, 23), (2, 23), (4, 3)] {
            budget.credit_bytes(20 << 20);
            assert_eq!(measure_sent_mib(&mut budget, second, None), expected_mib, "second {second}");
        }
    }

    #[test]
    fn stall_of_the_worker_does_not_end_the_credit() {
        let mut budget = CatchUpBudget::new(3 << 20);
        budget.renew_credit(Timestamp::ZERO);
        budget.credit_bytes(20 << 20);
        budget.record_stall(Duration::from_secs(1));
        assert_eq!(measure_sent_mib(&mut budget, 1, None), 23);
    }

    #[test]
    fn rate_falls_with_the_commit_latency_and_recovers_without_live_traffic() {
        let mut budget = CatchUpBudget::new(48 << 20);
        let cases = [(Some(1), 48), (Some(10), 6), (Some(500), 3), (None, 48)];
        for (second, (latency_ms, expected_mib)) in (0..).step_by(2).zip(cases) {
            measure_sent_mib(&mut budget, second, latency_ms);
            assert_eq!(measure_sent_mib(&mut budget, second + 1, latency_ms), expected_mib);
        }
    }
}
