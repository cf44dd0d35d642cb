//! The limits of the ledger and the escrow.

/// Items in one amount, and in everything that the offers of one settlement give, or want with a `min_fill`.
pub const MAX_ITEM_COUNT: usize = 4096;
/// The encoded size of the value that an offer carries to its agent.
pub const MAX_DATA_BYTES: usize = 1024;
pub const MAX_MEMO_BYTES: usize = 256;
pub const MAX_METADATA_BYTES: usize = 1024;
/// A longer reason from an agent or a policy is truncated.
pub const MAX_REASON_BYTES: usize = 256;
/// The longest time for which an offer stays open: 366 days.
pub const MAX_TIMEOUT_US: u64 = 366 * 24 * 3600 * 1_000_000;
/// Offers in one settlement, and fees in one settlement.
pub const MAX_SETTLEMENT_ENTRY_COUNT: usize = 64;
/// Entries in one [`crate::Page`].
pub const MAX_PAGE_ENTRY_COUNT: usize = 256;
/// Items in one [`crate::JournalEntry`].
pub const MAX_ENTRY_ITEM_COUNT: usize = 16;
/// The most journal entries that one call returns.
pub const MAX_JOURNAL_PAGE_ENTRY_COUNT: usize = 128;
/// The least `max_age_us` of a journal: 1 minute.
pub const MIN_JOURNAL_AGE_US: u64 = 60 * 1_000_000;
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// How long the outcome of a keyed operation is retained: from 1 minute to 31 days, and 24 hours by default.
pub const MIN_KEY_RETENTION_US: u64 = 60 * 1_000_000;
pub const MAX_KEY_RETENTION_US: u64 = 31 * DEFAULT_KEY_RETENTION_US;
pub const DEFAULT_KEY_RETENTION_US: u64 = 24 * 3600 * 1_000_000;

pub const DEFAULT_POLICY_TIMEOUT_US: u64 = 30_000_000;
/// The partitions of one ledger.
pub const MAX_PARTITION_COUNT: u32 = 256;
/// The items of one ledger outside its treasury.
pub const ISSUED_ITEM_CAPACITY: u32 = 1 << 23;

/// The text that names an end user to agents and policies.
pub const MAX_SUBJECT_BYTES: usize = 64;
/// The shortest period of a spending limit: 1 second.
pub const MIN_LIMIT_PERIOD_US: u64 = 1_000_000;
/// The purses of one wallet, and separately its other references.
pub const MAX_WALLET_ENTRY_COUNT: usize = 16;
