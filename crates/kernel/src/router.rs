//! Takes every message that this shard's vats, sessions and built-in objects send.

use std::collections::VecDeque;

use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::{AccountId, Role, ShardId, Status, Timestamp, VatId};

use crate::admission::{AdmissionControl, Congestion, Flow};
use crate::channels::Channels;
use crate::load_shedding::PressureSamples;
use crate::reply_windows::{MAX_SMALL_REPLY_BYTES, ReplyCharge, ReplyFlow, ReplyWindows};
use crate::storage_allowance::StorageAllowance;
use crate::vats::{MessageSink, Refusal, refuse_message};

/// A new call was refused before it was saved.
pub struct Overloaded;

pub struct Router {
    shard: ShardId,
    max_backlog_bytes: u64,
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
        max_backlog_bytes: u64,
        now: Timestamp,
    ) -> Self {
        let (admission, immediate_messages, pressure_samples) = Default::default();
        Self {
            shard,
            max_backlog_bytes,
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
        };
        self.refused_call_count += u64::from(!is_admitted);
        if is_admitted { Ok(()) } else { Err(Overloaded) }
    }

    /// Answers every right to reply that `message` carries with an error.
    pub fn refuse_message(&mut self, message: Message, refusal: &Refusal) {
        refuse_message(message, refusal, |reply| self.send(reply));
    }

    /// Returns `reply` if its window has room, and otherwise a small reply that tells the caller what became of it.
    #[cold]
    fn fit_reply_to_window(&mut self, reply: Message, charge: ReplyCharge) -> Message {
        if self.reply_windows.can_send_reply(charge.flow, self.storage_allowance.get_reply_window_bytes()) {
            self.reply_windows.add_charge(charge);
            return reply;
        }
        let MessageKind::Reply { target, status } = reply.kind else { unreachable!("only a reply has a charge") };
        let (status, mut text) = if status == Status::Ok {
            let (size_bytes, cause) = (charge.size_bytes, describe_full_window(target.account));
            (
                Status::Abandoned,
                format!("the call has run, but its result of {size_bytes} bytes was discarded: {cause}"),
            )
        } else {
            (status, String::from_utf8_lossy(&reply.payload).into_owned())
        };
        text.truncate(text.floor_char_boundary(MAX_SMALL_REPLY_BYTES as usize));
        let small_reply = Message::new_error_reply(reply.sender, reply.account, target, status, text.as_str());
        self.discarded_reply_count += 1;
        self.refuse_message(reply, &Refusal::new(status, "the right to reply was in a result that was discarded"));
        small_reply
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
        self.admit_call(Flow { target, account }, method, Congestion::None).map_err(|Overloaded| Status::Overloaded)
    }

    #[inline]
    fn check_reply_window(&mut self, caller: AccountId, callee: AccountId) -> Result<(), Refusal> {
        let window_bytes = self.storage_allowance.lower_limit(self.storage_allowance.get_reply_window_bytes(), 1);
        if self.reply_windows.can_run_call(ReplyFlow { caller, callee }, window_bytes) {
            return Ok(());
        }
        self.refused_call_count += 1;
        Err(Refusal::new(Status::Overloaded, format!("{}; retry later", describe_full_window(caller))))
    }

    fn send(&mut self, mut message: Message) {
        if let Some(charge) = ReplyCharge::from_message(&message) {
            message = self.fit_reply_to_window(message, charge);
        }
        self.admission.inspect_message(&message);
        if self.is_immediate(&message) {
            self.immediate_messages.push_back(message);
        } else if !(is_injected(Defect::DroppedPayout) && is_sampled_payout(&message)) {
            self.channels.send_message(&message);
            let pressure = self.channels.get_pressure(message.receiver().shard(), self.now);
            self.pressure_samples.record_message(message.account, pressure);
        }
    }
}

fn describe_full_window(caller: AccountId) -> String {
    format!("account {caller} has too many unconsumed replies above {MAX_SMALL_REPLY_BYTES} bytes")
}

/// Selects about a quarter of the messages from escrows to ledgers.
fn is_sampled_payout(message: &Message) -> bool {
    (message.sender.role(), message.receiver().role()) == (Some(Role::Escrow), Some(Role::Ledger))
        && message.payload.iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte)).is_multiple_of(4)
}
