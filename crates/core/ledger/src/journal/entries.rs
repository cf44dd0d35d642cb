//! An entry on its way to a journal, and its stored record.

use kenvat_interface::limits::MAX_REASON_BYTES;
use kenvat_interface::{Amount, Decode, Encode, EntryKind, JournalEntry, PurseId, SettlementId, decode_payload};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, ShardId};
use serde::{Deserialize, Serialize};

use crate::encoding::AmountEncoding;
use crate::store::Purse;

/// A reason with its prefix.
const MAX_MEMO_BYTES: usize = MAX_REASON_BYTES + 16;

/// What an entry says besides its kind, purse and amount.
#[derive(Clone, Copy, Debug, Default)]
pub struct Details<'a> {
    pub counterparty: Option<PurseId>,
    pub offer_key: Option<u64>,
    pub memo: Option<&'a str>,
    pub key: Option<&'a str>,
    /// The shard of the escrow, and its number of the settlement.
    pub settlement: Option<(ShardId, u64)>,
    pub is_seizure: bool,
    /// Whose flow carries the entry to its journal. The default is the account of the purse.
    pub account: Option<AccountId>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "EntryKind")]
enum EntryKindEncoding {
    Debit,
    Credit,
    Reversal,
    Hold,
    Release,
    Refund,
    Change,
    Payout,
}

/// A change as the shard of its purse describes it. The journal numbers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewEntry {
    pub(super) time_us: u64,
    #[serde(with = "EntryKindEncoding")]
    pub(super) kind: EntryKind,
    pub(super) purse: PurseId,
    /// Whether the purse has no earlier entry.
    pub(super) is_first: bool,
    #[serde(with = "AmountEncoding")]
    pub(super) amount: Amount,
    balance: Option<u64>,
    counterparty: Option<PurseId>,
    offer_key: Option<u64>,
    memo: Option<String>,
    key: Option<String>,
    settlement: Option<(ShardId, u64)>,
    is_seizure: bool,
}

/// The stored form of a [`JournalEntry`], which the rings of Wasm ledgers also have. Fields may only be appended.
#[derive(Encode, Decode)]
#[value(crate = kenvat_interface, positional)]
pub struct Record<Text> {
    /// 0 for the first entry of the purse.
    pub previous_number: u64,
    pub number: u64,
    time_us: u64,
    kind: EntryKind,
    pub purse: PurseId,
    amount: Amount,
    balance: Option<u64>,
    counterparty: Option<PurseId>,
    offer_key: Option<u64>,
    memo: Option<Text>,
    /// By how much `time_us` was ahead of the journal's steady time, rounded down. Absent if that is 0.
    clock_offset_ms: Option<i64>,
    settlement: Option<SettlementId>,
    key: Option<Text>,
    is_seizure: Option<bool>,
}

impl NewEntry {
    /// Describes a change that was just applied. `row` is the result of [`Store::mark_journal_entry`](crate::store::Store).
    pub fn new(
        time_us: u64,
        kind: EntryKind,
        (purse, row): (PurseId, Purse),
        amount: &Amount,
        details: Details<'_>,
    ) -> Self {
        let Details { counterparty, offer_key, memo, key, settlement, is_seizure, .. } = details;
        Self {
            time_us,
            kind,
            purse,
            is_first: !row.has_journal_entries,
            amount: amount.clone(),
            balance: row.unit_balance,
            counterparty,
            offer_key,
            memo: memo.map(|text| text[..text.floor_char_boundary(MAX_MEMO_BYTES)].into()),
            key: key.map(Into::into),
            settlement,
            is_seizure,
        }
    }

    /// Returns the record with `amount`, which is all or part of this entry's.
    pub(super) fn create_record(
        &self,
        [previous_number, number]: [u64; 2],
        amount: Amount,
        steady_time_us: u64,
    ) -> Record<&str> {
        let Self { time_us, kind, purse, balance, counterparty, offer_key, .. } = *self;
        let clock_offset_ms = time_us.wrapping_sub(steady_time_us).cast_signed().div_euclid(1000);
        Record {
            previous_number,
            number,
            time_us,
            kind,
            purse,
            amount,
            balance,
            counterparty,
            offer_key,
            memo: self.memo.as_deref(),
            clock_offset_ms: (clock_offset_ms != 0).then_some(clock_offset_ms),
            settlement: self.settlement.map(|(shard, number)| SettlementId { shard: shard.0, number }),
            key: self.key.as_deref(),
            is_seizure: self.is_seizure.then_some(true),
        }
    }
}

impl Record<String> {
    /// Decodes the value that is stored for entry `expected_number`.
    pub fn decode_stored(value: Option<&[u8]>, expected_number: u64) -> Result<Self, StateError> {
        let record = value.and_then(|value| decode_payload::<Self>(value, &mut []).ok());
        let create_error = || StateError(format!("journal entry {expected_number} is missing or malformed"));
        record.filter(|record| record.number == expected_number).ok_or_else(create_error)
    }

    /// Returns when the record was written, or up to a millisecond later.
    pub fn get_steady_time_us(&self) -> u64 {
        self.time_us.saturating_sub_signed(self.clock_offset_ms.unwrap_or(0).saturating_mul(1000))
    }

    /// `number` is the one that readers see.
    pub fn into_entry(self, number: u64) -> JournalEntry {
        let Self {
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
            ..
        } = self;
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
