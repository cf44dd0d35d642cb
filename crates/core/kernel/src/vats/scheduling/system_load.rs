//! Finds the accounts that use more than their `fuel_per_second` in a shard's system contracts, beside other accounts.
//!
//! Pacing limits an account on each worker, but its contracts on all workers can call one ledger. Its windows bound the
//! queue there, and shrinking them keeps it from lengthening every iteration of that worker. Several such accounts
//! can saturate the worker within their rates, so all rates then fall in proportion until it has time to spare.

use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, Timestamp};

const UPDATE_INTERVAL: Duration = Duration::from_millis(10);
/// Each update keeps all but one part in this many of the recent fuel.
const DECAY_DIVISOR: u64 = 10;
/// Turns recent fuel into fuel per second.
const RATE_FACTOR: u64 = 1000 / (UPDATE_INTERVAL.as_millis() as u64 * DECAY_DIVISOR);
/// An account with less recent fuel is forgotten.
const MIN_RECENT_FUEL: u64 = 2_000;
/// No account is limited unless those within their quotas use this much fuel per second, which is a few hundred turns.
const MIN_NEIGHBOR_RATE: u64 = 10_000_000;

/// A congested worker multiplies each account's measured rate by up to this factor.
const MAX_CONGESTION_FACTOR: f64 = 16.0;
/// What an update does to that factor after congestion, and otherwise.
const CONGESTED_STEP: f64 = 1.25;
const RECOVERY_STEP: f64 = 0.99;
/// The factor applies only while the accounts that it can limit use more than one part in this many of all fuel. Otherwise
/// they have not caused the congestion, and the busiest of many ordinary accounts would be limited after every short stall.
const CULPRIT_FUEL_DIVISOR: u64 = 3;

#[derive(Default)]
pub struct SystemLoad {
    recent_fuel: HashMap<AccountId, u64>,
    updated_at: Timestamp,
    excessive_accounts: Vec<AccountId>,
    /// Whether a slice since the last update was congested.
    was_congested: bool,
    congestion_factor: f64,
}

impl SystemLoad {
    /// Records a call of `account` to a ledger. Payouts, refunds and approvals follow from earlier calls, and are guaranteed.
    /// They count only during congestion, where the accounts that call would otherwise pay for a mass expiry.
    #[inline]
    pub fn record_call(&mut self, account: AccountId, fuel: u64, is_guaranteed: bool) {
        if !is_guaranteed || self.congestion_factor > 1.0 {
            *self.recent_fuel.entry(account).or_default() += fuel;
        }
    }

    /// Returns whether `account` is over its share, so that its windows should shrink.
    pub fn is_excessive(&self, account: AccountId) -> bool {
        self.excessive_accounts.contains(&account)
    }

    /// Call it before each slice. `is_congested` means that the slice is long, and that its worker has no time to spare.
    pub fn update_rates(&mut self, now: Timestamp, is_congested: bool, exceeds_quota: impl Fn(AccountId, u64) -> bool) {
        self.was_congested |= is_congested;
        let interval_count = ((now - self.updated_at).as_micros() / UPDATE_INTERVAL.as_micros()) as u64;
        if interval_count == 0 {
            return;
        }
        self.updated_at.0 += interval_count * UPDATE_INTERVAL.as_micros() as u64;
        let is_limitable = |account, fuel| exceeds_quota(account, fuel * RATE_FACTOR * MAX_CONGESTION_FACTOR as u64);
        let limitable_accounts = self.recent_fuel.iter().filter(|&(&account, &fuel)| is_limitable(account, fuel));
        let has_culprits = (self.was_congested || self.congestion_factor > 1.0)
            && CULPRIT_FUEL_DIVISOR * limitable_accounts.map(|(_, fuel)| fuel).sum::<u64>()
                > self.recent_fuel.values().sum();
        let step = if std::mem::take(&mut self.was_congested) && has_culprits { CONGESTED_STEP } else { RECOVERY_STEP };
        self.congestion_factor =
            (self.congestion_factor.max(1.0) * step.powf(interval_count as f64)).clamp(1.0, MAX_CONGESTION_FACTOR);
        let rate_factor = if has_culprits { self.congestion_factor } else { 1.0 };
        let (mut heavy_accounts, mut neighbor_rate) = (Vec::new(), 0);
        self.recent_fuel.retain(|&account, fuel| {
            for _ in 0..interval_count {
                *fuel -= *fuel / DECAY_DIVISOR;
                if *fuel < MIN_RECENT_FUEL {
                    return false;
                }
            }
            let rate = *fuel * RATE_FACTOR;
            if exceeds_quota(account, (rate as f64 * rate_factor) as u64) {
                heavy_accounts.push(account);
            } else {
                neighbor_rate += rate;
            }
            true
        });
        self.excessive_accounts = if neighbor_rate >= MIN_NEIGHBOR_RATE { heavy_accounts } else { Vec::new() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether account 0 is limited after a second of congestion. It uses a quarter of its quota, as do
    /// `heavy_count - 1` others, beside 100 light accounts that together use as much as one quota.
    fn is_limited_by_congestion(heavy_count: u64) -> bool {
        const STEP_QUOTA_FUEL: u64 = 4_000_000;
        let mut load = SystemLoad::default();
        for step in 1..=100 {
            for index in 0..heavy_count + 100 {
                let divisor = if index < heavy_count { 4 } else { 100 };
                load.record_call(AccountId(index), STEP_QUOTA_FUEL / divisor, false);
            }
            load.update_rates(Timestamp(step * 10_000), true, |_, rate| rate > 100 * STEP_QUOTA_FUEL);
        }
        load.is_excessive(AccountId(0))
    }

    #[test]
    fn congestion_limits_accounts_only_if_they_cause_much_of_it() {
        assert_eq!([1, 4].map(is_limited_by_congestion), [false, true]);
    }
}
