//! Admits a few urgent calls behind a backlog that exceeds even their limits.
//!
//! A queue admits any burst for half a second, so ordinary calls alone can make it several times too long.

use std::time::Duration;

use kenvat_protocol::{HashMap, Timestamp};
use kenvat_shard_state::Flow;

/// The urgent calls that one flow may add beyond its limits in each [`PERIOD`].
const CALL_COUNT: u32 = 1024;
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct UrgentReserve {
    /// By flow, [widened to a shard](Flow::widen_to_shard).
    used_counts: HashMap<Flow, u32>,
    period_end: Timestamp,
}

impl UrgentReserve {
    /// Returns whether the reserve of `flow` has covered one more call.
    #[cold]
    pub fn take_call(&mut self, flow: Flow, now: Timestamp) -> bool {
        if self.period_end <= now {
            *self = Self { used_counts: HashMap::default(), period_end: now + PERIOD };
        }
        let used_count = self.used_counts.entry(flow.widen_to_shard()).or_default();
        *used_count = used_count.saturating_add(1);
        *used_count <= CALL_COUNT
    }
}
