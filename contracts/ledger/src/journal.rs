//! The journal of all changes to balances and holds, in a ring of records outside the heap. `docs/history.md` describes it.
//!
//! Each record names the previous entry of its purse, so a statement needs no index, and an append needs no read.

use alloc::vec::Vec;

use kenvat::rights::limits::{MAX_ENTRY_ITEM_COUNT, MAX_JOURNAL_PAGE_ENTRY_COUNT, MAX_REASON_BYTES};
use kenvat::rights::{Amount, EntryKind, JournalEntry, JournalPage, Outcome, OutcomeSearch, PurseId, Statement};
use kenvat::system::{MAX_RECORD_BYTES, decode_payload, encode_payload, read_record, reserve_records, write_record};
use kenvat::{Decode, Encode, IdMap, Reply, Result, ensure, format_error, get_time_us};

use crate::LedgerState;

/// A reason with its prefix. With the other fields at their largest, a record then has 493 bytes.
const MAX_TEXT_BYTES: usize = MAX_REASON_BYTES + 16;

#[derive(Default)]
pub struct Journal {
    /// The number of retained entries. It is 0 until the issuer enables the journal, which is off by default because it
    /// takes CPU time and quota: see `journal/ledger-history.md`.
    pub capacity: u64,
    pub last_number: u64,
    /// The newest entry of each open purse that has one.
    pub last_number_by_purse: IdMap<u64>,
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

/// The stored form of a [`JournalEntry`]. Fields may only be appended.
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
}

impl Journal {
    fn check_enabled(&self) -> Result {
        ensure!(self.capacity > 0, Forbidden, "the ledger has no journal; its issuer can call `enable_journal`");
        Ok(())
    }

    /// Returns the number of the oldest retained entry.
    fn get_first_number(&self) -> u64 {
        self.last_number.saturating_sub(self.capacity) + 1
    }

    /// Returns a retained entry, and the number of its purse's previous one.
    fn read_entry(&self, expected_number: u64) -> Result<(JournalEntry, u64)> {
        let mut buffer = [0; MAX_RECORD_BYTES];
        let record: Record<_> = decode_payload(read_record(expected_number % self.capacity, &mut buffer)?, &mut [])?;
        let Record { previous_number, number, time_us, kind, purse, amount, balance, counterparty, offer_key, memo } =
            record;
        ensure!(number == expected_number, "journal entry {expected_number} is stored with number {number}");
        let entry = JournalEntry { number, time_us, kind, purse, amount, balance, counterparty, offer_key, memo };
        Ok((entry, previous_number))
    }

    pub fn read_page(&self, cursor: Option<u64>) -> Result<JournalPage> {
        self.check_enabled()?;
        let (cursor, end) = (cursor.unwrap_or(1).max(1), self.last_number + 1);
        ensure!(cursor <= end, InvalidArgument, "`cursor` {cursor} exceeds the next entry number {end}");
        let start = cursor.max(self.get_first_number());
        let next = end.min(start + MAX_JOURNAL_PAGE_ENTRY_COUNT as u64);
        let entries = (start..next).map(|number| Ok(self.read_entry(number)?.0)).collect::<Result<Vec<_>>>()?;
        Ok(JournalPage { entries, next, missed_count: start - cursor })
    }

    /// Returns a page of the entries of `purse`, which ends early with the first one for which `is_last` holds.
    pub fn read_statement(
        &self,
        purse: PurseId,
        cursor: Option<u64>,
        is_last: &dyn Fn(&JournalEntry) -> bool,
    ) -> Result<Statement> {
        self.check_enabled()?;
        let last_number = self.last_number_by_purse.get(purse).copied().unwrap_or(0);
        let (mut number, mut statement) =
            (cursor.filter(|&cursor| cursor > 0).unwrap_or(last_number), Statement::default());
        let create_cursor_error = || format_error!(InvalidArgument, "`cursor` is not an entry of this purse");
        if number > last_number {
            return Err(create_cursor_error());
        }
        while number >= self.get_first_number() {
            if statement.entries.len() == MAX_JOURNAL_PAGE_ENTRY_COUNT || statement.entries.last().is_some_and(is_last)
            {
                return Ok(Statement { next: Some(number), ..statement });
            }
            let (entry, previous_number) = self.read_entry(number)?;
            if entry.purse != purse {
                return Err(create_cursor_error());
            }
            statement.entries.push(entry);
            number = previous_number;
        }
        Ok(Statement { is_truncated: number > 0, ..statement })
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
            };
            let result = write_record(number % journal.capacity, &encode_payload(&record).0);
            assert!(result.is_ok(), "a journal record was refused");
        };
        match amount.items() {
            [] => append_entry(amount.clone()),
            items => items.chunks(MAX_ENTRY_ITEM_COUNT).for_each(|items| append_entry(Amount::Items(items.into()))),
        }
    }

    /// Enables the journal of this partition and all later ones, at the expense of `issuer`. The last one answers.
    pub fn start_journal(&mut self, issuer: u64, entry_count: u64, reply: &mut Reply) -> Result {
        let (capacity, partition) = (self.journal.capacity, self.partitions.own_index());
        ensure!(entry_count > 0, InvalidArgument, "`entry_count` must be at least 1");
        ensure!(
            capacity == 0 || capacity == entry_count,
            InvalidArgument,
            "the journal already has `entry_count` {capacity}, which cannot be changed"
        );
        if capacity == 0 && reserve_records(issuer, entry_count).is_err() {
            return Err(format_error!(
                QuotaExceeded,
                "{entry_count} entries of {MAX_RECORD_BYTES} bytes exceed the issuer's unused max_shard_ledger_bytes in partition {partition}"
            ));
        }
        self.journal.capacity = entry_count;
        match self.partitions.get_next_peer() {
            Some(peer) => crate::protocol::send_required(peer.enable_journal(issuer, entry_count), reply),
            None => reply.send_value(()),
        }
        Ok(())
    }

    pub fn search_outcome(&self, purse: PurseId, offer_key: u64, cursor: Option<u64>) -> Result<OutcomeSearch> {
        self.journal.check_enabled()?;
        if self.purses[purse].offers.contains_key(offer_key) {
            return Ok(OutcomeSearch { is_open: true, ..OutcomeSearch::default() });
        }
        let get_outcome = |entry: &JournalEntry| match entry.kind {
            EntryKind::Release if entry.offer_key == Some(offer_key) => Some(Outcome::Paid),
            EntryKind::Refund if entry.offer_key == Some(offer_key) => Some(Outcome::Refunded),
            _ => None,
        };
        let Statement { mut entries, next, is_truncated } =
            self.journal.read_statement(purse, cursor, &|entry| get_outcome(entry).is_some())?;
        Ok(match entries.pop().filter(|entry| get_outcome(entry).is_some()) {
            Some(entry) => {
                OutcomeSearch { outcome: get_outcome(&entry), entry: Some(entry), ..OutcomeSearch::default() }
            }
            None => OutcomeSearch { next, is_truncated, ..OutcomeSearch::default() },
        })
    }
}
