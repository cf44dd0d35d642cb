//! Opens offers, and refunds them.

use kenvat_interface::limits::MAX_ITEM_COUNT;
use kenvat_interface::{Amount, CloseReason, Decoder, Encode, Error, Group, Handle, OfferId, Terms};
use kenvat_ledger::destination_check::AwaitedCheck;
use kenvat_ledger::escrow_messages::FundedOffer;
use kenvat_ledger::ids::get_service_vat;
use kenvat_ledger::offer_extension::OfferExtension;
use kenvat_ledger::settlement::{HoldId, build_refund, build_remainder_refund, create_opening_notice};
use kenvat_protocol::abi::{PEER_OBJECT, ROOT_OBJECT};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::{AccountId, Role};
use kenvat_shard_state::outgoing::{Call, NEXT_REFERENCE};
use kenvat_shard_state::{Flow, GROUP_OFFER_METHOD, OFFER_METHOD, get_user_share, truncate_reason};

use crate::arguments::{decode_arguments, resolve_object};
use crate::offer::{HoldKey, Offer, Origin, ShardTimes, create_hold_id};
use crate::operation::{ARCHIVE_FUEL, MethodResult, Operation, get_reply_target};
use crate::store::{GroupItems, StoredOffer};

pub const RESTRICTION_REASON: &str = "declined: the agent's reference does not permit handle_offer";
/// Each ledger counts from a random base, so ids collide only by a very rare accident.
pub const ID_COLLISION_REASON: &str = "declined: the offer's id is in use; retry";

/// Encodes as an `OfferView`.
#[derive(Encode)]
#[value(crate = kenvat_interface, positional)]
struct BorrowedView<'a> {
    id: OfferId,
    account: u64,
    give_ledger: u64,
    give: &'a Amount,
    want_ledger: u64,
    want: &'a Amount,
    deadline_us: u64,
    is_cancellable: bool,
    subject: Option<&'a str>,
    min_fill: Option<u64>,
    group: Option<Group>,
    token_id: Option<u64>,
}

impl Offer {
    /// Returns the reference through which the escrow calls the agent. An offer that could be announced must also end with
    /// the agent's knowledge, so the maker's restriction applies only to the offer's acceptance.
    #[inline]
    pub fn get_agent_target(&self) -> ObjectReference {
        if self.is_announcement_forbidden() {
            return self.agent.clone();
        }
        ObjectReference::new(self.agent.vat, self.agent.object_id)
    }

    /// Returns the method by which the agent learns of this offer.
    #[inline]
    fn get_agent_method(&self) -> &'static str {
        if self.get_group().is_some() { GROUP_OFFER_METHOD } else { OFFER_METHOD }
    }

    /// Returns whether the maker's reference to the agent lacks `handle_offer`. Versions up to 0.2.0 stored such offers.
    #[inline]
    pub fn is_announcement_forbidden(&self) -> bool {
        let methods = self.agent.restriction.as_ref().and_then(|restriction| restriction.methods.as_ref());
        methods.is_some_and(|methods| !methods.iter().any(|method| method == OFFER_METHOD))
    }
}

impl Operation<'_> {
    #[inline]
    pub fn get_times(&self) -> ShardTimes {
        (self.time_us, self.host.get_steady_time_us())
    }

    /// Handles the `add` of a Wasm ledger.
    #[cold]
    pub fn add_wasm_offer(&mut self, message: &Message, has_journal: bool) -> MethodResult {
        decode_arguments!(message, "add", id: OfferId, hold: HoldKey, account: u64, agent: Handle, destination: Handle, terms: Terms, origin: Option<(u64, bool)>);
        let references = [resolve_object(message, agent)?, resolve_object(message, destination)?];
        let message = Message {
            account: AccountId(account),
            references: references.map(Reference::Object).into(),
            ..message.clone()
        };
        let offer = FundedOffer {
            id,
            hold,
            terms,
            is_delegated: false,
            has_journal,
            cut_number: 0,
            check: AwaitedCheck::None,
            user: None,
        };
        Ok(self.add_offer(&message, offer, origin, 0)?)
    }

    /// Returns the record of the offer that `message` adds. [`Self::add_offer`] describes the arguments.
    #[inline(always)]
    pub fn create_offer(
        &self,
        message: &Message,
        offer: FundedOffer,
        origin: Option<(u64, bool)>,
        age_us: u64,
    ) -> Result<Offer, StateError> {
        let FundedOffer { id, hold, terms, is_delegated, has_journal, user, .. } = offer;
        let [Reference::Object(agent), Reference::Object(destination)] = &message.references[..] else {
            return Err(StateError(format!("offer {id} of vat {} lacks its agent or its destination", message.sender)));
        };
        let origin = origin.or(is_delegated.then_some((self.time_us, true)));
        let extension = OfferExtension::from_terms(&terms, user);
        let Terms { give, want, data, deadline_us, timeout_us, .. } = terms;
        let timeout_start_us = self.time_us.saturating_add(self.host.get_max_clock_lag_us()).saturating_sub(age_us);
        let timeout_deadline_us = timeout_start_us.saturating_add(timeout_us.unwrap_or(u64::MAX));
        Ok(Offer {
            id,
            hold_vat: message.sender,
            hold,
            account: message.account,
            agent: agent.clone(),
            destination: destination.clone(),
            receipt: get_reply_target(message),
            give,
            want,
            data,
            deadline_us: deadline_us.unwrap_or(u64::MAX).min(timeout_deadline_us),
            steady_deadline_us: timeout_us
                .map(|timeout_us| self.host.get_steady_time_us().saturating_sub(age_us).saturating_add(timeout_us)),
            is_refusal_sent: false,
            is_agent_deleted: false,
            has_journal,
            origin: origin.map(|origin| Origin::new(origin, self.get_times())),
            extension,
        })
    }

    /// Opens an offer, or declines it. `origin` is the time and the `is_delegated` that a Wasm ledger of 0.3.0 has sent.
    /// `age_us` is how long the offer has waited in this escrow, which counts towards its timeout.
    #[inline]
    pub fn add_offer(
        &mut self,
        message: &Message,
        offer: FundedOffer,
        origin: Option<(u64, bool)>,
        age_us: u64,
    ) -> Result<(), StateError> {
        self.escrow.observe_cut(offer.cut_number);
        let (id, Terms { is_cancellable, min_fill, group, .. }) = (offer.id, &offer.terms);
        let (account, is_cancellable, min_fill, group) = (message.account.0, *is_cancellable, *min_fill, *group);
        let offer = self.create_offer(message, offer, origin, age_us)?;
        if let Some(reason) = self.prepare_offer(&offer)? {
            self.send_refund(&offer, &reason);
            return Ok(());
        }
        self.insert_prepared(&offer)?;
        if self.escrow.is_ledger_native
            && let Some(notice) =
                create_opening_notice(&offer.to_decided_offer(), self.escrow.id, self.escrow.cut_number)
        {
            self.send_message(notice);
        }
        let view = BorrowedView {
            id,
            account,
            give_ledger: offer.get_give_ledger().0,
            give: &offer.give,
            want_ledger: offer.get_want_ledger().0,
            want: &offer.want,
            deadline_us: offer.deadline_us,
            is_cancellable: is_cancellable != Some(false),
            subject: offer.get_subject(),
            min_fill,
            group,
            token_id: offer.extension.as_ref().and_then(|extension| extension.get_token_id()),
        };
        let call = Call::new(offer.get_agent_target(), offer.get_agent_method(), &(NEXT_REFERENCE, view, &offer.data));
        let call = call.with_object(ObjectReference::new(self.escrow.id, ROOT_OBJECT));
        self.send_call(offer.account, Call { is_pre_admitted: false, ..call });
        Ok(())
    }

    /// Refunds the hold of `message`, if that is a Wasm ledger's `add`. Returns `message` without the right to reply that the
    /// refund has taken.
    #[cold]
    pub fn refund_refused_add(&mut self, mut message: Message, error: &Error) -> Message {
        let mut decoder = Decoder::new(&message.payload, &mut []);
        if let MessageKind::Call { target, method, reply, .. } = &mut message.kind
            && message.sender.role() == Some(Role::Ledger)
            && target.object_id == PEER_OBJECT
            && method.starts_with(b"add")
            && let Ok(id) = decoder.begin_array().and_then(|_| decoder.read_u64())
            && let Ok(hold) = decoder.read()
        {
            let reason = format!("declined: {}", truncate_reason(error.message()));
            self.refund_hold(create_hold_id(message.sender, hold, id), message.account, reply.take(), &reason);
        }
        message
    }

    /// Encodes the record of a new offer. Returns the reason for its refund if the escrow does not accept it.
    #[inline]
    fn prepare_offer(&mut self, offer: &Offer) -> Result<Option<String>, StateError> {
        let (offers, account, agent) = (&mut self.escrow.offers, offer.account, offer.agent.vat);
        let (weight, limit) = (offers.prepare_record(offer), self.host.get_quotas(account)?.max_open_offers);
        let (mut usage, mut limit) = (offers.get_usage(account), limit);
        if offer.is_delegated() {
            // An offer that does not name its user counts all offers of its account as that user's.
            let owner = offer.get_owner();
            let user_usage = if owner.is_delegated() { offers.usage.get_user_weight(owner) } else { usage };
            (usage, limit) = (user_usage, get_user_share(limit, user_usage, usage));
        }
        Ok(Some(if offer.deadline_us <= self.time_us {
            "expired".into()
        } else if offer.agent.restriction.as_ref().is_some_and(|limits| self.host.has_expired(&limits.expiry)) {
            "declined: the agent's reference has expired".into()
        } else if offer.is_announcement_forbidden() {
            RESTRICTION_REASON.into()
        } else if offers.contains_id(offer.id, self.host)? {
            ID_COLLISION_REASON.into()
        } else if usage + weight > limit {
            let vat = self.escrow.id;
            format!("declined: account {account} would exceed its limit of {limit} open offers in vat {vat}")
        } else if GroupItems::from_offer(offer, self.host).map_or(Ok(false), |items| items.exceeds_limit(self.host))? {
            format!("declined: the offers of its group would give and want more than {MAX_ITEM_COUNT} items")
        } else if !self.can_call_agent(account, agent) {
            format!("declined: agent {agent} is overloaded; retry later")
        } else {
            return Ok(None);
        }))
    }

    #[inline]
    pub fn insert_prepared(&mut self, offer: &Offer) -> Result<(), StateError> {
        self.fuel_used += u64::from(self.escrow.offers.insert_prepared(offer, self.host)?) * ARCHIVE_FUEL;
        Ok(())
    }

    fn send_refund(&mut self, offer: &Offer, reason: &str) {
        let decided_offer = offer.to_decided_offer();
        if let Some(fills) = decided_offer.get_past_fills() {
            let (shard, apply) = build_remainder_refund(&decided_offer, fills, reason);
            return self.send_apply(shard, apply);
        }
        self.refund_hold(create_hold_id(offer.hold_vat, offer.hold, offer.id), offer.account, offer.receipt, reason);
    }

    pub fn refund_hold(&mut self, hold: HoldId, account: AccountId, reply: Option<ReplyTarget>, reason: &str) {
        if !self.escrow.is_ledger_native {
            let call = Call::to_peer(hold.key.purse.vat, "refund", &((hold.key.purse.id, hold.key.offer_key), reason));
            return self.send_call(account, call.with_reply(reply));
        }
        let (shard, apply) = build_refund(hold, account, reply, reason);
        self.send_apply(shard, apply);
    }

    /// Refunds an offer without telling its agent.
    pub fn refund_offer(&mut self, stored: &StoredOffer, reason: &str) {
        self.remove_offer(stored);
        self.send_refund(&stored.offer, reason);
        if let items @ [_, _, ..] = stored.offer.give.items() {
            let hold = create_hold_id(stored.offer.hold_vat, stored.offer.hold, stored.offer.id);
            let target = get_service_vat(hold.key.purse.shard());
            self.host.get_admission().charge_items(Flow { target, account: stored.offer.account }, items);
        }
    }

    /// Refunds an offer that its agent has not decided, and tells the agent.
    pub fn close_offer(&mut self, stored: &StoredOffer, reason: &str, close_reason: CloseReason) {
        let offer = &stored.offer;
        if offer.is_agent_deleted {
            return self.refund_offer(stored, &format!("declined: agent {} was deleted", offer.agent.vat));
        }
        self.refund_offer(stored, reason);
        let call = Call::new(offer.get_agent_target(), "handle_offer_closed", &(offer.id, close_reason, &offer.data));
        self.send_call(offer.account, call);
    }

    pub fn cancel_offer(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "cancel", id: OfferId);
        if self.postpone_behind_source(message, id)? {
            return Ok(());
        }
        self.cancel_postponed_offer(message.sender, id);
        if let Some(stored) = self.find_offer(id)?.filter(|stored| stored.offer.hold_vat == message.sender) {
            self.close_offer(&stored, "cancelled", CloseReason::Cancelled);
        }
        self.send_result(message, &());
        Ok(())
    }

    pub fn reject_offer(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "reject", offer_id: OfferId, reason: &str);
        if let Some(stored) = self.find_decidable_offer(offer_id, message.sender)? {
            self.refund_offer(&stored, &format!("rejected: {}", truncate_reason(reason)));
        }
        self.send_result(message, &());
        Ok(())
    }

    /// Handles the result of [`create_failure_report`].
    #[cold]
    pub fn decline_failed_offer(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "decline", id: OfferId, cause: &str);
        if let Some(stored) = self.find_decidable_offer(id, message.sender)? {
            let method = stored.offer.get_agent_method();
            self.refund_offer(&stored, &format!("declined: the agent's {method} failed: {cause}"));
        }
        Ok(())
    }
}
