//! The syscalls that send calls and replies.

use kenvat_protocol::abi::{
    Handle, MAX_MESSAGE_REFERENCES, MAX_METHOD_BYTES, MAX_PAYLOAD_BYTES, SEND_ADMIT_NOW, SEND_FORWARDED,
    SEND_PRE_ADMITTED, SEND_URGENT, SYSTEM_LIMIT_FACTOR,
};
use kenvat_protocol::message::{Message, MessageKind, MethodName, Payload, Reference, ReplyTarget};
use kenvat_protocol::{AccountId, OverloadCause, Role, Status, VatId};
use kenvat_sandbox::{Guest, TurnFailure};
use kenvat_shard_state::{
    Accounts, Flow, MessageSink, QUEUED_MESSAGE_BYTES, Refusal, RefusalRule, format_report, get_body_bytes,
    is_refusal_report, is_system_contract,
};
use smallvec::SmallVec;

use super::handles::IMPLIED_ACCOUNT;
use super::{
    MESSAGE_FUEL, PAYLOAD_BYTE_FUEL, SyscallResult, TurnHost, charge_reference, check_condition, create_disk_failure,
    get_restriction_bytes,
};

/// The most message bytes that one turn can send, whatever its fuel.
const MAX_TURN_SENT_BYTES: u64 = 16 << 20;
/// A forwarded call inherits the space of the call that it passes on. Once all of its hops together have added more than
/// this, it is a new call.
const MAX_FORWARD_GROWTH_BYTES: u64 = 4096;

/// Returns whether a reply of `vat` can be saved, in the space of its caller or else at the expense of the loaded `account`.
#[inline]
pub fn has_result_space(
    (vat, account): (VatId, AccountId),
    target: ReplyTarget,
    accounts: &Accounts,
    sink: &dyn MessageSink,
) -> bool {
    sink.has_reply_space(vat, account, target)
        || sink.has_producer_space(account, accounts.get_quotas(account).max_shard_result_bytes)
}

impl TurnHost<'_> {
    pub(super) fn send_call(&mut self, words: [u64; 12], guest: &mut Guest) -> SyscallResult {
        let [kind, value, method_pointer, method_length, body @ .., call_id, reply_kind, reply_value, flags] = words;
        let is_urgent = self.input.is_urgent || flags & SEND_URGENT != 0;
        let can_forward = flags & SEND_FORWARDED != 0
            && self.input.is_one_way_call()
            && self.effects.forwarded_call_index.is_none()
            && !is_system_contract(self.vat);
        let flags = flags & !(SEND_URGENT | SEND_FORWARDED);
        let is_pre_admitted = flags != 0;
        check_condition(flags & !(SEND_PRE_ADMITTED | SEND_ADMIT_NOW) == 0, Status::InvalidArgument)?;
        check_condition(!is_pre_admitted || is_system_contract(self.vat), Status::Forbidden)?;
        check_condition(method_length <= MAX_METHOD_BYTES as u64, Status::LimitExceeded)?;
        let target = self.resolve_object([kind, value])?;
        let reply = if reply_kind == Handle::NONE.kind {
            (call_id != 0).then_some(ReplyTarget { vat: self.vat, call_id, account: self.account })
        } else {
            check_condition(call_id == 0, Status::InvalidArgument)?;
            Some(self.take_reply_target([reply_kind, reply_value])?)
        };
        let method = guest.read(method_pointer, method_length)?;
        check_condition(str::from_utf8(method).is_ok(), Status::InvalidArgument)?;
        let kind = MessageKind::Call {
            target,
            method: MethodName::copy_from_slice(method),
            reply,
            is_pre_admitted,
            is_urgent,
            growth_bytes: 0,
        };
        let mut message = self.read_message(kind, body, guest)?;
        let is_forwarded = can_forward && self.inherit_space(&mut message);
        let flow = Flow { target: message.receiver(), account: self.account };
        if is_forwarded && !self.sink.has_call_space(self.vat, flow) {
            let reason = format!("too many of the calls that it has forwarded wait for vat {}", flow.target);
            return Err(TurnFailure::Postponed(reason).into());
        }
        if !is_forwarded && flags != SEND_PRE_ADMITTED {
            self.sink.admit_call(self.vat, flow, is_urgent).map_err(|cause| self.record_overload(cause))?;
        }
        if call_id != 0 && !is_system_contract(self.vat) {
            if is_forwarded {
                // The reply replaces the input that this turn consumes, so `max_queued_messages` does not apply.
                self.reserve_relayed_reply(is_urgent, flow.target.role() == Some(Role::Ledger))?;
            } else {
                self.check_queue_quota()?;
                self.reserve_reply(is_urgent, flow.target.role() == Some(Role::Ledger), false)?;
            }
        }
        if is_forwarded {
            self.effects.forwarded_call_index = Some(self.effects.messages.len());
            self.effects.forwarded_account = self.input.account;
        }
        self.effects.messages.push(message);
        Ok(0)
    }

    /// Returns whether `call` fits into the space of the turn's input. If so, it records its growth.
    fn inherit_space(&self, call: &mut Message) -> bool {
        let total_bytes = (u64::from(self.input.growth_bytes) + get_body_bytes(&call.payload, &call.references))
            .saturating_sub(get_body_bytes(self.input.payload, self.input.references));
        let is_inherited = total_bytes <= MAX_FORWARD_GROWTH_BYTES;
        if is_inherited && let MessageKind::Call { growth_bytes, .. } = &mut call.kind {
            *growth_bytes = total_bytes as u16;
        }
        is_inherited
    }

    /// Nobody can repeat a relayed one-way call, so only a nearly full disk limits it. Far beyond `max_pending_calls`, flow control
    /// refuses new calls to the vat instead.
    fn reserve_relayed_reply(&mut self, is_urgent: bool, is_for_ledger: bool) -> Result<(), TurnFailure> {
        self.reserve_reply(is_urgent, is_for_ledger, true).map_err(|_| create_disk_failure("max_pending_calls"))
    }

    fn record_overload(&mut self, cause: OverloadCause) -> Status {
        self.overload_cause = Some(cause);
        Status::Overloaded
    }

    fn check_queue_quota(&mut self) -> Result<(), Status> {
        let usage = self.accounts.get_usage(self.account);
        // The factor leaves a margin for contracts whose callers fill the quota.
        if usage.queued_message_count / 4
            > self.accounts.select_quotas(self.account, |quotas| quotas.max_queued_messages)
        {
            let limit = self.accounts.get_configured_quotas(self.account).max_queued_messages;
            self.lowered_quota = (usage.queued_message_count / 4 <= limit).then_some("max_queued_messages");
            self.sink.count_refusal(self.account, RefusalRule::InboxQuota);
            return Err(self.record_overload(OverloadCause::QueueFull));
        }
        Ok(())
    }

    /// A small reply is never refused, so its call is.
    fn reserve_reply(&mut self, is_urgent: bool, is_for_ledger: bool, is_relayed: bool) -> Result<(), Status> {
        let usage = self.accounts.get_usage(self.account);
        // A vat gets half of what the account's others leave, so one whose callees never answer stops no other.
        let call_count = (usage.contract_call_count + self.pending_call_count) / 2 + self.effects.call_count;
        let limit_factor = 1 + u64::from(is_urgent);
        // A ledger answers a cancel at once, and refuses a new offer by its own lowered quota.
        let unit_bytes = if is_urgent && is_for_ledger { 1 } else { QUEUED_MESSAGE_BYTES };
        let limit = if is_relayed {
            u64::MAX
        } else {
            self.accounts.select_quotas(self.account, |quotas| quotas.max_pending_calls)
        };
        let max_count =
            self.accounts.get_allowance(self.account).lower_limit(limit, unit_bytes).saturating_mul(limit_factor);
        let Some(spare_count) = max_count.checked_sub(call_count + 1) else {
            self.lowered_quota = (call_count / limit_factor < limit).then_some("max_pending_calls");
            return Err(Status::QuotaExceeded);
        };
        self.effects.spare_call_count = Some(spare_count.min(self.effects.spare_call_count.unwrap_or(u64::MAX)));
        self.effects.call_count += 1;
        Ok(())
    }

    pub(super) fn send_reply(
        &mut self,
        [kind, value, status, body @ ..]: [u64; 7],
        guest: &mut Guest,
    ) -> SyscallResult {
        let status = u32::try_from(status).ok().and_then(Status::from_code).ok_or(Status::InvalidArgument)?;
        let mut target = self.take_reply_target([kind, value])?;
        if target.account == IMPLIED_ACCOUNT {
            target.account = self.account;
        }
        let message = self.read_message(MessageKind::Reply { target, status }, body, guest)?;
        if is_refusal_report(&message) && target.vat.role() == Some(Role::Contract) {
            self.send_report(message, target, status);
            return Ok(0);
        }
        // A system contract's results are bounded by the calls that it was allowed to run.
        if !is_system_contract(self.vat)
            && !has_result_space((self.vat, self.account), target, self.accounts, self.sink)
        {
            let reason = format!(
                "the results that wait for account {} exceed their space and max_shard_result_bytes",
                target.account
            );
            return Err(TurnFailure::Postponed(reason).into());
        }
        self.effects.messages.push(message);
        Ok(0)
    }

    /// Converts a ledger's answer to a one-way call into the report for its sender. A success needs none.
    fn send_report(&mut self, mut message: Message, target: ReplyTarget, status: Status) {
        if status != Status::Ok {
            let method = (self.get_report_target() == Some(target)).then_some(self.input.method);
            let error = Refusal::new(status, String::from_utf8_lossy(&message.payload));
            let text = format_report(self.vat.get_ledger_vat(), method, &error);
            message.payload = Payload::copy_from_slice(text.as_bytes());
            self.effects.messages.push(message);
        }
    }

    fn read_message(&mut self, kind: MessageKind, body: [u64; 4], guest: &mut Guest) -> SyscallResult<Message> {
        let [payload_pointer, payload_length, handle_pointer, handle_count] = body;
        let limit_factor = if is_system_contract(self.vat) { SYSTEM_LIMIT_FACTOR } else { 1 };
        check_condition(payload_length <= (MAX_PAYLOAD_BYTES * limit_factor) as u64, Status::LimitExceeded)?;
        check_condition(handle_count <= (MAX_MESSAGE_REFERENCES * limit_factor) as u64, Status::LimitExceeded)?;
        guest.charge_fuel(MESSAGE_FUEL + payload_length * PAYLOAD_BYTE_FUEL)?;

        let mut references = SmallVec::new();
        let mut sent_bytes = self.effects.content_bytes + payload_length;
        let target = if let MessageKind::Call { target, .. } = &kind { Some(target) } else { None };
        sent_bytes += charge_reference(target, guest)?;
        for index in 0..handle_count {
            let address = handle_pointer.saturating_add(index * size_of::<Handle>() as u64);
            let reference = self.export_handle(guest.read_words(address)?)?;
            let object = if let Reference::Object(object) = &reference { Some(object) } else { None };
            sent_bytes += charge_reference(object, guest)?;
            self.effects.restriction_bytes += object.map_or(0, get_restriction_bytes);
            references.push(reference);
        }
        check_condition(sent_bytes <= MAX_TURN_SENT_BYTES || self.input.is_guaranteed, Status::LimitExceeded)?;
        let payload = Payload::copy_from_slice(guest.read(payload_pointer, payload_length)?);
        self.effects.content_bytes = sent_bytes;
        Ok(Message { sender: self.vat, account: self.account, kind, references, payload })
    }
}
