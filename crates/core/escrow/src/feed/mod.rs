//! The numbered settlements of one escrow, which the operator reads with a cursor.
//!
//! A settlement only appends to a buffer, which its batch writes as one record, so no reader can delay it. Readers see committed
//! records only. The oldest records are deleted when the feed exceeds its size. See `journal/settlement-feed.md`.

mod entry;
mod export;
mod reading;

use std::collections::VecDeque;
use std::ops::Range;

use kenvat_ledger::settlement::{FeeShare, OfferShare};
use kenvat_protocol::codec::{decode_value, encode_value, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{SETTLEMENT_FEED, SETTLEMENT_READERS};
use kenvat_protocol::{AccountId, BatchId, VatId};
use kenvat_shard_state::choose_restored_number;
use kenvat_shard_state::keys::scan_keys;
use kenvat_shard_state::object_ids::OPERATOR_ACCOUNT;
use serde::{Deserialize, Serialize};

use self::reading::WaitingReader;
use crate::operation::{ARCHIVE_FUEL, Operation};

/// What a shard's feed retains, unless the operator's `max_shard_ledger_bytes` or a nearly full disk permits less.
pub const MAX_FEED_BYTES: u64 = 1 << 30;
/// A record ends with the entry that reaches this size, which bounds what a page reads beyond its entries.
const RECORD_BYTES: usize = 16 << 10;
/// What a record counts besides its value.
const RECORD_OVERHEAD_BYTES: u64 = 32;
/// A deletion frees one part in this many of the limit, so that few batches scan for old records.
const DELETED_FRACTION_DIVISOR: u64 = 1024;
const DELETED_RECORD_COUNT: usize = 256;
const SUMMARY_KEY: StateKey = StateKey::new(SETTLEMENT_READERS, [0; 3]);

#[derive(Serialize, Deserialize)]
struct Summary {
    /// No settlement with a lower number is retained.
    first_number: u64,
    next_number: u64,
    size_bytes: u64,
    /// The shard's id epoch at the last settlement.
    id_epoch: u32,
    /// The numbers that restores have skipped, which no reader has missed.
    gaps: Vec<Range<u64>>,
    /// Is derived from the time of the first settlement, and is 0 before it.
    feed_tag: u16,
}

pub struct SettlementFeed {
    summary: Summary,
    is_summary_dirty: bool,
    /// The records of the open batch. Each has its first number, its time and its entries.
    buffer: Vec<u8>,
    /// The last number of each of those records, and its range in `buffer`.
    open_records: Vec<(u64, Range<usize>)>,
    /// The time of the last entry in `buffer`.
    last_time_us: u64,
    /// Each uncommitted batch with settlements, and the number that follows them.
    uncommitted_batches: VecDeque<(BatchId, u64)>,
    /// The number that follows the committed settlements.
    committed_number: u64,
    readers: Vec<WaitingReader>,
    /// Whether the last step has left records to delete.
    is_deleting: bool,
}

/// A record is stored under its last number, so that a scan from any number starts with that number's record.
fn get_record_key(last_number: u64) -> StateKey {
    StateKey::new(SETTLEMENT_FEED, [last_number, 0, 0])
}

impl SettlementFeed {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let summary = match state.read_value(SUMMARY_KEY)? {
            Some(value) => decode_value(&value)?,
            None => {
                Summary { first_number: 1, next_number: 1, size_bytes: 0, id_epoch: 0, gaps: Vec::new(), feed_tag: 0 }
            }
        };
        Ok(Self {
            committed_number: summary.next_number,
            summary,
            is_summary_dirty: false,
            buffer: Vec::new(),
            open_records: Vec::new(),
            last_time_us: 0,
            uncommitted_batches: VecDeque::new(),
            readers: reading::load_readers(state)?,
            is_deleting: false,
        })
    }

    /// Records a settlement of `agent` and its account, and returns its number.
    #[inline]
    pub fn append_settlement(
        &mut self,
        agent: (VatId, AccountId),
        shares: &[OfferShare<'_>],
        fees: &[FeeShare<'_>],
        (time_us, id_epoch): (u64, u32),
    ) -> u64 {
        if self.summary.id_epoch != id_epoch {
            self.skip_numbers(time_us, id_epoch);
        }
        let (number, start) = (self.summary.next_number, self.buffer.len());
        let can_append =
            |(last_number, range): &(u64, Range<usize>)| last_number + 1 == number && range.len() < RECORD_BYTES;
        if !self.open_records.last().is_some_and(can_append) || time_us < self.last_time_us {
            if self.summary.feed_tag == 0 {
                self.summary.feed_tag = (time_us % u64::from(u16::MAX)) as u16 + 1;
            }
            write_varint(&mut self.buffer, number);
            self.open_records.push((number, start..start));
            self.summary.size_bytes += RECORD_OVERHEAD_BYTES;
            self.last_time_us = 0;
        }
        write_varint(&mut self.buffer, time_us - std::mem::replace(&mut self.last_time_us, time_us));
        entry::encode_entry(agent, shares, fees, &mut self.buffer);
        let (last_number, range) = self.open_records.last_mut().expect("a record is open");
        (*last_number, range.end) = (number, self.buffer.len());
        self.summary.size_bytes += (self.buffer.len() - start) as u64;
        self.summary.next_number += 1;
        number
    }

    /// Continues above every number that the shard may have used in the state that it has lost.
    #[cold]
    fn skip_numbers(&mut self, time_us: u64, id_epoch: u32) {
        let summary = &mut self.summary;
        let number = choose_restored_number(summary.next_number, time_us, id_epoch);
        summary.gaps.push(summary.next_number..number);
        (summary.next_number, summary.id_epoch) = (number, id_epoch);
    }

    /// Returns the number of settlements from `cursor` on that have been deleted.
    fn count_deleted(&self, cursor: u64) -> u64 {
        let Summary { first_number, ref gaps, .. } = self.summary;
        let cursor = cursor.max(1);
        let skipped_count: u64 =
            gaps.iter().map(|gap| gap.end.min(first_number).saturating_sub(gap.start.max(cursor))).sum();
        first_number.saturating_sub(cursor) - skipped_count
    }

    pub fn next_deadline_us(&self) -> Option<u64> {
        let deadlines_us = self.readers.iter().map(|reader| reader.get_deadline_us(self.committed_number));
        if self.is_deleting { Some(0) } else { deadlines_us.min() }
    }

    pub fn estimate_unwritten_bytes(&self) -> usize {
        self.buffer.len() + usize::from(self.is_summary_dirty)
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, batch_id: BatchId) {
        if self.estimate_unwritten_bytes() == 0 {
            return;
        }
        for (last_number, range) in self.open_records.drain(..) {
            batch.put(get_record_key(last_number), &self.buffer[range]);
        }
        batch.put(SUMMARY_KEY, &encode_value(&self.summary));
        self.buffer.clear();
        self.buffer.shrink_to(16 * RECORD_BYTES);
        self.is_summary_dirty = false;
        self.uncommitted_batches.push_back((batch_id, self.summary.next_number));
    }

    pub fn handle_commit(&mut self, batch_id: BatchId) {
        while let Some((_, number)) = self.uncommitted_batches.pop_front_if(|(batch, _)| *batch <= batch_id) {
            self.committed_number = number;
        }
    }
}

impl Operation<'_> {
    /// Answers the readers that are due, and deletes the oldest records, for about `max_fuel` more.
    pub fn maintain_feed(&mut self, max_fuel: u64) -> Result<(), StateError> {
        self.answer_readers(self.fuel_used + max_fuel)?;
        if self.escrow.feed.summary.size_bytes == 0 {
            return Ok(());
        }
        let limit_bytes = self.host.get_quotas(OPERATOR_ACCOUNT)?.max_shard_ledger_bytes.min(MAX_FEED_BYTES);
        let feed = &mut self.escrow.feed;
        if feed.summary.size_bytes <= limit_bytes && !feed.is_deleting {
            return Ok(());
        }
        let (summary, mut keys) = (&mut feed.summary, Vec::new());
        let target_bytes = limit_bytes - limit_bytes / DELETED_FRACTION_DIVISOR;
        let range = get_record_key(summary.first_number)..=get_record_key(u64::MAX);
        scan_keys(self.host.get_committed_state(), range, DELETED_RECORD_COUNT, |key, value| {
            if summary.size_bytes > target_bytes {
                summary.size_bytes -= RECORD_OVERHEAD_BYTES + value.len() as u64;
                summary.first_number = key.parts[0] + 1;
                keys.push(key);
            }
            Ok(())
        })?;
        feed.is_deleting = keys.len() == DELETED_RECORD_COUNT && summary.size_bytes > target_bytes;
        feed.is_summary_dirty |= !keys.is_empty();
        self.fuel_used += ARCHIVE_FUEL * keys.len() as u64;
        keys.into_iter().for_each(|key| self.host.delete_value(key));
        Ok(())
    }
}
