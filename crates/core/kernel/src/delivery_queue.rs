//! Accepted messages that found the open batch full.
//!
//! Delivering a message can write far more than its size, as a spawn does when it copies a module. Saving it cannot. The
//! shard takes no input while this queue has messages, which bounds it.

use std::collections::VecDeque;

use kenvat_protocol::ShardId;
use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey, StateReader, WriteBatch};
use kenvat_protocol::tables::UNDELIVERED_MESSAGES;
use kenvat_shard_state::StateOverlay;

#[derive(Default)]
pub struct DeliveryQueue {
    /// Each message, after the shard that it came from.
    messages: VecDeque<(ShardId, Message)>,
    first_index: u64,
}

fn create_key(index: u64, from: ShardId) -> StateKey {
    StateKey::new(UNDELIVERED_MESSAGES, [index, from.0.into(), 0])
}

impl DeliveryQueue {
    pub fn open(state: &mut dyn StateReader) -> Result<Self, StateError> {
        let range = StateKey::get_prefix_range(UNDELIVERED_MESSAGES, &[]);
        let entries = StateOverlay::default().scan_bytes(state, range, usize::MAX)?;
        let first_index = entries.first().map_or(0, |(key, _)| key.parts[0]);
        let mut messages = VecDeque::new();
        for (key, encoded) in entries {
            messages.push_back((ShardId(key.parts[1] as u32), Message::decode(&encoded)?));
        }
        Ok(Self { messages, first_index })
    }

    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    #[cold]
    pub fn push_message(&mut self, from: ShardId, message: Message, batch: &mut WriteBatch) {
        let mut encoded = Vec::new();
        message.encode(&mut encoded);
        batch.put(create_key(self.first_index + self.messages.len() as u64, from), &encoded);
        self.messages.push_back((from, message));
    }

    /// The caller must deliver the message in `batch`.
    pub fn pop_message(&mut self, batch: &mut WriteBatch) -> Option<(ShardId, Message)> {
        let (from, message) = self.messages.pop_front()?;
        batch.delete(create_key(self.first_index, from));
        self.first_index += 1;
        Some((from, message))
    }
}
