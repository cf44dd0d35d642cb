//! Statements, outcomes and the auditor's pages.
//!
//! A turn's cost to its account grows with the square of its fuel. A page therefore ends after a few reads, each of which
//! fetches the neighbors of a record if they are likely to be needed. It is encoded on the stack, so that reading changes
//! no replicated memory.

use core::ops::Range;

use kenvat::rights::limits::MAX_JOURNAL_PAGE_ENTRY_COUNT;
use kenvat::rights::{EntryKind, JournalEntry, JournalPage, Outcome, OutcomeSearch, PurseId, Statement};
use kenvat::system::{MAX_READ_RECORD_COUNT, RecordBuffer, decode_payload};
use kenvat::{Encode, Encoder, Reply, Result, ensure, format_error};

use super::{Journal, Record};
use crate::LedgerState;

const MAX_PAGE_READ_COUNT: u32 = 32;
const WINDOW_LENGTH: u64 = MAX_READ_RECORD_COUNT as u64;
const PAGE_CAPACITY_BYTES: usize = 20 << 10;
/// Leaves space for the largest entry, and for the fields that follow the entries.
const FULL_PAGE_BYTES: usize = PAGE_CAPACITY_BYTES - 1024;

/// Reads retained entries, and keeps those of its last read.
pub(super) struct EntryReader<'a> {
    journal: &'a Journal,
    buffer: &'a mut RecordBuffer,
    buffered_numbers: Range<u64>,
    read_count: u32,
}

impl<'a> EntryReader<'a> {
    pub fn new(journal: &'a Journal, buffer: &'a mut RecordBuffer) -> Self {
        Self { journal, buffer, buffered_numbers: 0..0, read_count: 0 }
    }

    /// Returns record `expected_number`. If that needs a read, it also fetches those of `neighbors` that are adjacent in the
    /// ring.
    pub(super) fn read_record(&mut self, expected_number: u64, neighbors: Range<u64>) -> Result<Record<&str>> {
        if !self.buffered_numbers.contains(&expected_number) {
            let capacity = self.journal.capacity;
            let ring_start = expected_number - expected_number % capacity;
            let numbers = neighbors.start.max(ring_start)..neighbors.end.min(ring_start + capacity);
            self.buffer.read_records(numbers.start - ring_start, (numbers.end - numbers.start) as usize)?;
            (self.buffered_numbers, self.read_count) = (numbers, self.read_count + 1);
        }
        let record = self.buffer.get_record((expected_number - self.buffered_numbers.start) as usize);
        let record @ Record { number, .. } = decode_payload(record, &mut [])?;
        ensure!(number == expected_number, "journal entry {expected_number} is stored with number {number}");
        Ok(record)
    }

    /// Like [`Self::read_record`]. Returns the entry, and the number of its purse's previous one.
    pub fn read_entry(&mut self, expected_number: u64, neighbors: Range<u64>) -> Result<(JournalEntry<&str>, u64)> {
        let journal = self.journal;
        let Record {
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
            ..
        } = self.read_record(expected_number, neighbors)?;
        let number = journal.numbering.to_visible(number);
        let (settlement, key) = (None, None);
        let entry = JournalEntry {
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
        };
        Ok((entry, previous_number))
    }
}

/// Where a walk through a purse's entries has stopped.
struct StatementEnd {
    next: Option<u64>,
    is_truncated: bool,
}

/// Answers with a map of `entries` and two further fields. `write_entries` returns its entry count and those fields.
#[inline(always)]
fn send_page<T, A: Encode, B: Encode>(
    reply: &mut Reply<T>,
    write_entries: impl FnOnce(&mut Encoder<'_>) -> Result<(usize, (&'static str, A), (&'static str, B))>,
) -> Result {
    Encoder::run_with_capacity::<PAGE_CAPACITY_BYTES, _>(|encoder| {
        let map_position = encoder.begin_open_map();
        encoder.write_name("entries");
        let array_position = encoder.begin_open_array();
        let (entry_count, first_field, second_field) = write_entries(encoder)?;
        encoder.set_open_length(array_position, entry_count as u16);
        let fields: [(_, &dyn Encode); 2] = [(first_field.0, &first_field.1), (second_field.0, &second_field.1)];
        let mut field_count = 1;
        for (name, value) in fields.into_iter().filter(|(_, value)| !value.is_absent()) {
            encoder.write_str(name);
            value.encode(encoder);
            field_count += 1;
        }
        encoder.set_open_length(map_position, field_count);
        reply.send_encoded(encoder);
        Ok(())
    })
}

impl Journal {
    #[inline(never)]
    pub fn send_journal_page(&self, cursor: Option<u64>, reply: &mut Reply<JournalPage>) -> Result {
        self.check_enabled()?;
        let (visible_cursor, end) = (cursor.unwrap_or(1).max(1), self.last_number + 1);
        let (cursor, visible_end) =
            (self.numbering.resolve_cursor(visible_cursor, end), self.numbering.to_visible(end));
        ensure!(
            cursor <= end,
            InvalidArgument,
            "`cursor` {visible_cursor} exceeds the next entry number {visible_end}"
        );
        let (start, mut buffer) = (cursor.max(self.get_first_number()), RecordBuffer::default());
        // The numbers of one page are consecutive.
        let end = self.numbering.find_next_jump(start).unwrap_or(end).min(start + MAX_JOURNAL_PAGE_ENTRY_COUNT as u64);
        send_page(reply, |encoder| {
            let (mut reader, mut number) = (EntryReader::new(self, &mut buffer), start);
            while number < end && encoder.bytes().len() < FULL_PAGE_BYTES {
                reader.read_entry(number, number..end.min(number + WINDOW_LENGTH))?.0.encode(encoder);
                number += 1;
            }
            let next = self.numbering.to_visible(start) + (number - start);
            Ok(((number - start) as usize, ("next", next), ("missed_count", start - cursor)))
        })
    }

    #[inline(never)]
    pub fn send_statement(&self, purse: PurseId, cursor: Option<u64>, reply: &mut Reply<Statement>) -> Result {
        send_page(reply, |encoder| {
            let mut entry_count = 0;
            let StatementEnd { next, is_truncated } = self.visit_entries(purse, cursor, &mut |entry| {
                entry.encode(encoder);
                entry_count += 1;
                encoder.bytes().len() < FULL_PAGE_BYTES
            })?;
            Ok((entry_count, ("next", next), ("is_truncated", is_truncated)))
        })
    }

    /// Passes one page of the entries of `purse` to `visit`, newest first, for as long as that returns true.
    #[inline(never)]
    fn visit_entries(
        &self,
        purse: PurseId,
        cursor: Option<u64>,
        visit: &mut dyn FnMut(JournalEntry<&str>) -> bool,
    ) -> Result<StatementEnd> {
        self.check_enabled()?;
        let last_number = self.last_number_by_purse.get(purse).copied().unwrap_or(0);
        let cursor = cursor.filter(|&cursor| cursor > 0);
        let mut number =
            cursor.map_or(last_number, |cursor| self.numbering.resolve_cursor(cursor, self.last_number + 1));
        let create_cursor_error = || format_error!(InvalidArgument, "`cursor` is not an entry of this purse");
        if number > last_number || cursor.is_some_and(|cursor| cursor != self.numbering.to_visible(number)) {
            return Err(create_cursor_error());
        }
        let mut buffer = RecordBuffer::default();
        let mut reader = EntryReader::new(self, &mut buffer);
        let (mut remaining_count, mut window_length) = (MAX_JOURNAL_PAGE_ENTRY_COUNT, WINDOW_LENGTH);
        while number >= self.get_first_number() {
            if remaining_count == 0 || reader.read_count == MAX_PAGE_READ_COUNT {
                return Ok(StatementEnd { next: Some(self.numbering.to_visible(number)), is_truncated: false });
            }
            let neighbors = (number + 1).saturating_sub(window_length)..number + 1;
            let (entry, previous_number) = reader.read_entry(number, neighbors)?;
            if entry.purse != purse {
                return Err(create_cursor_error());
            }
            remaining_count = if visit(entry) { remaining_count - 1 } else { 0 };
            // A purse's next gap is likely to resemble its last one.
            window_length = if number - previous_number < WINDOW_LENGTH { WINDOW_LENGTH } else { 1 };
            number = previous_number;
        }
        Ok(StatementEnd { next: None, is_truncated: number > 0 })
    }
}

impl LedgerState {
    pub fn search_outcome(&self, purse: PurseId, offer_key: u64, cursor: Option<u64>) -> Result<OutcomeSearch> {
        self.journal.check_enabled()?;
        let mut search =
            OutcomeSearch { is_open: self.purses[purse].offers.contains_key(offer_key), ..OutcomeSearch::default() };
        if search.is_open {
            return Ok(search);
        }
        let StatementEnd { next, is_truncated } = self.journal.visit_entries(purse, cursor, &mut |entry| {
            search.outcome = match entry.kind {
                EntryKind::Release if entry.offer_key == Some(offer_key) => Some(Outcome::Paid),
                EntryKind::Refund if entry.offer_key == Some(offer_key) => Some(Outcome::Refunded),
                _ => return true,
            };
            search.entry = Some(entry.into_owned());
            false
        })?;
        Ok(if search.outcome.is_some() { search } else { OutcomeSearch { next, is_truncated, ..search } })
    }
}
