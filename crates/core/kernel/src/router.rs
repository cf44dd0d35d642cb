//! Takes every message that this shard's vats, sessions and built-in objects send.

use kenvat_flow_control::{FlowControl, Transport};
use kenvat_ledger::LedgerService;
use kenvat_ledger::ids::get_service_vat;
use kenvat_protocol::abi::is_required_reply;
use kenvat_protocol::message::{Message, MessageKind, ReplyTarget};
use kenvat_protocol::{AccountId, OverloadCause, Role, ShardId, Status, VatId};
use kenvat_shard_state::{
    Admission, Flow, MAX_SMALL_REPLY_BYTES, MessageSink, Refusal, RefusalRule, StopReason, Value, get_content_bytes,
    is_service_vat, is_trusted, refuse_message,
};

pub struct Router {
    pub flow_control: FlowControl,
    pub transport: Transport,
    /// Whether the cluster has the ledger service instead of Wasm ledgers.
    pub is_ledger_native: bool,
    /// It admits the calls to ledgers. It is absent while it runs.
    pub ledger: Option<Box<LedgerService>>,
    /// Whether the running ledger service handles a message from another shard, which has therefore committed.
    pub is_ledger_input_committed: bool,
    /// Whether the Wasm ledgers finish their messages for a conversion. Contracts are paused then, so nothing may wait for them.
    pub is_draining_ledgers: bool,
}

impl Router {
    pub fn new(flow_control: FlowControl, transport: Transport, ledger: Option<Box<LedgerService>>) -> Self {
        Self {
            flow_control,
            transport,
            is_ledger_native: ledger.is_some(),
            ledger,
            is_ledger_input_committed: false,
            is_draining_ledgers: false,
        }
    }

    /// Returns whether calls to `target` go to this shard's ledger service, wherever their objects are. That service is the
    /// *entry* which orders all calls of one caller.
    #[inline]
    pub fn is_for_ledger_entry(&self, target: VatId) -> bool {
        target.role() == Some(Role::Ledger) && !is_service_vat(target) && self.is_ledger_native
    }

    /// Returns the flow that a call in `flow` enters first.
    #[inline]
    pub fn resolve_flow(&self, flow: Flow) -> Flow {
        if self.is_for_ledger_entry(flow.target) {
            Flow { target: get_service_vat(self.transport.shard), ..flow }
        } else {
            flow
        }
    }

    /// Fails if `flow` goes to the entry, and too many calls of its account wait there.
    #[inline]
    fn admit_ledger_call(&self, sender: VatId, flow: Flow, is_urgent: bool) -> Result<(), RefusalRule> {
        let ledger = self.ledger.as_ref().filter(|_| self.is_for_ledger_entry(flow.target));
        ledger.map_or(Ok(()), |ledger| ledger.admit_call(sender, flow.account, is_urgent))
    }

    /// Answers every right to reply that `message` carries with an error.
    pub fn refuse_message(&mut self, message: Message, refusal: &Refusal) {
        refuse_message(message, refusal, |reply| self.send(reply));
    }

    /// Sends only the status of a large `reply`, and the start of its error.
    #[cold]
    fn shorten_reply(&mut self, reply: Message, target: ReplyTarget, status: Status) {
        let payload = if status == Status::Ok {
            Value::Null.encode().0
        } else {
            let text = String::from_utf8_lossy(&reply.payload);
            text[..text.floor_char_boundary(MAX_SMALL_REPLY_BYTES as usize)].to_owned().into()
        };
        self.send(Message::new_reply(reply.sender, reply.account, target, status, payload));
        self.refuse_message(
            reply,
            &Refusal::new(Status::Abandoned, "the right to reply was passed to a system contract"),
        );
    }
}

/// Version 0.2.0 could create a ledger that lists itself as each of its partitions. It passes these calls to itself without end.
fn is_endless_chain(sender: VatId, target: VatId, method: &[u8]) -> bool {
    sender == target
        && sender.role() == Some(Role::Ledger)
        && matches!(method, b"enable_journal" | b"reset" | b"set_frozen" | b"set_policy" | b"sum_usage")
}

impl Admission for Router {
    #[inline]
    fn admit_call(&mut self, sender: VatId, flow: Flow, is_urgent: bool) -> Result<(), OverloadCause> {
        if self.is_draining_ledgers {
            return Ok(());
        }
        self.admit_ledger_call(sender, flow, is_urgent)
            .map_err(|rule| self.flow_control.count_refusal(flow.account, rule))?;
        self.flow_control.admit_call(sender, self.resolve_flow(flow), is_urgent, &self.transport.channels)
    }

    #[inline]
    fn admit_turn(&mut self, call: &Message, account: AccountId, target: ReplyTarget) -> Result<(), OverloadCause> {
        if self.is_draining_ledgers {
            return Ok(());
        }
        self.flow_control.admit_turn(call.receiver(), account, target, call.is_urgent())
    }

    fn has_call_space(&mut self, sender: VatId, flow: Flow) -> bool {
        if self.is_for_ledger_entry(flow.target) {
            // Such a call never waits in flow control.
            return self.admit_ledger_call(sender, flow, false).is_ok()
                && !self.flow_control.is_stopped(self.resolve_flow(flow));
        }
        self.is_draining_ledgers || self.flow_control.has_call_space(flow)
    }

    #[inline]
    fn has_reply_space(&self, vat: VatId, account: AccountId, target: ReplyTarget) -> bool {
        // A ledger's large result is that of a read, which its caller can repeat.
        let is_refused = is_trusted(vat) && self.flow_control.is_behind_unconsumed_results(vat, target);
        self.is_draining_ledgers || (!is_refused && self.flow_control.has_reply_space(vat, account, target))
    }

    fn has_producer_space(&self, account: AccountId, quota_bytes: u64) -> bool {
        self.flow_control.get_produced_bytes(account) < quota_bytes
    }

    #[inline]
    fn exceeds_window(&self, flow: Flow) -> bool {
        self.flow_control.exceeds_window(flow, &self.transport.channels)
    }

    fn is_wait_transient(&self, flow: Flow) -> bool {
        self.flow_control.is_wait_transient(flow, &self.transport.channels)
    }

    fn charge_window(&mut self, flow: Flow, size_bytes: u64) {
        self.flow_control.charge_window(flow, size_bytes, &mut self.transport.channels);
    }

    fn can_take_offer(&mut self, shard: ShardId) -> bool {
        self.flow_control.can_take_offer(shard, &self.transport.channels)
    }

    fn record_backlog(&mut self, flow: Flow, size_bytes: u64) {
        self.flow_control.record_backlog(flow, size_bytes);
    }

    #[inline]
    fn find_flow_exceeding_window(&self, account: AccountId, role: Role) -> Option<Flow> {
        self.flow_control.find_flow_exceeding_window(account, role, &self.transport.channels)
    }

    fn take_freed_reply_space(&mut self) -> bool {
        self.flow_control.take_freed_reply_space()
    }

    fn record_forward(&mut self, source: Flow, flow: Flow) {
        self.flow_control.record_forward(source, flow);
    }

    fn stop_journal(&mut self, peer: ShardId, journal: Flow) {
        self.flow_control.send_stop(peer, journal, Some(self.flow_control.create_stop(StopReason::QueueFull)));
    }

    fn is_journal_stopped(&self, journal: Flow) -> bool {
        self.flow_control.has_own_stop(journal)
    }

    fn list_sent_sequences(&self) -> Vec<(ShardId, u64)> {
        self.transport.channels.iterate_sent_sequences().collect()
    }

    fn get_acknowledged_sequence(&self, peer: ShardId) -> u64 {
        self.transport.channels.get_acknowledged_sequence(peer)
    }

    fn count_refusal(&mut self, account: AccountId, rule: RefusalRule) {
        self.flow_control.count_refusal(account, rule);
    }
}

impl MessageSink for Router {
    fn send_receipt(&mut self, mut message: Message) {
        if self.is_ledger_input_committed {
            self.flow_control.send_receipt(&mut message, &mut self.transport);
        } else {
            self.flow_control.send_message(&mut message, &mut self.transport);
        }
    }

    fn send(&mut self, mut message: Message) {
        match message.kind {
            MessageKind::Call { ref target, .. } if self.is_for_ledger_entry(target.vat) => {
                self.transport.immediate_messages.push_back(message);
            }
            MessageKind::Call { ref target, ref method, .. }
                if self.is_draining_ledgers && is_endless_chain(message.sender, target.vat, method) =>
            {
                self.refuse_message(
                    message,
                    &Refusal::new(Status::Abandoned, "the ledger was converted; the call may have taken effect"),
                );
            }
            // The operation keeps waiting, and the ledger service asks the policy after the conversion.
            MessageKind::Call { ref target, reply: Some(reply), .. }
                if self.is_draining_ledgers
                    && reply.vat == message.sender
                    && reply.vat.role() == Some(Role::Ledger)
                    && !is_trusted(target.vat) => {}
            // Nothing can stop a reply to a system contract, and a ledger needs only the status of its policy's answer.
            MessageKind::Reply { target, status }
                if target.vat.role().is_some_and(Role::is_system_contract)
                    && !(is_service_vat(message.sender) && is_service_vat(target.vat))
                    && !is_required_reply(target.vat.0, target.call_id)
                    && get_content_bytes(&message) > MAX_SMALL_REPLY_BYTES =>
            {
                self.shorten_reply(message, target, status);
            }
            _ => self.flow_control.send_message(&mut message, &mut self.transport),
        }
    }
}

#[cfg(test)]
mod tests {
    use kenvat_protocol::Timestamp;
    use kenvat_protocol::state::MemoryState;

    use super::*;
    use kenvat_channels::Channels;
    use kenvat_flow_control::FlowOptions;

    #[test]
    fn holds_no_message_for_a_system_contract() {
        let (shard, account, now, state) = (ShardId(1), AccountId(2), Timestamp::ZERO, &mut MemoryState::default());
        let transport = Transport::new(shard, Channels::open(shard, state, now).unwrap());
        let mut router = Router::new(FlowControl::open(state, FlowOptions::default(), now).unwrap(), transport, None);
        let escrow = VatId::new(shard, Role::Escrow, 0);
        for (role, is_held) in [(Role::Ledger, false), (Role::Contract, true)] {
            let target = ReplyTarget { vat: VatId::new(ShardId(2), role, 1), call_id: 1, account };
            for status in [Status::Ok, Status::Forbidden].repeat(20) {
                router.send(Message::new_reply(escrow, account, target, status, vec![b'x'; 1 << 20].into()));
            }
            assert_eq!(router.flow_control.open_bytes() > 0, is_held);
        }
    }
}
