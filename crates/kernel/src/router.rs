//! Takes every message that this shard's vats, sessions and built-in objects send.

use std::collections::VecDeque;

use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::{AccountId, Role, ShardId, Status, Timestamp, VatId};

use crate::admission::{AdmissionControl, Flow};
use crate::channels::Channels;
use crate::vats::{MessageSink, Refusal, refuse_message};

/// A new call was refused before it was saved.
pub struct Overloaded;

pub struct Router {
    shard: ShardId,
    max_backlog_bytes: u64,
    pub channels: Channels,
    pub admission: AdmissionControl,
    /// Messages for this shard that must be delivered within the open batch.
    pub immediate_messages: VecDeque<Message>,
    /// The time of the current operation.
    pub now: Timestamp,
}

impl Router {
    pub fn new(shard: ShardId, channels: Channels, max_backlog_bytes: u64, now: Timestamp) -> Self {
        let (admission, immediate_messages) = Default::default();
        Self { shard, max_backlog_bytes, channels, admission, immediate_messages, now }
    }

    /// Decides on a new call. `is_overloaded` is what the caller knows about this shard's vats.
    pub fn admit_call(&mut self, flow: Flow, method: &[u8], is_overloaded: bool) -> Result<(), Overloaded> {
        let has_capacity = self.channels.has_capacity(flow.target.shard(), flow.account, self.max_backlog_bytes);
        self.admission
            .admit_call(flow, method, has_capacity && !is_overloaded, self.now)
            .then_some(())
            .ok_or(Overloaded)
    }

    /// Answers every right to reply that `message` carries with an error.
    pub fn refuse_message(&mut self, message: Message, refusal: &Refusal) {
        refuse_message(message, refusal, |reply| self.send(reply));
    }

    /// A vat sees another vat's turn only after it has committed, so such messages take a channel even within a shard.
    /// A client's call comes from no turn, and a session or the kernel shows what it receives only to gated output.
    fn is_immediate(&self, message: &Message) -> bool {
        let receiver = message.receiver();
        let is_reply = matches!(message.kind, MessageKind::Reply { .. });
        receiver.shard() == self.shard
            && (receiver.role() == Some(Role::Session)
                || (receiver.role() == Some(Role::Kernel) && (is_reply || message.sender == receiver))
                || (!is_reply && message.sender.role() == Some(Role::Session)))
    }
}

impl MessageSink for Router {
    fn admit(&mut self, _sender: VatId, account: AccountId, target: VatId, method: &[u8]) -> Result<(), Status> {
        self.admit_call(Flow { target, account }, method, false).map_err(|Overloaded| Status::Overloaded)
    }

    fn send(&mut self, message: Message) {
        if self.is_immediate(&message) {
            self.immediate_messages.push_back(message);
        } else if !(is_injected(Defect::DroppedPayout) && is_sampled_payout(&message)) {
            self.channels.send_message(&message);
        }
    }
}

/// Selects about a quarter of the messages from escrows to ledgers.
fn is_sampled_payout(message: &Message) -> bool {
    (message.sender.role(), message.receiver().role()) == (Some(Role::Escrow), Some(Role::Ledger))
        && message.payload.iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte)).is_multiple_of(4)
}
