//! Stretches the probe timeouts on a slow cluster, where fixed ones would take every shard for silent.

use std::time::Duration;

/// A longer sample is an outage, not a round trip.
const MAX_SAMPLE: Duration = Duration::from_secs(1);
/// One failed shard among many must not move the mean.
const SMOOTHING_DIVISOR: u32 = 64;
const ROUND_TRIPS_PER_TIMEOUT: u32 = 5;

/// The mean time from a probe to the shard's next response, over all shards.
#[derive(Default)]
pub(super) struct RoundTripEstimator {
    mean: Duration,
}

impl RoundTripEstimator {
    pub fn record_sample(&mut self, sample: Duration) {
        if sample <= MAX_SAMPLE {
            self.mean = (self.mean * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR;
        }
    }

    pub fn get_timeout(&self, min_timeout: Duration) -> Duration {
        min_timeout.max(self.mean * ROUND_TRIPS_PER_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_TIMEOUT: Duration = Duration::from_millis(100);

    #[test]
    fn follows_a_slow_cluster_but_not_a_failover_or_an_outage() {
        let mut estimator = RoundTripEstimator::default();
        estimator.record_sample(Duration::from_millis(700));
        (0..1_000).for_each(|_| estimator.record_sample(Duration::from_secs(5)));
        assert_eq!(estimator.get_timeout(MIN_TIMEOUT), MIN_TIMEOUT);

        (0..1_000).for_each(|_| estimator.record_sample(Duration::from_millis(300)));
        assert!(estimator.get_timeout(MIN_TIMEOUT) > Duration::from_secs(1));
    }
}
