//! The arguments and results of a ledger's methods. `R` is the type of a reference.

use alloc::string::String;
use alloc::vec::Vec;

use crate::limits::{MAX_MEMO_BYTES, MAX_PAGE_ENTRY_COUNT, MAX_PARTITION_COUNT, MAX_TIMEOUT_US};
use crate::{Amount, Decode, Encode, Handle, Result, ensure};

/// Names a purse within its ledger. It is never reused and confers no authority. The treasury is purse 0.
pub type PurseId = u64;

/// The item ids from `first` through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub struct ItemRange {
    pub first: u64,
    pub last: u64,
}

/// Everything that a ledger will ever hold. It starts in the treasury.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub enum Supply {
    Units(u64),
    Items(ItemRange),
}

impl ItemRange {
    /// Returns the number of items, if `first <= last`.
    pub fn count(self) -> u128 {
        u128::from(self.last - self.first) + 1
    }
}

impl Supply {
    /// Returns the number of units or items.
    pub fn count(self) -> u128 {
        match self {
            Self::Units(unit_count) => unit_count.into(),
            Self::Items(range) => range.count(),
        }
    }
}

/// The argument with which a ledger is created.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub struct LedgerOptions<R = Handle> {
    /// A label for people. Only the vat id identifies a ledger.
    pub name: String,
    pub supply: Supply,
    /// The object that approves each new purse, transfer and offer.
    pub policy: Option<R>,
    pub policy_timeout_us: Option<u64>,
    /// The number of journals among which the purses are divided, 1 by default. Only a journal gets faster with more.
    pub partition_count: Option<u32>,
    /// Whether the issuer can freeze any purse and take from it. Every holder can see that, and it never changes.
    pub is_seizable: Option<bool>,
}

impl<R> LedgerOptions<R> {
    pub fn new(name: impl Into<String>, supply: Supply) -> Self {
        Self {
            name: name.into(),
            supply,
            policy: None,
            policy_timeout_us: None,
            partition_count: None,
            is_seizable: None,
        }
    }

    pub fn with_partition_count(self, partition_count: u32) -> Self {
        Self { partition_count: Some(partition_count), ..self }
    }

    /// Fails if no ledger can start with these options.
    pub fn check_values(&self) -> Result {
        let (name_size, limit) = (self.name.len(), MAX_MEMO_BYTES);
        ensure!(name_size <= limit, LimitExceeded, "`name` of {name_size} bytes exceeds the limit of {limit}");
        let is_valid_timeout = self.policy_timeout_us.is_none_or(|timeout| (1..=MAX_TIMEOUT_US).contains(&timeout));
        ensure!(is_valid_timeout, InvalidArgument, "`policy_timeout_us` must be from 1 to {MAX_TIMEOUT_US}");
        let (count, limit) = (self.partition_count.unwrap_or(1), MAX_PARTITION_COUNT);
        ensure!((1..=limit).contains(&count), InvalidArgument, "`partition_count` {count} is not from 1 to {limit}");
        if let Supply::Items(ItemRange { first, last }) = self.supply {
            ensure!(first <= last, InvalidArgument, "the supply's first item {first} exceeds its last item {last}");
            ensure!(count == 1, InvalidArgument, "`partition_count` {count} needs a supply of units, not of items");
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct LedgerInfo {
    pub name: String,
    pub supply: Supply,
    /// The vat id of the policy.
    pub policy: Option<u64>,
    /// Absent for a ledger with one partition.
    pub partition_count: Option<u32>,
    /// Present while the issuer or the operator has stopped new debits.
    pub is_frozen: Option<bool>,
    /// Present while the policy's own calls skip their approval.
    pub is_policy_exempt: Option<bool>,
    /// The shards that have not confirmed the latest change of a setting.
    pub unconfirmed_shards: Option<Vec<u32>>,
    /// Present if the issuer can freeze any purse and take from it.
    pub is_seizable: Option<bool>,
}

/// The shard of a new purse, if it is not to be the caller's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub enum Placement<R = Handle> {
    /// The shard of this object.
    Near(R),
    /// The shard with this index, modulo the number of shards.
    Spread(u64),
}

/// Returns the partition of the purses that vat `caller` creates without naming one.
#[inline]
pub fn choose_partition(caller: u64, partition_count: u32) -> u32 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = caller.wrapping_mul(MULTIPLIER);
    let hash = (hash ^ hash >> 32).wrapping_mul(MULTIPLIER);
    (((hash >> 32) * u64::from(partition_count)) >> 32) as u32
}

/// One part of a long list.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct Page<T> {
    pub entries: Vec<T>,
    /// The cursor of the next page. It is absent on the last page.
    pub next: Option<u64>,
}

impl<T> Page<T> {
    /// Takes the first of `entries`, which are triples of a cursor, an entry and its weight. The weight is 1 for an entry
    /// of ordinary size, and the page ends once the weights add up to [`MAX_PAGE_ENTRY_COUNT`].
    pub fn from_entries(entries: impl IntoIterator<Item = (u64, T, usize)>) -> Self {
        let (mut page, mut total_weight) = (Self { entries: Vec::new(), next: None }, 0);
        for (cursor, entry, weight) in entries {
            if total_weight >= MAX_PAGE_ENTRY_COUNT {
                page.next = Some(cursor);
                break;
            }
            page.entries.push(entry);
            total_weight += weight;
        }
        page
    }
}

/// The progress of an audit.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct Audit {
    /// The argument with which to continue this audit.
    pub run: u64,
    /// Present once the audit is complete.
    pub report: Option<AuditReport>,
}

/// The totals of a ledger at one moment after the audit's first call, in units or items. A supply can have 2^64 items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct AuditReport {
    /// Whether `purse_total + hold_total = supply_total`.
    pub is_balanced: bool,
    pub supply_total: u128,
    /// Includes the treasury.
    pub purse_total: u128,
    pub hold_total: u128,
    pub purse_count: u64,
    pub hold_count: u64,
}

/// What one account uses of a ledger or an escrow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct AccountUsage {
    pub offer_weight: u32,
    /// Zero for an escrow.
    pub purse_count: u32,
    /// The weight of the account's idempotency keys, if it has any.
    pub key_weight: Option<u32>,
}

/// The notification of a transfer, for the listener of the purse that received it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct Deposit {
    pub source: PurseId,
    pub destination: PurseId,
    pub amount: Amount,
    pub memo: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub enum Operation {
    CreatePurse,
    /// A transfer into a new purse.
    Withdraw,
    Transfer,
    Offer,
}

/// An operation that waits for the issuer's policy.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, positional, extensible)]
pub struct PolicyRequest {
    pub operation: Operation,
    /// The account that requests the operation.
    pub account: u64,
    /// The purse that is debited.
    pub source: Option<PurseId>,
    pub amount: Option<Amount>,
    /// The vat id of an offer's agent.
    pub agent: Option<u64>,
    /// The purse that a transfer credits.
    pub destination: Option<PurseId>,
    /// The end user for whom `account` acts, if the call came through that user's wallet.
    pub subject: Option<String>,
}
