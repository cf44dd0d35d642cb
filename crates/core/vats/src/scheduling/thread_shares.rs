//! Extends the accounts' equal shares from one shard to all shards of a thread.
//!
//! A worker gives each of its shards a slice in turn, whatever the number of accounts that wait there. The accounts that a slice leaves
//! runnable are the shard's *backlog*, and each has one share, which it divides among the shards whose backlogs it is in. While several
//! shards have a backlog, each gives its backlog only as much fuel per share as the shard with the most shares does.

use kenvat_protocol::{AccountId, HashMap};

/// A backlog is removed after this many later ones, since the thread may no longer lead its shard.
const MAX_BACKLOG_AGE: u64 = 4096;

/// The accounts of a backlog, each with the number of the backlogs that it is in.
type ShardCounts = HashMap<AccountId, u64>;

struct Backlog {
    number: u64,
    accounts: ShardCounts,
    /// What the slice has used, unless another shard has limited that.
    fuel_per_share: Option<f64>,
}

/// The backlogs of one thread's shards.
#[derive(Default)]
pub struct ThreadShares {
    backlog_count: u64,
    backlogs: Vec<Backlog>,
}

/// One shard's part in [`ThreadShares`].
#[derive(Default)]
pub struct ShardShare {
    /// That of the backlog that the last slice has left.
    backlog_number: Option<u64>,
    /// The accounts of that backlog.
    accounts: ShardCounts,
    share_count: f64,
    /// What those accounts may still use. A quantum can exceed it, which the next slices make up for.
    remaining_fuel: Option<f64>,
    used_fuel: u64,
}

impl ShardShare {
    #[inline]
    pub fn begin_slice(&mut self, shares: &mut ThreadShares) {
        if let Some(number) = self.backlog_number {
            self.compute_share(number, shares);
        }
    }

    #[cold]
    fn compute_share(&mut self, number: u64, ThreadShares { backlogs, .. }: &mut ThreadShares) {
        let own_backlog = backlogs.extract_if(.., |backlog| backlog.number == number).last();
        self.accounts = own_backlog.map(|backlog| backlog.accounts).unwrap_or_default();
        // A shard that cannot run its turns has no later backlog, and so limits no other.
        let other_backlogs = backlogs.iter().filter(|backlog| backlog.number > number);
        for (account, shard_count) in &mut self.accounts {
            *shard_count +=
                other_backlogs.clone().filter(|backlog| backlog.accounts.contains_key(account)).count() as u64;
        }
        self.share_count = self.accounts.values().map(|&shard_count| 1.0 / shard_count as f64).sum();
        let fuel_per_share = other_backlogs.filter_map(|backlog| backlog.fuel_per_share).reduce(f64::min);
        let excess_fuel = self.remaining_fuel.unwrap_or(0.0).min(0.0);
        self.remaining_fuel = fuel_per_share.map(|fuel| excess_fuel + fuel * self.share_count);
    }

    #[inline]
    fn is_exhausted(&self) -> bool {
        self.remaining_fuel.is_some_and(|fuel| fuel <= 0.0)
    }

    /// Returns whether `account` must wait for a later slice. `is_limited` says whether the shares apply to its work.
    #[inline]
    pub fn must_yield(&self, account: AccountId, is_limited: impl FnOnce() -> bool) -> bool {
        self.is_exhausted() && self.accounts.contains_key(&account) && is_limited()
    }

    /// Records the `fuel` of a quantum of `account`, and returns what that counts within the shard.
    #[inline]
    pub fn charge_fuel(&mut self, account: AccountId, fuel: u64) -> u64 {
        self.used_fuel += fuel;
        let Some(shard_count) = self.accounts.get(&account) else { return fuel };
        // Work to which the shares do not apply leaves no excess.
        self.remaining_fuel
            .iter_mut()
            .filter(|remaining| **remaining > 0.0)
            .for_each(|remaining| *remaining -= fuel as f64);
        shard_count * fuel
    }

    /// `accounts` are those that are still runnable.
    #[inline]
    pub fn end_slice(&mut self, accounts: impl Iterator<Item = AccountId>, shares: &mut ThreadShares) {
        let mut accounts = accounts.peekable();
        if accounts.peek().is_none() {
            return *self = Self::default();
        }
        shares.backlog_count += 1;
        let (number, used_fuel) = (shares.backlog_count, std::mem::take(&mut self.used_fuel));
        let is_measured =
            self.backlog_number.replace(number).is_some() && !self.accounts.is_empty() && !self.is_exhausted();
        let (accounts, fuel_per_share) =
            (accounts.map(|account| (account, 1)).collect(), is_measured.then(|| used_fuel as f64 / self.share_count));
        shares.backlogs.retain(|backlog| backlog.number + MAX_BACKLOG_AGE > number);
        shares.backlogs.push(Backlog { number, accounts, fuel_per_share });
    }
}
