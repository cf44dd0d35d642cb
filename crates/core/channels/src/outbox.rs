//! The unacknowledged messages of one channel: recent ones in memory, older ones in chunks on disk.

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_protocol::ShardId;
use kenvat_protocol::codec::{Reader, write_bytes, write_varint};
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::OUTBOX_CHUNKS;
use kenvat_shard_state::StateOverlay;
use serde::{Deserialize, Serialize};

use super::log::{ChannelLog, MessageLocation, discard_front};

const CHUNK_BYTES: usize = 16 << 10;

/// The chunks of a channel. Each holds the sequence number of its first message, then messages after their lengths.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct ChunkRange {
    start_index: u64,
    end_index: u64,
    last_sequence: u64,
    size_bytes: u64,
}

/// The durable state of an outbox, apart from the messages in the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct SavedOutbox {
    acknowledged_sequence: u64,
    message_count: u64,
    chunks: Option<ChunkRange>,
}

struct LoadedChunk {
    last_sequence: u64,
    size_bytes: u64,
}

#[derive(Default)]
struct Backlog {
    chunks: ChunkRange,
    /// The first chunks of the range.
    loaded_chunks: VecDeque<LoadedChunk>,
    /// The unacknowledged messages of `loaded_chunks`.
    loaded_messages: VecDeque<Bytes>,
}

#[derive(Default)]
pub struct Outbox {
    acknowledged_sequence: u64,
    last_sequence: u64,
    /// The messages that end with `last_sequence`.
    recent_messages: VecDeque<MessageLocation>,
    /// The unacknowledged messages before `recent_messages`, if there are any.
    backlog: Option<Box<Backlog>>,
}

fn create_chunk_key(peer: ShardId, chunk_index: u64) -> StateKey {
    StateKey::new(OUTBOX_CHUNKS, [peer.0.into(), chunk_index, 0])
}

impl Outbox {
    /// The caller then passes the log's messages to [`Self::restore_message`], and calls [`Self::finish_restore`].
    pub fn restore(saved: &SavedOutbox) -> Self {
        Self {
            acknowledged_sequence: saved.acknowledged_sequence,
            last_sequence: saved.acknowledged_sequence + saved.message_count,
            backlog: saved.chunks.map(|chunks| Box::new(Backlog { chunks, ..Backlog::default() })),
            ..Self::default()
        }
    }

    pub fn restore_message(&mut self, sequence: u64, message: MessageLocation) {
        if sequence > self.backlog.as_ref().map_or(self.acknowledged_sequence, |backlog| backlog.chunks.last_sequence) {
            self.recent_messages.push_back(message);
            self.last_sequence = sequence;
        }
    }

    /// A message that is in neither the log nor a chunk was acknowledged, possibly after the last save.
    pub fn finish_restore(&mut self) {
        if self.backlog.is_none() {
            self.acknowledged_sequence = self.get_last_older_sequence();
        }
    }

    pub fn to_saved(&self) -> SavedOutbox {
        SavedOutbox {
            acknowledged_sequence: self.acknowledged_sequence,
            message_count: self.message_count(),
            chunks: self.backlog.as_ref().map(|backlog| backlog.chunks),
        }
    }

    pub fn acknowledged_sequence(&self) -> u64 {
        self.acknowledged_sequence
    }

    pub fn last_sequence(&self) -> u64 {
        self.last_sequence
    }

    pub fn message_count(&self) -> u64 {
        self.last_sequence - self.acknowledged_sequence
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.backlog.as_ref().map_or(0, |backlog| backlog.chunks.size_bytes)
    }

    pub fn get_loaded_bytes(&self) -> u64 {
        self.backlog.iter().flat_map(|backlog| &backlog.loaded_chunks).map(|chunk| chunk.size_bytes).sum()
    }

    /// Returns the sequence number before that of the first recent message.
    fn get_last_older_sequence(&self) -> u64 {
        self.last_sequence - self.recent_messages.len() as u64
    }

    /// Returns whether the log holds the only durable copy of the unacknowledged message `sequence`.
    pub fn depends_on_log(&self, sequence: u64) -> bool {
        sequence > self.get_last_older_sequence()
    }

    pub fn push_message(&mut self, message: MessageLocation) {
        self.recent_messages.push_back(message);
        self.last_sequence += 1;
    }

    #[inline]
    pub fn get_recent_message(&self, sequence: u64) -> Option<MessageLocation> {
        self.recent_messages.get(sequence.checked_sub(self.get_last_older_sequence() + 1)? as usize).copied()
    }

    fn get_loaded_message(&self, sequence: u64) -> Option<&Bytes> {
        self.backlog.as_ref()?.loaded_messages.get((sequence - self.acknowledged_sequence - 1) as usize)
    }

    /// Returns the size of the unacknowledged message `sequence` if it is in memory.
    #[inline]
    pub fn get_message_size(&self, sequence: u64) -> Option<u32> {
        let recent_size = self.get_recent_message(sequence).map(|location| location.size_bytes);
        recent_size.or_else(|| Some(self.get_loaded_message(sequence)?.len() as u32))
    }

    /// Appends message `sequence`, which must be in memory, after its length.
    pub fn write_message(&self, sequence: u64, log: &ChannelLog, output: &mut Vec<u8>) {
        match self.get_recent_message(sequence) {
            Some(location) => log.write_message(location, output),
            None => write_bytes(output, self.get_loaded_message(sequence).expect("the message has been loaded")),
        }
    }

    /// Returns the size of the unacknowledged message `sequence`. It stays in memory, with those before it, until acknowledged.
    pub fn load_message(
        &mut self,
        sequence: u64,
        peer: ShardId,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<u32, StateError> {
        let create_error = || StateError(format!("message {sequence} to shard {peer} is missing from the outbox"));
        while self.get_message_size(sequence).is_none() {
            let backlog = self.backlog.as_mut().ok_or_else(create_error)?;
            let key = create_chunk_key(peer, backlog.chunks.start_index + backlog.loaded_chunks.len() as u64);
            let chunk = overlay.read_bytes(state, key)?.ok_or_else(create_error)?;
            let mut reader = Reader::new(&chunk);
            let mut next_sequence = reader.read_varint()?;
            while !reader.is_empty() {
                let message = reader.read_bytes()?;
                if next_sequence > self.acknowledged_sequence {
                    backlog.loaded_messages.push_back(chunk.slice_ref(message));
                }
                next_sequence += 1;
            }
            let loaded_chunk = LoadedChunk { last_sequence: next_sequence - 1, size_bytes: chunk.len() as u64 };
            backlog.loaded_chunks.push_back(loaded_chunk);
        }
        self.get_message_size(sequence).ok_or_else(create_error)
    }

    /// Moves the recent messages into chunks. The outbox must be saved in the same batch.
    pub fn spill_messages(&mut self, peer: ShardId, log: &ChannelLog, overlay: &mut StateOverlay) {
        let mut next_sequence = self.get_last_older_sequence() + 1;
        let chunks = &mut self.backlog.get_or_insert_default().chunks;
        let mut messages = std::mem::take(&mut self.recent_messages);
        while !messages.is_empty() {
            let mut chunk = Vec::new();
            write_varint(&mut chunk, next_sequence);
            while let Some(message) = messages.pop_front_if(|_| chunk.len() < CHUNK_BYTES) {
                log.write_message(message, &mut chunk);
                next_sequence += 1;
            }
            chunks.size_bytes += chunk.len() as u64;
            overlay.put_bytes(create_chunk_key(peer, chunks.end_index), chunk.into());
            chunks.end_index += 1;
        }
        chunks.last_sequence = self.last_sequence;
    }

    /// Discards the messages through `sequence`. Returns whether chunks were deleted, in which case the outbox must
    /// be saved in the same batch.
    pub fn discard_messages(&mut self, sequence: u64, peer: ShardId, overlay: &mut StateOverlay) -> bool {
        let recent_count = sequence.saturating_sub(self.get_last_older_sequence());
        discard_front(&mut self.recent_messages, recent_count as usize);
        let discarded_count = sequence - std::mem::replace(&mut self.acknowledged_sequence, sequence);
        let Some(backlog) = &mut self.backlog else { return false };
        backlog.loaded_messages.drain(..backlog.loaded_messages.len().min(discarded_count as usize));
        let mut deleted_indexes = backlog.chunks.start_index..backlog.chunks.end_index;
        if sequence >= backlog.chunks.last_sequence {
            self.backlog = None;
        } else {
            while let Some(chunk) = backlog.loaded_chunks.pop_front_if(|chunk| chunk.last_sequence <= sequence) {
                backlog.chunks.start_index += 1;
                backlog.chunks.size_bytes -= chunk.size_bytes;
            }
            deleted_indexes.end = backlog.chunks.start_index;
        }
        deleted_indexes.clone().for_each(|index| overlay.delete(create_chunk_key(peer, index)));
        !deleted_indexes.is_empty()
    }
}
