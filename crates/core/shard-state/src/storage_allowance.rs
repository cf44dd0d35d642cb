//! Derives limits from the disks of the shard's replicas.
//!
//! While one is nearly full, or an account has taken its part of the [pool](crate::disk_pool), no quota permits more bytes than
//! the account's allowance. Whatever a quota never refuses, such as a refund or a deletion, continues.

use std::ops::RangeInclusive;

use crate::{Quotas, Usage};

/// The part of a disk's reserve that each shard of the cluster should have, for the smallest windows and allowances.
pub const MIN_SHARD_RESERVE_BYTES: u64 = 32 << 20;
/// What each quota permits when the pool is empty, so that small accounts continue.
const MIN_ALLOWANCE_BYTES: RangeInclusive<u64> = 1 << 20..=8 << 20;
/// As stored data takes these percentages of a disk's reserve, first the minimum allowances and then all others fall to zero. No number
/// of accounts can therefore use up the reserve.
const MIN_ALLOWANCE_PERCENTS: RangeInclusive<u64> = 0..=50;
const ALLOWANCE_PERCENTS: RangeInclusive<u64> = 50..=90;
/// Accounts can be granted more than the pool between two reports. From this percentage, those beyond their allowance write no heap.
const REVOKED_GRANT_PERCENT: u8 = 25;
/// An account that has taken its part of the pool keeps this part of [`StorageAllowance::shard_pool_bytes`] for each quota.
const WORKING_SPACE_DIVISOR: u64 = 16;

/// The estimated size of a reference or a timer.
pub const ENTRY_BYTES: u64 = 64;
/// A vat can always hold this many of each.
const MIN_ENTRY_COUNT: u64 = 400;
const SESSION_BYTES: u64 = 64 << 10;
/// The estimated size of a named reference or a token.
const NAME_BYTES: u64 = 1024;
const OFFER_BYTES: u64 = 1024;
/// A larger message counts as several.
pub const QUEUED_MESSAGE_BYTES: u64 = 4096;

/// What a worker knows about the disks of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorageAllowance {
    /// The space left on the fullest disk, or `None` unless one is nearly full.
    pub spare_bytes: Option<u64>,
    /// A disk's reserve divided by the cluster's shard count. It holds an account's messages in flight, and the minimums
    /// of its quotas.
    pub shard_reserve_bytes: u64,
    /// The spare space of the fullest known disk, divided by the number of its replicas.
    pub shard_pool_bytes: Option<u64>,
    /// How much of a disk's reserve the cluster's own data has taken. Other programs' files do not count.
    pub used_reserve_percent: u8,
}

impl Default for StorageAllowance {
    fn default() -> Self {
        Self { spare_bytes: None, shard_reserve_bytes: u64::MAX, shard_pool_bytes: None, used_reserve_percent: 0 }
    }
}

impl StorageAllowance {
    /// Returns the allowance of a disk without spare space whose minimum is 1 MiB.
    pub const fn new_smallest() -> Self {
        Self { spare_bytes: Some(0), shard_reserve_bytes: 0, shard_pool_bytes: None, used_reserve_percent: 0 }
    }

    /// Lowers `size_bytes` to zero while the used reserve passes through `percents`.
    fn scale_by_reserve(self, size_bytes: u64, percents: RangeInclusive<u64>) -> u64 {
        let (start, end) = percents.into_inner();
        let used_percent = u64::from(self.used_reserve_percent).clamp(start, end);
        (u128::from(size_bytes) * u128::from(end - used_percent) / u128::from(end - start)) as u64
    }

    fn get_min_bytes(self) -> u64 {
        let min_bytes = (self.shard_reserve_bytes / 32).clamp(*MIN_ALLOWANCE_BYTES.start(), *MIN_ALLOWANCE_BYTES.end());
        self.scale_by_reserve(min_bytes, MIN_ALLOWANCE_PERCENTS)
            .max(self.shard_pool_bytes.unwrap_or(0) / WORKING_SPACE_DIVISOR)
    }

    /// Returns the bytes that an account may use on the shard, if that is limited.
    #[inline]
    pub fn get_bytes(self) -> Option<u64> {
        self.spare_bytes.map(|bytes| self.scale_by_reserve(bytes, ALLOWANCE_PERCENTS).max(self.get_min_bytes()))
    }

    /// Returns the limit for the `own_bytes` of one kind of data, beside the rest of `usage`.
    fn get_remainder(self, own_bytes: u64, usage: &Usage) -> Option<u64> {
        Some(self.get_bytes()?.saturating_sub(usage.get_disk_bytes() - own_bytes).max(self.get_min_bytes()))
    }

    /// Returns by how much the stored heaps of `usage` can grow, if that is limited.
    #[inline]
    pub fn get_unused_heap_bytes(self, usage: &Usage) -> Option<u64> {
        self.spare_bytes?;
        let stored_bytes = usage.get_stored_heap_bytes();
        Some(self.get_remainder(stored_bytes, usage)?.saturating_sub(stored_bytes))
    }

    /// Returns whether an account with `usage` may not even write the heaps that it has been granted.
    #[inline]
    pub fn is_grant_revoked(self, usage: &Usage) -> bool {
        self.used_reserve_percent >= REVOKED_GRANT_PERCENT
            && self.get_bytes().is_some_and(|bytes| usage.get_stored_heap_bytes() > bytes)
    }

    /// Returns whether the ledger data of `usage` has reached its limit.
    pub fn is_ledger_space_full(self, usage: &Usage) -> bool {
        let stored_bytes = usage.get_stored_ledger_bytes();
        self.get_remainder(stored_bytes, usage).is_some_and(|limit_bytes| stored_bytes >= limit_bytes)
    }

    /// Lowers `limit`, which counts items of `item_bytes` each.
    pub fn lower_limit(self, limit: u64, item_bytes: u64) -> u64 {
        self.get_bytes().map_or(limit, |bytes| limit.min(bytes / item_bytes))
    }

    /// Returns the quotas that apply to an account with `usage`. Callers lower `max_pending_calls`, to exempt cancels.
    #[inline]
    pub fn lower_quotas(self, quotas: &Quotas, usage: &Usage) -> Quotas {
        let Some(bytes) = self.get_bytes() else { return *quotas };
        let max_entry_count = (bytes / ENTRY_BYTES / usage.vat_count.max(1)).max(MIN_ENTRY_COUNT);
        let lower_quota = |quota: u64, own_bytes: u64, unstored_bytes: u64| {
            quota.min(self.get_remainder(own_bytes, usage).unwrap_or(bytes).saturating_add(unstored_bytes))
        };
        let (disk, event_bytes) = (&usage.disk, usage.session_event_bytes + usage.session_slot_bytes);
        // The disk's limit counts what the quota does not.
        let inherited_bytes = usage.ledger_bytes - usage.get_limited_ledger_bytes();
        Quotas {
            max_shard_heap_bytes: lower_quota(
                quotas.max_shard_heap_bytes,
                usage.get_stored_heap_bytes(),
                disk.unstored_heap_bytes,
            ),
            max_shard_ledger_bytes: lower_quota(
                quotas.max_shard_ledger_bytes.saturating_add(inherited_bytes),
                usage.get_stored_ledger_bytes(),
                disk.unstored_journal_bytes,
            )
            .saturating_sub(inherited_bytes),
            max_session_event_bytes: lower_quota(quotas.max_session_event_bytes, event_bytes, 0),
            max_shard_result_bytes: quotas.max_shard_result_bytes.min(bytes),
            max_references: quotas.max_references.min(max_entry_count),
            max_timers: quotas.max_timers.min(max_entry_count),
            max_queued_messages: quotas.max_queued_messages.min(bytes / QUEUED_MESSAGE_BYTES),
            max_open_offers: quotas.max_open_offers.min(bytes / OFFER_BYTES),
            max_sessions: quotas.max_sessions.min(bytes / SESSION_BYTES),
            max_tokens: quotas.max_tokens.min(bytes / NAME_BYTES),
            max_names: quotas.max_names.min(bytes / NAME_BYTES),
            max_uploaded_bytes: quotas.max_uploaded_bytes.min(bytes),
            max_shard_module_bytes: lower_quota(quotas.max_shard_module_bytes, disk.module_bytes, 0),
            ..*quotas
        }
    }
}
