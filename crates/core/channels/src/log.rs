//! The recent activity of all channels, as one state record per batch.
//!
//! A key per message and per counter would cost every replica four state operations per message. A log record
//! costs two per batch: it is written, and deleted within about a second, when its messages are normally acknowledged.
//! In memory the records share ring buffers, so a message needs no allocation and no reference count.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::time::Duration;

use kenvat_protocol::codec::{DecodeError, Reader, write_bytes, write_varint};
use kenvat_protocol::message::Message;
use kenvat_protocol::prefetch::prefetch_line;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::{CHANNEL_LOG, create_key};
use kenvat_protocol::{BatchId, ShardId, Timestamp};

const RETENTION: Duration = Duration::from_secs(1);
/// Records are retired early above this size. It bounds the memory that unacknowledged messages take.
const MAX_RETAINED_BYTES: usize = 3 << 20;

/// Where the log holds an encoded message, until its record is retired.
#[derive(Clone, Copy)]
pub struct MessageLocation {
    /// Counts all bytes since the log was opened, and wraps.
    offset: u32,
    pub size_bytes: u32,
}

/// One item of a record.
#[derive(Clone, Copy)]
pub struct Entry {
    pub peer: ShardId,
    pub sequence: u64,
    /// Whether message `sequence` was sent to `peer`. Otherwise those from `peer` were accepted through `sequence`.
    pub is_message: bool,
}

struct Record {
    size_bytes: u32,
    entry_count: u32,
    batch: BatchId,
    created_at: Timestamp,
}

#[derive(Default)]
pub struct ChannelLog {
    records: VecDeque<Record>,
    first_index: u64,
    /// The encodings of `records`, from offset `first_offset` on.
    encoded: VecDeque<u8>,
    first_offset: u32,
    /// The entries of `records`, then those of the open record.
    entries: VecDeque<Entry>,
    open_record: Vec<u8>,
    open_entry_count: u32,
    message_buffer: Vec<u8>,
}

impl ChannelLog {
    /// Loads the committed records, and passes their entries to `restore_entry` in order.
    pub fn open(
        state: &mut dyn StateReader,
        now: Timestamp,
        mut restore_entry: impl FnMut(Entry, Option<MessageLocation>),
    ) -> Result<Self, StateError> {
        let (mut log, mut result) = (Self::default(), Ok(()));
        state.scan_range(StateKey::get_prefix_range(CHANNEL_LOG, &[]), &mut |key, value| {
            log.first_index = key.parts[0] - log.records.len() as u64;
            result = log.replay_entries(Reader::new(value), &mut restore_entry);
            log.retain_open_record(BatchId(0), now);
            if result.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(result.map(|()| log)?)
    }

    fn replay_entries(
        &mut self,
        mut reader: Reader<'_>,
        mut restore_entry: impl FnMut(Entry, Option<MessageLocation>),
    ) -> Result<(), DecodeError> {
        while !reader.is_empty() {
            let (tag, sequence) = (reader.read_varint_u32()?, reader.read_varint()?);
            let entry = Entry { peer: ShardId(tag >> 1 & ShardId::MAX.0), sequence, is_message: tag & 1 != 0 };
            self.append_entry(entry);
            let location = entry.is_message.then(|| reader.read_bytes()).transpose()?.map(|message| {
                write_bytes(&mut self.open_record, message);
                self.locate_last_message(message.len())
            });
            restore_entry(entry, location);
        }
        Ok(())
    }

    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    pub fn next_index(&self) -> u64 {
        self.first_index + self.records.len() as u64
    }

    pub fn retained_bytes(&self) -> usize {
        self.encoded.len() + self.entries.len() * size_of::<Entry>()
    }

    pub fn open_bytes(&self) -> usize {
        self.open_record.len()
    }

    #[inline]
    fn append_entry(&mut self, entry: Entry) {
        write_varint(&mut self.open_record, u64::from(entry.peer.0) << 1 | u64::from(entry.is_message));
        write_varint(&mut self.open_record, entry.sequence);
        self.entries.push_back(entry);
        self.open_entry_count += 1;
    }

    fn locate_last_message(&self, size_bytes: usize) -> MessageLocation {
        let distance = self.encoded.len() + self.open_record.len() - size_bytes;
        MessageLocation { offset: self.first_offset.wrapping_add(distance as u32), size_bytes: size_bytes as u32 }
    }

    pub fn append_message(&mut self, peer: ShardId, sequence: u64, message: &Message) -> MessageLocation {
        self.append_entry(Entry { peer, sequence, is_message: true });
        message.encode(&mut self.message_buffer);
        write_bytes(&mut self.open_record, &self.message_buffer);
        let location = self.locate_last_message(self.message_buffer.len());
        super::reset_buffer(&mut self.message_buffer);
        location
    }

    pub fn append_accepted_sequence(&mut self, peer: ShardId, sequence: u64) {
        self.append_entry(Entry { peer, sequence, is_message: false });
    }

    /// Starts to load the first bytes of a message into the cache, if its record is sealed.
    #[inline]
    pub fn prefetch_message(&self, location: MessageLocation) {
        let start = location.offset.wrapping_sub(self.first_offset) as usize;
        [0, 64, 128]
            .into_iter()
            .filter_map(|offset| self.encoded.get(start + offset))
            .for_each(|byte| prefetch_line(byte));
    }

    /// Appends a message of a sealed record to `output`, after its length.
    pub fn write_message(&self, location: MessageLocation, output: &mut Vec<u8>) {
        write_varint(output, location.size_bytes.into());
        let start = location.offset.wrapping_sub(self.first_offset) as usize;
        let end = start + location.size_bytes as usize;
        let (front, back) = self.encoded.as_slices();
        if start < front.len() {
            output.extend_from_slice(&front[start..end.min(front.len())]);
        }
        if end > front.len() {
            output.extend_from_slice(&back[start.saturating_sub(front.len())..end - front.len()]);
        }
    }

    /// Writes the entries appended since the last call as one record, if there are any.
    pub fn seal_record(&mut self, batch: &mut WriteBatch, batch_id: BatchId, now: Timestamp) {
        if !self.open_record.is_empty() {
            batch.put(create_key(CHANNEL_LOG, self.next_index()), &self.open_record);
            self.retain_open_record(batch_id, now);
        }
    }

    fn retain_open_record(&mut self, batch: BatchId, created_at: Timestamp) {
        let (size_bytes, entry_count) = (self.open_record.len() as u32, std::mem::take(&mut self.open_entry_count));
        self.records.push_back(Record { size_bytes, entry_count, batch, created_at });
        self.encoded.extend(&self.open_record);
        super::reset_buffer(&mut self.open_record);
    }

    /// Returns the entries of the oldest record if that has committed.
    pub fn get_oldest_entries(&self, committed: BatchId) -> Option<impl Iterator<Item = &Entry> + Clone> {
        let record = self.records.front().filter(|record| record.batch <= committed)?;
        Some(self.entries.range(..record.entry_count as usize))
    }

    /// Returns whether the oldest record must be retired even if it holds unacknowledged messages.
    pub fn is_retirement_due(&self, now: Timestamp) -> bool {
        self.retained_bytes() > MAX_RETAINED_BYTES
            || self.records.front().is_some_and(|record| record.created_at + RETENTION <= now)
    }

    /// Deletes the oldest record. The caller has saved what it still needs of that record in the same batch.
    pub fn retire_record(&mut self, batch: &mut WriteBatch) {
        let Some(record) = self.records.pop_front() else { return };
        batch.delete(create_key(CHANNEL_LOG, self.first_index));
        self.first_index += 1;
        self.first_offset = self.first_offset.wrapping_add(record.size_bytes);
        discard_front(&mut self.encoded, record.size_bytes as usize);
        discard_front(&mut self.entries, record.entry_count as usize);
    }

    /// Returns when retirement needs a batch of its own, because no other batch has carried it.
    pub fn next_deadline(&self, committed: BatchId) -> Timestamp {
        let oldest = self.records.front().filter(|record| record.batch <= committed);
        oldest.map_or(Timestamp::MAX, |record| record.created_at + 2 * RETENTION)
    }
}

/// Removes the first `count` items, and frees the capacity that a burst has left.
#[inline]
pub fn discard_front<T: Copy>(queue: &mut VecDeque<T>, count: usize) {
    queue.drain(..count);
    if queue.capacity() > 8 * queue.len() + 256 {
        queue.shrink_to(2 * queue.len() + 64);
    }
}
