//! Statements, outcomes and the auditor's pages, on the shard of their journal.

use std::ops::Range;

use kenvat_interface::limits::MAX_JOURNAL_PAGE_ENTRY_COUNT;
use kenvat_interface::{EntryKind, JournalEntry, JournalPage, Outcome, OutcomeSearch, PurseId, Statement};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{Status, VatId};
use kenvat_shard_state::{Failure, Host};
use serde::{Deserialize, Serialize};

use super::entries::Record;
use super::rings::{Journals, Ring, Rings};
use crate::store::require;

/// A page ends once its [estimated size](estimate_entry_bytes) has reached this.
const FULL_PAGE_BYTES: usize = 19 << 10;
/// The reads of the store for one page of a statement.
const MAX_STATEMENT_READ_COUNT: usize = 32;
/// The consecutive entries that a statement reads at once, while those of its purse are that close to each other.
const WINDOW_LENGTH: u64 = 32;

/// What the shard of a purse knows about a page of its entries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StatementRequest {
    pub purse: PurseId,
    /// Tells a purse without entries from one whose entries have all expired.
    pub has_entries: bool,
    pub cursor: Option<u64>,
}

fn estimate_entry_bytes(entry: &JournalEntry) -> usize {
    let text_bytes = [&entry.memo, &entry.key].into_iter().flatten().map(String::len).sum::<usize>();
    128 + 9 * entry.amount.items().len() + text_bytes
}

#[cold]
pub fn create_disabled_failure() -> Failure {
    Failure::new_refusal(Status::Forbidden, "the ledger has no journal; its issuer can call `enable_journal`")
}

impl Rings {
    fn get_enabled_ring(&mut self, vat: VatId, host: &mut dyn Host) -> Result<&Ring, Failure> {
        Ok(self.find_ring(vat, host)?.ok_or_else(create_disabled_failure)?)
    }
}

impl Ring {
    /// Returns the records of `numbers`, which must be retained.
    pub(super) fn read_records(
        &self,
        numbers: Range<u64>,
        host: &mut dyn Host,
    ) -> Result<Vec<Record<String>>, StateError> {
        let mut records = Vec::new();
        while let Some(start) = Some(numbers.start + records.len() as u64).filter(|&start| start < numbers.end) {
            let count = (numbers.end - start).min(self.size.entry_count - start % self.size.entry_count);
            let values =
                host.scan_values(self.get_record_key(start)..=self.get_record_key(start + count - 1), usize::MAX)?;
            for (index, number) in (start..start + count).enumerate() {
                records.push(Record::decode_stored(values.get(index).map(|(_, value)| &value[..]), number)?);
            }
        }
        Ok(records)
    }

    fn create_entry(&self, record: Record<String>) -> JournalEntry {
        let number = self.position.numbering.to_visible(record.number);
        record.into_entry(number)
    }
}

impl Journals {
    /// Returns the entries of `vat` from `cursor` on, and whether they end with the newest one.
    pub fn read_journal_page(
        &mut self,
        vat: VatId,
        cursor: Option<u64>,
        host: &mut dyn Host,
    ) -> Result<(JournalPage, bool), Failure> {
        let ring = self.rings.get_enabled_ring(vat, host)?;
        let (numbering, next_number) = (&ring.position.numbering, ring.get_next_number());
        let visible_cursor = cursor.unwrap_or(1).max(1);
        let cursor = numbering.resolve_cursor(visible_cursor, next_number, host);
        require!(
            cursor <= next_number,
            InvalidArgument,
            "`cursor` {visible_cursor} exceeds the next entry number {}",
            numbering.to_visible(next_number)
        );
        let start = cursor.max(ring.get_first_number());
        // The numbers of one page are consecutive.
        let end =
            numbering.find_next_jump(start).unwrap_or(next_number).min(start + MAX_JOURNAL_PAGE_ENTRY_COUNT as u64);
        let mut page_bytes = 0;
        let entries = ring.read_records(start..end, host)?.into_iter().map(|record| ring.create_entry(record));
        let entries = Vec::from_iter(entries.take_while(|entry| {
            let has_room = page_bytes < FULL_PAGE_BYTES;
            page_bytes += estimate_entry_bytes(entry);
            has_room
        }));
        let entry_count = entries.len() as u64;
        let next = numbering.to_visible(start) + entry_count;
        let previous_number = numbering.find_fork(visible_cursor, cursor);
        let page = JournalPage { entries, next, missed_count: start - cursor, missing_shards: None, previous_number };
        Ok((page, start + entry_count == next_number))
    }

    /// Returns one page of the entries of a purse in the partition `vat`, newest first.
    pub fn read_statement(
        &mut self,
        vat: VatId,
        request: StatementRequest,
        host: &mut dyn Host,
    ) -> Result<Statement, Failure> {
        let ring = self.rings.get_enabled_ring(vat, host)?;
        let (numbering, first_number) = (&ring.position.numbering, ring.get_first_number());
        let head = self.heads.read_head(ring, request.purse, request.has_entries, host)?;
        let cursor = request.cursor.filter(|&cursor| cursor > 0);
        let mut number = cursor.map_or(head, |cursor| numbering.resolve_cursor(cursor, ring.get_next_number(), host));
        let create_cursor_failure = || Failure::new_invalid_argument("`cursor` is not an entry of this purse");
        if number > head || cursor.is_some_and(|cursor| cursor != numbering.to_visible(number)) {
            return Err(create_cursor_failure());
        }

        let (mut entries, mut page_bytes, mut read_count) = (Vec::new(), 0, 0);
        // The unvisited records of the last read, in ascending order.
        let (mut window, mut window_length) = (Vec::<Record<String>>::new(), WINDOW_LENGTH);
        while number >= first_number {
            window.truncate(window.partition_point(|record| record.number <= number));
            let is_full = entries.len() == MAX_JOURNAL_PAGE_ENTRY_COUNT || page_bytes >= FULL_PAGE_BYTES;
            if is_full || window.is_empty() && read_count == MAX_STATEMENT_READ_COUNT {
                return Ok(Statement { entries, next: Some(numbering.to_visible(number)), is_truncated: false });
            }
            if window.is_empty() {
                window =
                    ring.read_records((number + 1).saturating_sub(window_length).max(first_number)..number + 1, host)?;
                read_count += 1;
            }
            let record =
                window.pop().filter(|record| record.purse == request.purse).ok_or_else(create_cursor_failure)?;
            // A purse's next gap is likely to resemble its last one.
            window_length =
                if number.saturating_sub(record.previous_number) < WINDOW_LENGTH { WINDOW_LENGTH } else { 1 };
            number = record.previous_number;
            let entry = ring.create_entry(record);
            page_bytes += estimate_entry_bytes(&entry);
            entries.push(entry);
        }
        Ok(Statement { entries, next: None, is_truncated: number > 0 })
    }

    /// Searches one page of a statement for the end of the offer `offer_key`, which is not open.
    pub fn find_outcome(
        &mut self,
        vat: VatId,
        request: StatementRequest,
        offer_key: u64,
        host: &mut dyn Host,
    ) -> Result<OutcomeSearch, Failure> {
        let Statement { entries, next, is_truncated } = self.read_statement(vat, request, host)?;
        let describe_end = |entry: JournalEntry| {
            let outcome = match entry.kind {
                EntryKind::Release => Outcome::Paid,
                EntryKind::Refund => Outcome::Refunded,
                _ => return None,
            };
            Some(OutcomeSearch { outcome: Some(outcome), entry: Some(entry), ..OutcomeSearch::default() })
        };
        let search = entries.into_iter().filter(|entry| entry.offer_key == Some(offer_key)).find_map(describe_end);
        Ok(search.unwrap_or(OutcomeSearch { next, is_truncated, ..OutcomeSearch::default() }))
    }
}
