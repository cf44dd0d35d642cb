//! Decodes a page of one shard as its entries are needed, since they take seven times its memory.

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_interface::SettlementEntry;
use kenvat_protocol::codec::DecodeError;
use kenvat_protocol::settlement_feed::{FeedPage, FeedPosition, RecordDecoder};

pub(super) struct PageDecoder {
    start: FeedPosition,
    record: RecordDecoder,
    later_records: VecDeque<Bytes>,
}

/// An entry with the position that follows it.
pub(super) struct FetchedEntry {
    pub entry: SettlementEntry,
    pub next_position: FeedPosition,
    pub stored_bytes: usize,
}

impl PageDecoder {
    pub fn new(page: FeedPage) -> Self {
        Self { start: page.start, record: RecordDecoder::default(), later_records: page.records.into() }
    }

    pub fn read_entry(&mut self) -> Result<Option<FetchedEntry>, DecodeError> {
        loop {
            let initial_bytes = self.record.remaining_bytes();
            match self.record.read_entry()? {
                Some(entry) if entry.number < self.start.number => {}
                Some(entry) => {
                    let next_position = FeedPosition { number: entry.number.saturating_add(1), ..self.start };
                    let stored_bytes = initial_bytes - self.record.remaining_bytes();
                    return Ok(Some(FetchedEntry { entry, next_position, stored_bytes }));
                }
                None => match self.later_records.pop_front() {
                    Some(record) => self.record = RecordDecoder::new(record)?,
                    None => return Ok(None),
                },
            }
        }
    }
}
