//! Refuses client calls while they arrive faster than the whole cluster completes the work that they start.
//!
//! Each queue refuses calls by itself when it is too long, but that admits one side of a swap without the other. A worker
//! therefore averages the [`Pressure`] of its queues, and narrows the [`AdmissionWindow`] as that mean rises. Workers that
//! send to the same receivers get about the same mean without exchanging it. The longest queues do not count, so a single
//! overloaded vat sheds nothing. An account's own messages and requests narrow only its own window. See `journal/overload.md`.

use std::time::Duration;

use kenvat_channels::{MAX_PRESSURE, Pressure};
use kenvat_protocol::session::AdmissionWindow;
use kenvat_protocol::{AccountId, Clock, HashMap, Timestamp};

use super::window_controller::WindowController;

/// Clients are asked to refuse calls while the mean stays above this.
const ADVISED_PRESSURE: u64 = 50;
/// While the mean stays above this, the worker refuses calls itself. That separates the sides of swaps, so it must spare
/// the calls that clients had sent before the advice reached them.
const ENFORCED_PRESSURE: u64 = 300;
/// Clients get advice above this mean, long before it refuses anything. A client's window then closes for all its sessions
/// at once, instead of admitting one side of each swap.
const BUSY_PRESSURE: u64 = ADVISED_PRESSURE / 3;
const _: () = assert!(MAX_PRESSURE as u64 == 8 * ENFORCED_PRESSURE);
/// Each update halves the sums, so they cover about two intervals.
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(25);
/// Clients get advice for this long after the mean was last above [`BUSY_PRESSURE`].
const SHEDDING_TIMEOUT: Duration = Duration::from_secs(1);

/// The calls to which a window applies.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Scope {
    Shared,
    /// Those whose messages the account sends, and which wait behind its others.
    Flows(AccountId),
    /// Those of the account's sessions, whose requests wait at many shards.
    Requests(AccountId),
}

/// The accounts whose windows apply to a client's call.
#[derive(Clone, Copy)]
pub struct CallAccounts {
    /// That of the session.
    pub caller: AccountId,
    /// The one that sends the messages which the call causes.
    pub sender: AccountId,
}

/// The mean pressure of some queues, and the windows that follow from it.
#[derive(Default)]
struct PressureMeter {
    queue_count: f64,
    pressure_sum: f64,
    /// The highest pressure since the last update. It caps the mean, which would otherwise outlast the queues.
    peak_pressure: Pressure,
    mean_pressure: u64,
    advice: WindowController<ADVISED_PRESSURE>,
    enforcement: WindowController<ENFORCED_PRESSURE>,
    shedding_expiry: Timestamp,
    /// The mean falls below its target again and again during an overload, but the window stays narrow.
    overload_expiry: Timestamp,
}

impl PressureMeter {
    fn update_windows(&mut self, elapsed_time: Duration, now: Timestamp) {
        let peak_pressure = std::mem::take(&mut self.peak_pressure);
        self.mean_pressure = ((self.pressure_sum / self.queue_count.max(1.0)) as u64).min(peak_pressure.into());
        self.advice.update_window(self.mean_pressure, elapsed_time);
        self.enforcement.update_window(self.mean_pressure, elapsed_time);
        if self.mean_pressure > BUSY_PRESSURE {
            self.shedding_expiry = now + SHEDDING_TIMEOUT;
        }
        if self.advice.window().get_fraction() < 1.0 {
            self.overload_expiry = now + SHEDDING_TIMEOUT;
        }
    }

    fn is_overloaded(&self, now: Timestamp) -> bool {
        self.mean_pressure > ADVISED_PRESSURE || now < self.overload_expiry
    }
}

/// The state of one worker.
#[derive(Default)]
pub struct LoadShedder {
    updated_at: Timestamp,
    meters: HashMap<Scope, PressureMeter>,
}

impl LoadShedder {
    /// Records the `pressures` of the channels that one shard is using, or of an account's flows there. Each shard
    /// calls it twice per [`UPDATE_INTERVAL`], so that every update has a sample.
    pub(crate) fn record_pressures(&mut self, scope: Scope, pressures: &mut [Pressure]) {
        pressures.sort_unstable();
        let pressures = &pressures[..pressures.len() - pressures.len().div_ceil(4)];
        let sum: u64 = pressures.iter().map(|&pressure| u64::from(pressure)).sum();
        if sum > 0 || self.meters.contains_key(&scope) {
            let meter = self.meters.entry(scope).or_default();
            meter.peak_pressure = meter.peak_pressure.max(pressures.last().copied().unwrap_or(0));
            meter.pressure_sum += sum as f64;
            meter.queue_count += pressures.len() as f64;
        }
    }

    /// Records which accounts' requests wait longest at the `peer_count` shards to which one shard sends, and for how long.
    pub(crate) fn record_request_pressures(&mut self, reports: &mut [(AccountId, Pressure)], peer_count: usize) {
        reports.sort_unstable();
        for reports in reports.chunk_by(|first, second| first.0 == second.0) {
            // Fewer would all be among the longest quarter.
            if reports.len() > peer_count.div_ceil(4) {
                let mut pressures = Vec::from_iter(reports.iter().map(|&(_, pressure)| pressure));
                pressures.resize(peer_count, 0);
                self.record_pressures(Scope::Requests(reports[0].0), &mut pressures);
            }
        }
    }

    /// Call it in every iteration.
    pub fn update_windows(&mut self, now: Timestamp) {
        let elapsed_time = now - self.updated_at;
        if elapsed_time < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = now;
        let decay_factor = 0.5f64.powf(elapsed_time.div_duration_f64(UPDATE_INTERVAL));
        self.meters.retain(|_, meter| {
            meter.update_windows(elapsed_time, now);
            meter.pressure_sum *= decay_factor;
            meter.queue_count *= decay_factor;
            meter.mean_pressure > 0 || now < meter.shedding_expiry.max(meter.overload_expiry)
        });
    }

    pub fn get_mean_pressure(&self) -> u64 {
        self.meters.get(&Scope::Shared).map_or(0, |meter| meter.mean_pressure)
    }

    /// Returns the fraction of all accounts' calls that clients are asked to send.
    pub fn get_admitted_fraction(&self) -> f64 {
        self.meters.get(&Scope::Shared).map_or(1.0, |meter| meter.advice.window().get_fraction())
    }

    /// Returns whether clients have recently been asked to refuse the calls of all accounts, or are about to be.
    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        self.meters.get(&Scope::Shared).is_some_and(|meter| meter.is_overloaded(now))
    }

    /// As [`Self::is_overloaded`], for the calls of the sessions of `account`.
    pub fn has_excess_requests(&self, account: AccountId, now: Timestamp) -> bool {
        self.meters.get(&Scope::Requests(account)).is_some_and(|meter| meter.is_overloaded(now))
    }

    #[inline]
    fn find_meter(&self, scope: Scope, now: Timestamp) -> Option<&PressureMeter> {
        self.meters.get(&scope).filter(|meter| now < meter.shedding_expiry)
    }

    /// Returns whether to admit a client's call. An account's queued requests delay no other account and have their own limit, so
    /// their window is only advice.
    #[inline]
    pub fn is_window_open(&self, accounts: CallAccounts, clock: Clock) -> bool {
        let scopes = [Scope::Shared, Scope::Flows(accounts.sender)];
        let mut meters = scopes.into_iter().filter_map(|scope| self.find_meter(scope, clock.now));
        self.meters.is_empty() || meters.all(|meter| meter.enforcement.window().contains(clock.unix_time_us))
    }

    /// Returns the windows outside which a client should refuse such calls without sending them: that of all accounts, and the
    /// narrower one of `accounts`.
    #[inline]
    pub fn list_advice(
        &self,
        accounts: CallAccounts,
        now: Timestamp,
    ) -> [Option<(Option<AccountId>, AdmissionWindow)>; 2] {
        if self.meters.is_empty() {
            return [None; 2];
        }
        let find_advice = |scope, account| Some((account, self.find_meter(scope, now)?.advice.window()));
        let CallAccounts { caller, sender } = accounts;
        let own_advice =
            [find_advice(Scope::Requests(caller), Some(caller)), find_advice(Scope::Flows(sender), Some(sender))];
        [find_advice(Scope::Shared, None), own_advice.into_iter().flatten().min_by_key(|(_, window)| window.open_us)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Messages per millisecond.
    const CAPACITY: u64 = 100;
    /// The queue length at a pressure of 100%.
    const ROUND_TRIP_MESSAGE_COUNT: u64 = 12_000;
    const ACCOUNT: AccountId = AccountId(2);

    fn create_accounts(account: AccountId) -> CallAccounts {
        CallAccounts { caller: account, sender: account }
    }

    fn create_clock(time_ms: u64) -> Clock {
        Clock { now: Timestamp(time_ms * 1000), unix_time_us: time_ms * 1000 }
    }

    /// Offers `rate` calls per millisecond to equal queues, and follows the advice if `is_cooperative`. Returns the
    /// percentage of the calls that are admitted in the last 5 of 10 seconds.
    fn measure_admitted_percentage(rate: u64, is_cooperative: bool) -> u64 {
        let (mut shedder, mut queued_count, mut admitted_ms) = (LoadShedder::default(), 0u64, 0);
        for time_ms in 0..10_000 {
            let clock = create_clock(time_ms);
            let is_open = shedder
                .list_advice(create_accounts(ACCOUNT), clock.now)
                .iter()
                .flatten()
                .all(|(_, window)| window.contains(clock.unix_time_us));
            if (is_open || !is_cooperative) && shedder.is_window_open(create_accounts(ACCOUNT), clock) {
                queued_count += rate;
                admitted_ms += u64::from(time_ms >= 5_000);
            }
            queued_count = queued_count.saturating_sub(CAPACITY);
            assert!(queued_count < 10 * ROUND_TRIP_MESSAGE_COUNT, "{queued_count} messages wait at {time_ms} ms");
            if time_ms % 25 == 0 {
                shedder.record_pressures(
                    Scope::Shared,
                    &mut [(100 * queued_count / ROUND_TRIP_MESSAGE_COUNT) as Pressure; 8],
                );
            }
            shedder.update_windows(clock.now);
        }
        admitted_ms / 50
    }

    #[test]
    fn admits_the_capacity() {
        for is_cooperative in [true, false] {
            let percentage = measure_admitted_percentage(4 * CAPACITY, is_cooperative);
            assert!((24..=26).contains(&percentage), "{percentage}");
            assert_eq!(measure_admitted_percentage(CAPACITY, is_cooperative), 100);
        }
    }

    #[test]
    fn wait_in_its_own_queues_sheds_only_the_calls_of_that_account() {
        let (mut shedder, neighbor) = (LoadShedder::default(), AccountId(3));
        for clock in (0..1_000).step_by(25).map(create_clock) {
            shedder.record_pressures(Scope::Flows(ACCOUNT), &mut [MAX_PRESSURE; 8]);
            shedder.update_windows(clock.now);
            assert_eq!(shedder.list_advice(create_accounts(neighbor), clock.now), [None; 2]);
        }
        assert_eq!(
            [ACCOUNT, neighbor].map(|account| shedder.is_window_open(create_accounts(account), create_clock(999))),
            [false, true]
        );
    }

    #[test]
    fn window_reopens_when_the_queues_empty() {
        let mut shedder = LoadShedder::default();
        for time_ms in (25..600).step_by(25) {
            let clock = Clock { now: Timestamp(time_ms * 1000), unix_time_us: AdmissionWindow::PERIOD_US - 1 };
            shedder.record_pressures(Scope::Shared, &mut [if time_ms < 100 { MAX_PRESSURE } else { 0 }; 8]);
            shedder.update_windows(clock.now);
            if matches!(time_ms, 50..100 | 450..) {
                assert_eq!(shedder.is_window_open(create_accounts(ACCOUNT), clock), time_ms > 100, "at {time_ms} ms");
            }
        }
    }

    #[test]
    fn one_congested_receiver_starts_no_shedding() {
        for queue_count in [1, 2, 6, 400] {
            let (mut shedder, mut pressures) = (LoadShedder::default(), vec![0; queue_count]);
            pressures[queue_count - 1] = MAX_PRESSURE;
            for clock in (0..1_000).step_by(25).map(create_clock) {
                shedder.record_pressures(Scope::Shared, &mut pressures);
                shedder.update_windows(clock.now);
                assert_eq!(shedder.list_advice(create_accounts(ACCOUNT), clock.now), [None; 2]);
            }
        }
    }
}
