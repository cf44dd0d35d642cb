//! Sends the replies that format version 1 has held for its reply windows, and deletes the state of those windows.

use kenvat_protocol::message::Message;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::{VERSION_1_HELD_MESSAGES, VERSION_1_REPLY_WINDOW_TABLES};
use kenvat_shard_state::StateOverlay;

use crate::services::Services;

/// A message has at most 2 MiB, so this bounds a step's part of a batch.
const STEP_BYTES: usize = 1 << 20;
const STEP_KEY_COUNT: usize = 256;

/// The first key that may remain. One pair's messages are under consecutive keys, in their order.
pub struct ReplyWindowMigration(StateKey);

impl ReplyWindowMigration {
    /// Returns `None` if nothing remains.
    pub fn open(state: &mut dyn StateReader) -> Result<Option<Self>, StateError> {
        let first_entry = Self(StateKey::default()).find_next_entry(&StateOverlay::default(), state)?;
        Ok(first_entry.map(|(key, _)| Self(key)))
    }

    fn find_next_entry(
        &self,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<Option<(StateKey, bytes::Bytes)>, StateError> {
        for table in VERSION_1_REPLY_WINDOW_TABLES {
            let (start, end) = StateKey::get_prefix_range(table, &[]).into_inner();
            if let Some(entry) = overlay.scan_bytes(state, start.max(self.0)..=end, 1)?.pop() {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// Deletes some keys, and sends their messages. Returns false once nothing remains.
    pub fn run_step(
        &mut self,
        Services { overlay, router, .. }: &mut Services,
        state: &mut dyn StateReader,
    ) -> Result<bool, StateError> {
        let mut step_bytes = 0;
        while step_bytes < STEP_BYTES {
            let Some((key, value)) = self.find_next_entry(overlay, state)? else { return Ok(false) };
            if key.table == VERSION_1_HELD_MESSAGES {
                router.flow_control.transmit_uncharged(Message::decode(&value)?, &mut router.transport);
            }
            overlay.delete(key);
            self.0 = key;
            step_bytes += value.len() + STEP_BYTES / STEP_KEY_COUNT;
        }
        Ok(true)
    }
}
