//! Whether a worker has time to spare.

use std::time::Duration;

use kenvat_protocol::Timestamp;

const PERIOD: Duration = Duration::from_millis(20);
/// Above this part of the time, queues grow quickly with the load.
const SATURATED_FRACTION: f64 = 0.85;

#[derive(Default)]
pub struct WorkerLoad {
    period_start: Timestamp,
    busy_time: Duration,
    pub is_saturated: bool,
}

impl WorkerLoad {
    /// Records an iteration that has taken `busy_time` until `now`.
    pub fn record_iteration(&mut self, busy_time: Duration, now: Timestamp) {
        self.busy_time += busy_time;
        let elapsed_time = now - self.period_start;
        if elapsed_time >= PERIOD {
            let is_saturated = self.busy_time.div_duration_f64(elapsed_time) > SATURATED_FRACTION;
            *self = Self { period_start: now, busy_time: Duration::ZERO, is_saturated };
        }
    }
}
