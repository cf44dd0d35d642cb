//! Creating, cancelling and inspecting the holds of offers.
//!
//! The service sends `add` once for each hold, and the escrow answers with exactly one release. The right to reply travels with
//! those messages.

use std::collections::BTreeMap;

use kenvat_interface::limits::MAX_PAGE_ENTRY_COUNT;
use kenvat_interface::{
    Amount, EntryKind, Handle, HoldInfo, OfferId, OfferInfo, OfferState, Outcome, Page, Receipt, SubmittedOffer, Terms,
};
use kenvat_protocol::message::{Message, Reference, ReplyTarget};
use kenvat_protocol::state::StateError;
use kenvat_protocol::versions::FORMAT_VERSION_5;
use kenvat_protocol::{AccountId, ShardId, Status};
use kenvat_shard_state::Failure;
use kenvat_shard_state::outgoing;

use super::keys::NewKey;
use super::waiters::create_key_reply;
use super::{Clearance, Progress, return_if_waiting};
use crate::call::{Call, Method, Offer, OfferName};
use crate::conversion::OfferRange;
use crate::escrow_messages::{EscrowMessage, FundedOffer};
use crate::ids::{HoldKey, Owner, PurseKey, get_escrow_vat};
use crate::journal::Details;
use crate::offer_extension::User;
use crate::operation::{Answer, Operation};
use crate::settings::Settings;
use crate::steps::{StepId, Viewer, Wait};
use crate::store::{Access, Hold, KeyId, KeyState, KeyedResult, StoredReceipt};

/// JSON has the offer keys that the ledger chooses as plain numbers.
const OFFER_KEY_MASK: u64 = (1 << 53) - 1;

/// The waiting offers that one run of `cancel_offer` ends.
pub const MAX_CANCELLED_OFFER_COUNT: usize = 256;

/// The shard of an offer's escrow, and its id.
pub type OfferLocation = (ShardId, u64);

/// Returns the offer key of a `submit_offer`, unless its purse has another offer with that key.
fn get_keyed_offer_key(id: KeyId) -> u64 {
    id.checksum & OFFER_KEY_MASK
}

fn describe_hold(Hold { key, amount, escrow, .. }: Hold) -> HoldInfo {
    HoldInfo { offer_key: key.offer_key, amount, escrow: Some(get_escrow_vat(escrow).0) }
}

/// Returns the receipt of the offer `call`, which is cancelled before it has a hold.
pub fn create_cancel_receipt(call: &Call) -> Receipt<Handle> {
    let (amount, reason) = (call.get_debit_amount().cloned().unwrap_or(Amount::Units(0)), Some("cancelled".into()));
    Receipt { outcome: Outcome::Refunded, amount, change: None, reason, purse: None, settlement: None }
}

impl Operation<'_> {
    /// Returns the key under which an offer is listed while it waits.
    pub fn get_first_offer_key(&mut self, call: &Call) -> Result<Option<u64>, StateError> {
        Ok(match &call.method {
            _ if call.argument_error.is_some() => None,
            Method::Offer(Offer { name: OfferName::OfferKey(offer_key), .. }) => Some(*offer_key),
            Method::Offer(Offer { name: OfferName::Key(key), .. }) => {
                Some(get_keyed_offer_key(self.locate_key(call, key)?))
            }
            _ => None,
        })
    }

    #[inline]
    pub(super) fn run_offer(
        &mut self,
        call: &Call,
        offer: &Offer,
        key: Option<NewKey>,
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        let (source, give) = (self.resolve_source(call, settings)?, &offer.terms.give);
        let hold_key = self.choose_hold_key(source.purse, offer, key)?;
        let wait = self.check_debit(call, (source, give), settings, clearance);
        // A repeated offer key is the more basic error. Checking it only now saves the ordinary offer a lookup.
        if !matches!(wait, Ok(None)) && self.service.store.contains_hold(hold_key, self.host)? {
            self.service.store.check_hold(hold_key, give, call.owner, self.host)?;
        }
        return_if_waiting!(wait?);
        self.service.store.check_hold(hold_key, give, call.owner, self.host)?;
        let must_wait = self.check_outbox(offer.agent.vat.shard(), call.owner.account)?;
        let reply = match key {
            Some(key) => Some(self.open_offer_key(call, key, hold_key.offer_key, &offer.terms)?),
            None => call.reply,
        };
        let (offer_id, add) = self.create_hold(call, offer, (source, hold_key), reply, settings)?;
        if must_wait {
            self.queue_message(add, Some(offer_id))
        } else {
            self.send_message(add)
        }
        Ok(Progress::ReplyPassed)
    }

    #[inline]
    fn choose_hold_key(&mut self, purse: PurseKey, offer: &Offer, key: Option<NewKey>) -> Result<HoldKey, StateError> {
        if let OfferName::OfferKey(offer_key) = offer.name {
            return Ok(HoldKey { purse, offer_key });
        }
        let mut hold_key = HoldKey { purse, offer_key: key.map_or(0, |key| get_keyed_offer_key(key.id)) };
        while self.service.store.contains_hold(hold_key, self.host)? {
            hold_key.offer_key = (hold_key.offer_key + 1) & OFFER_KEY_MASK;
        }
        Ok(hold_key)
    }

    /// Makes `key` pending with `call` as its first waiter, and returns the right to reply that stands for it.
    fn open_offer_key(
        &mut self,
        call: &Call,
        key: NewKey,
        offer_key: u64,
        terms: &Terms,
    ) -> Result<ReplyTarget, Failure> {
        let item_weight = self.service.store.check_receipt_quota(terms, call.owner, self.host)?;
        let state =
            KeyState::Pending { offer_key: Some(offer_key), is_withdrawal: false, is_accepted: false, item_weight };
        self.store_key(call, key, state)?;
        if let Err(failure) = self.add_waiter(call, key.id) {
            self.service.store.remove_key(key.id, self.host)?;
            return Err(failure);
        }
        Ok(create_key_reply(call, key.id))
    }

    /// Funds an offer. Returns its id, and the message that passes it to the escrow with the right to send its receipt.
    #[inline]
    fn create_hold(
        &mut self,
        call: &Call,
        offer @ Offer { agent, terms, .. }: &Offer,
        (source, key): (Access, HoldKey),
        reply: Option<ReplyTarget>,
        settings: &Settings,
    ) -> Result<(OfferId, Message), StateError> {
        let (offer_id, escrow, owner) =
            (self.service.store.allocate_offer_id(self.host), agent.vat.shard(), call.owner);
        self.apply_checked_debit(source, &terms.give)?;
        let hold = Hold {
            key,
            amount: terms.give.clone(),
            escrow,
            offer_id,
            owner,
            spending_facet: source.spending_facet,
            period_index: source.period_index,
            is_cancellable: terms.is_cancellable != Some(false),
            is_cancel_sent: false,
            is_released: false,
            extension: Vec::new(),
        };
        self.service.store.insert_hold(hold, self.host)?;
        let details = Details {
            offer_key: Some(key.offer_key),
            key: call.get_key().map(|key| &*key.text),
            account: Some(owner.account),
            ..Details::default()
        };
        self.record_entry(settings, EntryKind::Hold, key.purse, &terms.give, details)?;

        let (destination, check) = self.resolve_destination(call, offer)?;
        let subject = self.service.store.read_subject(source.facet_key(), owner.account, self.host)?;
        // Sessions with unknown tokens may belong to different users.
        let token = if owner.token == Owner::UNKNOWN_TOKEN { call.caller.0 } else { owner.token };
        let user = if owner.is_delegated() && self.host.get_format_version() >= FORMAT_VERSION_5 {
            Some(User::Delegate(token, subject))
        } else {
            subject.map(User::Subject).or((terms.group.is_some() && owner.is_delegated()).then_some(User::Token(token)))
        };
        let add = EscrowMessage::Add(FundedOffer {
            id: offer_id,
            hold: (key.purse.id, key.offer_key),
            terms: terms.clone(),
            is_delegated: owner.is_delegated(),
            has_journal: settings.has_journal(),
            cut_number: self.service.cut_number(),
            check,
            user,
        });
        let mut message = add.to_message((key.purse.vat, owner.account), escrow, reply);
        message.references = [agent.clone(), destination].map(Reference::Object).into();
        Ok((offer_id, message))
    }

    /// Ends the offers with `offer_key` that have no hold yet, and sends the one cancel of a hold behind its `add`.
    ///
    /// With more than [`MAX_CANCELLED_OFFER_COUNT`] such offers, the call's step runs again for the others.
    pub(super) fn cancel_offer(
        &mut self,
        call: &Call,
        (access, offer_key): (Access, u64),
        settings: &Settings,
        clearance: &Clearance<'_>,
    ) -> Result<Progress, Failure> {
        let key = HoldKey { purse: access.purse, offer_key };
        let create_refusal = |cause| Err(Failure::new_refusal(Status::Forbidden, format!("offer {offer_key} {cause}")));
        let hold = self.service.store.find_hold(key, self.host)?.filter(|hold| !hold.is_released);
        let (steps, viewer) = (&self.service.steps, Viewer::new(call, clearance.step));
        let offers = steps.iterate_offers(key, access.spending_facet, viewer).map(|(step, _)| step);
        let offers = Vec::from_iter(offers.take(MAX_CANCELLED_OFFER_COUNT + 1));
        let is_last_run = offers.len() <= MAX_CANCELLED_OFFER_COUNT;
        return_if_waiting!((!is_last_run && clearance.step.is_none()).then_some(Wait::Clearance));
        let is_foreign = match &hold {
            Some(hold) => access.spending_facet.is_some_and(|facet| hold.spending_facet != Some(facet)),
            None => offers.is_empty() && steps.iterate_offers(key, None, viewer).next().is_some(),
        };
        if is_foreign {
            return create_refusal("was not made through this spending facet");
        }
        match hold {
            Some(Hold { is_cancellable: false, .. }) => {
                return create_refusal("cannot be cancelled before its deadline");
            }
            Some(Hold { is_cancel_sent: false, escrow, offer_id, owner, .. }) => {
                self.service.store.modify_hold(key, |hold| hold.is_cancel_sent = true, self.host)?;
                let cancel = outgoing::Call::to_peer(get_escrow_vat(escrow), "cancel", &(offer_id,));
                match self.service.outbox.contains_offer(offer_id) {
                    true => self.queue_message(cancel.into_message(key.purse.vat, owner.account), None),
                    false => self.send_message(cancel.into_message(key.purse.vat, call.owner.account)),
                }
            }
            _ => {}
        }
        for step in offers {
            self.charge_transition();
            self.cancel_waiting_offer(step, offer_key, settings)?;
        }
        let Some(step) = clearance.step.filter(|_| !is_last_run) else { return Ok(Progress::from_value(&())) };
        self.service.steps.wake_step(step);
        Ok(Progress::Wait(Wait::Clearance))
    }

    /// Ends an offer that has no hold, with the receipt of a refund.
    fn cancel_waiting_offer(&mut self, step: StepId, offer_key: u64, settings: &Settings) -> Result<(), StateError> {
        let Some(call) = self.service.steps.find_call(step) else { return Ok(()) };
        let receipt = create_cancel_receipt(&call);
        let Receipt { outcome, amount, reason, .. } = receipt.clone();
        let answer = match self.look_up_key(&call, settings) {
            Ok(super::KeyStatus::Absent) => Answer::from_value(&receipt),
            Ok(super::KeyStatus::Unused(key)) => {
                let result = KeyedResult::Receipt(StoredReceipt {
                    offer_key,
                    outcome,
                    amount,
                    change: None,
                    reason,
                    purse: None,
                    settlement: None,
                });
                self.store_key(&call, key, KeyState::Finished(result))?;
                Answer::from_value(&SubmittedOffer { offer_key, receipt: Some(receipt) })
            }
            // It is a repeat, or its reference is revoked, so it will never have a hold.
            result => {
                self.service.steps.wake_step(step);
                return result.map(drop).or_else(|failure| failure.into_refusal().map(drop));
            }
        };
        self.finish_step(step, Ok(answer))
    }

    /// Lists the holds of `purse`, and the offers without one that `viewer` sees.
    pub fn create_hold_page(
        &mut self,
        purse: PurseKey,
        cursor: Option<u64>,
        viewer: Viewer,
    ) -> Result<Page<HoldInfo>, StateError> {
        let (start, limit) = (cursor.unwrap_or(0), MAX_PAGE_ENTRY_COUNT + 1);
        let (holds, unread_key) = self.service.store.list_holds(purse, start, MAX_PAGE_ENTRY_COUNT, self.host)?;
        let mut offers = BTreeMap::from_iter(
            holds.into_iter().map(describe_hold).map(|info| ((info.offer_key, info.offer_key), info)),
        );
        // The offers that `viewer` does not see must not make the page expensive, so it can end early.
        let steps = &self.service.steps;
        let find_next_key = |offer_key: &u64| steps.find_offer_key(purse, offer_key.checked_add(1)?);
        let mut offer_keys = std::iter::successors(steps.find_offer_key(purse, start), find_next_key);
        for offer_key in offer_keys.by_ref().take(2 * limit) {
            if let Some(amount) = self.find_waiting_amount(HoldKey { purse, offer_key }, viewer) {
                offers.entry((offer_key, offer_key)).or_insert(HoldInfo { offer_key, amount, escrow: None });
            }
        }
        let mut range = OfferRange { offers, end: offer_keys.next().into_iter().chain(unread_key).min() };
        self.reorder_converted_offers(purse, start, &mut range, viewer)?;
        let OfferRange { mut offers, end } = range;
        offers.retain(|&(position, _), _| end.is_none_or(|end| position < end));
        let weigh_entry = |((position, _), info): (_, HoldInfo)| {
            let weight = info.amount.items().len().max(1);
            (position, info, weight)
        };
        let page = Page::from_entries(offers.into_iter().map(weigh_entry));
        Ok(Page { next: page.next.or(end), ..page })
    }

    /// Returns the entry of `key` in [`Self::create_hold_page`].
    pub fn find_listed_offer(&mut self, key: HoldKey, viewer: Viewer) -> Result<Option<HoldInfo>, StateError> {
        let create_info = |amount| HoldInfo { offer_key: key.offer_key, amount, escrow: None };
        let hold = self.service.store.find_hold(key, self.host)?;
        Ok(hold.map(describe_hold).or_else(|| self.find_waiting_amount(key, viewer).map(create_info)))
    }

    fn find_waiting_amount(&self, key: HoldKey, viewer: Viewer) -> Option<Amount> {
        self.service.steps.iterate_offers(key, None, viewer).next()?.1.get_debit_amount().cloned()
    }

    /// Describes the offer of `key` as this shard knows it, if it has a hold or `viewer` sees it. For an unreleased hold it also returns
    /// the escrow's shard and the offer's id, with which [`Self::request_offer_info`] gets the full description.
    pub fn describe_offer(
        &mut self,
        key: HoldKey,
        settings: &Settings,
        viewer: Viewer,
    ) -> Result<(Option<OfferInfo>, Option<OfferLocation>), StateError> {
        let (HoldKey { purse, offer_key }, ledger) = (key, settings.ledger.0);
        let create_info = |state, waiting_for, give| OfferInfo {
            state,
            waiting_for,
            give_ledger: ledger,
            purse: purse.id,
            offer_key,
            give,
            id: None,
            want_ledger: None,
            want: None,
            deadline_us: None,
            account: None,
            is_agent_suspended: None,
            subject: None,
            min_fill: None,
            received: None,
            group: None,
            is_cancellable: None,
            data: Default::default(),
        };
        if let Some(Hold { amount, escrow, offer_id, is_released, is_cancellable, .. }) =
            self.service.store.find_hold(key, self.host)?
        {
            if self.service.outbox.contains_offer(offer_id) {
                return Ok((Some(create_info(OfferState::AwaitingPolicy, ledger, amount)), None));
            }
            return Ok((
                Some(OfferInfo {
                    is_cancellable: Some(is_cancellable),
                    ..create_info(OfferState::AwaitingPayout, ledger, amount)
                }),
                (!is_released).then_some((escrow, offer_id)),
            ));
        }
        let give = self.find_waiting_amount(key, viewer);
        let waiting_for = settings.policy.as_ref().map_or(ledger, |policy| policy.vat.0);
        Ok((give.map(|give| create_info(OfferState::AwaitingPolicy, waiting_for, give)), None))
    }

    /// Has the escrow answer `reply` with the open offer of `purse`, or with `fallback` if it has decided that offer.
    pub fn request_offer_info(
        &mut self,
        (purse, account): (PurseKey, AccountId),
        (escrow, offer_id): OfferLocation,
        fallback: &OfferInfo,
        reply: ReplyTarget,
    ) {
        let request = outgoing::Call::to_peer(get_escrow_vat(escrow), "describe_offer", &(offer_id, fallback));
        self.send_message(request.with_reply(Some(reply)).into_message(purse.vat, account));
    }
}
