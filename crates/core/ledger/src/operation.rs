//! One run of the service: dispatches a message, follows its consequences on this shard, and counts the work.

use kenvat_interface::{Amount, Encode, Error, Handle};
use kenvat_protocol::defect::{Defect, is_injected};
use kenvat_protocol::message::{Expiry, Message, MessageKind, ObjectReference, Payload, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, OverloadCause, Role, ShardId, Status, VatId};
use kenvat_shard_state::cost::FREE_OUTPUT_BYTES;
use kenvat_shard_state::outgoing::{NEXT_REFERENCE, encode_payload};
use kenvat_shard_state::{
    Flow, Host, MAX_SMALL_REPLY_BYTES, Refusal, RefusalRule, create_overload_refusal, create_report_target,
    format_report, get_content_bytes,
};
use smallvec::SmallVec;

use crate::LedgerService;
use crate::call::{Call, Method, Offer, OfferName};
use crate::ids::{Facet, PurseKey, PurseObject, get_service_vat};
use crate::messages::{CreditResult, Envelope, PeerMessage, StepResult};
use crate::steps::StepId;

// A unit of fuel is about a fifth of a nanosecond, as in a contract.
const MESSAGE_FUEL: u64 = 1_500;
const BYTE_FUEL: u64 = 10;
/// Beyond [`FREE_OUTPUT_BYTES`]. Most such writes are chunks of items and records of journals, which are read and encoded first.
const WRITTEN_BYTE_FUEL: u64 = 30;
const TRANSITION_FUEL: u64 = 1_000;
/// Once a message has cost this much, the calls and steps that it has woken enter the backlog.
const MAX_MESSAGE_FUEL: u64 = 500_000;
/// The keys that one step of the background work expires.
const EXPIRED_KEY_COUNT: usize = 256;
/// An expiry that is later than this takes all the time of the background work.
const MAX_EXPIRY_DELAY_US: u64 = 10_000_000;

/// In a right to reply that a Wasm ledger has passed on, stands for the account of the message.
const IMPLIED_ACCOUNT: AccountId = AccountId(0);

pub struct Operation<'a> {
    pub service: &'a mut LedgerService,
    pub host: &'a mut dyn Host,
    pub fuel_used: u64,
}

/// The result of a successful call.
#[derive(Clone, Debug)]
pub struct Answer {
    payload: Payload,
    references: SmallVec<[Reference; 2]>,
}

impl Answer {
    #[inline]
    pub fn from_value(value: &impl Encode) -> Self {
        Self { payload: encode_payload(value), references: SmallVec::new() }
    }

    /// `value` has one [`Handle`] for each of `references`, in order.
    pub fn from_references(value: &impl Encode, references: impl IntoIterator<Item = ObjectReference>) -> Self {
        Self { payload: encode_payload(value), references: references.into_iter().map(Reference::Object).collect() }
    }

    /// `payload` is a value without references.
    pub fn from_payload(payload: Vec<u8>) -> Self {
        Self { payload: payload.into(), references: SmallVec::new() }
    }

    pub fn from_reference(reference: ObjectReference) -> Self {
        Self::from_references(&NEXT_REFERENCE, [reference])
    }

    pub fn limit_expiry(self, expiry: &Expiry) -> Self {
        let references = self.references.into_iter().map(|reference| match reference {
            Reference::Object(object) => Reference::Object(object.limit_expiry(expiry)),
            reference => reference,
        });
        Self { references: references.collect(), ..self }
    }

    /// Returns null, or the first reference to a new purse.
    pub fn from_new_purse(purse: Option<PurseKey>) -> Self {
        Self::from_references(&create_handle(&purse), purse.map(create_first_reference))
    }
}

/// Returns what stands for `reference` in the value of an [`Answer`].
pub fn create_handle<T>(reference: &Option<T>) -> Option<Handle> {
    reference.as_ref().map(|_| NEXT_REFERENCE)
}

pub fn create_first_reference(purse: PurseKey) -> ObjectReference {
    PurseObject { key: purse, epoch: 0, facet: Facet::Full }.to_reference()
}

#[cold]
pub fn convert_error(error: Error) -> Refusal {
    Refusal::new(error.status(), error.message())
}

/// Returns the message in which `ledger` answers a call of `account`.
#[inline]
pub fn create_reply(
    ledger: VatId,
    account: AccountId,
    mut target: ReplyTarget,
    result: Result<Answer, Refusal>,
) -> Message {
    if target.account == IMPLIED_ACCOUNT {
        target.account = account;
    }
    let (status, payload, references) = match result {
        Ok(Answer { payload, references }) => (Status::Ok, payload, references),
        Err(Refusal { status, reason }) => (status, reason.into_bytes().into(), SmallVec::new()),
    };
    Message { sender: ledger, account, kind: MessageKind::Reply { target, status }, references, payload }
}

impl CreditResult {
    pub(crate) fn to_answer(&self) -> Result<Answer, Refusal> {
        self.answer.as_ref().map(|&purse| Answer::from_new_purse(purse)).map_err(|error| error.to_refusal())
    }
}

impl<'a> Operation<'a> {
    #[inline]
    pub fn new(service: &'a mut LedgerService, host: &'a mut dyn Host) -> Self {
        let mut operation = Self { service, host, fuel_used: 0 };
        if !std::mem::replace(&mut operation.service.has_id_epoch, true) {
            operation.adopt_id_epoch();
            operation.service.reported_times.measure_step_us(operation.host);
            operation.service.store.postpone_key_expiry(operation.host);
        }
        operation
    }

    #[inline]
    pub fn shard(&self) -> ShardId {
        self.service.shard
    }

    pub fn charge_transition(&mut self) {
        self.fuel_used += TRANSITION_FUEL;
    }

    #[inline]
    pub fn dispatch_message(&mut self, origin: ShardId, token: u64, message: &mut Message) -> Result<(), StateError> {
        self.fuel_used += MESSAGE_FUEL + message.payload.len() as u64 * BYTE_FUEL;
        match message.kind {
            MessageKind::Reply { target, status } if target.vat.index() != 0 => {
                self.handle_converted_reply(target, status, message.take())
            }
            MessageKind::Reply { target, status } if self.service.queries.is_pending(target.call_id) => {
                self.handle_query_reply(target.call_id, status, message)
            }
            MessageKind::Reply { target, status } => self.handle_policy_reply(target.call_id, status, message),
            MessageKind::Call { ref target, .. }
                if target.vat.index() == 0 && message.sender.role().is_some_and(Role::is_system_contract) =>
            {
                let Envelope { cut_number, message: peer_message } = Envelope::decode(message, self.shard())?;
                self.observe_message(cut_number, &peer_message);
                self.handle_peer_message(origin, message.account, peer_message)
            }
            MessageKind::Call { .. } => self.handle_call(message, token, false),
        }
    }

    #[inline]
    fn handle_peer_message(
        &mut self,
        origin: ShardId,
        account: AccountId,
        message: PeerMessage,
    ) -> Result<(), StateError> {
        match message {
            PeerMessage::Apply(apply) => self.apply_decision(origin, apply)?,
            PeerMessage::OfferOpened(reply) => self.record_acceptance(reply)?,
            PeerMessage::Notice(hold, notice) => self.handle_notice(hold, notice)?,
            PeerMessage::Step(number, request) => {
                self.handle_step_request(StepId { entry: origin, number }, request)?
            }
            PeerMessage::Credit(number, call, debit) => {
                self.handle_credit(StepId { entry: origin, number }, &call, debit)?
            }
            PeerMessage::CheckKey(number, call) => self.check_remote_key(StepId { entry: origin, number }, &call)?,
            PeerMessage::Result(number, result) => self.handle_step_result(number, result),
            PeerMessage::ResolveFacet(facet) => {
                let purse = self.find_facet_purse(facet)?;
                self.send_peer(origin, account, PeerMessage::FacetResolved(facet, purse));
            }
            PeerMessage::FacetResolved(facet, purse) => self.handle_resolved_facet(facet, purse),
            PeerMessage::CheckDestination(request) => self.handle_check_request(request, account, false)?,
            PeerMessage::CheckDestinationEarly(request) => self.handle_check_request(request, account, true)?,
            PeerMessage::RequestDeferredCheck(number, shard, request) => {
                self.handle_deferred_request(number, shard, request, account)
            }
            PeerMessage::ShardTime(time) => self.record_shard_time(origin, time),
            PeerMessage::CheckMint(step, ledger) => self.report_mint_epoch(origin, account, step, ledger)?,
            PeerMessage::MintChecked(step, ledger, mint_epoch) => self.handle_mint_epoch(step, ledger, mint_epoch)?,
            PeerMessage::ConfirmReturn(number) => {
                self.send_peer(origin, account, PeerMessage::Result(number, StepResult::Ended))
            }
            PeerMessage::Fence(calls, message) => self.handle_fence_message(origin, account, calls, message),
            PeerMessage::Audit(message) => self.handle_audit_message(origin, message)?,
            PeerMessage::Revoked(revocation) => self.handle_revoked_destination(revocation),
            PeerMessage::Registration(message) => self.handle_registration_message(origin, account, message)?,
            PeerMessage::Conversion(message) => self.handle_conversion_message(origin, message)?,
            PeerMessage::Journal(message) => self.handle_journal_message(origin, account, message)?,
            PeerMessage::Query(message) => self.handle_query_message(origin, account, message)?,
            PeerMessage::Repair(message) => self.handle_repair_message(origin, account, message)?,
            PeerMessage::Settings(settings) => self.adopt_settings(settings, account)?,
            PeerMessage::SettingsConfirmed(ledger, version) => self.record_confirmation(ledger, origin, version)?,
        }
        Ok(())
    }

    /// Sends `message` to the service of `shard`. This shard's gets it before the operation ends.
    #[inline]
    pub fn send_peer(&mut self, shard: ShardId, account: AccountId, message: PeerMessage) {
        if shard == self.shard() {
            return self.service.local_messages.push_back((account, message));
        }
        let envelope = Envelope { cut_number: self.service.cut_number(), message };
        self.send_message(envelope.to_message(get_service_vat(self.shard()), account, shard));
        if let PeerMessage::Credit(_, call, _) = &envelope.message
            && let Some(Amount::Items(items)) = call.get_debit_amount()
        {
            self.host.get_admission().charge_items(Flow { target: get_service_vat(shard), account }, items);
        }
    }

    #[inline]
    pub fn send_message(&mut self, message: Message) {
        self.fuel_used += MESSAGE_FUEL + message.payload.len() as u64 * BYTE_FUEL;
        self.host.send_message(message);
    }

    /// Answers `call`. A contract that has requested no reply finds an error in its log.
    #[inline]
    pub fn send_answer(&mut self, call: &Call, result: Result<Answer, Refusal>) {
        let (ledger, account) = (call.ledger, call.owner.account);
        match (call.reply, result) {
            // The receipt of a cancelled `make_offer` is no larger than its call, and a retry would undo the cancel.
            (Some(target), result)
                if matches!(call.method, Method::Offer(Offer { name: OfferName::OfferKey(_), .. })) =>
            {
                self.send_message(create_reply(ledger, account, target, result))
            }
            (Some(target), result) => self.send_repeatable_reply(create_reply(ledger, account, target, result)),
            (None, Err(error)) if call.caller.role() == Some(Role::Contract) => {
                let report =
                    Refusal::new(error.status, format_report(ledger, Some(call.get_method_name().as_bytes()), &error));
                self.send_message(create_reply(
                    ledger,
                    account,
                    create_report_target(call.caller, account),
                    Err(report),
                ));
            }
            (None, _) => {}
        }
    }

    /// Sends `reply`, or `Overloaded` if it is large and its receiver's replies fill their space on this shard. A large answer is
    /// that of a read or of a stored key, so a retry gets it.
    ///
    /// The entry's admission cannot bound these replies: they leave from other shards, or after their calls have waited.
    #[inline]
    pub fn send_repeatable_reply(&mut self, mut reply: Message) {
        if let MessageKind::Reply { target, status: Status::Ok } = reply.kind
            && get_content_bytes(&reply) > MAX_SMALL_REPLY_BYTES
            && !self.host.get_admission().has_reply_space(reply.sender, reply.account, target)
        {
            self.fuel_used += reply.payload.len() as u64 * BYTE_FUEL;
            self.host.get_admission().count_refusal(target.account, RefusalRule::ReplySpace);
            let refusal = create_overload_refusal(OverloadCause::QueueFull);
            reply = create_reply(reply.sender, reply.account, target, Err(refusal));
        }
        self.send_message(reply);
    }

    /// Returns the fuel that the operation has used.
    #[inline]
    pub fn finish(mut self) -> Result<u64, StateError> {
        if is_injected(Defect::ZeroPrices) {
            return self.run_ready_work(u64::MAX).map(|()| 0);
        }
        self.run_ready_work(MAX_MESSAGE_FUEL).map(|()| self.fuel_used)
    }

    /// Ends a message or a woken step, and charges its writes.
    #[inline]
    pub fn handle_local_messages(&mut self) -> Result<(), StateError> {
        while let Some((account, message)) = self.service.local_messages.pop_front() {
            self.handle_peer_message(self.shard(), account, message)?;
            self.charge_transition();
        }
        self.fuel_used += self.host.take_written_bytes().saturating_sub(FREE_OUTPUT_BYTES) * WRITTEN_BYTE_FUEL;
        Ok(())
    }

    /// See [`Host::start_measurement`].
    pub fn start_measurement(&mut self, account: Option<AccountId>) -> bool {
        self.host.start_measurement(account, self.service.estimate_unwritten_bytes())
    }

    /// Returns whether an expiry whose next work is due at `due_time_us` should run another step in this slice. One step for each
    /// slice keeps the latency low, but is too little while the slices are full of calls.
    pub fn must_catch_up(&mut self, due_time_us: Option<u64>) -> bool {
        let late_time_us = self.host.get_steady_time_us().saturating_sub(MAX_EXPIRY_DELAY_US);
        due_time_us.is_some_and(|time_us| time_us < late_time_us) && self.start_measurement(None)
    }

    /// Each kind of work gets a part of `max_fuel`, and one step even if the slice has no time left, so that none starves another.
    pub fn run_background_work(mut self, max_fuel: u64) -> Result<(), StateError> {
        let share_fuel = max_fuel / 4 + 1;
        self.advance_audit()?;
        let time_us = self.host.get_steady_time_us().min(self.service.backlog.get_expiry_limit_us());
        while !self.service.steps.is_recovering()
            && self.service.store.next_expiry_steady_us().is_some_and(|expiry_us| expiry_us <= time_us)
        {
            self.service.store.expire_keys(EXPIRED_KEY_COUNT, time_us, self.host)?;
            if !self.must_catch_up(self.service.store.next_expiry_steady_us()) {
                break;
            }
        }
        while let Some(account) = self.host.poll_disabled_account() {
            self.service.steps.wake_account(account);
        }
        self.end_unread_approvals()?;
        self.continue_answering_waiters()?;
        self.run_journal_timers()?;
        self.expire_queries(self.fuel_used + share_fuel)?;
        self.expire_verdicts(self.fuel_used + share_fuel)?;
        self.poll_fences(self.fuel_used + share_fuel);
        self.drain_outbox(self.fuel_used + share_fuel);
        self.service.steps.wake_due_steps(self.host.get_steady_time_us());
        self.run_entry_timers(self.fuel_used + share_fuel);
        self.run_ready_work(max_fuel.max(self.fuel_used + share_fuel))?;
        self.run_backlog(self.fuel_used + max_fuel)
    }
}
