//! Which of a session's calls await their replies, so that a client can tell those from replies that were confirmed.
//!
//! Each call is one bit in a word for 64 consecutive numbers. The newest words follow the session's progress in its
//! record, so most calls need no write of their own. Older words move to [`SESSION_UNANSWERED_CALLS`].

use std::collections::BTreeMap;

use kenvat_protocol::VatId;
use kenvat_protocol::state::{StateError, StateKey, StateReader};
use kenvat_protocol::tables::SESSION_UNANSWERED_CALLS;
use kenvat_shard_state::StateOverlay;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

const MAX_RECENT_WORD_COUNT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub struct CallLog {
    /// Each after its index, in ascending order. No word is zero.
    recent_words: SmallVec<[(u64, u64); 2]>,
    /// The calls through this number were admitted by a version that kept no log.
    last_unlogged_sequence: u64,
    /// How many of those await their replies.
    unlogged_call_count: u64,
    /// A copy of the stored words that have left `recent_words` since the load, which saves each late reply a read. No word is zero.
    #[serde(skip)]
    older_words: BTreeMap<u64, u64>,
}

fn create_word_key(session: VatId, word_index: u64) -> StateKey {
    StateKey::new(SESSION_UNANSWERED_CALLS, [session.index(), word_index, 0])
}

/// Returns the index of the word, and the bit in it.
fn locate_bit(sequence: u64) -> (u64, u64) {
    (sequence / 64, 1 << (sequence % 64))
}

impl CallLog {
    /// Starts the log of a session that version 0.2.0 or earlier has saved.
    pub fn new_after(last_unlogged_sequence: u64, unlogged_call_count: u64) -> Self {
        Self { last_unlogged_sequence, unlogged_call_count, ..Self::default() }
    }

    /// `sequence` must exceed all earlier ones. The caller saves the session's progress.
    pub fn insert_call(&mut self, session: VatId, sequence: u64, overlay: &mut StateOverlay) {
        let (word_index, bit) = locate_bit(sequence);
        match self.recent_words.last_mut() {
            Some((last_index, word)) if *last_index == word_index => *word |= bit,
            _ => self.recent_words.push((word_index, bit)),
        }
        if self.recent_words.len() > MAX_RECENT_WORD_COUNT {
            let (word_index, word) = self.recent_words.remove(0);
            overlay.put_record(create_word_key(session, word_index), &word);
            self.older_words.insert(word_index, word);
        }
    }

    fn find_word(&self, word_index: u64) -> Option<usize> {
        self.recent_words.iter().rposition(|&(index, _)| index == word_index)
    }

    /// Removes a call that this struct holds, and returns false for an older one. A load repeats this for each reply that
    /// is newer than the saved progress.
    pub fn remove_recent_call(&mut self, sequence: u64) -> bool {
        if sequence <= self.last_unlogged_sequence {
            self.unlogged_call_count = self.unlogged_call_count.saturating_sub(1);
            return true;
        }
        let (word_index, bit) = locate_bit(sequence);
        let Some(position) = self.find_word(word_index) else { return false };
        let (_, word) = &mut self.recent_words[position];
        *word &= !bit;
        if *word == 0 {
            self.recent_words.remove(position);
        }
        true
    }

    pub fn remove_call(
        &mut self,
        session: VatId,
        sequence: u64,
        overlay: &mut StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<(), StateError> {
        if !self.remove_recent_call(sequence) {
            let (word_index, bit) = locate_bit(sequence);
            let key = create_word_key(session, word_index);
            let word = match self.older_words.remove(&word_index) {
                Some(word) => word,
                None => overlay.read_record(state, key)?.unwrap_or(0),
            };
            match word & !bit {
                0 => overlay.delete(key),
                word => {
                    overlay.put_record(key, &word);
                    self.older_words.insert(word_index, word);
                }
            }
        }
        Ok(())
    }

    /// An unlogged call counts as unanswered until all of them are answered.
    pub fn is_unanswered(
        &self,
        session: VatId,
        sequence: u64,
        overlay: &StateOverlay,
        state: &mut dyn StateReader,
    ) -> Result<bool, StateError> {
        if sequence <= self.last_unlogged_sequence {
            return Ok(self.unlogged_call_count > 0);
        }
        let (word_index, bit) = locate_bit(sequence);
        let word = match self.find_word(word_index) {
            Some(position) => self.recent_words[position].1,
            None => overlay.read_record(state, create_word_key(session, word_index))?.unwrap_or(0),
        };
        Ok(word & bit != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_to_unlogged_calls_leave_logged_ones_unanswered() {
        let mut log = CallLog::new_after(5, 2);
        log.insert_call(VatId(0), 6, &mut StateOverlay::default());
        assert!(log.remove_recent_call(2) && log.remove_recent_call(5));
        assert_eq!((log.unlogged_call_count, &log.recent_words[..]), (0, &[(0, 1 << 6)][..]));
    }
}
