//! The journal of all changes to balances and holds, in a ring of records outside the heap. `docs/history.md` describes it.
//!
//! Each record names the previous entry of its purse, so a statement needs no index, and an append needs no read.

mod expiry;
mod numbering;
mod reading;

use kenvat::rights::limits::{MAX_ENTRY_ITEM_COUNT, MAX_REASON_BYTES, MIN_JOURNAL_AGE_US};
use kenvat::rights::{Amount, EntryKind, PurseId};
use kenvat::system::{MAX_RECORD_BYTES, get_steady_time_us, reserve_records, write_record};
use kenvat::{Decode, Encode, Encoder, IdMap, Reply, Result, ensure, format_error, get_time_us};

pub use self::expiry::EXPIRY_TIMER;
pub use self::numbering::Numbering;
use crate::LedgerState;
use crate::partitions::Purpose;
use crate::protocol::send_required;

/// A reason with its prefix. With the other fields at their largest, a record then has 502 bytes.
const MAX_TEXT_BYTES: usize = MAX_REASON_BYTES + 16;

#[derive(Default)]
pub struct Journal {
    /// The number of retained entries. It is 0 until the issuer enables the journal, which is off by default because it
    /// takes CPU time and quota: see `journal/ledger-history.md`.
    pub capacity: u64,
    pub last_number: u64,
    /// The age at which an entry is erased, if it is still among the newest `capacity`.
    pub max_age_us: Option<u64>,
    pub last_erased_number: u64,
    /// Present while there are entries and a maximum age.
    pub expiry_deadline_us: Option<u64>,
    /// The newest entry of each open purse that has one.
    pub last_number_by_purse: IdMap<u64>,
    pub numbering: Numbering,
}

/// What an entry says besides its kind, purse and amount.
#[derive(Clone, Copy, Default)]
pub struct Details<'a> {
    pub counterparty: Option<PurseId>,
    pub offer_key: Option<u64>,
    pub memo: Option<&'a str>,
}

impl<'a> Details<'a> {
    #[inline(always)]
    pub fn from_transfer(counterparty: Option<PurseId>, memo: Option<&'a str>) -> Self {
        Self { counterparty, offer_key: None, memo }
    }

    #[inline(always)]
    pub fn from_offer(offer_key: u64) -> Self {
        Self { offer_key: Some(offer_key), ..Self::default() }
    }
}

/// The stored form of a [`kenvat::rights::JournalEntry`]. Fields may only be appended.
#[derive(Encode, Decode)]
#[value(positional)]
struct Record<Text> {
    /// 0 for the first entry of the purse.
    previous_number: u64,
    number: u64,
    time_us: u64,
    kind: EntryKind,
    purse: PurseId,
    amount: Amount,
    balance: Option<u64>,
    counterparty: Option<PurseId>,
    offer_key: Option<u64>,
    memo: Option<Text>,
    /// By how much `time_us` was ahead of the steady time, rounded down. Absent if that is 0.
    clock_offset_ms: Option<i64>,
}

impl Journal {
    fn check_enabled(&self) -> Result {
        ensure!(self.capacity > 0, Forbidden, "the ledger has no journal; its issuer can call `enable_journal`");
        Ok(())
    }

    /// Returns the number of the oldest retained entry.
    fn get_first_number(&self) -> u64 {
        self.last_number.saturating_sub(self.capacity).max(self.last_erased_number) + 1
    }
}

impl LedgerState {
    /// Appends the entry for a change that was just applied. No quota or limit can refuse it.
    #[inline(always)]
    pub fn record_entry(&mut self, kind: EntryKind, purse: PurseId, amount: &Amount, details: Details<'_>) {
        if self.journal.capacity > 0 {
            self.append_entries(kind, purse, amount, details);
        }
    }

    #[cold]
    #[inline(never)]
    fn append_entries(&mut self, kind: EntryKind, purse: PurseId, amount: &Amount, details: Details<'_>) {
        let Details { counterparty, offer_key, memo } = details;
        let memo = memo.map(|text| &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]);
        let (balance, journal) = (self.get_unit_balance(purse), &mut self.journal);
        if journal.max_age_us.is_some() && journal.expiry_deadline_us.is_none() {
            journal.schedule_expiry(Some(get_steady_time_us()));
        }
        let clock_offset_ms = get_time_us().wrapping_sub(get_steady_time_us()).cast_signed().div_euclid(1000);
        journal.numbering.adopt_id_epoch(journal.last_number + 1);
        let mut append_entry = |amount| {
            journal.last_number += 1;
            let (number, time_us) = (journal.last_number, get_time_us());
            let previous_number = journal.last_number_by_purse.insert(purse, number).unwrap_or(0);
            let record = Record {
                previous_number,
                number,
                time_us,
                kind,
                purse,
                amount,
                balance,
                counterparty,
                offer_key,
                memo,
                clock_offset_ms: (clock_offset_ms != 0).then_some(clock_offset_ms),
            };
            let result = Encoder::run_on_stack(|encoder| {
                record.encode(encoder);
                write_record(number % journal.capacity, encoder.bytes())
            });
            assert!(result.is_ok(), "a journal record was refused");
        };
        match amount.items() {
            [] => append_entry(amount.clone()),
            items => items.chunks(MAX_ENTRY_ITEM_COUNT).for_each(|items| append_entry(Amount::Items(items.into()))),
        }
    }

    /// Enables the journal of this partition and all later ones, at the expense of `issuer`. The last one answers.
    pub fn start_journal(
        &mut self,
        issuer: u64,
        entry_count: u64,
        max_age_us: Option<u64>,
        reply: &mut Reply,
    ) -> Result {
        if !self.settings.has_direct_journal() {
            self.configure_journal(issuer, entry_count, max_age_us)?;
        }
        match self.partitions.get_next_peer() {
            Some(peer) => send_required(peer.enable_journal(issuer, entry_count, max_age_us), reply),
            None => reply.send_value(()),
        }
        Ok(())
    }

    /// Enables the journal of every partition, so that an unavailable one delays no other. None may run the code of 0.2.0.
    pub fn broadcast_journal(
        &mut self,
        issuer: u64,
        entry_count: u64,
        max_age_us: Option<u64>,
        reply: &mut Reply,
    ) -> Result {
        self.configure_journal(issuer, entry_count, max_age_us)?;
        let call_id = self.start_ledger_change(Purpose::Setting(None), self.partitions.count() - 1, reply);
        for peer in (1..self.partitions.count()).map(|partition| self.partitions.get_peer(partition)) {
            send_required(peer.apply_journal(issuer, entry_count, max_age_us), &mut call_id.create_reply());
        }
        Ok(())
    }

    /// Enables the journal of this partition, or changes its maximum age.
    pub fn configure_journal(&mut self, issuer: u64, entry_count: u64, max_age_us: Option<u64>) -> Result {
        let (capacity, partition) = (self.journal.capacity, self.partitions.own_index());
        ensure!(entry_count > 0, InvalidArgument, "`entry_count` must be at least 1");
        ensure!(
            max_age_us.is_none_or(|age_us| age_us >= MIN_JOURNAL_AGE_US),
            InvalidArgument,
            "`max_age_us` must be at least {MIN_JOURNAL_AGE_US}, which is 1 minute"
        );
        ensure!(
            capacity == 0 || capacity == entry_count,
            InvalidArgument,
            "the journal already has `entry_count` {capacity}, which cannot be changed"
        );
        if capacity == 0 && reserve_records(issuer, entry_count).is_err() {
            return Err(format_error!(
                QuotaExceeded,
                "{entry_count} entries of {MAX_RECORD_BYTES} bytes exceed the issuer's unused max_shard_ledger_bytes in partition {partition}, which a nearly full disk also lowers"
            ));
        }
        (self.journal.capacity, self.journal.max_age_us) = (entry_count, max_age_us);
        // The timer's turn finds the time of the oldest entry.
        self.journal.schedule_expiry(Some(0));
        Ok(())
    }
}
