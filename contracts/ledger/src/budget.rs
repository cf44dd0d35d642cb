//! Limits on what each account keeps in the ledger's heap.

use kenvat::rights::Amount;
use kenvat::rights::limits::{KEY_CAPACITY, OFFER_CAPACITY, PURSE_CAPACITY};
use kenvat::system::{Quota, get_quota, get_sender_account, is_delegated_session_id, is_over_quota, reject_turn};
use kenvat::{Error, Result, format_error, get_sender_vat};

use crate::id_table::IdTable;

/// The account on whose behalf an operation runs.
#[derive(Clone, Copy)]
pub struct Caller {
    pub account: u64,
    /// Whether the call came from a token that gives less than the whole account. Such calls get only the first half of
    /// the account's limits, so the holder of one purse's token cannot lock its owner out.
    pub is_delegated: bool,
}

impl Caller {
    #[inline(always)]
    pub fn from_sender() -> Self {
        Self { account: get_sender_account(), is_delegated: is_delegated_session_id(get_sender_vat()) }
    }
}

/// What competes for one capacity. An account without funds can use no [`Pool::FundedHolds`], so it cannot limit them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pool {
    FundedHolds,
    /// The holds of offers that give nothing.
    EmptyHolds,
    /// Operations that ask the policy, while they wait.
    PendingOperations,
    Purses,
    /// Idempotency keys with their results and waiting calls, in units of 64 bytes.
    Keys,
    /// Calls that only wait for other calls or for another partition.
    DeferredCalls,
}

impl Pool {
    /// Returns the pool and the weight of a hold. The ledger keeps nothing else of an offer's terms.
    #[inline]
    pub fn weigh_hold(amount: &Amount) -> (Self, u32) {
        (if amount.is_empty() { Self::EmptyHolds } else { Self::FundedHolds }, 1 + weigh_amount(amount))
    }

    #[inline]
    fn get_capacity(self) -> u32 {
        match self {
            Self::FundedHolds | Self::EmptyHolds => OFFER_CAPACITY,
            Self::PendingOperations => OFFER_CAPACITY / 2,
            Self::DeferredCalls => OFFER_CAPACITY / 4,
            Self::Purses => PURSE_CAPACITY,
            Self::Keys => KEY_CAPACITY,
        }
    }
}

/// Returns what an amount adds to the weight of its operation.
#[inline]
pub fn weigh_amount(amount: &Amount) -> u32 {
    amount.items().len().saturating_sub(1) as u32
}

/// Returns what a memo or an offer's data adds to the weight of its operation. An encoded integer adds nothing.
pub fn weigh_bytes(bytes: &[u8]) -> u32 {
    (bytes.len() / 8).saturating_sub(1) as u32
}

/// Returns how much of `capacity` an account can use, if all accounts together would then use `total_usage`.
///
/// In the first three quarters, an account leaves a third of what it found. The last quarter is reserved, in three parts
/// for ever more and ever smaller accounts. Only accounts within a part's allowance can take from it, so filling it takes
/// as many as its divisor, in whatever order they act.
#[inline]
fn get_allowance(capacity: u32, total_usage: u32) -> u32 {
    let sixteenth = capacity / 16;
    match total_usage.div_ceil(sixteenth) {
        ..=13 => (2 * (12 * sixteenth).saturating_sub(total_usage)).max(sixteenth / 64),
        14 => sixteenth / 1024,
        15 | 16 => 2 * sixteenth / 32_768,
        _ => 0,
    }
}

/// The use of each [`Pool`], by one account or by all.
#[derive(Clone, Copy, Default)]
pub struct Usage([u32; 6]);

impl Usage {
    #[inline(always)]
    pub fn get_purse_count(self) -> u32 {
        self.0[Pool::Purses as usize]
    }

    pub fn get_key_weight(self) -> u32 {
        self.0[Pool::Keys as usize]
    }

    /// Returns what counts towards `max_open_offers`.
    #[inline(always)]
    pub fn get_offer_weight(self) -> u32 {
        let [funded_weight, empty_weight, pending_weight, ..] = self.0;
        funded_weight + empty_weight + pending_weight
    }
}

#[derive(Default)]
pub struct Budget {
    total_usage: Usage,
    usage_by_account: IdTable<Usage, 256>,
}

impl Budget {
    pub fn total_usage(&self) -> Usage {
        self.total_usage
    }

    pub fn get_usage(&self, account: u64) -> Usage {
        self.usage_by_account.get(account).copied().unwrap_or_default()
    }

    /// Adds to an account's usage, unless that would exceed its quota or [`get_allowance`].
    #[inline(always)]
    pub fn reserve_usage(&mut self, caller: Caller, pool: Pool, weight: u32) -> Result {
        let usage = self.usage_by_account.get_or_insert_with(caller.account, Usage::default);
        check_limits(caller, [usage, &self.total_usage], pool, weight)?;
        if pool != Pool::DeferredCalls {
            require_ledger_bytes();
        }
        usage.0[pool as usize] += weight;
        self.total_usage.0[pool as usize] += weight;
        Ok(())
    }

    /// Succeeds if [`Self::reserve_usage`] would.
    pub fn check_usage(&self, caller: Caller, pool: Pool, weight: u32) -> Result {
        check_limits(caller, [&self.get_usage(caller.account), &self.total_usage], pool, weight)
    }

    /// Like [`Self::reserve_usage`], for a result that cannot be refused. It may exceed the allowance by a 64th of the
    /// capacity, while the part that is reserved for small accounts is unused.
    pub fn reserve_overdraft(&mut self, caller: Caller, pool: Pool, weight: u32) -> Result {
        let capacity = pool.get_capacity();
        let [usage, total_usage] =
            [self.get_usage(caller.account), self.total_usage].map(|usage| usage.0[pool as usize] + weight);
        let limit = (get_allowance(capacity, total_usage) >> u32::from(caller.is_delegated)) + capacity / 64;
        if usage > limit || total_usage > capacity / 4 * 3 {
            return self.reserve_usage(caller, pool, weight);
        }
        self.add_usage(caller.account, pool, weight);
        Ok(())
    }

    /// Like [`Self::reserve_usage`], for a waiting call of the mint that changes the whole ledger. `change_weight` is the weight of
    /// the others that wait. Up to a 64th of the capacity, they need no allowance and may exceed the capacity.
    pub fn reserve_ledger_change(&mut self, caller: Caller, weight: u32, change_weight: u32) -> Result {
        let pool = Pool::DeferredCalls;
        if change_weight + weight > pool.get_capacity() / 64 {
            return self.reserve_usage(caller, pool, weight);
        }
        self.add_usage(caller.account, pool, weight);
        Ok(())
    }

    /// Adds to an account's usage without a check.
    pub fn add_usage(&mut self, account: u64, pool: Pool, weight: u32) {
        self.usage_by_account.get_or_insert_with(account, Usage::default).0[pool as usize] += weight;
        self.total_usage.0[pool as usize] += weight;
    }

    #[inline(always)]
    pub fn release_usage(&mut self, account: u64, pool: Pool, weight: u32) {
        if let Some(usage) = self.usage_by_account.get_mut(account) {
            usage.0[pool as usize] -= weight;
            self.total_usage.0[pool as usize] -= weight;
        }
    }
}

/// Must be called by each turn that keeps something new in the heap. It rejects a call that needs more than its account's
/// `max_shard_ledger_bytes`. Reads, repeats, cancels and revocations do not call it, and so work at that quota.
#[inline(always)]
pub fn require_ledger_bytes() {
    if is_over_quota() {
        reject_turn(&create_ledger_bytes_error(Caller::from_sender()));
    }
}

/// Like [`require_ledger_bytes`], for a call that has waited. The kernel does not limit the turn that serves it.
pub fn check_ledger_bytes(caller: Caller) -> Result {
    let quota = if caller.is_delegated { Quota::UnusedDelegatedLedgerBytes } else { Quota::UnusedLedgerBytes };
    if get_quota(caller.account, quota) > 0 { Ok(()) } else { Err(create_ledger_bytes_error(caller)) }
}

#[cold]
#[inline(never)]
fn create_ledger_bytes_error(Caller { account, is_delegated }: Caller) -> Error {
    let share = if is_delegated { "a token's half of " } else { "" };
    format_error!(
        QuotaExceeded,
        "account {account} would exceed {share}max_shard_ledger_bytes, which a nearly full disk also lowers"
    )
}

/// Succeeds if `weight` can be added to the usage of `caller` and to that of all accounts.
#[inline(always)]
fn check_limits(
    Caller { account, is_delegated }: Caller,
    [usage, total]: [&Usage; 2],
    pool: Pool,
    weight: u32,
) -> Result {
    let (quota, quota_usage) = match pool {
        Pool::Purses => (get_quota(account, Quota::Purses), usage.get_purse_count()),
        // Like all growth of the heap, they count towards `max_shard_ledger_bytes`.
        Pool::Keys | Pool::DeferredCalls => (u64::MAX, 0),
        _ => (get_quota(account, Quota::OpenOffers), usage.get_offer_weight()),
    };
    let (pool_usage, total_usage) = (usage.0[pool as usize] + weight, total.0[pool as usize] + weight);
    let shift = u32::from(is_delegated);
    let (quota, allowance) = (quota >> shift, get_allowance(pool.get_capacity(), total_usage) >> shift);
    if u64::from(quota_usage + weight) > quota {
        Err(create_quota_error(pool, account, quota))
    } else if pool_usage > allowance {
        Err(create_quota_error(pool, account, allowance.into()))
    } else {
        Ok(())
    }
}

#[cold]
#[inline(never)]
fn create_quota_error(pool: Pool, account: u64, limit: u64) -> Error {
    let resource = match pool {
        Pool::Purses => "purses",
        Pool::Keys => "idempotency keys",
        Pool::DeferredCalls => "waiting calls",
        _ => "open offers",
    };
    let vat = kenvat::get_own_vat();
    // The kernel lowers the quotas of purses and offers to 0 once the account has no ledger bytes left.
    let is_exhausted = limit == 0 && get_quota(account, Quota::UnusedLedgerBytes) == 0;
    let cause =
        if is_exhausted { ", having used up max_shard_ledger_bytes, which a nearly full disk also lowers" } else { "" };
    format_error!(QuotaExceeded, "account {account} would exceed its limit of {limit} {resource} in vat {vat}{cause}")
}
