//! Refuses client calls while they arrive faster than the cluster completes the work that they start.
//!
//! Messages between shards wait for credit, but client calls do not, so under overload new calls would displace the work
//! in progress. A worker therefore averages the [`Pressure`] that its messages meet, and narrows the [`AdmissionWindow`]
//! as that mean rises. Workers that send to the same receivers get about the same mean without exchanging it, and a
//! congested receiver counts only by its share of their messages. See `journal/overload.md`.

use std::time::Duration;

use kenvat_protocol::session::AdmissionWindow;
use kenvat_protocol::{AccountId, Clock, HashMap, Timestamp};

use crate::window_controller::WindowController;

/// The length of the queue that a message joins, in percent of what its receiver takes in one round trip.
pub type Pressure = u32;

/// Clients are asked to refuse calls while the mean stays above this.
const ADVISED_PRESSURE: u64 = 50;
/// While the mean stays above this, the worker refuses calls itself. That separates the sides of swaps, so it must spare
/// the calls that clients had sent before the advice reached them.
const ENFORCED_PRESSURE: u64 = 300;
/// Clients get advice above this mean, long before it refuses anything. A client's window then closes for all its sessions
/// at once, instead of admitting one side of each swap.
const BUSY_PRESSURE: u64 = ADVISED_PRESSURE / 3;
/// A message counts at most this multiple of either threshold, so a receiver with a small share of the messages refuses only
/// its own callers.
const MAX_MESSAGE_WEIGHT: u64 = 8;
const MAX_PRESSURE: Pressure = (MAX_MESSAGE_WEIGHT * ENFORCED_PRESSURE) as Pressure;
/// A round trip is assumed to take at least this many messages, because a few large ones are no overload.
const MIN_ROUND_TRIP_LENGTH: u64 = 32;
/// The same for its time. A queue must outlast the closed part of an admission period, or its receiver idles.
const MIN_ROUND_TRIP_US: u64 = AdmissionWindow::PERIOD_US * 6 / 5;
/// An account is exempt once this many of its recent calls have passed without any of its messages meeting pressure.
const MIN_HARMLESS_CALL_COUNT: u64 = 4;
const CALL_COUNT_HALF_LIFE: Duration = Duration::from_secs(2);
/// Stands for the owner of a contract that is not loaded. It never becomes exempt.
pub const UNKNOWN_ACCOUNT: AccountId = AccountId(0);
/// Each update halves the sums, so they cover about two intervals.
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(25);
/// Is added to the message count, so that a few messages of an idle worker start no shedding.
const PRIOR_MESSAGE_COUNT: u64 = 32;
/// An account is heavy if its messages have met at least the total pressure divided by this.
const HEAVY_SHARE_DIVISOR: u64 = 16;
/// Only the heavy accounts are refused if they would otherwise cause this many times the pressure of all others.
const HEAVY_LOAD_RATIO: u64 = 3;
/// Clients get advice for this long after the mean was last above [`BUSY_PRESSURE`].
const SHEDDING_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the pressure of a queue whose `length` entries wait for `delay_us`.
pub fn compute_pressure(length: u64, delay_us: u64) -> Pressure {
    let pressure = (length.saturating_mul(100) / MIN_ROUND_TRIP_LENGTH).min(delay_us / (MIN_ROUND_TRIP_US / 100));
    pressure.min(MAX_PRESSURE.into()) as Pressure
}

/// The messages that one shard has sent since it last reported to its worker.
#[derive(Default)]
pub struct PressureSamples {
    /// That of the shard's queued client requests.
    pub request_pressure: Pressure,
    /// That of the shard's most congested channel.
    pub max_channel_pressure: Pressure,
    message_count: u64,
    /// Omits the messages without pressure.
    pressures: Vec<(AccountId, Pressure)>,
}

impl PressureSamples {
    #[inline]
    pub fn record_message(&mut self, account: AccountId, pressure: Pressure) {
        self.message_count += 1;
        if pressure > 0 {
            self.pressures.push((account, pressure));
        }
    }

    /// Counts a client's call like a message if such calls queue, because calls that send nothing can overload a shard too.
    pub fn record_client_call(&mut self, account: AccountId) {
        if u64::from(self.request_pressure) > BUSY_PRESSURE {
            self.record_message(account, self.request_pressure);
        }
    }
}

/// The state of one worker.
#[derive(Default)]
pub struct LoadShedder {
    updated_at: Timestamp,
    message_count: u64,
    /// For the advice and the choice of accounts.
    pressure_sums: HashMap<AccountId, u64>,
    enforced_pressure_sum: u64,
    /// Each account's admitted calls since it was last in `pressure_sums`.
    call_counts: HashMap<AccountId, u64>,
    next_halving: Timestamp,
    /// The highest pressure of any queue since the last update. It caps the mean, which would otherwise outlast the queues
    /// while shedding keeps new messages away.
    peak_pressure: Pressure,
    mean_pressure: u64,
    advice: WindowController<ADVISED_PRESSURE>,
    enforcement: WindowController<ENFORCED_PRESSURE>,
    /// The only accounts that are refused. If there are none, all are refused alike, which keeps the two sides of a swap
    /// together.
    heavy_accounts: Vec<AccountId>,
    shedding_expiry: Timestamp,
}

impl LoadShedder {
    /// Consumes `samples`. Call it in every iteration, also without messages.
    pub fn handle_samples(&mut self, samples: &mut PressureSamples, now: Timestamp) {
        let interval_count = (now - self.updated_at).as_micros() / UPDATE_INTERVAL.as_micros();
        if interval_count > 0 {
            self.decay_sums(interval_count);
        }
        self.message_count += std::mem::take(&mut samples.message_count);
        self.peak_pressure = self.peak_pressure.max(samples.request_pressure).max(samples.max_channel_pressure);
        for (account, pressure) in samples.pressures.drain(..) {
            self.peak_pressure = self.peak_pressure.max(pressure);
            *self.pressure_sums.entry(account).or_default() +=
                u64::from(pressure).min(MAX_MESSAGE_WEIGHT * ADVISED_PRESSURE);
            self.enforced_pressure_sum += u64::from(pressure);
        }
        if interval_count > 0 {
            self.update_window(now);
        }
    }

    fn decay_sums(&mut self, interval_count: u128) {
        let decay_sum = |sum: &mut u64| {
            *sum >>= interval_count.min(63);
            *sum > 0
        };
        decay_sum(&mut self.message_count);
        decay_sum(&mut self.enforced_pressure_sum);
        for (account, _) in self.pressure_sums.extract_if(|_, sum| !decay_sum(sum)) {
            self.call_counts.remove(&account);
        }
    }

    fn update_window(&mut self, now: Timestamp) {
        if self.next_halving <= now {
            self.next_halving = now + CALL_COUNT_HALF_LIFE;
            self.call_counts.values_mut().for_each(|count| *count /= 2);
            self.call_counts.retain(|_, count| *count > 0);
        }
        let total_sum = self.pressure_sums.values().sum();
        self.heavy_accounts = self.find_heavy_accounts(total_sum);
        let (message_count, peak_pressure) =
            (self.message_count + PRIOR_MESSAGE_COUNT, std::mem::take(&mut self.peak_pressure));
        let compute_mean = |sum: u64| (sum / message_count).min(peak_pressure.into());
        self.mean_pressure = compute_mean(total_sum);
        let elapsed_time = now - std::mem::replace(&mut self.updated_at, now);
        self.advice.update_window(self.mean_pressure, elapsed_time);
        self.enforcement.update_window(compute_mean(self.enforced_pressure_sum), elapsed_time);
        if self.mean_pressure > BUSY_PRESSURE {
            self.shedding_expiry = now + SHEDDING_TIMEOUT;
        }
    }

    fn find_heavy_accounts(&self, total_sum: u64) -> Vec<AccountId> {
        let (mut accounts, mut offered_sum, mut other_sum) = (Vec::new(), 0, total_sum);
        for (&account, &sum) in self.pressure_sums.iter().filter(|&(_, sum)| sum * HEAVY_SHARE_DIVISOR >= total_sum) {
            // The refused calls count too, or shedding an account would end its selection.
            let is_selected = self.heavy_accounts.contains(&account);
            offered_sum += if is_selected { self.advice.window().extrapolate_load(sum) } else { sum };
            other_sum -= sum;
            accounts.push(account);
        }
        if offered_sum >= HEAVY_LOAD_RATIO * other_sum { accounts } else { Vec::new() }
    }

    fn is_selected(&self, account: AccountId, now: Timestamp) -> bool {
        now < self.shedding_expiry
            && (self.heavy_accounts.is_empty() || self.heavy_accounts.contains(&account))
            && (self.pressure_sums.contains_key(&account)
                || self.call_counts.get(&account).is_none_or(|&count| count < MIN_HARMLESS_CALL_COUNT))
    }

    pub fn mean_pressure(&self) -> u64 {
        self.mean_pressure
    }

    /// Returns whether to admit a client's call. `account` is the one that sends the messages which the call causes.
    pub fn admit_call(&mut self, account: AccountId, clock: Clock) -> bool {
        if self.is_selected(account, clock.now) && !self.enforcement.window().contains(clock.unix_time_us) {
            return false;
        }
        *self.call_counts.entry(account).or_default() += u64::from(account != UNKNOWN_ACCOUNT);
        true
    }

    /// Returns the window outside which the clients of `account` should refuse calls without sending them.
    pub fn get_advice(&self, account: AccountId, now: Timestamp) -> Option<AdmissionWindow> {
        self.is_selected(account, now).then(|| self.advice.window())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Messages per millisecond.
    const CAPACITY: u64 = 100;
    /// The queue length at a pressure of 100%.
    const ROUND_TRIP_MESSAGE_COUNT: u64 = 12_000;

    /// Account `n` offers `rates[n]` calls per millisecond to one queue, and follows the advice if `is_cooperative`. Returns
    /// the percentage of each account's calls that are admitted in the last 5 of 10 seconds.
    fn measure_admitted_percentages(rates: &[u64], is_cooperative: bool) -> Vec<u64> {
        let (mut shedder, mut samples) = (LoadShedder::default(), PressureSamples::default());
        let (mut queued_count, mut admitted_ms) = (0u64, vec![0; rates.len()]);
        for time_ms in 0..10_000 {
            let clock = Clock { now: Timestamp(time_ms * 1000), unix_time_us: time_ms * 1000 };
            let pressure = (100 * queued_count / ROUND_TRIP_MESSAGE_COUNT) as Pressure;
            samples.max_channel_pressure = pressure;
            for (index, &rate) in rates.iter().enumerate() {
                let account = AccountId(2 + index as u64);
                let advice = shedder.get_advice(account, clock.now).filter(|_| is_cooperative);
                if advice.is_none_or(|window| window.contains(clock.unix_time_us)) && shedder.admit_call(account, clock)
                {
                    (0..rate).for_each(|_| samples.record_message(account, pressure));
                    queued_count += rate;
                    admitted_ms[index] += u64::from(time_ms >= 5_000);
                }
            }
            queued_count = queued_count.saturating_sub(CAPACITY);
            assert!(queued_count < 10 * ROUND_TRIP_MESSAGE_COUNT, "{queued_count} messages wait at {time_ms} ms");
            shedder.handle_samples(&mut samples, clock.now);
        }
        admitted_ms.into_iter().map(|duration_ms| duration_ms / 50).collect()
    }

    #[test]
    fn admits_the_capacity_and_treats_uneven_accounts_alike() {
        let rates = [vec![100, 30], vec![3; 90]].concat();
        for is_cooperative in [true, false] {
            let percentages = measure_admitted_percentages(&rates, is_cooperative);
            assert!((24..=26).contains(&percentages[0]), "{percentages:?}");
            assert!(percentages.iter().all(|&percentage| percentage == percentages[0]), "{percentages:?}");
        }
    }

    #[test]
    fn refuses_only_an_account_that_causes_the_overload_alone() {
        let rates = [vec![350], vec![1; 50]].concat();
        for is_cooperative in [true, false] {
            let percentages = measure_admitted_percentages(&rates, is_cooperative);
            assert!((13..=15).contains(&percentages[0]) && percentages[1..] == [100; 50], "{percentages:?}");
        }
    }

    #[test]
    fn admits_an_account_whose_calls_send_no_messages() {
        let percentages = measure_admitted_percentages(&[vec![0], vec![4; 100]].concat(), true);
        assert!(percentages[0] == 100 && percentages[1] < 30, "{percentages:?}");
    }

    #[test]
    fn window_reopens_when_the_queues_empty_without_further_messages() {
        let (mut shedder, mut samples, account) = (LoadShedder::default(), PressureSamples::default(), AccountId(2));
        (0..100_000).for_each(|_| samples.record_message(account, MAX_PRESSURE));
        for time_ms in (24..600).step_by(25) {
            let clock = Clock { now: Timestamp(time_ms * 1000), unix_time_us: AdmissionWindow::PERIOD_US - 1 };
            samples.max_channel_pressure = if time_ms < 100 { MAX_PRESSURE } else { 0 };
            shedder.handle_samples(&mut samples, clock.now);
            if matches!(time_ms, 50..100 | 450..) {
                assert_eq!(shedder.admit_call(account, clock), time_ms > 100, "at {time_ms} ms");
            }
        }
    }

    #[test]
    fn refuses_nothing_at_capacity() {
        assert_eq!(measure_admitted_percentages(&[5; 20], true), [100; 20]);
    }

    #[test]
    fn one_congested_receiver_among_many_starts_no_shedding() {
        let (mut shedder, mut samples) = (LoadShedder::default(), PressureSamples::default());
        for time_ms in 0..10_000 {
            let now = Timestamp(time_ms * 1000);
            samples.record_message(AccountId(time_ms), if time_ms % 10 == 0 { MAX_PRESSURE } else { 0 });
            shedder.handle_samples(&mut samples, now);
            let advice = shedder.get_advice(AccountId(time_ms), now);
            assert!(advice.is_none_or(|window| window.contains(AdmissionWindow::PERIOD_US - 1)), "{advice:?}");
        }
    }
}
