//! The recent activity of all channels, as one state record per batch.
//!
//! A key per message and per counter would cost every replica four state operations per message. A journal record
//! costs two per batch: it is written, and deleted about a second later, when its messages are normally acknowledged.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use bytes::Bytes;
use kenvat_protocol::codec::{DecodeError, Reader, write_bytes, write_varint};
use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::{BatchId, ShardId, Timestamp};

use crate::tables::{CHANNEL_JOURNAL, create_key};

const RETENTION: Duration = Duration::from_secs(1);
/// Records are retired early above this size. It bounds the memory that unacknowledged messages take.
const MAX_RETAINED_BYTES: usize = 4 << 20;

pub struct Record {
    pub index: u64,
    pub encoded: Bytes,
    batch: BatchId,
    created_at: Timestamp,
}

pub struct Entry<'a> {
    pub peer: ShardId,
    pub sequence: u64,
    /// The message sent to `peer`. `None` means that the messages from `peer` were accepted through `sequence`.
    pub message: Option<&'a [u8]>,
}

impl Record {
    pub fn visit_entries(&self, mut visit: impl FnMut(Entry<'_>)) -> Result<(), DecodeError> {
        let mut reader = Reader::new(&self.encoded);
        while !reader.is_empty() {
            let (tag, sequence) = (reader.read_varint_u32()?, reader.read_varint()?);
            let message = (tag & 1 != 0).then(|| reader.read_bytes()).transpose()?;
            visit(Entry { peer: ShardId(tag >> 1 & ShardId::MAX.0), sequence, message });
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Journal {
    records: VecDeque<Record>,
    retained_bytes: usize,
    next_index: u64,
    open_record: Vec<u8>,
    message_buffer: Vec<u8>,
}

impl Journal {
    pub fn open(state: &mut dyn StateReader, now: Timestamp) -> Result<Self, StateError> {
        let mut journal = Self::default();
        state.scan_range(StateKey::get_prefix_range(CHANNEL_JOURNAL, &[]), &mut |key, value| {
            journal.next_index = key.parts[0];
            journal.retain_record(Bytes::copy_from_slice(value), BatchId(0), now);
            ControlFlow::Continue(())
        })?;
        Ok(journal)
    }

    fn retain_record(&mut self, encoded: Bytes, batch: BatchId, created_at: Timestamp) {
        self.retained_bytes += encoded.len();
        self.records.push_back(Record { index: self.next_index, encoded, batch, created_at });
        self.next_index += 1;
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.records.iter()
    }

    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    pub fn retained_bytes(&self) -> usize {
        self.retained_bytes
    }

    pub fn open_bytes(&self) -> usize {
        self.open_record.len()
    }

    /// Returns the size of the encoded message.
    pub fn append_message(&mut self, peer: ShardId, sequence: u64, message: &Message) -> usize {
        message.encode(&mut self.message_buffer);
        write_varint(&mut self.open_record, u64::from(peer.0) << 1 | 1);
        write_varint(&mut self.open_record, sequence);
        write_bytes(&mut self.open_record, &self.message_buffer);
        let size_bytes = self.message_buffer.len();
        super::reset_buffer(&mut self.message_buffer);
        size_bytes
    }

    pub fn append_accepted_sequence(&mut self, peer: ShardId, sequence: u64) {
        write_varint(&mut self.open_record, u64::from(peer.0) << 1);
        write_varint(&mut self.open_record, sequence);
    }

    /// Writes the entries appended since the last call, if there are any, and returns their record.
    pub fn seal_record(&mut self, batch: &mut WriteBatch, batch_id: BatchId, now: Timestamp) -> Option<&Record> {
        if self.open_record.is_empty() {
            return None;
        }
        batch.put(create_key(CHANNEL_JOURNAL, self.next_index), &self.open_record);
        self.retain_record(Bytes::copy_from_slice(&self.open_record), batch_id, now);
        super::reset_buffer(&mut self.open_record);
        self.records.back()
    }

    /// Deletes and returns the oldest record if it is due. The caller saves what it still needs in the same batch.
    pub fn retire_record(&mut self, batch: &mut WriteBatch, committed: BatchId, now: Timestamp) -> Option<Record> {
        let is_full = self.retained_bytes > MAX_RETAINED_BYTES;
        let is_due =
            |record: &mut Record| record.batch <= committed && (is_full || record.created_at + RETENTION <= now);
        let record = self.records.pop_front_if(is_due)?;
        self.retained_bytes -= record.encoded.len();
        batch.delete(create_key(CHANNEL_JOURNAL, record.index));
        Some(record)
    }

    /// Returns when retirement needs a batch of its own, because no other batch has carried it.
    pub fn next_deadline(&self, committed: BatchId) -> Timestamp {
        let oldest = self.records.front().filter(|record| record.batch <= committed);
        oldest.map_or(Timestamp::MAX, |record| record.created_at + 2 * RETENTION)
    }
}
