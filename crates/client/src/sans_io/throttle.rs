//! Combines the advice of overloaded shards into one admission window for all throttled sessions.
//!
//! A call that is refused here costs the cluster nothing, while a shard must replicate its refusal. One window also gives
//! simultaneous calls the same answer, so that the cluster does not work on one side of a swap whose other side was refused.

use std::time::Duration;

use kenvat_protocol::Timestamp;
use kenvat_protocol::session::AdmissionWindow;

/// A session is throttled for this long after its shard's latest advice.
pub(super) const ADVICE_LIFETIME: Duration = Duration::from_millis(300);
/// Advice replaces the mean if none has arrived for this long, and otherwise gets a proportional weight.
const SMOOTHING_US: u64 = 32_000;
/// The weight of advice that arrives together with other advice.
const MIN_WEIGHT_US: u64 = 1_000;

#[derive(Default)]
pub(super) struct Throttle {
    /// The mean is geometric, because the least congested workers would dominate an arithmetic one.
    mean_log_open_us: f64,
    updated_at: Option<Timestamp>,
}

impl Throttle {
    pub fn record_advice(&mut self, window: AdmissionWindow, now: Timestamp) {
        let elapsed_us =
            self.updated_at.replace(now).map_or(u64::MAX, |updated_at| (now - updated_at).as_micros() as u64);
        let weight = elapsed_us.clamp(MIN_WEIGHT_US, SMOOTHING_US) as f64 / SMOOTHING_US as f64;
        self.mean_log_open_us += weight * (f64::from(window.open_us.max(1)).ln() - self.mean_log_open_us);
    }

    pub fn is_open(&self, now: Timestamp) -> bool {
        AdmissionWindow { open_us: self.mean_log_open_us.exp().ceil() as u32 }.contains(now.0)
    }
}
