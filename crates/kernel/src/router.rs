//! Takes every message that this shard's vats, sessions and built-in objects send.

use std::collections::{BTreeSet, VecDeque};

use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::{Message, MessageKind};
use kenvat_protocol::{AccountId, Role, ShardId, Status, Timestamp, VatId};

use crate::admission::{AdmissionControl, Congestion, Flow};
use crate::channels::Channels;
use crate::load_shedding::PressureSamples;
use crate::storage_allowance::StorageAllowance;
use crate::vats::{MessageSink, Refusal, refuse_message};

/// A new call was refused before it was saved.
pub struct Overloaded;

pub struct Router {
    shard: ShardId,
    max_backlog_bytes: u64,
    pub storage_allowance: StorageAllowance,
    /// The accounts that have sent to a session while their backlog for its shard exceeded the storage allowance.
    pub backlogged_accounts: BTreeSet<AccountId>,
    pub channels: Channels,
    pub admission: AdmissionControl,
    /// Messages for this shard that must be delivered within the open batch.
    pub immediate_messages: VecDeque<Message>,
    /// The time of the current operation.
    pub now: Timestamp,
    pub pressure_samples: PressureSamples,
    pub refused_call_count: u64,
}

impl Router {
    pub fn new(shard: ShardId, channels: Channels, max_backlog_bytes: u64, now: Timestamp) -> Self {
        let (admission, immediate_messages, pressure_samples) = Default::default();
        Self {
            shard,
            max_backlog_bytes,
            storage_allowance: StorageAllowance::default(),
            backlogged_accounts: BTreeSet::new(),
            channels,
            admission,
            immediate_messages,
            now,
            pressure_samples,
            refused_call_count: 0,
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

    fn send(&mut self, message: Message) {
        self.admission.inspect_message(&message);
        if self.is_immediate(&message) {
            self.immediate_messages.push_back(message);
        } else if !(is_injected(Defect::DroppedPayout) && is_sampled_payout(&message)) {
            self.channels.send_message(&message);
            if let Some(max_bytes) = self.storage_allowance.get_bytes()
                && message.receiver().role() == Some(Role::Session)
                && self.channels.get_account_bytes(message.receiver().shard(), message.account) > max_bytes
            {
                self.backlogged_accounts.insert(message.account);
            }
            let pressure = self.channels.get_pressure(message.receiver().shard(), self.now);
            self.pressure_samples.record_message(message.account, pressure);
        }
    }
}

/// Selects about a quarter of the messages from escrows to ledgers.
fn is_sampled_payout(message: &Message) -> bool {
    (message.sender.role(), message.receiver().role()) == (Some(Role::Escrow), Some(Role::Ledger))
        && message.payload.iter().fold(0u8, |sum, &byte| sum.wrapping_add(byte)).is_multiple_of(4)
}
