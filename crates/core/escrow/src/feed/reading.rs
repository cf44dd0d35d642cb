//! `read_settlements`, and its callers that wait for a settlement.

use std::ops::ControlFlow;

use kenvat_interface::limits::MAX_PAGE_ENTRY_COUNT;
use kenvat_interface::{SettlementPage, format_error};
use kenvat_protocol::codec::{DecodeError, decode_value, encode_value};
use kenvat_protocol::message::Message;
use kenvat_protocol::settlement_feed::RecordDecoder;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::SETTLEMENT_READERS;
use kenvat_shard_state::keys::scan_keys;

use super::get_record_key;
use crate::arguments::decode_arguments;
use crate::operation::{BYTE_FUEL, MethodResult, Operation, get_reply_target, require};

const MAX_WAIT_MS: u64 = 60_000;
/// Further callers get their empty page at once.
const MAX_READER_COUNT: usize = 64;
/// A page ends with the entry that reaches this stored size. Its encoding, with the fields' names, is at most 20 times as large.
const PAGE_BYTES: usize = 32 << 10;

/// A call whose page would be empty. It is stored, so that a new leader answers it.
pub struct WaitingReader {
    /// The lowest that no other waiting reader has.
    index: u64,
    call: Message,
    cursor: u64,
    /// A page that is empty at this time of the shard is returned.
    deadline_us: u64,
    token_generation: u64,
}

fn get_reader_key(index: u64) -> StateKey {
    StateKey::new(SETTLEMENT_READERS, [1, index, 0])
}

impl WaitingReader {
    pub fn get_deadline_us(&self, committed_number: u64) -> u64 {
        if self.cursor < committed_number { 0 } else { self.deadline_us }
    }
}

/// Returns the stored readers, all of which are due.
pub fn load_readers(state: &mut dyn StateReader) -> Result<Vec<WaitingReader>, StateError> {
    let mut readers = Vec::new();
    scan_keys(state, get_reader_key(0)..=get_reader_key(u64::MAX), usize::MAX, |key, value| {
        let (cursor, token_generation, call): (_, _, Vec<u8>) = decode_value(value)?;
        let call = Message::decode(&call.into())?;
        readers.push(WaitingReader { index: key.parts[1], call, cursor, deadline_us: 0, token_generation });
        Ok(())
    })?;
    Ok(readers)
}

/// Adds the entries of `record` from `page.next` on. Returns whether the page has room for more.
fn extend_page(page: &mut SettlementPage, size_bytes: &mut usize, record: &[u8]) -> Result<bool, DecodeError> {
    let mut decoder = RecordDecoder::new(record.to_vec().into())?;
    let mut remaining_bytes = decoder.remaining_bytes();
    while let Some(entry) = decoder.read_entry()? {
        let entry_bytes = std::mem::replace(&mut remaining_bytes, decoder.remaining_bytes()) - remaining_bytes;
        if entry.number >= page.next {
            page.next = entry.number + 1;
            page.entries.push(entry);
            *size_bytes += entry_bytes;
            if page.entries.len() >= MAX_PAGE_ENTRY_COUNT || *size_bytes >= PAGE_BYTES {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

impl Operation<'_> {
    pub fn read_settlements(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "read_settlements", cursor: Option<u64>, wait_ms: Option<u64>);
        let wait_ms = wait_ms.unwrap_or(0);
        require!(wait_ms <= MAX_WAIT_MS, InvalidArgument, "`wait_ms` {wait_ms} exceeds the limit of {MAX_WAIT_MS}");
        let feed = &mut self.escrow.feed;
        let cursor = cursor.unwrap_or(feed.summary.first_number).max(1);
        let can_wait = wait_ms > 0 && get_reply_target(message).is_some() && feed.readers.len() < MAX_READER_COUNT;
        if cursor < feed.committed_number || !can_wait {
            return Ok(self.send_page(message, cursor)?);
        }
        let index = (0..).find(|&index| feed.readers.iter().all(|reader| reader.index != index)).unwrap_or_default();
        let (token_generation, mut encoded_call) = (self.host.get_admin_token_generation(), Vec::new());
        message.encode(&mut encoded_call);
        self.host.put_value(get_reader_key(index), encode_value(&(cursor, token_generation, encoded_call)).into());
        let deadline_us = self.time_us + wait_ms * 1000;
        feed.readers.push(WaitingReader { index, call: message.clone(), cursor, deadline_us, token_generation });
        Ok(())
    }

    fn send_page(&mut self, call: &Message, cursor: u64) -> Result<(), StateError> {
        let feed = &self.escrow.feed;
        let next = cursor.max(feed.summary.first_number);
        let mut page = SettlementPage { entries: Vec::new(), next, missed_count: feed.count_deleted(cursor) };
        let (mut size_bytes, mut result) = (0, Ok(true));
        self.host.get_committed_state().scan_range(
            get_record_key(next)..=get_record_key(u64::MAX),
            &mut |_, record| {
                result = extend_page(&mut page, &mut size_bytes, record);
                if matches!(result, Ok(true)) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            },
        )?;
        result?;
        self.fuel_used += size_bytes as u64 * BYTE_FUEL;
        self.send_result(call, &page);
        Ok(())
    }

    /// Answers the waiting readers that are due, until `fuel_used` reaches `max_fuel`.
    pub(super) fn answer_readers(&mut self, max_fuel: u64) -> Result<(), StateError> {
        let (time_us, committed_number) = (self.time_us, self.escrow.feed.committed_number);
        // A deadline is further away than any wait only after a reset of the shard's time.
        let waiting_range = time_us + 1..=time_us + MAX_WAIT_MS * 1000;
        let is_due = |reader: &WaitingReader| !waiting_range.contains(&reader.get_deadline_us(committed_number));
        while self.fuel_used < max_fuel
            && let Some(position) = self.escrow.feed.readers.iter().position(is_due)
        {
            let WaitingReader { index, call, cursor, token_generation, .. } = self.escrow.feed.readers.remove(position);
            self.host.delete_value(get_reader_key(index));
            if token_generation < self.host.get_admin_token_generation() {
                self.refuse_message(
                    &call,
                    &format_error!(Retired, "the administrator token was rotated; call get_escrow again"),
                );
            } else {
                self.send_page(&call, cursor)?;
            }
            if self.must_yield(max_fuel) {
                break;
            }
        }
        Ok(())
    }
}
