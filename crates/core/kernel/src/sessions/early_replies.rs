//! Passes a ledger's reply to the client at once, without waiting for the commit of the session's event.
//!
//! The ledger's shard has committed such a reply, and sends it again until this shard has saved it, so the client learns
//! nothing that a failover could undo. That spares a swap its last commit. See `journal/early-replies.md`.

use std::collections::VecDeque;

use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::session::SessionResponse;
use kenvat_protocol::{BatchId, Role, ShardId, VatId};
use kenvat_shard_state::MAX_SMALL_REPLY_BYTES;

use super::ActiveSession;

/// With more uncommitted events than this, a session's replies wait for their commit.
const MAX_SEARCHED_EVENT_COUNT: usize = 64;

struct LedgerEvent {
    batch: BatchId,
    sender: VatId,
    previous_index: u64,
}

/// The events from ledgers that one session has saved, and that had not committed when it saved the last one.
#[derive(Default)]
pub struct UncommittedEvents(VecDeque<LedgerEvent>);

impl ActiveSession<'_, '_> {
    /// Must precede the event of every message, which has come from shard `from`.
    #[inline]
    pub(super) fn send_early_reply(&mut self, from: ShardId, message: &Message) {
        if message.sender.role() != Some(Role::Ledger) {
            return;
        }
        let (gate, previous_index) = (&mut self.services.gate, self.session.last_event());
        let events = &mut self.session.uncommitted_events.0;
        while events.pop_front_if(|event| gate.is_released(event.batch)).is_some() {}
        if events.is_empty() {
            events.shrink_to(MAX_SEARCHED_EVENT_COUNT);
        }
        // What this shard has created is uncommitted. The reply must also not overtake an earlier message of its sender, which can
        // be on several shards. The client checks that for the committed ones.
        let can_send_early = from != self.services.shard
            && events.len() <= MAX_SEARCHED_EVENT_COUNT
            && events.iter().all(|event| event.sender != message.sender);
        let after_event = events.front().map_or(previous_index, |event| event.previous_index);
        events.push_back(LedgerEvent { batch: gate.open_batch(), sender: message.sender, previous_index });

        // The slot of a reference is not committed yet, and a large reply is not worth sending twice.
        if let (MessageKind::Reply { target, status }, Some(address)) = (&message.kind, self.session.address)
            && can_send_early
            && message.references.is_empty()
            && message.payload.len() as u64 <= MAX_SMALL_REPLY_BYTES
        {
            let (session, sequence, status) = (self.session.id, target.call_id, *status as u32);
            let payload = message.payload.to_bytes();
            gate.push_hint(address, SessionResponse::EarlyReply { session, sequence, status, payload, after_event });
        }
    }
}
