//! The progress of extended turns, which can last much longer than a window of the recent load.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use kenvat_protocol::{AccountId, Timestamp, VatId};

/// The rate for which the fuel schedule is designed. Compiled code uses fuel several times as fast.
const ESTIMATED_FUEL_PER_CPU_NS: u64 = 1;

/// Measures the thread that has started it, and can be read by any other.
pub struct ThreadTimer {
    /// By the worker's monotonic clock.
    pub started_at: Timestamp,
    /// Returns the thread's CPU time since `started_at`.
    pub read_cpu_time: Box<dyn Fn() -> Duration + Send + Sync>,
}

/// One run of an extended turn, from the queuing of its job until its outcome is applied or discarded.
pub struct TurnProgress {
    pub vat: VatId,
    pub account: AccountId,
    max_fuel: u64,
    /// Unset while the job waits.
    pub timer: OnceLock<ThreadTimer>,
    /// Unset until the contract's code has returned.
    pub fuel_used: OnceLock<u64>,
}

impl TurnProgress {
    /// Returns the time since the job started, or zero if it has not.
    pub fn get_duration(&self, now: Timestamp) -> Duration {
        self.timer.get().map_or(Duration::ZERO, |timer| now - timer.started_at)
    }

    /// Returns the fuel so far. Only the job's thread can read the fuel of running code, so that is estimated.
    pub fn estimate_fuel(&self) -> u64 {
        self.fuel_used.get().copied().unwrap_or_else(|| {
            let cpu_time_ns = self.timer.get().map_or(0, |timer| (timer.read_cpu_time)().as_nanos() as u64);
            self.max_fuel.min(cpu_time_ns * ESTIMATED_FUEL_PER_CPU_NS)
        })
    }
}

/// One shard's extended turns.
#[derive(Default)]
pub struct ExtendedTurns(Vec<Weak<TurnProgress>>);

impl ExtendedTurns {
    /// Lists a turn until the returned value is dropped.
    pub fn register_turn(&mut self, vat: VatId, account: AccountId, max_fuel: u64) -> Arc<TurnProgress> {
        let progress =
            Arc::new(TurnProgress { vat, account, max_fuel, timer: OnceLock::new(), fuel_used: OnceLock::new() });
        self.0.retain(|progress| progress.strong_count() > 0);
        self.0.push(Arc::downgrade(&progress));
        progress
    }

    pub fn list_turns(&self) -> impl Iterator<Item = Arc<TurnProgress>> {
        self.0.iter().filter_map(Weak::upgrade)
    }
}
