//! Derives limits from the disks of the shard's replicas.
//!
//! While one is nearly full, no quota permits more bytes than it has to spare. The accounts that store the most reach
//! their quotas first, and whatever a quota never refuses, such as a refund or a deletion, continues. Space that an
//! account can fill without passing a quota again does not count as spare.

use std::ops::RangeInclusive;

use crate::{MAX_SMALL_REPLY_BYTES, Quotas, Usage};

/// The part of a disk's reserve that each shard of the cluster should have, for the smallest windows and allowances.
pub const MIN_SHARD_RESERVE_BYTES: u64 = 32 << 20;
/// What each quota permits however full the disk is, so that small accounts continue.
const MIN_ALLOWANCE_BYTES: RangeInclusive<u64> = 1 << 20..=8 << 20;

/// The estimated size of a reference or a timer.
const ENTRY_BYTES: u64 = 64;
/// A vat can always hold this many of each. They fit into its stack, which counts as heap but is never stored.
const MIN_ENTRY_COUNT: u64 = 400;
const SESSION_BYTES: u64 = 64 << 10;
/// The estimated size of a named reference or a token.
const NAME_BYTES: u64 = 1024;
const OFFER_BYTES: u64 = 1024;
/// A larger message counts as several.
pub const QUEUED_MESSAGE_BYTES: u64 = 4096;
/// A small reply with its key and header.
const SAVED_REPLY_BYTES: u64 = MAX_SMALL_REPLY_BYTES + 64;

/// What a worker knows about the disks of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StorageAllowance {
    /// The space left on the fullest disk, or `None` unless one is nearly full.
    pub spare_bytes: Option<u64>,
    /// A disk's reserve divided by the cluster's shard count. It holds an account's messages in flight, and the minimums
    /// of its quotas.
    pub shard_reserve_bytes: u64,
}

impl Default for StorageAllowance {
    fn default() -> Self {
        Self { spare_bytes: None, shard_reserve_bytes: u64::MAX }
    }
}

impl StorageAllowance {
    /// Returns the bytes that each quota of an account permits on the shard, if a disk is nearly full.
    #[inline]
    pub fn get_bytes(self) -> Option<u64> {
        let min_bytes = (self.shard_reserve_bytes / 32).clamp(*MIN_ALLOWANCE_BYTES.start(), *MIN_ALLOWANCE_BYTES.end());
        self.spare_bytes.map(|bytes| bytes.max(min_bytes))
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
        Quotas {
            max_shard_heap_bytes: quotas.max_shard_heap_bytes.min(bytes),
            max_shard_ledger_bytes: quotas.max_shard_ledger_bytes.min(bytes),
            max_session_event_bytes: quotas.max_session_event_bytes.min(bytes),
            max_shard_result_bytes: quotas.max_shard_result_bytes.min(bytes),
            max_references: quotas.max_references.min(max_entry_count),
            max_timers: quotas.max_timers.min(max_entry_count),
            max_queued_messages: quotas.max_queued_messages.min(bytes / QUEUED_MESSAGE_BYTES),
            max_open_offers: quotas.max_open_offers.min(bytes / OFFER_BYTES),
            max_sessions: quotas.max_sessions.min(bytes / SESSION_BYTES),
            max_tokens: quotas.max_tokens.min(bytes / NAME_BYTES),
            max_names: quotas.max_names.min(bytes / NAME_BYTES),
            max_uploaded_bytes: quotas.max_uploaded_bytes.min(bytes),
            max_shard_module_bytes: quotas.max_shard_module_bytes.min(bytes),
            ..*quotas
        }
    }
}

/// Returns the space that an account has been granted and can fill later: its heaps, of which only written words are
/// stored, and a small reply for each pending call, which can wait at either end. The disk's reserve covers a small account.
///
/// Nothing releases a journal's reservation, so the operator takes it back by lowering the account's `quotas`.
pub fn get_granted_bytes(usage: &Usage, quotas: &Quotas) -> u64 {
    let ledger_bytes = usage.ledger_bytes.min(quotas.max_shard_ledger_bytes);
    let reply_bytes =
        (usage.pending_call_count + usage.contract_call_count + usage.owed_reply_count) * SAVED_REPLY_BYTES;
    (usage.heap_bytes + ledger_bytes + reply_bytes).saturating_sub(*MIN_ALLOWANCE_BYTES.end())
}
