//! The registry of the tables of a shard's state. Each comment gives the key parts and the value.
//!
//! A number is part of the stored format, so it never changes and is never reused. The control group has no kernel, and
//! keeps its cluster map in table 1.

use sha2::{Digest, Sha256};

use crate::state::StateKey;

macro_rules! define_tables {
    ($($(#[$documentation:meta])* $name:ident = $number:literal;)*) => {
        $($(#[$documentation])* pub const $name: u8 = $number;)*

        /// The compiler rejects two tables with one number, as a repeated discriminant.
        #[expect(dead_code, non_camel_case_types, clippy::upper_case_acronyms)]
        enum Table {
            $($name = $number,)*
        }
    };
}

define_tables! {
    // Replication
    /// `[0]`: the group's membership. `[1]`: the epochs of its members.
    REPLICATION = 0;
    /// `[]`: the [format version](crate::versions) of the shard's state.
    FORMAT_VERSION = 254;

    // Vats
    /// `[vat, section, index]`: what a vat's turns change.
    VAT_DATA = 1;
    /// `[vat]`: the vat's record.
    VAT_RECORDS = 2;
    /// `[vat, deadline_us, timer_id]`: the account that is charged for the timer, and its due time if that is not its deadline.
    TIMERS = 3;
    /// `[vat]`: a lower bound of the vat's earliest deadline.
    WAKEUPS = 4;
    /// `[inbox, sender, sequence]`: a queued message.
    INBOX_MESSAGES = 5;
    /// `[inbox]`: the counters of an inbox that is not empty.
    INBOX_COUNTERS = 6;
    /// `[hash]`: a module as it was uploaded.
    MODULE_CODE = 7;
    /// `[hash]`: a module's reference count.
    MODULE_COUNTS = 8;
    /// `[account]`: quotas and usage.
    ACCOUNT_USAGE = 9;
    /// `[vat]`: an unfinished upgrade.
    UPGRADES = 10;
    /// `[table, vat, section]`: a key range that is being deleted.
    RECLAMATIONS = 11;
    /// `[index]`: one value of the whole shard, such as its time limit or its count of vats.
    SHARD_VALUES = 12;
    /// `[vat]`: what an unfinished upgrade does about tasks. `[vat, 1]`: the vat's deferred messages are older than its drain.
    /// `[vat, 2]`: a rotation has cancelled the upgrade.
    DRAIN_POLICIES = 13;
    /// `[vat, call_id]`: a call that a task of an upgradable contract awaits.
    AWAITED_CALLS = 14;
    /// `[hash]`: a module's interface, once it has been asked for.
    MODULE_INTERFACES = 15;
    /// `[vat]`: the account of a vat that was suspended because a node died in it.
    CRASH_SUSPENSIONS = 16;
    /// `[role's vat with index 0, account]`: the count of the account's calls in the inboxes of vats with that role.
    WAITING_CALLS = 19;
    /// `[hash]`: the account that is charged for a module, and the module's size.
    MODULE_CHARGES = 20;
    /// `[account]`: the total size of the modules for which the account is charged.
    MODULE_BYTES = 21;
    /// `[vat, call_id]` of the reply: an unanswered validation of a module.
    VALIDATIONS = 27;
    /// `[vat, index]`: an entry in the ring of a ledger's journal.
    LEDGER_RECORDS = 30;
    /// `[peer shard]`: the operator has accepted that this shard or the peer has lost committed state. `[0, 1]`: a reset of
    /// partitions is due.
    ACCEPTED_LOSSES = 96;
    /// `[index]`: a payout that was discarded because of such a loss.
    DISCARDED_PAYOUTS = 97;
    /// `[]`: the number of discarded payouts, and of those that the operator has listed.
    PAYOUT_COUNTERS = 98;

    // Escrow
    /// `[0, slot index]`: the record of a resident offer.
    RESIDENT_OFFERS = 99;
    /// `[high half of the id, low half]`: the record of an archived offer.
    OFFERS_BY_ID = 100;
    /// `[account, deadline_us, id]`: a copy of that record, so that expiry reads sequentially.
    OFFERS_BY_DEADLINE = 101;
    /// `[agent, id]`: nothing, for each archived offer.
    OFFERS_BY_AGENT = 102;
    /// `[account]`: the summary of the account's archived offers.
    ACCOUNT_SUMMARIES = 103;
    /// `[0, agent]`: a deleted agent that may still have offers.
    DELETED_AGENTS = 104;
    /// `[last number]`: consecutive settlements of one batch.
    SETTLEMENT_FEED = 105;
    /// `[0]`: the numbers and the size of [`SETTLEMENT_FEED`]. `[1, index]`: a call that waits for a settlement.
    SETTLEMENT_READERS = 106;
    /// `[0, slot index]`: a message that awaits the check of an offer's destination.
    POSTPONED_ESCROW_MESSAGES = 119;
    /// `[group hash; 2, offer id]`: the number of items that an open offer of a group gives and wants.
    GROUP_ITEMS = 192;

    // Ledger storage. `vat` is that of a purse's references, and `purse` also stands for a spending facet.
    /// `[0]`: the state of the row allocator. `[1]`: the weight of all archived holds. `[2]`: the next serial number of a waiter.
    LEDGER_STORE_VALUES = 128;
    /// `[partition's vat, or 0 for local rows, page index]`: 128 rows of purses, as a patch.
    PURSE_PAGES = 129;
    /// `[vat, purse, bound]`: ranges of the purse's items, up to that bound.
    ITEM_CHUNKS = 130;
    /// `[vat, purse, offer key]`: a hold that is not resident.
    ARCHIVED_HOLDS = 131;
    /// `[0, slot index]`: a resident hold.
    RESIDENT_HOLDS = 132;
    /// `[account, ledger, purse]`: the purse's vat and its token, unless those are the ledger and 0.
    PURSES_BY_OWNER = 133;
    /// `[vat, (purse % 2^25) / 128]`: nothing, for each page with a purse of that vat.
    LEDGER_PAGES = 134;
    /// `[vat, spending facet]`: its account.
    FACET_ACCOUNTS = 135;
    /// `[vat, spending facet]`: its period, its subject and its expiry, if it has any.
    FACET_TERMS = 200;
    /// `[vat, purse, subject hash]`: the wallet's facets from format version 4 under whose ids the subject's keys of that purse are.
    ADOPTED_KEY_SCOPES = 186;
    /// `[vat, purse]`: its listener, and who is charged for that.
    PURSE_LISTENERS = 136;
    /// `[ledger, account]`: the account's last overflow purse.
    OVERFLOW_PURSES = 137;
    /// `[ledger, account, token or 0]`: the stored purses, holds and keys of the token, or of the whole account.
    LEDGER_USAGE = 138;
    /// `[account, token]`: the token's part of the account's ledger bytes.
    TOKEN_LEDGER_BYTES = 139;
    /// `[ledger]`: the number of items outside the treasury.
    ISSUED_ITEM_COUNTS = 140;
    /// `[ledger, item]`: the id of the item's metadata.
    ITEM_METADATA_IDS = 141;
    /// `[ledger, id]`: a text of metadata.
    METADATA_TEXTS = 142;
    /// `[ledger, account]`: how far the deletion of its issuer has added up the ledger's metadata.
    METADATA_MEASUREMENTS = 187;
    /// `[vat]`: the secret with which its idempotency keys are hashed.
    KEY_SECRETS = 143;
    /// `[vat, record id, checksum]`: an idempotency key.
    KEY_RECORDS = 144;
    /// `[account]`: what its agents' settlements have recently added to the stored receipts of keyed offers.
    SURPLUS_RECEIPT_BYTES = 210;
    /// `[vat, purse, offer id]` of a hold: the new purse on this shard that gets its offer's payouts.
    DIVERTED_OFFERS = 211;
    /// `[account, user]`: the weight of that user's archived offers in the escrow.
    ARCHIVED_USER_WEIGHTS = 212;
    /// `[bucket, record id, checksum]` of the first one: keys that expire together.
    KEY_EXPIRIES = 145;
    /// `[vat, account]`: a time by which the retention of all deleted keys had ended.
    KEY_HORIZONS = 176;
    /// `[vat, purse id]`: the times of the purse's last revocations.
    REVOCATION_TIMES = 177;
    /// `[checksum, record id and queue, serial]`: a call that waits for the result of a key.
    KEY_WAITERS = 146;
    /// `[partition's vat]`: the size and the positions of its journal, whose ring is in [`LEDGER_RECORDS`].
    JOURNALS = 147;
    /// `[partition's vat, purse]`: the number of the purse's newest entry.
    JOURNAL_HEADS = 148;
    /// `[steady time, partition's vat]`: nothing, for the time at which a journal's oldest entry is due to be erased.
    JOURNAL_EXPIRIES = 149;
    /// `[vat]`: the totals that a Wasm ledger has exported.
    WASM_LEDGER_TOTALS = 150;
    /// `[round, vat, number]`: a message that the import of a Wasm ledger sends once all shards have verified their records.
    STAGED_MESSAGES = 151;
    /// `[vat, call id]`: a deposit that a Wasm ledger had passed to another partition, once that has returned it.
    CONVERTED_DEPOSITS = 152;
    /// `[vat, purse]`: when each epoch ended that a Wasm ledger has revoked. `[vat, purse, 1]`: its epoch at the conversion.
    CONVERTED_REVOCATIONS = 153;
    /// `[vat, purse, position]`: the key of a converted offer. `[0, ledger]`: a release after 0.4.0 has converted the ledger.
    CONVERTED_LISTS = 154;

    // The ledger service's calls and settings
    /// `[ledger]`: the settings of a ledger for which this shard is registered.
    LEDGER_SETTINGS = 160;
    /// On a ledger's home, `[ledger, 0, shard]`: a registered shard. `[ledger, account, shard]`: one with purses of the account.
    LEDGER_SHARDS = 161;
    /// `[ledger, account]`: the ledger's home knows that this shard has purses of the account.
    LEDGER_ACCOUNTS = 162;
    /// `[0, slot index]`: an unfinished call of a vat or session of this shard.
    LEDGER_CALLS = 163;
    /// `[0, slot index]`: a call that waits or has a reservation at a purse or a mint of this shard.
    LEDGER_STEPS = 164;
    /// `[0, slot index]`: a payout's new purse that awaits a policy's verdict.
    LEDGER_PURSE_APPROVALS = 165;
    /// `[escrow's shard, offer id]`: a part of a decision whose hold does not exist.
    LEDGER_ORPHANED_PAYOUTS = 166;
    /// `[]`: the service's counters. `[1, vat, record id]`: a key whose waiters are not all answered.
    LEDGER_SERVICE_VALUES = 167;
    /// `[0, slot index]`: a message to an escrow that waits for the window of its flow.
    LEDGER_OUTBOX = 118;
    /// `[caller]`: the number before which its calls must not see a payout. `[0]`: a payout has followed such a fence.
    LEDGER_FENCES = 188;

    // Channels and flow control
    /// `[index, sender's shard]`: an accepted message that waits for a batch with room for its effects.
    UNDELIVERED_MESSAGES = 17;
    /// `[record index]`: the messages that one batch sent, and the sequence numbers that it accepted.
    CHANNEL_LOG = 32;
    /// `[peer shard]`: a channel's counters.
    CHANNEL_COUNTERS = 33;
    /// `[peer shard, chunk index]`: consecutive unacknowledged messages.
    OUTBOX_CHUNKS = 34;
    /// `[peer shard]`: a channel's last sequence number at a possible loss of data, until the peer has confirmed it.
    UNVERIFIED_CHANNELS = 120;
    /// In format version 1 only: the sizes of a flow's unreleased and held replies.
    VERSION_1_REPLY_WINDOWS = 36;
    /// In format version 1 only: the charge of a large reply.
    VERSION_1_WITHHELD_RELEASES = 37;
    /// `[queue id, index]`: a message that format version 1 has held for a reply window.
    VERSION_1_HELD_MESSAGES = 38;
    /// In format version 1 only: the position of the last held message of a sender and a receiver.
    VERSION_1_HELD_PAIRS = 48;
    /// `[sender, receiver, chunk index]`: consecutive messages that wait for flow control.
    WAITING_CHUNKS = 112;
    /// `[sender, receiver]`: the position and the length of their queue in [`WAITING_CHUNKS`].
    WAITING_PAIRS = 113;
    /// `[caller's account, receivers, callee's account]`: the size of the waiting messages that count for that caller.
    WAITING_BYTES = 114;
    /// `[account]`: the disk space that a large account uses, and its reservations.
    DISK_USERS = 116;

    // Sessions and tokens
    /// `[token serial]`: what the sessions of a token use.
    TOKEN_USAGE = 18;
    /// `[]`: the last serial number given to a session, token or pending call. `[1]`: the last one before a restore.
    /// `[3]`: the id epoch. Version 0.3.0 wrote `[2]` and `[4]`.
    /// `[5]`: a rotation's sweep of the sessions is incomplete.
    LAST_SERIAL = 35;
    /// `[token hash; 3]`: a token's target.
    TOKENS = 40;
    /// `[expiry_us, token serial]`: a token whose target expires.
    TOKEN_EXPIRIES = 201;
    /// `[]`: the last serial of each shard, in the backup whose tokens the last restore has revoked.
    REVOKED_SERIALS = 121;
    /// `[token serial]`: a revoked token whose sessions have not all ended.
    REVOKED_TOKENS = 41;
    /// `[token serial, session key hash; 2]`: a session's index.
    TOKEN_SESSIONS = 42;
    /// `[session index]`: what never changes in a session.
    SESSIONS = 43;
    /// `[session index]`: a session's counters, followed by its newest unanswered calls.
    SESSION_PROGRESS = 44;
    /// `[session index, sequence / 64]`: a bit for each of a session's older unanswered calls.
    SESSION_UNANSWERED_CALLS = 26;
    /// `[session index, event index]`: an unconfirmed event, or consecutive events that end with it.
    SESSION_EVENTS = 45;
    /// `[session index, slot]`: a reference in a session's c-list.
    SESSION_SLOTS = 46;
    /// `[session index, confirmed event]`: an ended session whose events and slots are not all deleted.
    ENDED_SESSIONS = 47;
    /// `[session index]`: the newest sequence numbers that have no reply, followed by the session's ownership.
    SESSION_NUMBERING = 49;
    /// `[session index, last sequence]`: the first of the numbers that a claim has skipped.
    SESSION_SKIPS = 70;

    // Built-in objects
    /// On the root shard, `[]`: the administrator token that it has adopted.
    ADMIN_TOKEN = 39;
    /// `[account]`: an account whose home is on this shard. `[account, 1]`: the home's current object id.
    ACCOUNTS = 50;
    /// `[account]`: the rotations that have ended control references to the account's contracts on this shard, if there were any.
    /// On the home's shard, `[account, 1, shard]`: that shard may have issued one, and `[account, 2]`: no other has.
    /// `[0, 3]`: the forced salvages that have ended all control references of this shard.
    CONTROL_GENERATIONS = 79;
    /// `[account]`: the account's quotas that differ from the defaults. `[0, 1]`: the number of shards that have been sent
    /// those of this shard's homes. `[0, 3 or 4, serial]`: a message that waits until this shard has a copy of all.
    QUOTA_OVERRIDES = 51;
    /// `[account, name hash; 2]`: a named reference.
    NAMED_REFERENCES = 52;
    /// `[account, code hash; 2]`: an uploaded module.
    UPLOADS = 53;
    /// `[account, token hash; 2]`: a token that the account has exported.
    EXPORTED_TOKENS = 54;
    /// The entries of [`EXPORTED_TOKENS`] that point to the account's home.
    HOME_TOKENS = 55;
    /// `[wallet serial, token hash; 2]`: the entries of [`EXPORTED_TOKENS`] that point to a wallet of their account.
    WALLET_TOKENS = 202;
    /// `[wallet serial]`: a wallet of an account whose home is on this shard.
    WALLETS = 203;
    /// `[account, subject hash; 2]`: the subject and the serial of a wallet.
    WALLET_SUBJECTS = 204;
    /// `[account, subject hash; 2]`: the unanswered changes of the subject's wallet.
    WALLET_QUEUES = 184;
    /// `[account]`: the size of the unanswered changes of its wallets.
    WALLET_TASK_BYTES = 185;
    /// On the root shard, `[account]`: the heir of an account whose deletion has begun.
    ACCOUNT_HEIRS = 205;
    /// `[0, session]`: the idle timeout that its creator has chosen. `[1, steady time, session]`: it can expire then.
    SESSION_TIMEOUTS = 220;
    /// On the root shard and in the control group, `[time_us, serial]`: an administrative action.
    ADMINISTRATIVE_EVENTS = 221;
    /// `[2, serial]`: the usage in one batch. `[1]`: the end of those records. `[0]`: how far they have been added to the next two tables.
    USAGE_JOURNAL = 222;
    /// `[account, 0, hour]`: the account's usage in that hour, or with the hour `u64::MAX` in all.
    HOURLY_ACCOUNT_USAGE = 223;
    /// `[account, vat, hour]`: a contract's part of it.
    HOURLY_VAT_USAGE = 224;
    /// `[account, 0, hour]`: the account's stored size before its first change in that hour, or with the hour `u64::MAX` now.
    STORED_SIZES = 225;
    /// `[call id]`: a built-in method that waits for replies.
    PENDING_CALLS = 56;
    /// On the root shard, `[0, name hash; 2]`: an account's id.
    ACCOUNT_NAMES = 57;
    /// On the root shard, `[0, path hash; 2]`: a published reference.
    DIRECTORY = 58;
    /// On the root shard, `[0, u64::MAX, serial]`, or from 0.1.0 `[0, vat]`: a ledger and the account that created it.
    /// `[1, vat]`: the key of that entry. `[2, shard]`: the lists may lack that shard's entries. `[3]`: every entry is indexed.
    LEDGERS = 59;
    /// `[account, name hash; 2]`: the home's copy of a directory entry.
    PUBLISHED_REFERENCES = 60;
    /// On the root shard, `[]`: the index of the newest account.
    ACCOUNT_COUNT = 61;
    /// `[account, code hash; 2]`: this shard holds the module for an upload of the account.
    UPLOAD_COPIES = 62;
    /// `[0]`: the serial number of the last partitioned ledger whose first partition is on this shard.
    /// `[account, 2]`: the number of partitions in the account's such ledgers that are starting. On the root shard,
    /// also `[ledger]`: where its partitions are, and `[ledger, 1]`: when the upgrade of a Wasm ledger began.
    LEDGER_PARTITIONS = 63;
    /// `[vat]`: an unanswered upgrade whose module comes from a home on another shard.
    UPGRADE_REQUESTS = 64;
    /// `[account, token hash; 2]`: the shard of an unlisted token, until that shard has confirmed its revocation.
    TOKEN_REVOCATIONS = 65;
    /// `[]`: the number of shards that the built-in objects know of.
    KNOWN_SHARD_COUNT = 66;
}

/// All tables of the reply windows of format version 1, in ascending order.
pub const VERSION_1_REPLY_WINDOW_TABLES: [u8; 4] =
    [VERSION_1_REPLY_WINDOWS, VERSION_1_WITHHELD_RELEASES, VERSION_1_HELD_MESSAGES, VERSION_1_HELD_PAIRS];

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
