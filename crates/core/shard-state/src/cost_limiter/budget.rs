//! What one payer has used, has reserved and has saved. Amounts are seconds of work, and rates are seconds per second.

use std::time::Duration;

use kenvat_protocol::Timestamp;

/// Use is compared with the reservation, and added to the means, in periods of this length.
pub const PERIOD: Duration = Duration::from_millis(100);
const PERIOD_S: f64 = PERIOD.as_secs_f64();
/// The earned reservation is this multiple of the larger mean use.
const RESERVATION_FACTOR: f64 = 2.0;
/// The time constants of the two means. Neither falls more slowly than it grows, or a burst would reserve many times its cost.
const MEAN_HORIZONS_S: [f64; 2] = [2.0, 60.0];
/// An unused reservation is saved for this long. Otherwise many idle accounts could spend theirs together.
const SAVED_RESERVATION_S: f64 = 1.0;
/// The time constant of [`Budget::recent_cost`] and [`Budget::recent_call_count`].
pub const RECENT_HORIZON_S: f64 = 5.0;
/// A payer whose cost in one period exceeds twice its credit by this much is *heavy*.
pub const HEAVY_COST_S: f64 = 0.000_5;
const INITIAL_BALANCE_S: f64 = 0.000_2;
/// Unused credit is saved up to this. It covers an occasional expensive turn, such as the growth of a table.
const MAX_BALANCE_S: f64 = 0.25;

pub fn get_period(time: Timestamp) -> u64 {
    time.0 / PERIOD.as_micros() as u64
}

/// Returns what remains of a sum with the time constant `horizon_s` after `period_count` periods.
pub fn get_decay(period_count: u64, horizon_s: f64) -> f64 {
    (1.0 - PERIOD_S / horizon_s).powi(period_count.min(1 << 20) as i32)
}

#[derive(Clone, Copy)]
pub struct Budget {
    /// The unused reservation and credit. It is negative while the payer's work waits.
    pub balance: f64,
    pub updated_at: Timestamp,
    /// When the payer last had a debt.
    pub deferred_at: Option<Timestamp>,
    /// What the operator has reserved.
    pub configured_rate: f64,
    /// What the payer has paid for jobs that have not ended.
    pub advance: f64,
    /// For each of [`MEAN_HORIZONS_S`].
    mean_rates: [f64; 2],
    /// The decaying sum of the costs before the period of `updated_at`.
    recent_cost: f64,
    /// The decaying count of the clients' calls that the pool protects, as of the period of `updated_at`.
    pub recent_call_count: f64,
    previous_cost: f64,
    was_contract_driven: bool,
    /// These are of the period of `updated_at`.
    pub period_cost: f64,
    pub period_credit: f64,
    /// The part of `period_credit` that contracts have prepaid.
    pub period_prepaid: f64,
}

impl Budget {
    pub fn new(configured_rate: f64, now: Timestamp) -> Self {
        Self {
            balance: INITIAL_BALANCE_S + configured_rate * PERIOD_S,
            updated_at: now,
            deferred_at: None,
            configured_rate,
            advance: 0.0,
            mean_rates: [0.0; 2],
            recent_cost: 0.0,
            previous_cost: 0.0,
            period_cost: 0.0,
            period_credit: 0.0,
            period_prepaid: 0.0,
            was_contract_driven: false,
            recent_call_count: 0.0,
        }
    }

    #[inline]
    pub fn get_reserved_rate(&self) -> f64 {
        self.configured_rate.max(RESERVATION_FACTOR * self.mean_rates[0].max(self.mean_rates[1]))
    }

    /// Returns the decaying sum of all costs in `period`.
    pub fn get_recent_cost(&self, period: u64) -> f64 {
        (self.recent_cost + self.period_cost) * get_decay(period - get_period(self.updated_at), RECENT_HORIZON_S)
    }

    pub fn get_recent_call_count(&self, period: u64) -> f64 {
        self.recent_call_count * get_decay(period - get_period(self.updated_at), RECENT_HORIZON_S)
    }

    /// Returns by how much the use in `period`, or in the one before, exceeds the reservation.
    #[inline]
    pub fn get_excess(&self, period: u64) -> f64 {
        let cost = match period - get_period(self.updated_at) {
            0 => self.period_cost.max(self.previous_cost),
            1 => self.period_cost,
            _ => 0.0,
        };
        cost - self.get_reserved_rate() * PERIOD_S
    }

    /// Returns whether the cost of this period, or of the one before, is [`HEAVY_COST_S`] beyond what clients and offers have brought.
    #[inline]
    pub fn is_contract_driven(&self) -> bool {
        self.was_contract_driven || self.period_cost - (self.period_credit - self.period_prepaid) > HEAVY_COST_S
    }

    /// Returns whether the payer had a debt within `duration` before `now`.
    #[inline]
    pub fn was_deferred_within(&self, duration: Duration, now: Timestamp) -> bool {
        self.deferred_at.is_some_and(|deferred_at| now - deferred_at <= duration)
    }

    /// Ends the period of `updated_at`, which must precede that of `now`. Returns its cost beyond its credit.
    pub fn end_period(&mut self, can_grow: bool, now: Timestamp) -> f64 {
        let (period, rate) = (get_period(now), (self.period_cost / PERIOD_S).min(1.0));
        let idle_count = period - get_period(self.updated_at) - 1;
        let can_grow_fast = can_grow && !self.was_deferred_within(2 * PERIOD, now);
        for ((mean_rate, horizon_s), can_grow) in
            self.mean_rates.iter_mut().zip(MEAN_HORIZONS_S).zip([can_grow_fast, can_grow])
        {
            if can_grow || rate < *mean_rate {
                *mean_rate += (rate - *mean_rate) * PERIOD_S / horizon_s;
            }
            *mean_rate *= get_decay(idle_count, horizon_s);
        }
        self.recent_cost = self.get_recent_cost(period);
        self.recent_call_count = self.get_recent_call_count(period);
        self.previous_cost = if idle_count == 0 { self.period_cost } else { 0.0 };
        let uncovered_cost = (self.period_cost - self.period_credit).max(0.0);
        self.was_contract_driven = false;
        self.was_contract_driven = idle_count == 0 && self.is_contract_driven();
        (self.period_cost, self.period_credit, self.period_prepaid) = (0.0, 0.0, 0.0);
        uncovered_cost
    }

    /// Adds `credit`, and the reservation since the last call.
    #[inline]
    pub fn add_income(&mut self, credit: f64, now: Timestamp) {
        let elapsed_s = (now.0 - std::mem::replace(&mut self.updated_at, now).0) as f64 * 1e-6;
        let max_balance = MAX_BALANCE_S + self.configured_rate * PERIOD_S;
        let rate = self.get_reserved_rate();
        let reserved_balance = (self.balance + rate * elapsed_s).min(rate * SAVED_RESERVATION_S);
        self.balance = (self.balance.max(reserved_balance) + credit).min(max_balance);
    }
}
