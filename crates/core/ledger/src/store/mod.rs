//! The purses, holds and idempotency keys that one shard stores for all ledgers. `journal/ledger-storage.md` has the reasons.
//!
//! No function here waits or sends a message. One that returns a [`Failure`] checks everything before its first change, so a
//! refusal has no effect. One that returns only a [`StateError`] cannot be refused, which payouts rely on.
//!
//! A swap of units touches only the [`pages`] of rows and the resident [`holds`], which [`Store::write_changes`] adds to the batch.
//! Every other record is one key that is read and written through the [`Host`].

mod allocation;
mod balances;
mod chunk_cache;
mod facet_terms;
mod failures;
mod hold_index;
mod holds;
mod ids;
mod import;
mod indexes;
mod inheritance;
mod items;
mod keys;
mod metadata;
mod pages;
mod purses;
pub mod records;
mod revocations;
mod rows;
pub mod slots;
mod totals;
mod usage;

use std::sync::Arc;

use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::FACET_TERMS;
use kenvat_protocol::{BatchId, ShardId};
#[cfg(doc)]
use kenvat_shard_state::{Failure, Host};

use self::allocation::Allocator;
pub use self::allocation::SHARD_PURSE_CAPACITY;
pub use self::balances::check_amount_type;
use self::chunk_cache::ChunkCache;
pub(crate) use self::failures::require;
pub use self::failures::{FinalFailure, create_closed_refusal, create_revoked_refusal, is_final_failure};
pub use self::holds::Hold;
use self::holds::Holds;
pub use self::ids::{Access, LIST_START_GENERATION};
pub use self::import::FixedPurse;
pub use self::indexes::OwnedPurse;
use self::keys::Keys;
pub use self::keys::{
    KeyId, KeyLookup, KeyRecord, KeyState, KeyWaiter, KeyedCall, KeyedResult, MINT_SCOPE, PurseIdentity,
    STORED_ITEM_BYTES, StoredReceipt, decode_record_id, encode_own_call_id,
};
pub use self::pages::PageBudget;
use self::pages::PageCache;
pub use self::purses::{NewPurse, Purse, SpendingFacet};
pub use self::totals::Totals;
use self::totals::TotalsScan;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// Bounds the pages of rows that stay in memory once they have been read. Uncommitted pages can exceed it.
    pub page_budget: Arc<PageBudget>,
    /// The holds that stay in memory, and that a new leader reads.
    pub max_resident_hold_count: usize,
    /// The memory for the chunks of items that have been used.
    pub max_chunk_cache_bytes: usize,
}

impl Default for StoreOptions {
    /// At most 256 MiB for 8 million purses, and 10 MiB of holds of units.
    fn default() -> Self {
        Self {
            page_budget: PageBudget::new(256 << 20),
            max_resident_hold_count: 1 << 16,
            max_chunk_cache_bytes: 32 << 20,
        }
    }
}

/// The ledger storage of one shard, on its leader. Like the kernel, it runs ahead of the disk.
pub struct Store {
    shard: ShardId,
    pages: PageCache,
    chunks: ChunkCache,
    allocator: Allocator,
    holds: Holds,
    keys: Keys,
    /// Present while an audit counts the records.
    totals_scan: Option<Box<TotalsScan>>,
    /// Whether a spending facet may have a period, which passes without a timer.
    pub may_have_periods: bool,
}

impl Store {
    /// Opens the committed state. It reads the resident holds and four other records, whatever the number of purses.
    pub fn open(shard: ShardId, options: StoreOptions, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self {
            shard,
            pages: PageCache::new(options.page_budget),
            chunks: ChunkCache::new(options.max_chunk_cache_bytes),
            allocator: Allocator::open(state)?,
            holds: Holds::open(options.max_resident_hold_count, state)?,
            keys: Keys::open(state)?,
            totals_scan: None,
            may_have_periods: records::find_first_key(StateKey::get_prefix_range(FACET_TERMS, &[]), state)?.is_some(),
        })
    }

    pub fn cached_page_count(&self) -> usize {
        self.pages.len()
    }

    /// Estimates what [`Self::write_changes`] would add. It is zero only if there is nothing to add.
    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.pages.estimate_unwritten_bytes() + self.holds.estimate_unwritten_bytes()
    }

    /// Adds the net changes of the rows and the resident holds since the last call to `batch`, which must also get the writes
    /// that the [`Host`] has buffered.
    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        self.pages.write_changes(batch, batch_id);
        self.holds.write_changes(batch);
        self.keys.close_expiry_groups();
    }

    /// Records that all batches through `batch_id` have committed.
    pub fn handle_commit(&mut self, batch_id: BatchId) {
        self.pages.handle_commit(batch_id);
    }
}
