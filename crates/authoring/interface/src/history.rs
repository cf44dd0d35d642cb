//! The entries of a ledger's journal, and the results of the methods that read it.

use alloc::string::String;
use alloc::vec::Vec;

use crate::{Amount, Decode, Encode, Outcome, PurseId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate)]
pub enum EntryKind {
    /// A transfer, withdrawal, issue or redemption left the purse.
    Debit,
    /// One entered the purse.
    Credit,
    /// A debit returned, because its destination on another shard refused it.
    Reversal,
    /// The amount moved from the balance into a hold.
    Hold,
    /// The offer was paid, and its hold left the purse. The balance is unchanged.
    Release,
    /// The hold returned to the balance.
    Refund,
    /// Part of a released hold returned to the balance.
    Change,
    /// A settlement paid the purse.
    Payout,
}

/// Names a settlement in the whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[value(crate = crate, compact)]
pub struct SettlementId {
    /// The shard of the agent.
    pub shard: u32,
    /// Its number in the settlement feed of that shard.
    pub number: u64,
}

/// One change of a purse's balance or holds.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct JournalEntry<Text = String> {
    /// Counts the entries of the purse's partition from 1, without gaps.
    pub number: u64,
    /// Microseconds since the Unix epoch.
    pub time_us: u64,
    pub kind: EntryKind,
    pub purse: PurseId,
    /// More than [`crate::limits::MAX_ENTRY_ITEM_COUNT`] items are divided among consecutive entries.
    pub amount: Amount,
    /// The balance after the change, in a ledger of units.
    pub balance: Option<u64>,
    /// The purse on the other side, if the ledger knows a single one.
    pub counterparty: Option<PurseId>,
    /// The offer of `purse` to which a hold, release, refund or change belongs. For a payout, it is the offer that was
    /// paid, which belongs to the purse that funded it.
    pub offer_key: Option<u64>,
    /// The memo of a transfer, or the reason of a refund.
    pub memo: Option<Text>,
    /// The settlement of a release, change or payout. It is equal in all ledgers that the settlement concerns.
    pub settlement: Option<SettlementId>,
    /// The idempotency key of the call, in the entry of the purse or the treasury that was called.
    pub key: Option<Text>,
    /// Present in the debit and the credit of the issuer's `seize`.
    pub is_seizure: Option<bool>,
}

impl JournalEntry<&str> {
    pub fn into_owned(self) -> JournalEntry {
        let Self {
            number,
            time_us,
            kind,
            purse,
            amount,
            balance,
            counterparty,
            offer_key,
            memo,
            settlement,
            key,
            is_seizure,
        } = self;
        let (memo, key) = (memo.map(String::from), key.map(String::from));
        JournalEntry {
            number,
            time_us,
            kind,
            purse,
            amount,
            balance,
            counterparty,
            offer_key,
            memo,
            settlement,
            key,
            is_seizure,
        }
    }
}

/// One page of a purse's entries, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct Statement {
    pub entries: Vec<JournalEntry>,
    /// The cursor of the next page. It is absent on the last page.
    pub next: Option<u64>,
    /// Set on the last page if the purse had older entries that are no longer retained.
    pub is_truncated: bool,
}

/// One page of a partition's entries, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct JournalPage {
    /// Empty if the reader has caught up, apart from the entries of `missing_shards`.
    pub entries: Vec<JournalEntry>,
    /// The cursor of the next call.
    pub next: u64,
    /// The entries between the cursor and `entries` that are no longer retained.
    pub missed_count: u64,
    /// The shards that have not confirmed in time that all their entries have arrived. Later pages will have those.
    pub missing_shards: Option<Vec<u32>>,
    /// Present if a restore has undone the entry before the cursor: the number of the entry that now precedes the cursor, or 0.
    /// A reader that has not processed that entry lacks some. It must continue after its last processed entry below that number.
    pub previous_number: Option<u64>,
}

/// One step of the search for the end of an offer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct OutcomeSearch {
    /// Present once the end was found.
    pub outcome: Option<Outcome>,
    /// The newest release or refund entry with the offer key. Its memo is the reason of a refund.
    pub entry: Option<JournalEntry>,
    /// The cursor with which to continue. It is absent if the search is complete.
    pub next: Option<u64>,
    /// The purse has an open offer with this key.
    pub is_open: bool,
    /// The offer may have ended in an entry that is no longer retained.
    pub is_truncated: bool,
}

/// A purse as the auditor lists it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct PurseInfo {
    pub purse: PurseId,
    /// The account that created the purse.
    pub account: u64,
    /// Present in a ledger of units.
    pub balance: Option<u64>,
    /// Present while the issuer has frozen this purse.
    pub is_frozen: Option<bool>,
}
