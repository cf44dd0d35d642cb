//! Executes a client's admitted commands, and turns the messages for a client into events.

use std::time::Duration;

use bytes::Bytes;
use kenvat_flow_control::{CallAccounts, UPDATE_INTERVAL};
use kenvat_protocol::codec::write_value;
use kenvat_protocol::message::{
    MAX_METHOD_BYTES, MAX_PAYLOAD_BYTES, MAX_REFERENCE_COUNT, MAX_RESTRICTION_METHOD_COUNT, Message, MessageKind,
    ObjectReference, Payload, Reference, ReplyTarget,
};
use kenvat_protocol::session::{
    ClientHandle, Command, Event, EventKind, MAX_BUILT_IN_PAYLOAD_BYTES, MAX_DROPPED_SLOT_COUNT, ReceivedReference,
    SessionResponse,
};
use kenvat_protocol::state::StateError;
use kenvat_protocol::throttle::get_session_scope;
use kenvat_protocol::{AccountId, Role, Status, VatId};
use kenvat_shard_state::cost::{COMMAND_CREDIT, Credit, INPUT_COST, get_output_cost};
use kenvat_shard_state::{
    Admission, Failure, Flow, GatedOutput, MessageSink, Payer, Refusal, RefusalRule, Value, WorkKind, check_size,
    get_content_bytes,
};
use smallvec::SmallVec;

use super::session::Session;
use super::slots::{Slots, insert_reference};
use crate::Context;
use crate::services::Services;
use crate::work_budget::{LOOKUP_COST, MESSAGE_COST, WorkBudget};

/// Stands for a right to reply in an event. A client cannot hold one, so this slot is always empty.
const EMPTY_SLOT: u64 = (1 << 53) - 1;

/// The slots of an ordinary call, which is charged as a turn instead.
const FREE_LOOKUP_COUNT: usize = 8;

/// The slots that one step drops.
pub const STEP_SLOT_COUNT: usize = 1024;

/// Both are needed: events are late when an overload begins, and calls are few while it lasts.
#[derive(Clone, Copy)]
enum AdviceCause {
    Call,
    /// Its advice waits for the commit, because it reveals that a turn has sent to the session.
    Event,
}

/// A session with all that its commands and events touch.
pub struct ActiveSession<'a, 'context> {
    pub session: &'a mut Session,
    pub slots: &'a mut Slots,
    pub dirty_indexes: &'a mut Vec<u64>,
    pub work_budget: &'a mut WorkBudget,
    pub buffer: &'a mut Vec<u8>,
    pub services: &'a mut Services,
    pub context: &'a mut Context<'context>,
}

impl ActiveSession<'_, '_> {
    /// Saves the session's progress with the open batch.
    pub fn mark_dirty(&mut self) {
        self.session.last_batch = self.services.gate.open_batch();
        if !std::mem::replace(&mut self.session.is_dirty, true) {
            self.dirty_indexes.push(self.session.id.index());
        }
    }

    pub fn has_budget(&self) -> bool {
        let token = &self.session.record.token;
        self.work_budget.has_budget_for_token(token.account, token.is_delegated(), self.context.clock.now)
    }

    pub fn has_budget_for_command(&self, command: &Command) -> bool {
        let (token, now) = (&self.session.record.token, self.context.clock.now);
        self.has_budget()
            || (command.is_urgent() && self.work_budget.has_urgent_budget(token.account, token.is_delegated(), now))
    }

    pub fn charge_work(&mut self, cost: Duration) {
        self.work_budget.charge_work(self.session.record.token.account, cost, self.context.clock.now);
        self.charge_cost(cost, Credit::NONE);
    }

    #[inline]
    fn charge_cost(&mut self, cost: Duration, credit: Credit) {
        let payer = Payer(self.session.record.token.account, WorkKind::Requests);
        self.services.vats.charge_cost(payer, cost, credit, &mut self.context.as_vat_context());
    }

    /// Admits `command` as the next in sequence. A refusal is saved like any reply, so a repeat cannot succeed later.
    pub fn execute_command(&mut self, sequence: u64, mut command: Command, has_space: bool) -> Result<(), StateError> {
        self.mark_dirty();
        if sequence - 1 > self.session.progress.admitted_sequence {
            self.session.skip_through(sequence - 1);
        }
        let is_replyless = matches!(command, Command::Drop { .. } | Command::Fence);
        let age = command.take_age_at(self.context.clock.unix_time_us / 1000);
        let result = match command {
            Command::Call { .. } | Command::Attenuate { .. } if !has_space => {
                let account = self.session.record.token.account;
                Err(self.services.router.flow_control.count_refusal(account, RefusalRule::SessionSpace).into())
            }
            Command::Call { target_slot, method, payload, handles, is_urgent } => {
                self.send_call(sequence, target_slot, method, payload, &handles, (is_urgent, age))
            }
            Command::Attenuate { slot, methods, expiry_us } => self.attenuate_slot(sequence, slot, methods, expiry_us),
            Command::Drop { slots } => self.drop_slots(&slots),
            Command::Fence => Ok(()),
        };
        if let Err(failure) = result {
            let Refusal { status, reason } = failure.into_refusal()?;
            // No window limits an invalid command, though its reply is saved, sent and deleted like any other. An overload must not
            // use up the budget, since the session's later commands, such as cancels, would then be discarded.
            if status != Status::Overloaded {
                self.work_budget.charge_work(self.session.record.token.account, MESSAGE_COST, self.context.clock.now);
            }
            // A debt for overload would also delay the account's calls to other targets.
            self.charge_cost(MESSAGE_COST, Credit::Internal(MESSAGE_COST * u32::from(status == Status::Overloaded)));
            self.emit_event(EventKind::Reply { sequence, status: status as u32 }, reason.into(), &[]);
        } else if is_replyless {
            self.session.skip_through(sequence);
        }
        self.session.progress.admitted_sequence = sequence;
        self.charge_usage()
    }

    fn get_reference(&mut self, slot: u64) -> Result<ObjectReference, Failure> {
        let reference = self.slots.find_reference(self.session, slot, &self.services.overlay, self.context.state)?;
        reference.ok_or_else(|| {
            Failure::new_refusal(Status::InvalidReference, format!("the session has no reference in slot {slot}"))
        })
    }

    fn send_call(
        &mut self,
        sequence: u64,
        target_slot: u64,
        method: String,
        payload: Bytes,
        handles: &[ClientHandle],
        (is_urgent, age): (bool, Duration),
    ) -> Result<(), Failure> {
        self.services.check_account_enabled(self.session.record.token.account, self.context)?;
        let target = self.get_reference(target_slot)?;
        let is_built_in = matches!(target.vat.role(), Some(Role::Kernel | Role::Account));
        check_size(
            "payload size",
            payload.len(),
            if is_built_in { MAX_BUILT_IN_PAYLOAD_BYTES } else { MAX_PAYLOAD_BYTES },
        )?;
        let token = &self.session.record.token;
        if is_built_in
            && token.is_delegated()
            && !self.services.work_budget.has_budget_for_token(token.account, true, self.context.clock.now)
        {
            return Err(self
                .services
                .router
                .flow_control
                .count_refusal(self.session.record.token.account, RefusalRule::BuiltInWork)
                .into());
        }
        check_size("method name length", method.len(), MAX_METHOD_BYTES)?;
        check_size("reference count", handles.len(), MAX_REFERENCE_COUNT)?;
        let (sender, account) = (self.session.id, self.session.record.token.account);
        let flow = Flow { target: target.vat, account };
        // The answer to a cancel contains no reference.
        if target.vat.role() != Some(Role::Ledger) || method != "cancel_offer" {
            self.check_slot_count(is_urgent)?;
        }
        self.check_pending_call_quota(target.vat, is_urgent)?;
        if handles.len() > FREE_LOOKUP_COUNT {
            self.charge_work(LOOKUP_COST * handles.len() as u32);
        }
        let mut references = SmallVec::with_capacity(handles.len());
        for &handle in handles {
            references.push(Reference::Object(match handle {
                ClientHandle::Slot(slot) => self.get_reference(slot)?,
                ClientHandle::Own(object_id) => ObjectReference::new(sender, object_id),
                ClientHandle::Age(_) | ClientHandle::Time(_) => {
                    return Err(Failure::new_invalid_argument("only the last handle can be an age or a time"));
                }
            }));
        }
        self.session.shedding_account = (!is_built_in).then(|| self.get_shedding_account(target.vat));
        self.send_advice(AdviceCause::Call);
        let (accounts, shedder) = (self.get_call_accounts(), &self.context.runtime.load_shedder);
        self.services.router.flow_control.admit_request(accounts, is_urgent, shedder, self.context.clock)?;
        self.services.router.admit_call(sender, flow, is_urgent)?;
        let reply = Some(ReplyTarget { vat: sender, call_id: sequence, account });
        let kind = MessageKind::Call {
            target,
            method: method.into(),
            reply,
            is_pre_admitted: false,
            is_urgent,
            growth_bytes: 0,
        };
        let mut message = Message { sender, account, kind, references, payload: payload.into() };
        if !age.is_zero() {
            self.services.stamp_ledger_call(&mut message, age.as_micros().try_into().unwrap_or(u64::MAX), self.context);
        }
        // A slot can stand for a reference that is a thousand times larger.
        let content_bytes = get_content_bytes(&message);
        self.services.retained_bytes += content_bytes as usize - message.payload.len();
        // A built-in method is charged for what it really writes. Many new accounts upload a module that the shard has already.
        let output_cost = if is_built_in { Duration::ZERO } else { get_output_cost(content_bytes) };
        // Overload cannot refuse an urgent call, so it brings no credit.
        self.charge_cost(INPUT_COST + output_cost, if is_urgent { Credit::NONE } else { COMMAND_CREDIT });
        self.services.router.send(message);
        self.session.progress.expected_event_count += 1;
        self.session.call_log.insert_call(sender, sequence, &mut self.services.overlay);
        Ok(())
    }

    /// Returns the account whose messages leave this shard because of a call to `target`. A contract sends as its owner.
    fn get_shedding_account(&self, target: VatId) -> AccountId {
        if target.shard() == self.services.shard && target.role() == Some(Role::Contract) {
            return self.services.vats.find_loaded_owner(target).unwrap_or(self.session.record.token.account);
        }
        self.session.record.token.account
    }

    /// Returns the accounts by which load shedding has judged the last call.
    #[inline]
    fn get_call_accounts(&self) -> Option<CallAccounts> {
        Some(CallAccounts { caller: self.session.record.token.account, sender: self.session.shedding_account? })
    }

    fn attenuate_slot(
        &mut self,
        sequence: u64,
        slot: u64,
        methods: Option<Vec<String>>,
        expiry_us: Option<u64>,
    ) -> Result<(), Failure> {
        self.check_slot_count(false)?;
        let expiry = expiry_us.map(|expiry_us| self.services.vats.get_time(self.context.clock).create_limit(expiry_us));
        let narrowed = self.get_reference(slot)?.attenuate(methods, expiry).map_err(|status| {
            let limits = format!("{MAX_RESTRICTION_METHOD_COUNT} methods of at most {MAX_METHOD_BYTES} bytes");
            Failure::new_refusal(status, format!("a restriction lists at most {limits}"))
        })?;
        let (payload, references) = Value::Reference(narrowed).encode();
        self.emit_event(EventKind::Reply { sequence, status: Status::Ok as u32 }, payload, &references);
        Ok(())
    }

    fn drop_slots(&mut self, slots: &[u64]) -> Result<(), Failure> {
        check_size("dropped slot count", slots.len(), MAX_DROPPED_SLOT_COUNT)?;
        self.charge_work(LOOKUP_COST * slots.len() as u32);
        Ok(self.remove_references(slots)?)
    }

    /// Runs one step of a long `Drop`. Only its last step admits it, so after a failover the client repeats it, which is harmless.
    ///
    /// The limiter paces these steps. The work budget does not, because it would discard the rest of the command.
    pub fn drop_first_slots(&mut self, sequence: u64, mut slots: Vec<u64>) -> Result<(), StateError> {
        self.mark_dirty();
        self.charge_cost(LOOKUP_COST * STEP_SLOT_COUNT as u32, Credit::NONE);
        self.remove_references(&slots[..STEP_SLOT_COUNT])?;
        slots.drain(..STEP_SLOT_COUNT);
        self.services.unfinished_drop = Some((sequence, slots));
        self.charge_usage()
    }

    fn remove_references(&mut self, slots: &[u64]) -> Result<(), StateError> {
        for &slot in slots {
            self.slots.remove_reference(self.session, slot, &mut self.services.overlay, self.context.state)?;
        }
        Ok(())
    }

    /// Saves `message` as an event. A call is answered with null once it is saved.
    pub fn receive_message(&mut self, message: &mut Message) -> Result<(), StateError> {
        match &message.kind {
            MessageKind::Reply { target, status } => {
                let (session, overlay) = (&mut *self.session, &mut self.services.overlay);
                session.call_log.remove_call(session.id, target.call_id, overlay, self.context.state)?;
                let kind = EventKind::Reply { sequence: target.call_id, status: *status as u32 };
                self.emit_expected_event(kind, std::mem::take(&mut message.payload), &message.references);
            }
            MessageKind::Call { target, method, reply, is_pre_admitted, .. } => {
                let mut result =
                    self.services.check_restriction(target, method, self.context.clock).map_err(Failure::from);
                // Only a caller that awaits a reply can repeat its call. The senders of one-way calls are stopped instead.
                if result.is_ok()
                    && !is_pre_admitted
                    && reply.is_some()
                    && !self.can_receive(get_content_bytes(message))?
                {
                    result = Err(self
                        .services
                        .router
                        .flow_control
                        .count_refusal(message.account, RefusalRule::SessionSpace)
                        .into());
                }
                if let Err(failure) = result {
                    self.services.router.refuse_message(message.take(), &failure.into_refusal()?);
                    return Ok(());
                }
                if let Some(reply) = *reply {
                    self.services.router.send(Value::Null.to_reply(self.session.id, message.account, reply));
                }
                let previous_event_bytes = self.session.get_usage().event_bytes;
                self.session.last_message_event = self.session.last_event() + 1;
                let (object_id, method) = (target.object_id, String::from_utf8_lossy(method).into_owned());
                self.emit_event(
                    EventKind::Message { object_id, method },
                    message.payload.to_bytes(),
                    &message.references,
                );
                let event_bytes = self.session.get_usage().event_bytes;
                self.session.message_backlog.add_call(event_bytes - previous_event_bytes, event_bytes);
                self.session.message_backlog.includes_first_event |= self.session.last_event() == 1;
            }
        }
        self.charge_usage()
    }

    /// Emits an event that ends no pending call.
    fn emit_event(&mut self, kind: EventKind, payload: Bytes, references: &[Reference]) {
        self.session.progress.expected_event_count += 1;
        self.mark_dirty();
        self.emit_expected_event(kind, payload.into(), references);
    }

    fn emit_expected_event(&mut self, kind: EventKind, payload: Payload, references: &[Reference]) {
        let references = references.iter().map(|reference| self.receive_reference(reference)).collect();
        let event = Event { index: self.session.last_event() + 1, kind, payload, references };
        self.buffer.clear();
        write_value(self.buffer, &event);
        self.session.save_event(self.buffer, self.services);
        self.session.last_batch = self.services.gate.open_batch();
        if let Some(to) = self.session.address {
            self.services.gate.push_output(GatedOutput::Event { to, session: self.session.id, event });
        }
        self.send_advice(AdviceCause::Event);
    }

    fn send_advice(&mut self, cause: AdviceCause) {
        let (accounts, now) = (self.get_call_accounts(), self.context.clock.now);
        let session = &mut *self.session;
        if let Some(accounts) = accounts
            && session.next_advice[cause as usize] <= now
            && let Some(address) = session.address
        {
            let advice = self.context.runtime.load_shedder.list_advice(accounts, now).into_iter().flatten();
            let own_window = match cause {
                AdviceCause::Call => {
                    let cluster_window = advice.clone().map(|(_, window)| window).min_by_key(|window| window.open_us);
                    self.services.router.flow_control.request_wait.narrow_window(cluster_window)
                }
                AdviceCause::Event => None,
            };
            for (account, window) in
                advice.chain(own_window.map(|window| (Some(get_session_scope(session.id)), window)))
            {
                session.next_advice[cause as usize] = now + UPDATE_INTERVAL;
                let response = SessionResponse::Throttled { session: session.id, account, window };
                match cause {
                    AdviceCause::Call => self.services.gate.push_hint(address, response),
                    AdviceCause::Event => self.services.gate.push_response(address, response),
                }
            }
        }
    }

    fn receive_reference(&mut self, reference: &Reference) -> ReceivedReference {
        let slot = match reference {
            Reference::Object(object) => {
                self.mark_dirty();
                insert_reference(self.session, object, &mut self.services.overlay)
            }
            Reference::Reply(target) => {
                let (sender, account) = (self.session.id, self.session.record.token.account);
                let text = "the right to reply was passed to a client, which cannot hold one";
                self.services.router.send(Message::new_error_reply(sender, account, *target, Status::Abandoned, text));
                EMPTY_SLOT
            }
        };
        ReceivedReference { slot, vat: reference.vat().get_ledger_vat() }
    }
}
