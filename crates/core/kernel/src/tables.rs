//! The state tables of channels, sessions and built-in objects. Each comment gives the key parts and the value.

use kenvat_protocol::state::StateKey;
use sha2::{Digest, Sha256};

/// `[record index]`: the messages that one batch sent, and the sequence numbers that it accepted.
pub const CHANNEL_JOURNAL: u8 = 32;
/// `[peer shard]`: a channel's counters.
pub const CHANNEL_COUNTERS: u8 = 33;
/// `[peer shard, chunk index]`: consecutive unacknowledged messages.
pub const OUTBOX_CHUNKS: u8 = 34;
/// `[]`: the last serial number given to a session, token or pending call. `[1]`: the last one before a restore.
pub const LAST_SERIAL: u8 = 35;
/// `[queue id, index]`: a message that format version 1 has held for a reply window.
pub const VERSION_1_HELD_MESSAGES: u8 = 38;
/// All tables of those windows, in ascending order.
pub const VERSION_1_REPLY_WINDOW_TABLES: [u8; 4] = [36, 37, VERSION_1_HELD_MESSAGES, 48];
/// `[sender, receiver, chunk index]`: consecutive messages that wait for flow control.
pub const WAITING_CHUNKS: u8 = 112;
/// `[sender, receiver]`: the position and the length of their queue in [`WAITING_CHUNKS`].
pub const WAITING_PAIRS: u8 = 113;
/// `[caller's account, receivers, callee's account]`: the size of the waiting messages that count for that caller.
pub const WAITING_BYTES: u8 = 114;
/// On the root shard, `[]`: the administrator token that it has adopted.
pub const ADMIN_TOKEN: u8 = 39;

/// `[token hash; 3]`: a token's target.
pub const TOKENS: u8 = 40;
/// `[token serial]`: a revoked token whose sessions have not all ended.
pub const REVOKED_TOKENS: u8 = 41;
/// `[token serial, session key hash; 2]`: a session's index.
pub const TOKEN_SESSIONS: u8 = 42;
/// `[session index]`: what never changes in a session.
pub const SESSIONS: u8 = 43;
/// `[session index]`: a session's counters.
pub const SESSION_PROGRESS: u8 = 44;
/// `[session index, event index]`: an unconfirmed event.
pub const SESSION_EVENTS: u8 = 45;
/// `[session index, slot]`: a reference in a session's c-list.
pub const SESSION_SLOTS: u8 = 46;
/// `[session index]`: an ended session whose events and slots are not all deleted.
pub const ENDED_SESSIONS: u8 = 47;
/// `[session index]`: the newest sequence numbers that have no reply.
pub const SESSION_REPLYLESS: u8 = 49;

/// `[account]`: an account whose home is on this shard.
pub const ACCOUNTS: u8 = 50;
/// `[account]`: the account's quotas that differ from the defaults.
pub const QUOTA_OVERRIDES: u8 = 51;
/// `[account, name hash; 2]`: a named reference.
pub const NAMED_REFERENCES: u8 = 52;
/// `[account, code hash; 2]`: an uploaded module.
pub const UPLOADS: u8 = 53;
/// `[account, token hash; 2]`: a token that the account has exported.
pub const EXPORTED_TOKENS: u8 = 54;
/// The entries of [`EXPORTED_TOKENS`] that point to the account's home.
pub const HOME_TOKENS: u8 = 55;
/// `[call id]`: a built-in method that waits for replies.
pub const PENDING_CALLS: u8 = 56;
/// On the root shard, `[0, name hash; 2]`: an account's id.
pub const ACCOUNT_NAMES: u8 = 57;
/// On the root shard, `[0, path hash; 2]`: a published reference.
pub const DIRECTORY: u8 = 58;
/// On the root shard, `[0, u64::MAX, serial]`, or from 0.1.0 `[0, vat]`: a ledger and the account that created it.
pub const LEDGERS: u8 = 59;
/// `[account, name hash; 2]`: the home's copy of a directory entry.
pub const PUBLISHED_REFERENCES: u8 = 60;
/// On the root shard, `[]`: the index of the newest account.
pub const ACCOUNT_COUNT: u8 = 61;
/// `[account, code hash; 2]`: this shard holds the module for an upload of the account.
pub const UPLOAD_COPIES: u8 = 62;

/// `[index, sender's shard]`: an accepted message that waits for a batch with room for its effects.
pub const UNDELIVERED_MESSAGES: u8 = 17;

/// `[token serial]`: what the sessions of a token use.
pub const TOKEN_USAGE: u8 = 18;
/// `[0]`: the serial number of the last partitioned ledger whose first partition is on this shard. On the root shard,
/// also `[ledger]`: where its partitions are, and `[ledger, 1]`: when its running upgrade began.
pub const LEDGER_PARTITIONS: u8 = 63;

pub const fn create_key(table: u8, first_part: u64) -> StateKey {
    StateKey::new(table, [first_part, 0, 0])
}

/// Returns the first `N` words of `hash`.
pub fn truncate_hash<const N: usize>(hash: &[u8; 32]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_be_bytes(hash.as_chunks().0[index]))
}

/// Returns the key of `hash` among the entries of `scope`.
pub fn create_hash_key(table: u8, scope: u64, hash: &[u8; 32]) -> StateKey {
    let [high, low] = truncate_hash(hash);
    StateKey::new(table, [scope, high, low])
}

/// Returns the key of `name` among the entries of `scope`.
pub fn create_name_key(table: u8, scope: u64, name: impl AsRef<[u8]>) -> StateKey {
    create_hash_key(table, scope, &Sha256::digest(name).into())
}
