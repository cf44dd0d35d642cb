//! Measures the steps of a slice, so that a wrong price costs time but never progress.
//!
//! A *step* is one request, delivery or woken call, and cannot be interrupted. A slice has a few *phases*, such as its input and
//! the ledger service's woken calls. Each phase runs at least one step, and starts no further one after [`PHASE_TIME`].

use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, Timestamp};

use crate::Payer;

/// A phase starts no further step after this time.
pub const PHASE_TIME: Duration = Duration::from_millis(10);
/// Replaces [`PHASE_TIME`] for the turns of contracts, whose fuel is counted and not estimated.
pub const TURN_PHASE_TIME: Duration = Duration::from_millis(50);
/// A step that exceeds its price by less is no overrun.
const MIN_OVERRUN: Duration = Duration::from_micros(100);
/// An account's overruns are free up to this sum in each [`OVERRUN_PERIOD`]. Any step can be the one that grows a shared table.
const FREE_OVERRUN: Duration = Duration::from_millis(5);
const OVERRUN_PERIOD: Duration = Duration::from_secs(1);

/// The clocks of a [`WorkMeter`].
#[derive(Clone, Copy, Debug)]
pub struct WorkClocks {
    /// Returns the monotonic time. It is called once for each step.
    pub read_time: fn() -> Timestamp,
    /// Returns the CPU time of the calling thread. It is a system call, so it is only called around overruns.
    pub read_cpu_time: fn() -> Duration,
}

/// Without clocks, as in a simulation, no phase runs out of time and no step overruns.
#[derive(Default)]
pub struct WorkMeter {
    clocks: Option<WorkClocks>,
    /// `None` before the first step of the phase.
    phase_start: Option<Timestamp>,
    step_start: Timestamp,
    payer: Option<Payer>,
    /// What the step has been charged by its prices.
    priced_cost: Duration,
    /// Both clocks at an earlier time of this slice, which has one thread.
    baseline: Option<(Timestamp, Duration)>,
    period_start: Timestamp,
    /// The sum of each account's overruns since `period_start`.
    overruns: HashMap<AccountId, Duration>,
    had_overruns: bool,
}

impl WorkMeter {
    pub fn new(clocks: Option<WorkClocks>) -> Self {
        Self { clocks, ..Self::default() }
    }

    /// Renews the time. What has run since the last step belongs to no step.
    #[inline]
    pub fn start_phase(&mut self) {
        (self.phase_start, self.payer) = (None, None);
    }

    /// The next step may run on another thread.
    #[inline]
    pub fn finish_slice(&mut self) {
        self.start_phase();
        self.baseline = None;
    }

    /// Returns the time from the start of the phase's first step to the end of its last one.
    #[inline]
    pub fn get_phase_time(&self) -> Duration {
        self.phase_start.map_or(Duration::ZERO, |phase_start| self.step_start - phase_start)
    }

    #[inline]
    pub fn has_time(&self) -> bool {
        // A `Duration` would take a division.
        self.phase_start.is_none_or(|phase_start| self.step_start.0 < phase_start.0 + PHASE_TIME.as_micros() as u64)
    }

    /// The step counts from the end of the previous one, which saves a reading of the clock.
    #[inline]
    pub fn start_step(&mut self, payer: Option<Payer>) {
        (self.payer, self.priced_cost) = (payer, Duration::ZERO);
        if let (None, Some(clocks)) = (self.phase_start, self.clocks) {
            self.step_start = (clocks.read_time)();
            self.phase_start = Some(self.step_start);
            if self.step_start - self.period_start >= OVERRUN_PERIOD {
                self.had_overruns = !self.overruns.is_empty();
                (self.period_start, self.overruns) = (self.step_start, HashMap::default());
            }
            if self.baseline.is_none() && (self.had_overruns || !self.overruns.is_empty()) {
                self.baseline = Some((self.step_start, (clocks.read_cpu_time)()));
            }
        }
    }

    /// Names the payer of a step that has started without one.
    #[inline]
    pub fn set_payer(&mut self, payer: Payer) {
        self.payer = Some(payer);
    }

    #[inline]
    pub fn record_price(&mut self, cost: Duration) {
        self.priced_cost += cost;
    }

    /// Returns what the step's payer owes beyond its prices.
    #[inline]
    pub fn finish_step(&mut self) -> Option<(Payer, Duration)> {
        let clocks = self.clocks.filter(|_| self.phase_start.is_some())?;
        let now = (clocks.read_time)();
        let start = std::mem::replace(&mut self.step_start, now);
        let payer = self.payer.take().filter(|_| now.0 >= start.0 + MIN_OVERRUN.as_micros() as u64)?;
        let overrun = Some((now - start).saturating_sub(self.priced_cost)).filter(|&overrun| overrun >= MIN_OVERRUN)?;
        Some((payer, self.record_overrun(payer.0, overrun, clocks))).filter(|(_, cost)| !cost.is_zero())
    }

    /// Returns the part of `overrun` that is charged. The time in which the thread did not run is not.
    #[cold]
    fn record_overrun(&mut self, account: AccountId, overrun: Duration, clocks: WorkClocks) -> Duration {
        let (now, cpu_time) = (self.step_start, (clocks.read_cpu_time)());
        let idle_time = self.baseline.replace((now, cpu_time)).map_or(overrun, |(start, initial_cpu_time)| {
            (now - start).saturating_sub(cpu_time.saturating_sub(initial_cpu_time))
        });
        let (overrun, total) = (overrun.saturating_sub(idle_time), self.overruns.entry(account).or_default());
        *total += overrun;
        overrun.min(total.saturating_sub(FREE_OVERRUN))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::WorkKind;

    const PAYER: Payer = Payer(AccountId(7), WorkKind::Requests);

    thread_local! {
        /// The monotonic time and the CPU time, in milliseconds.
        static TIMES_MS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    }

    fn create_meter() -> WorkMeter {
        WorkMeter::new(Some(WorkClocks {
            read_time: || Timestamp(TIMES_MS.get().0 * 1000),
            read_cpu_time: || Duration::from_millis(TIMES_MS.get().1),
        }))
    }

    /// Returns the milliseconds that are charged beyond `price_ms`.
    fn run_slice(meter: &mut WorkMeter, time_ms: u64, cpu_time_ms: u64, price_ms: u64) -> u128 {
        meter.start_step(Some(PAYER));
        TIMES_MS.set((TIMES_MS.get().0 + time_ms, TIMES_MS.get().1 + cpu_time_ms));
        meter.record_price(Duration::from_millis(price_ms));
        let charged_ms = meter.finish_step().map_or(0, |(_, cost)| cost.as_millis());
        assert_eq!(meter.has_time(), time_ms < 10);
        meter.finish_slice();
        charged_ms
    }

    #[test]
    fn repeated_overruns_are_charged() {
        let mut meter = create_meter();
        assert_eq!([(); 4].map(|()| run_slice(&mut meter, 20, 20, 2)), [0, 13, 18, 18]);
    }

    #[test]
    fn waits_for_a_core_and_rare_overruns_are_not_charged() {
        let mut meter = create_meter();
        assert_eq!([(); 20].map(|()| run_slice(&mut meter, 100, 1, 1)), [0; 20]);
        assert_eq!(run_slice(&mut meter, 4, 4, 0), 0);
    }
}
