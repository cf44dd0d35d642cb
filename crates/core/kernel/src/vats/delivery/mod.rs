//! The way of a message from the shard's router to its vat's next turn: inboxes, their bounds, and refusals.

pub mod arrivals;
pub mod congestion;
pub mod inbox;
pub mod queues;
pub mod refusal;
pub mod spill_index;
pub mod waiting_calls;
