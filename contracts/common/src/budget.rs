//! Limits on what each account keeps in a shared heap.

use kenvat::rights::limits::{OFFER_CAPACITY, PURSE_CAPACITY};
use kenvat::rights::{Amount, Terms};
use kenvat::system::{Quota, get_quota};
use kenvat::{Error, IdMap, Result, format_error};

/// Returns what an amount adds to the weight of its operation.
#[inline]
pub fn weigh_amount(amount: &Amount) -> u32 {
    amount.items().len().saturating_sub(1) as u32
}

/// Returns what a memo or an offer's data adds to the weight of its operation.
#[inline]
pub fn weigh_bytes(bytes: &[u8]) -> u32 {
    (bytes.len() / 16) as u32
}

/// Returns the weight of an offer, which is 1 unless it is large.
///
/// A large offer weighs far more than its memory, because the allocator keeps the peak of each size class: even if every
/// class in turn is filled to capacity, the heap stays below 4 GiB.
#[inline]
pub fn weigh_terms(terms: &Terms) -> u32 {
    1 + weigh_amount(&terms.give) + weigh_amount(&terms.want) + weigh_bytes(terms.data.as_bytes())
}

/// The use of one resource by all accounts.
pub struct Budget {
    quota: Quota,
    total_usage: u32,
    usage_by_account: IdMap<u32>,
}

impl Budget {
    pub fn new(quota: Quota) -> Self {
        Self { quota, total_usage: 0, usage_by_account: IdMap::new() }
    }

    pub fn total_usage(&self) -> u32 {
        self.total_usage
    }

    pub fn get_usage(&self, account: u64) -> u32 {
        self.usage_by_account.get(account).copied().unwrap_or(0)
    }

    /// Adds to an account's usage, unless that would exceed its quota or the capacity that remains free. By the second
    /// rule, no account can exhaust the capacity, whatever its quota.
    #[inline]
    pub fn reserve_usage(&mut self, account: u64, amount: u32) -> Result {
        let capacity = if self.quota == Quota::Purses { PURSE_CAPACITY } else { OFFER_CAPACITY };
        let free_capacity = capacity.saturating_sub(self.total_usage + amount);
        let limit = get_quota(account, self.quota).min(free_capacity.into());
        let usage = self.usage_by_account.get_or_insert_with(account, || 0);
        if u64::from(*usage + amount) > limit {
            return Err(create_quota_error(self.quota, account, limit));
        }
        *usage += amount;
        self.total_usage += amount;
        Ok(())
    }

    /// Adds to an account's usage without a check.
    pub fn add_usage(&mut self, account: u64, amount: u32) {
        *self.usage_by_account.get_or_insert_with(account, || 0) += amount;
        self.total_usage += amount;
    }

    #[inline]
    pub fn release_usage(&mut self, account: u64, amount: u32) {
        if let Some(usage) = self.usage_by_account.get_mut(account) {
            *usage -= amount;
            self.total_usage -= amount;
        }
    }
}

#[cold]
#[inline(never)]
fn create_quota_error(quota: Quota, account: u64, limit: u64) -> Error {
    let (resource, vat) = (if quota == Quota::Purses { "purses" } else { "open offers" }, kenvat::get_own_vat());
    format_error!(QuotaExceeded, "account {account} would exceed its limit of {limit} {resource} in vat {vat}")
}
