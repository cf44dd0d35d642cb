//! A worker's readiness as other threads see it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kenvat_protocol::Timestamp;
use tracing::info;

/// Longer than an election, so that a load balancer does not drop a node whenever one of its shards changes leader.
const GRACE_PERIOD: Duration = Duration::from_secs(2);

/// The results of the worker's methods with these names.
#[derive(Default)]
pub(crate) struct ReadinessFlags {
    pub is_ready: AtomicBool,
    pub can_serve_clients: AtomicBool,
}

pub(crate) struct Readiness {
    flags: Arc<ReadinessFlags>,
    ready_until: Timestamp,
    serving_until: Timestamp,
    is_shutting_down: bool,
}

impl Readiness {
    pub fn new(flags: Arc<ReadinessFlags>) -> Self {
        Self { flags, ready_until: Timestamp::ZERO, serving_until: Timestamp::ZERO, is_shutting_down: false }
    }

    pub fn record_sample(&mut self, is_ready: bool, can_serve_clients: bool, now: Timestamp) {
        let extend_period = |sample: bool, end: &mut Timestamp| {
            *end = if sample { now + GRACE_PERIOD } else { *end };
            now < *end && !self.is_shutting_down
        };
        self.flags.is_ready.store(extend_period(is_ready, &mut self.ready_until), Ordering::Relaxed);
        let can_serve_clients = extend_period(can_serve_clients, &mut self.serving_until);
        if self.flags.can_serve_clients.swap(can_serve_clients, Ordering::Relaxed) != can_serve_clients {
            info!(is_ready = can_serve_clients, "readiness changed");
        }
    }

    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
        self.record_sample(false, false, Timestamp::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_short_election_but_not_an_outage_or_a_shutdown() {
        let flags = Arc::<ReadinessFlags>::default();
        let read_flags = || [&flags.is_ready, &flags.can_serve_clients].map(|flag| flag.load(Ordering::Relaxed));
        let mut readiness = Readiness::new(flags.clone());
        for (second, sample, expected) in
            [(0, false, false), (1, true, true), (2, false, true), (3, false, false), (4, true, true)]
        {
            readiness.record_sample(sample, sample, Timestamp(second * 1_000_000));
            assert_eq!(read_flags(), [expected; 2], "second {second}");
        }
        readiness.begin_shutdown();
        readiness.record_sample(true, true, Timestamp(5_000_000));
        assert_eq!(read_flags(), [false; 2]);
    }
}
