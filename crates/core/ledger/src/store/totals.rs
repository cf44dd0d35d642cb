//! Sums the stored rows, items and holds of each ledger as they were at one instant, while they keep changing.
//!
//! The scan passes over the records in the order of their keys. A record ahead of it is counted just before its first change, and the
//! scan then skips it. So each record is counted once, with the value that it had at the start.
//!
//! A scan for some ledgers finds their pages through the indexes. Those show the present, but a page whose entries have changed has
//! changed itself, and so is counted already. A page can have rows of 128 ledgers, so the indexes can be much longer than the pages. Once
//! the scan has read more of their entries than one pass over all pages would cost, it makes that pass instead.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{ControlFlow, RangeInclusive};

use kenvat_protocol::state::{StateError, StateKey};
use kenvat_protocol::tables::{ARCHIVED_HOLDS, FACET_ACCOUNTS, ITEM_CHUNKS, LEDGER_PAGES, PURSE_PAGES};
use kenvat_protocol::{HashMap, VatId};
use kenvat_shard_state::Host;

use serde::{Deserialize, Serialize};

use super::Store;
use super::holds::Hold;
use super::items::{count_items, decode_ranges};
use super::pages::{Page, PageKey, ROWS_PER_PAGE, RowAddress, decode_page};
use super::records::scan_committed;
use super::rows::{Row, RowKind};
use super::slots::SlotRecord;
use crate::ids::PurseKey;

const SCANNED_TABLES: [u8; 3] = [PURSE_PAGES, ITEM_CHUNKS, ARCHIVED_HOLDS];
const _: () = assert!(PURSE_PAGES < ITEM_CHUNKS && ITEM_CHUNKS < ARCHIVED_HOLDS);
/// A page takes about as long as this many other records.
const PAGE_RECORD_COUNT: usize = 16;

/// What one shard stores of one ledger, in units or items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Includes the treasury.
    pub purse_total: u128,
    pub hold_total: u128,
    /// Includes spending facets.
    pub purse_count: u64,
    /// Without released holds.
    pub hold_count: u64,
    /// The export of a Wasm ledger does not count them separately.
    #[serde(skip)]
    pub facet_count: u64,
}

impl Totals {
    pub fn add_totals(&mut self, other: &Self) {
        self.purse_total += other.purse_total;
        self.hold_total += other.hold_total;
        self.purse_count += other.purse_count;
        self.hold_count += other.hold_count;
        self.facet_count += other.facet_count;
    }
}

pub struct TotalsScan {
    totals: HashMap<VatId, Totals>,
    /// What remains to be read: ranges of the indexes, and then those of [`SCANNED_TABLES`] in ascending order.
    ranges: VecDeque<RangeInclusive<StateKey>>,
    /// All records before it are counted, or belong to no selected ledger.
    position: StateKey,
    /// The further keys that are counted, including those that had no record at the start.
    counted_keys: BTreeSet<StateKey>,
    /// The entries of the indexes that may still lead to counted pages.
    remaining_repeat_count: usize,
}

impl TotalsScan {
    /// Returns whether the record of `key` was uncounted. The caller must then count it.
    fn mark_counted(&mut self, key: StateKey) -> bool {
        key >= self.position && self.counted_keys.insert(key)
    }

    /// Must precede each change of `page`.
    #[inline(never)]
    pub fn count_page_once(&mut self, key: PageKey, page: &Page) {
        if self.mark_counted(key.to_state_key()) {
            self.count_page(key, page);
        }
    }

    /// Must precede each change of a chunk, which has `item_count` items before it.
    pub fn count_chunk_once(&mut self, key: StateKey, item_count: u128) {
        if self.mark_counted(key) && item_count > 0 {
            self.count_chunk(key, item_count);
        }
    }

    /// Must precede each change of the archive at `key`, which has `hold` before it.
    pub fn count_archived_hold_once(&mut self, key: StateKey, hold: Option<&Hold>) {
        if self.mark_counted(key)
            && let Some(hold) = hold
        {
            self.count_hold(hold);
        }
    }

    fn count_page(&mut self, key: PageKey, page: &Page) {
        for row in key.iterate_rows(page).map(|(_, bytes)| Row::decode(bytes)).filter(|row| row.kind != RowKind::Free) {
            let totals = self.totals.entry(row.vat.get_ledger_vat()).or_default();
            totals.purse_total += if row.kind == RowKind::UnitPurse { row.value.into() } else { 0 };
            totals.purse_count += 1;
            totals.facet_count += u64::from(row.kind == RowKind::SpendingFacet);
        }
    }

    fn count_chunk(&mut self, key: StateKey, item_count: u128) {
        self.totals.entry(VatId(key.parts[0]).get_ledger_vat()).or_default().purse_total += item_count;
    }

    fn count_hold(&mut self, hold: &Hold) {
        if !hold.is_released {
            let totals = self.totals.entry(hold.key.purse.ledger()).or_default();
            totals.hold_total += u128::from(hold.amount.count());
            totals.hold_count += 1;
        }
    }

    fn count_stored_page(&mut self, key: PageKey, value: &[u8]) -> Result<(), StateError> {
        let mut page = [0; size_of::<Page>()];
        decode_page(value, &mut page).map(|()| self.count_page(key, &page))
    }

    fn count_stored_record(&mut self, key: StateKey, value: &[u8]) -> Result<(), StateError> {
        match key.table {
            _ if self.counted_keys.contains(&key) => {}
            PURSE_PAGES => self.count_stored_page(PageKey::from_state_key(key), value)?,
            ITEM_CHUNKS => self.count_chunk(key, count_items(&decode_ranges(value)?)),
            _ => self.count_hold(&Hold::decode(value)?),
        }
        Ok(())
    }

    /// Counts the page to which the index entry `key` leads, and returns whether that was uncounted.
    fn count_indexed_page(&mut self, key: StateKey, host: &mut dyn Host) -> Result<bool, StateError> {
        let id = if key.table == LEDGER_PAGES { key.parts[1] * u64::from(ROWS_PER_PAGE) } else { key.parts[1] };
        let page_key = RowAddress::from(PurseKey::new(VatId(key.parts[0]), id)).get_page_key();
        let is_uncounted = self.mark_counted(page_key.to_state_key());
        if is_uncounted {
            let value = host.get_committed_state().read_value(page_key.to_state_key())?;
            self.count_stored_page(page_key, &value.unwrap_or_default())?;
        }
        Ok(is_uncounted)
    }

    /// Counts up to `limit` records of `range`. Returns their number, and the key of the range's next record.
    fn count_records(
        &mut self,
        range: RangeInclusive<StateKey>,
        limit: usize,
        host: &mut dyn Host,
    ) -> Result<(usize, Option<StateKey>), StateError> {
        let (mut record_count, mut next_key) = (0, None);
        if range.start().table == PURSE_PAGES {
            // An uncounted page has no uncommitted change. Reading past the cache evicts nothing, and checks what is stored.
            scan_committed(host.get_committed_state(), range, |key, value| {
                if record_count >= limit {
                    next_key = Some(key);
                    return Ok(ControlFlow::Break(()));
                }
                record_count += PAGE_RECORD_COUNT;
                self.count_stored_record(key, value).map(ControlFlow::Continue)
            })?;
            return Ok((record_count, next_key));
        }
        for (key, value) in host.scan_values(range, limit + 1)? {
            if record_count >= limit {
                return Ok((record_count, Some(key)));
            }
            record_count += 1;
            if SCANNED_TABLES.contains(&key.table) {
                self.count_stored_record(key, &value)?;
            } else if self.count_indexed_page(key, host)? {
                record_count += PAGE_RECORD_COUNT;
            } else {
                self.remaining_repeat_count = self.remaining_repeat_count.saturating_sub(1);
            }
        }
        Ok((record_count, None))
    }

    /// Replaces the remaining ranges of the indexes by that of all pages.
    fn abandon_indexes(&mut self) {
        self.ranges.retain(|range| SCANNED_TABLES.contains(&range.start().table));
        let end = *StateKey::get_prefix_range(PURSE_PAGES, &[]).end();
        if self.position <= end {
            self.ranges.push_front(self.position..=end);
        }
    }
}

impl Store {
    /// Starts to count the records as they are now. It replaces a count in progress.
    pub fn start_totals(&mut self) {
        let position = StateKey::new(SCANNED_TABLES[0], [0; 3]);
        let ranges = SCANNED_TABLES.map(|table| StateKey::get_prefix_range(table, &[])).into();
        let mut scan = TotalsScan {
            totals: HashMap::default(),
            ranges,
            position,
            counted_keys: BTreeSet::new(),
            remaining_repeat_count: 0,
        };
        self.holds.iterate_resident_holds().for_each(|hold| scan.count_hold(hold));
        self.pages.iterate_uncommitted_pages().for_each(|(key, page)| scan.count_page_once(key, page));
        self.totals_scan = Some(Box::new(scan));
    }

    /// Lets the count in progress omit the records of other vats than `vats`. Only the totals of ledgers all of whose partitions are
    /// among those are then complete.
    pub fn narrow_totals(&mut self, vats: &BTreeSet<VatId>) {
        let Some(scan) = &mut self.totals_scan else { return };
        scan.ranges.clear();
        // Each ledger's treasury has a page of its own, which this omits. A few entries for each vat make up for that.
        let page_count = self.allocator.get_used_row_count().div_ceil(ROWS_PER_PAGE) as usize;
        scan.remaining_repeat_count = (page_count + vats.len()) * PAGE_RECORD_COUNT;
        for table in [LEDGER_PAGES, FACET_ACCOUNTS, ITEM_CHUNKS, ARCHIVED_HOLDS] {
            for vat in vats {
                let (start, end) = StateKey::get_prefix_range(table, &[vat.0]).into_inner();
                let start = if SCANNED_TABLES.contains(&table) { start.max(scan.position) } else { start };
                scan.ranges.extend((start <= end).then_some(start..=end));
            }
        }
    }

    /// Counts about `max_record_count` more records. Returns the totals of each ledger at [`Self::start_totals`] once, when they
    /// are complete.
    pub fn advance_totals(
        &mut self,
        max_record_count: usize,
        host: &mut dyn Host,
    ) -> Result<Option<HashMap<VatId, Totals>>, StateError> {
        let mut remaining_count = max_record_count.clamp(1, u32::MAX as usize);
        while let Some(scan) = self.totals_scan.as_mut().filter(|_| remaining_count > 0) {
            if let Some(range) = scan.ranges.pop_front() {
                let end = *range.end();
                let (record_count, next_key) = scan.count_records(range, remaining_count, host)?;
                remaining_count = remaining_count.saturating_sub(record_count.max(1));
                next_key.inspect(|&key| scan.ranges.push_front(key..=end));
            }
            let Some(&position) = scan.ranges.front().map(RangeInclusive::start) else {
                return Ok(self.totals_scan.take().map(|scan| scan.totals));
            };
            if SCANNED_TABLES.contains(&position.table) {
                (scan.position, scan.counted_keys) = (position, scan.counted_keys.split_off(&position));
            } else if scan.remaining_repeat_count == 0 {
                scan.abandon_indexes();
            }
        }
        Ok(None)
    }
}
