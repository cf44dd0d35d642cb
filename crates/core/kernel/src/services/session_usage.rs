//! What the sessions of each token use.

use kenvat_protocol::HashMap;
use kenvat_protocol::state::StateKey;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionUsage {
    pub pending_call_count: u64,
    pub event_bytes: u64,
    pub slot_bytes: u64,
}

/// The part of an account's usage on the shard that belongs to one token. It omits sessions that version 0.1.0 opened.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct TokenUsage {
    pub session_count: u64,
    pub sessions: SessionUsage,
}

#[derive(Default)]
pub struct TokenUsages {
    /// A write-through cache.
    pub cache: HashMap<StateKey, TokenUsage>,
    /// The sessions that an owner's token had when it first exceeded the `max_sessions` of a nearly full disk, by its serial.
    pub baseline_session_counts: HashMap<u64, u64>,
}
