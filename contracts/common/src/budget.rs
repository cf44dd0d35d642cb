//! Limits on what each account keeps in a shared heap.

use kenvat::rights::limits::{OFFER_CAPACITY, PURSE_CAPACITY};
use kenvat::rights::{Amount, Terms};
use kenvat::system::{Quota, get_quota};
use kenvat::{Error, Result, format_error};

use crate::IdTable;

/// Returns what an amount adds to the weight of its operation.
#[inline]
pub fn weigh_amount(amount: &Amount) -> u32 {
    amount.items().len().saturating_sub(1) as u32
}

/// Returns what a memo or an offer's data adds to the weight of its operation. An encoded integer adds nothing.
#[inline]
pub fn weigh_bytes(bytes: &[u8]) -> u32 {
    (bytes.len() / 8).saturating_sub(1) as u32
}

/// Returns the weight of an offer, which is 1 unless it is large.
///
/// A large offer weighs far more than its memory, because the allocator keeps the peak of each size class: even if every
/// class in turn is filled to capacity, an escrow's heap stays below 3 GiB.
#[inline]
pub fn weigh_terms(terms: &Terms) -> u32 {
    1 + weigh_amount(&terms.give) + weigh_amount(&terms.want) + weigh_bytes(terms.data.as_bytes())
}

/// Returns how much of `capacity` an account can use, if all accounts together would then use `total_usage`.
///
/// The last quarter is reserved, in three parts for ever more and ever smaller accounts. Only accounts within a part's
/// allowance can take from it, so filling it takes as many as its divisor, in whatever order they act. An allowance that
/// is only a fraction of the free capacity lets a few dozen accounts fill all of it, one after the other.
#[inline]
fn get_allowance(capacity: u32, total_usage: u32) -> u32 {
    let sixteenth = capacity / 16;
    match total_usage.div_ceil(sixteenth) {
        ..=12 => capacity - total_usage,
        13 => sixteenth / 64,
        14 => sixteenth / 1024,
        15 | 16 => 2 * sixteenth / 32_768,
        _ => 0,
    }
}

/// The use of one resource by all accounts.
pub struct Budget {
    quota: Quota,
    total_usage: u32,
    usage_by_account: IdTable<u32, 256>,
}

impl Budget {
    pub fn new(quota: Quota) -> Self {
        Self { quota, total_usage: 0, usage_by_account: IdTable::default() }
    }

    pub fn total_usage(&self) -> u32 {
        self.total_usage
    }

    pub fn get_usage(&self, account: u64) -> u32 {
        self.usage_by_account.get(account).copied().unwrap_or(0)
    }

    /// Adds to an account's usage, unless that would exceed its quota or [`get_allowance`].
    #[inline]
    pub fn reserve_usage(&mut self, account: u64, amount: u32) -> Result {
        let capacity = if self.quota == Quota::Purses { PURSE_CAPACITY } else { OFFER_CAPACITY };
        let limit = get_quota(account, self.quota).min(get_allowance(capacity, self.total_usage + amount).into());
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
