//! Lowers every account's quotas while a disk of the shard is nearly full.
//!
//! No quota then permits more bytes than the disk has to spare. The accounts that store the most reach their quotas
//! first, and whatever a quota never refuses, such as a refund or a deletion, continues.

use crate::vats::{Quotas, Usage};

/// What each quota permits however full the disk is, so that small accounts continue.
const MIN_ALLOWANCE_BYTES: u64 = 8 << 20;

/// The estimated size of a reference, a session's slot or a timer.
pub const ENTRY_BYTES: u64 = 64;
/// A vat or a session can always hold this many of them.
pub const MIN_ENTRY_COUNT: u64 = 1024;
const OFFER_BYTES: u64 = 1024;
/// A larger call counts as several.
const QUEUED_MESSAGE_BYTES: u64 = 4096;

/// The bytes that each quota of an account permits on one shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct StorageAllowance(Option<u64>);

impl StorageAllowance {
    /// `spare_bytes` is `None` if no disk is nearly full, which lowers no quota.
    pub fn from_spare_bytes(spare_bytes: Option<u64>) -> Self {
        Self(spare_bytes.map(|bytes| bytes.max(MIN_ALLOWANCE_BYTES)))
    }

    pub fn get_bytes(self) -> Option<u64> {
        self.0
    }

    /// Lowers `limit`, which counts items of `item_bytes` each.
    pub fn lower_limit(self, limit: u64, item_bytes: u64) -> u64 {
        self.0.map_or(limit, |bytes| limit.min(bytes / item_bytes))
    }

    /// Returns the quotas that apply to an account with `usage`. Sessions lower `max_pending_calls`, to exempt cancels.
    #[inline]
    pub fn lower_quotas(self, quotas: &Quotas, usage: &Usage) -> Quotas {
        let Some(bytes) = self.0 else { return *quotas };
        let max_entry_count = (bytes / ENTRY_BYTES / usage.vat_count.max(1)).max(MIN_ENTRY_COUNT);
        Quotas {
            max_shard_heap_bytes: quotas.max_shard_heap_bytes.min(bytes),
            max_shard_ledger_bytes: quotas.max_shard_ledger_bytes.min(bytes),
            max_session_event_bytes: quotas.max_session_event_bytes.min(bytes),
            max_references: quotas.max_references.min(max_entry_count),
            max_timers: quotas.max_timers.min(max_entry_count),
            max_queued_messages: quotas.max_queued_messages.min(bytes / QUEUED_MESSAGE_BYTES),
            max_open_offers: quotas.max_open_offers.min(bytes / OFFER_BYTES),
            ..*quotas
        }
    }
}
