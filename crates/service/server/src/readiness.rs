//! A worker's readiness as other threads see it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kenvat_protocol::Timestamp;
use tracing::info;

/// Longer than an election, so that a load balancer does not drop a node whenever one of its shards changes leader.
const GRACE_PERIOD: Duration = Duration::from_secs(2);

pub(crate) struct Readiness {
    is_ready: Arc<AtomicBool>,
    ready_until: Timestamp,
    is_shutting_down: bool,
}

impl Readiness {
    pub fn new(is_ready: Arc<AtomicBool>) -> Self {
        Self { is_ready, ready_until: Timestamp::ZERO, is_shutting_down: false }
    }

    pub fn record_sample(&mut self, is_worker_ready: bool, now: Timestamp) {
        if is_worker_ready {
            self.ready_until = now + GRACE_PERIOD;
        }
        let is_ready = now < self.ready_until && !self.is_shutting_down;
        if self.is_ready.swap(is_ready, Ordering::Relaxed) != is_ready {
            info!(is_ready, "readiness changed");
        }
    }

    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
        self.is_ready.store(false, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_short_election_but_not_an_outage_or_a_shutdown() {
        let is_ready = Arc::<AtomicBool>::default();
        let mut readiness = Readiness::new(is_ready.clone());
        for (second, sample, expected) in
            [(0, false, false), (1, true, true), (2, false, true), (3, false, false), (4, true, true)]
        {
            readiness.record_sample(sample, Timestamp(second * 1_000_000));
            assert_eq!(is_ready.load(Ordering::Relaxed), expected, "second {second}");
        }
        readiness.begin_shutdown();
        readiness.record_sample(true, Timestamp(5_000_000));
        assert!(!is_ready.load(Ordering::Relaxed));
    }
}
