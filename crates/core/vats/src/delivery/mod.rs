//! The way of a message from the shard's router to its vat's next turn: inboxes, their bounds, and refusals.

pub mod arrivals;
pub mod congestion;
mod deferral;
pub mod inbox;
mod postponed_senders;
pub mod queues;
pub mod spill_index;
pub mod waiting_calls;

use kenvat_protocol::state::{StateError, StateReader};

use self::arrivals::Arrivals;
use self::waiting_calls::WaitingCalls;

/// The shard's totals over all inboxes, and the messages that have not reached one yet.
pub struct Delivery {
    pub arrivals: Arrivals,
    /// The messages delivered since the last slice.
    pub delivered_count: u64,
    /// The messages in all inboxes, by [`InboxKind`](super::state::vat::InboxKind).
    pub inbox_message_counts: [u64; 2],
    pub waiting_calls: WaitingCalls,
    pub inbox_memory_bytes: u64,
    inbox_budget_bytes: u64,
}

impl Delivery {
    pub fn open(inbox_budget_bytes: u64, state: &mut dyn StateReader) -> Result<Self, StateError> {
        Ok(Self {
            arrivals: Arrivals::default(),
            delivered_count: 0,
            inbox_message_counts: [0; 2],
            waiting_calls: WaitingCalls::open(state)?,
            inbox_memory_bytes: 0,
            inbox_budget_bytes,
        })
    }
}
