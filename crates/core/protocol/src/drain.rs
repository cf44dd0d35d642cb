//! The options of an upgrade that the client and the test harness share.

use std::time::Duration;

/// What an upgrade does about the contract's tasks in progress.
#[derive(Clone, Copy, Debug, Default)]
pub struct DrainOptions {
    /// How long to wait for them. `None` is 10 s, or no time with `drop_tasks`.
    pub timeout: Option<Duration>,
    /// Discards those that remain, instead of failing.
    pub drop_tasks: bool,
}

impl DrainOptions {
    /// Returns `timeout` as the `drain_timeout_ms` argument of `upgrade`, saturated at `u64::MAX`.
    pub fn timeout_ms(&self) -> Option<u64> {
        self.timeout.map(|timeout| timeout.as_millis().try_into().unwrap_or(u64::MAX))
    }
}
