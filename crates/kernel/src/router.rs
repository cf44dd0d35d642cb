//! Takes every message that this shard's vats, sessions and built-in objects send.

use std::collections::VecDeque;

use bytes::Bytes;
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::state::{StateError, StateReader};
use kenvat_protocol::{AccountId, Role, ShardId, Status, Timestamp, VatId};

use crate::KernelOptions;
use crate::admission::{AdmissionControl, Congestion, Flow};
use crate::channels::Channels;
use crate::load_shedding::PressureSamples;
use crate::reply_windows::{MAX_SMALL_REPLY_BYTES, ReplyCharge, ReplyFlow, ReplyWindows, Stage};
use crate::storage_allowance::StorageAllowance;
use crate::value::Value;
use crate::vats::{MessageSink, Refusal, get_content_bytes, refuse_message};

/// One step sends about this much of the held messages.
const HELD_STEP_BYTES: u64 = 1 << 20;
/// What examining a held message counts towards that.
const MIN_HELD_MESSAGE_BYTES: u64 = 2 << 10;

/// A new call was refused before it was saved.
pub struct Overloaded;

pub struct Router {
    shard: ShardId,
    max_backlog_bytes: u64,
    max_window_bytes: u64,
    pub storage_allowance: StorageAllowance,
    pub reply_windows: ReplyWindows,
    pub channels: Channels,
    pub admission: AdmissionControl,
    /// Messages for this shard that must be delivered within the open batch.
    pub immediate_messages: VecDeque<Message>,
    /// The time of the current operation.
    pub now: Timestamp,
    pub pressure_samples: PressureSamples,
    pub refused_call_count: u64,
    pub discarded_reply_count: u64,
}

impl Router {
    pub fn new(
        shard: ShardId,
        channels: Channels,
        reply_windows: ReplyWindows,
        options: &KernelOptions,
        now: Timestamp,
    ) -> Self {
        let (admission, immediate_messages, pressure_samples) = Default::default();
        Self {
            shard,
            max_backlog_bytes: options.max_outbox_bytes,
            max_window_bytes: options.max_reply_window_bytes,
            storage_allowance: StorageAllowance::default(),
            reply_windows,
            channels,
            admission,
            immediate_messages,
            now,
            pressure_samples,
            refused_call_count: 0,
            discarded_reply_count: 0,
        }
    }

    /// Decides on a new call. `local_congestion` is what the caller knows about this shard's vats.
    pub fn admit_call(&mut self, flow: Flow, method: &[u8], local_congestion: Congestion) -> Result<(), Overloaded> {
        let congestion = self.admission.get_congestion(flow, self.now).max(local_congestion);
        let has_capacity = |max_bytes| self.channels.has_capacity(flow.target.shard(), flow.account, max_bytes);
        let is_admitted = if flow.is_ledger_cancel(method) {
            congestion < Congestion::All && has_capacity(self.max_backlog_bytes.saturating_mul(2))
        } else {
            congestion == Congestion::None
                && has_capacity(self.storage_allowance.lower_limit(self.max_backlog_bytes, 1))
                && !self.channels.is_outpacing_receiver(flow.target.shard(), flow.account, self.now)
                && self.admission.admit_call(flow, self.now)
        };
        self.refused_call_count += u64::from(!is_admitted);
        if is_admitted { Ok(()) } else { Err(Overloaded) }
    }

    /// Answers every right to reply that `message` carries with an error.
    pub fn refuse_message(&mut self, message: Message, refusal: &Refusal) {
        refuse_message(message, refusal, |reply| self.send(reply));
    }

    /// Sends a bounded part of the held messages whose windows have room again.
    pub fn send_held_messages(&mut self, state: &mut dyn StateReader) -> Result<(), StateError> {
        let mut step_bytes = 0;
        while self.reply_windows.has_due_flows() && step_bytes < HELD_STEP_BYTES {
            step_bytes += MIN_HELD_MESSAGE_BYTES;
            if let Some(message) = self.reply_windows.poll_message(self.get_window_bytes(), state)? {
                step_bytes += get_content_bytes(&message);
                self.route_message(ReplyCharge::from_message(&message), message);
            }
        }
        Ok(())
    }

    fn get_window_bytes(&self) -> u64 {
        self.storage_allowance.lower_reply_window(self.max_window_bytes)
    }

    fn get_max_held_bytes(&self) -> u64 {
        self.storage_allowance.lower_limit(self.max_backlog_bytes, 1)
    }

    fn admit_to_flow(&mut self, flow: ReplyFlow) -> Result<(), Overloaded> {
        let is_admitted = self.reply_windows.admits_calls(flow, self.get_max_held_bytes());
        self.refused_call_count += u64::from(!is_admitted);
        if is_admitted { Ok(()) } else { Err(Overloaded) }
    }

    #[cold]
    fn hold_message(&mut self, flow: ReplyFlow, charge: Option<ReplyCharge>, message: Message) {
        match charge {
            Some(ReplyCharge { flow, size_bytes })
                if !self.reply_windows.has_capacity(flow, Stage::Held, self.get_max_held_bytes()) =>
            {
                let cause = describe_backlog(flow);
                let text = format!("the call has run, but its result of {size_bytes} bytes was discarded: {cause}");
                self.discarded_reply_count += 1;
                self.shorten_reply(message, Status::Abandoned, text.into());
            }
            _ => self.reply_windows.hold_message(flow, &message),
        }
    }

    /// Sends a small reply in place of `reply`, which has not been saved. An error is truncated, and a result is replaced.
    #[cold]
    fn shorten_reply(&mut self, reply: Message, replacement_status: Status, replacement: Bytes) {
        let MessageKind::Reply { target, status } = reply.kind else { unreachable!("only a reply has a charge") };
        let (status, payload) = if status == Status::Ok {
            (replacement_status, replacement)
        } else {
            let text = String::from_utf8_lossy(&reply.payload);
            (status, text[..text.floor_char_boundary(MAX_SMALL_REPLY_BYTES as usize)].to_owned().into())
        };
        self.send(Message::new_reply(reply.sender, reply.account, target, status, payload));
        self.refuse_message(reply, &Refusal::new(status, "the right to reply was in a result that was discarded"));
    }

    #[inline]
    fn route_message(&mut self, charge: Option<ReplyCharge>, message: Message) {
        if let Some(charge) = charge {
            self.reply_windows.add_charge(charge);
        }
        if self.is_immediate(&message) {
            self.immediate_messages.push_back(message);
        } else if !(is_injected(Defect::DroppedPayout) && is_sampled_payout(&message)) {
            self.channels.send_message(&message);
            let pressure = self.channels.get_pressure(message.receiver().shard(), self.now);
            self.pressure_samples.record_message(message.account, pressure);
        }
    }

    /// A vat sees another vat's turn only after it has committed, so such messages take a channel even within a shard.
    /// A client's call comes from no turn, and a session or the kernel shows what it receives only to gated output.
    /// An agent and its escrow call each other within one batch, and the escrow shows a contract only committed turns and
    /// that contract's own decisions. The kind of pair decides, never the message, or messages would overtake each other.
    fn is_immediate(&self, message: &Message) -> bool {
        let receiver = message.receiver();
        let is_reply = matches!(message.kind, MessageKind::Reply { .. });
        receiver.shard() == self.shard
            && (receiver.role() == Some(Role::Session)
                || matches!(
                    (message.sender.role(), receiver.role()),
                    (Some(Role::Escrow), Some(Role::Contract)) | (Some(Role::Contract), Some(Role::Escrow))
                )
                || (receiver.role() == Some(Role::Kernel) && (is_reply || message.sender == receiver))
                || (!is_reply && message.sender.role() == Some(Role::Session)))
    }
}

impl MessageSink for Router {
    fn admit(&mut self, sender: VatId, account: AccountId, target: VatId, method: &[u8]) -> Result<(), Status> {
        if let Some(flow) = self.reply_windows.find_holding_flow(sender, target) {
            self.admit_to_flow(flow).map_err(|Overloaded| Status::Overloaded)?;
        }
        self.admit_call(Flow { target, account }, method, Congestion::None).map_err(|Overloaded| Status::Overloaded)
    }

    #[inline]
    fn check_reply_space(&mut self, vat: VatId, account: AccountId, target: ReplyTarget) -> Result<(), Refusal> {
        let flow = ReplyFlow::new(vat, account, target);
        self.admit_to_flow(flow).map_err(|Overloaded| Refusal::new(Status::Overloaded, describe_backlog(flow)))
    }

    fn send(&mut self, message: Message) {
        self.admission.inspect_message(&message);
        let (windows, charge) = (&self.reply_windows, ReplyCharge::from_message(&message));
        // A payout must never wait behind a held reply. A ledger needs only the status of its policy's answer.
        if charge.is_some() && message.receiver().role().is_some_and(Role::is_system_contract) {
            return self.shorten_reply(message, Status::Ok, Value::Null.encode().0);
        }
        let is_full = |&flow: &ReplyFlow| !windows.has_capacity(flow, Stage::Sent, self.get_window_bytes());
        let holding_flow = windows.find_holding_flow(message.sender, message.receiver());
        match holding_flow.or_else(|| charge.map(|charge| charge.flow).filter(is_full)) {
            Some(flow) => self.hold_message(flow, charge, message),
            None => self.route_message(charge, message),
        }
    }
}

fn describe_backlog(ReplyFlow { caller, .. }: ReplyFlow) -> String {
    format!("account {caller} has too many unconsumed replies; confirm its sessions' events, or resume its contracts")
}

/// Selects about a quarter of the messages from escrows to ledgers.
fn is_sampled_payout(message: &Message) -> bool {
    (message.sender.role(), message.receiver().role()) == (Some(Role::Escrow), Some(Role::Ledger))
        && message.payload.iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte)).is_multiple_of(4)
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::state::MemoryState;

    use super::*;

    #[test]
    fn holds_no_message_for_a_system_contract() {
        let (shard, account, now) = (ShardId(1), AccountId(2), Timestamp::ZERO);
        let channels = Channels::open(shard, &mut MemoryState::default(), now).unwrap();
        let mut router = Router::new(shard, channels, ReplyWindows::default(), &KernelOptions::default(), now);
        let escrow = VatId::new(shard, Role::Escrow, 0);
        for (role, is_held) in [(Role::Contract, true), (Role::Ledger, false)] {
            let target = ReplyTarget { vat: VatId::new(ShardId(2), role, 1), call_id: 1, account };
            for status in [Status::Ok, Status::Forbidden].repeat(20) {
                router.send(Message::new_reply(escrow, account, target, status, vec![b'x'; 1 << 20].into()));
            }
            assert_eq!(router.reply_windows.find_holding_flow(escrow, target.vat).is_some(), is_held);
        }
    }
}
