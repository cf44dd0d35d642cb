//! Finds the accounts that take more than their share of a shard's system contracts.
//!
//! Pacing limits an account on each worker, but its contracts on all workers can call one ledger. The ledger's inbox does
//! not protect the others, because their payouts queue behind that account's refunds. See `journal/hostile-neighbors.md`.

use std::time::Duration;

use kenvat_protocol::{AccountId, HashMap, Timestamp};

const UPDATE_INTERVAL: Duration = Duration::from_millis(10);
/// Each update keeps all but one part in this many of the recent fuel.
const DECAY_DIVISOR: u64 = 10;
/// Turns recent fuel into fuel per second.
const RATE_FACTOR: u64 = 1000 / (UPDATE_INTERVAL.as_millis() as u64 * DECAY_DIVISOR);
/// An account with less recent fuel is forgotten.
const MIN_RECENT_FUEL: u64 = 2_000;
/// An account is light up to its `fuel_per_second` divided by this. A heavier one is limited only above the same fraction of
/// the light accounts' total rate, so the largest user of a popular ledger is not.
const SHARE_DIVISOR: u64 = 4;
/// No account is limited unless the light ones use this much fuel per second, which is a few hundred turns.
const MIN_LIGHT_RATE: u64 = 10_000_000;
/// Until they use this much, an account gets its whole `fuel_per_second`.
const BUSY_LIGHT_RATE: u64 = 100_000_000;

#[derive(Default)]
pub struct SystemLoad {
    recent_fuel: HashMap<AccountId, u64>,
    updated_at: Timestamp,
    excessive_accounts: Vec<AccountId>,
}

impl SystemLoad {
    /// Records a call of `account` to a ledger, or the arrival of its offer or cancel at the escrow.
    #[inline]
    pub fn record_turn(&mut self, account: AccountId, fuel: u64) {
        *self.recent_fuel.entry(account).or_default() += fuel;
    }

    /// Returns whether `account` is over its share, so that its new calls should be refused.
    pub fn is_excessive(&self, account: AccountId) -> bool {
        self.excessive_accounts.contains(&account)
    }

    /// Call it before each slice.
    pub fn update_rates(&mut self, now: Timestamp, get_fuel_per_second: impl Fn(AccountId) -> u64) {
        let interval_count = ((now - self.updated_at).as_micros() / UPDATE_INTERVAL.as_micros()) as u64;
        if interval_count == 0 {
            return;
        }
        self.updated_at.0 += interval_count * UPDATE_INTERVAL.as_micros() as u64;
        let (mut heavy_accounts, mut light_rate) = (Vec::new(), 0);
        self.recent_fuel.retain(|&account, fuel| {
            for _ in 0..interval_count {
                *fuel -= *fuel / DECAY_DIVISOR;
                if *fuel < MIN_RECENT_FUEL {
                    return false;
                }
            }
            let (rate, quota) = (*fuel * RATE_FACTOR, get_fuel_per_second(account));
            if rate > quota / SHARE_DIVISOR {
                heavy_accounts.push((account, rate, quota));
            } else {
                light_rate += rate;
            }
            true
        });
        heavy_accounts.retain(|&(_, rate, quota)| {
            let min_light_rate = if rate > quota { MIN_LIGHT_RATE } else { BUSY_LIGHT_RATE };
            light_rate >= min_light_rate && rate > light_rate / SHARE_DIVISOR
        });
        self.excessive_accounts = heavy_accounts.into_iter().map(|(account, ..)| account).collect();
    }
}
