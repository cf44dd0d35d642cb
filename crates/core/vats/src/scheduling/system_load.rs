//! Finds the accounts that use more than their `fuel_per_second` in a shard's system contracts, beside other accounts.
//!
//! Pacing limits an account on each worker, but its contracts on all workers can call one ledger. Its windows bound the
//! queue there, and shrinking them keeps it from lengthening every iteration of that worker.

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

#[derive(Default)]
pub struct SystemLoad {
    recent_fuel: HashMap<AccountId, u64>,
    updated_at: Timestamp,
    excessive_accounts: Vec<AccountId>,
}

impl SystemLoad {
    /// Records a call of `account` to a ledger.
    #[inline]
    pub fn record_turn(&mut self, account: AccountId, fuel: u64) {
        *self.recent_fuel.entry(account).or_default() += fuel;
    }

    /// Returns whether `account` is over its share, so that its windows should shrink.
    pub fn is_excessive(&self, account: AccountId) -> bool {
        self.excessive_accounts.contains(&account)
    }

    /// Call it before each slice.
    pub fn update_rates(&mut self, now: Timestamp, exceeds_quota: impl Fn(AccountId, u64) -> bool) {
        let interval_count = ((now - self.updated_at).as_micros() / UPDATE_INTERVAL.as_micros()) as u64;
        if interval_count == 0 {
            return;
        }
        self.updated_at.0 += interval_count * UPDATE_INTERVAL.as_micros() as u64;
        let (mut heavy_accounts, mut neighbor_rate) = (Vec::new(), 0);
        self.recent_fuel.retain(|&account, fuel| {
            for _ in 0..interval_count {
                *fuel -= *fuel / DECAY_DIVISOR;
                if *fuel < MIN_RECENT_FUEL {
                    return false;
                }
            }
            let rate = *fuel * RATE_FACTOR;
            if exceeds_quota(account, rate) {
                heavy_accounts.push(account);
            } else {
                neighbor_rate += rate;
            }
            true
        });
        self.excessive_accounts = if neighbor_rate >= MIN_NEIGHBOR_RATE { heavy_accounts } else { Vec::new() };
    }
}
