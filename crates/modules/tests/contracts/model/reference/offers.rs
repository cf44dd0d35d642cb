//! The model's offers: the escrow's decisions, and the events that carry them out.

use std::collections::BTreeMap;

use kenvat_interface::EntryKind;

use super::{KeyOutcome, Model, Rules, can_receive, create_entry};
use crate::model::program::*;
use crate::model::search::{Mismatch, Outputs};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Offer {
    pub terms: OfferTerms,
    pub source: Reference,
    pub offer_key: u64,
    /// Whether the escrow has yet to decide.
    pub is_open: bool,
    /// What the escrow has left of `give`, and the sum and the number of the offer's payouts.
    pub rest: Quantity,
    pub received: Quantity,
    fill_count: u32,
    payee: Payee,
    /// The position of a [`Payee::UnapprovedPurse`] in its ledger's `unapproved_amounts`.
    unapproved_index: usize,
    is_held: bool,
    /// Whether a Wasm ledger may have opened it.
    is_converted: bool,
    pub account: usize,
    /// Whether the destination could receive, and was not revoked, when the offer was made. `None` if both were
    /// concurrent, so that only the payout shows their order.
    has_valid_destination: Option<bool>,
    receipt: Option<Receipt>,
    /// The source's epoch when the receipt was sent.
    receipt_epoch: Option<u32>,
    waiters: Vec<Waiter>,
}

/// A call, and the reference that it has used.
type Waiter = (CallId, Reference, WaiterKind);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WaiterKind {
    MakeOffer,
    SubmitOffer,
    WaitForReceipt,
}

/// An effect that follows a call at any later time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    /// Every shard has the ledger's new value of `is_frozen`, so the call is answered.
    Freeze(usize, bool, CallId),
    /// A cancel or the deadline reaches the escrow.
    Close(OfferTag, RefundReason),
    Refund(OfferTag, RefundReason),
    /// Takes a part out of a hold.
    Fill {
        tag: OfferTag,
        fill_index: u32,
        spent: Quantity,
    },
    Release {
        tag: OfferTag,
        change: Quantity,
    },
    /// A released hold stops being listed, and frees its offer key.
    Unlist(OfferTag),
    /// `payer` is the other offer of a swap.
    Payout {
        tag: OfferTag,
        fill_index: u32,
        amount: Quantity,
        payer: Option<OfferTag>,
    },
    Fee {
        decision: CallId,
        index: usize,
        destination: Reference,
        amount: Quantity,
    },
    Receipt {
        tag: OfferTag,
        decision: CallId,
    },
}

/// A bit for each purse, which several purses may share.
pub type PurseSet = u128;

fn create_purse_set(references: impl IntoIterator<Item = Reference>) -> PurseSet {
    references.into_iter().fold(0, |set, reference| set | PurseSet::rotate_left(1, reference.purse as u32))
}

/// Returns whether another caller has a concurrent call of the same purse for which `is_match` holds.
fn has_concurrent_call(
    id: CallId,
    call: &LedgerCall,
    phase: &Phase,
    is_match: impl Fn(CallId, Method) -> bool,
) -> bool {
    phase.calls.iter().any(|other| {
        let Call::Ledger(LedgerCall { caller, target, method, .. }) = other.call else { return false };
        let is_other_caller = caller != call.caller && target.purse == call.target.purse;
        is_other_caller && phase.are_concurrent(id, other.id) && is_match(other.id, method)
    })
}

/// Returns the observed answer to `call`, if an offer that waits for its hold explains it. Other callers can find and cancel
/// such an offer, which then has no effect.
pub fn explain_by_waiting_offer(id: CallId, call: &LedgerCall, phase: &Phase) -> Option<Answer> {
    let answer = phase.find_answer(id)?;
    let is_explained = match (call.method, answer) {
        (Method::MakeOffer { offer_key, terms }, &Answer::Receipt(receipt)) => {
            let is_cancel =
                |id, method| method == Method::CancelOffer(offer_key) && phase.find_answer(id) == Some(&Answer::Done);
            receipt == Receipt::Refunded(terms.give, RefundReason::Cancelled)
                && !phase.outputs.contains(&Output::OfferClosed(terms.tag, RefundReason::Cancelled))
                && has_concurrent_call(id, call, phase, is_cancel)
        }
        (Method::FindOutcome(key), Answer::Search { is_open: true, .. })
        | (Method::CancelOffer(key), Answer::Failed(Failure::Forbidden)) => {
            let is_offer = |_, method| matches!(method, Method::MakeOffer { offer_key, .. } if offer_key == key);
            has_concurrent_call(id, call, phase, is_offer)
        }
        _ => false,
    };
    is_explained.then(|| answer.clone())
}

impl Offer {
    fn create_answer(&self, (id, target, kind): Waiter, receipt: Receipt, rules: Rules, phase: &Phase) -> Answer {
        match (kind, receipt) {
            (_, Receipt::Paid { payee: Payee::NewPurse(_), .. })
                if Some(target.epoch) > self.receipt_epoch
                    && rules.is_result_withheld(self.is_converted, phase.find_answer(id)) =>
            {
                Answer::Failed(Failure::Conflict)
            }
            (WaiterKind::SubmitOffer, _) => Answer::Submitted { offer_key: self.offer_key, receipt: Some(receipt) },
            _ => Answer::Receipt(receipt),
        }
    }
}

impl Model {
    fn get_offer(&mut self, tag: OfferTag) -> &mut Offer {
        self.offers.get_mut(&tag).expect("a tag names an offer that was made")
    }

    pub(super) fn find_held_offer(&self, purse: PurseIndex, offer_key: u64) -> Option<&Offer> {
        self.offers.values().find(|offer| offer.is_held && (offer.source.purse, offer.offer_key) == (purse, offer_key))
    }

    pub(super) fn open_offer(
        &mut self,
        id: CallId,
        call: &LedgerCall,
        offer_key: u64,
        terms: OfferTerms,
        outputs: &mut Outputs<'_>,
    ) -> Result<KeyOutcome, Mismatch> {
        let (source, OfferTerms { destination, .. }) = (call.target, terms);
        let is_revocation =
            |other: &&RecordedCall| other.call == Call::Revoke(Reference { facet: Facet::Full, ..destination });
        let revocation = outputs.phase.calls.iter().find(is_revocation);
        let has_valid_destination = match revocation.is_some_and(|other| outputs.phase.are_concurrent(id, other.id)) {
            _ if !can_receive(destination.facet) => Some(false),
            true => None,
            false => Some(!self.is_revoked(destination)),
        };
        let offer = Offer {
            terms,
            source,
            offer_key,
            is_open: true,
            rest: terms.give,
            received: 0,
            fill_count: 0,
            payee: Payee::Destination,
            unapproved_index: 0,
            is_held: true,
            is_converted: self.rules.may_be_wasm(),
            account: call.get_account(),
            has_valid_destination,
            receipt: None,
            receipt_epoch: None,
            waiters: Vec::new(),
        };
        assert!(self.offers.insert(terms.tag, offer).is_none(), "offer {} opens twice", terms.tag);
        self.events.extend(terms.is_short_lived.then_some(Event::Close(terms.tag, RefundReason::Expired)));
        self.debit_purse(source, terms.give);
        self.get_purse(source.purse).state.holds.insert(offer_key, terms.give);
        self.record_offer_entry(terms.tag, EntryKind::Hold, terms.give, outputs)?;
        Ok(KeyOutcome::Offer(terms.tag))
    }

    /// Answers a call that has made or named an offer, unless that waits for the receipt.
    pub(super) fn report_offer(
        &mut self,
        id: CallId,
        call: &LedgerCall,
        tag: OfferTag,
        phase: &Phase,
    ) -> Option<Answer> {
        let observed = phase.find_answer(id);
        let (rules, offer) = (self.rules, self.get_offer(tag));
        let kind = match call.method {
            Method::MakeOffer { .. } => WaiterKind::MakeOffer,
            Method::SubmitOffer(_) => WaiterKind::SubmitOffer,
            _ => WaiterKind::WaitForReceipt,
        };
        if let Some(receipt) = offer.receipt.filter(|_| offer.receipt_epoch.is_some()) {
            return Some(offer.create_answer((id, call.target, kind), receipt, rules, phase));
        }
        // An offer can end before the escrow has confirmed it.
        if kind == WaiterKind::SubmitOffer && !matches!(observed, Some(Answer::Submitted { receipt: Some(_), .. })) {
            return Some(Answer::Submitted { offer_key: offer.offer_key, receipt: None });
        }
        offer.waiters.push((id, call.target, kind));
        None
    }

    pub(super) fn apply_decision(&mut self, id: CallId, decision: &Decision) -> Answer {
        let (mut shares, mut fills, fees, payers) = match *decision {
            Decision::Reject(tag) => {
                self.close_offer(tag, RefundReason::Rejected);
                return Answer::Done;
            }
            Decision::Swap([left, right]) => {
                let is_match = |payee: OfferTag, payer: OfferTag| {
                    self.get_ledger(self.offers[&payee].terms.destination)
                        == self.get_ledger(self.offers[&payer].source)
                };
                if !is_match(left, right) || !is_match(right, left) {
                    return Answer::Failed(Failure::InvalidArgument);
                }
                let create_share = |tag, payer| Share { tag, payout: self.offers[&payer].rest, change: 0 };
                (
                    vec![create_share(left, right), create_share(right, left)],
                    Vec::new(),
                    &Vec::new(),
                    Some([right, left]),
                )
            }
            Decision::Settle { ref shares, ref fills, ref fees } => (shares.clone(), fills.clone(), fees, None),
        };
        let last_fills = fills.extract_if(.., |fill| fill.spent == self.offers[&fill.tag].rest);
        shares.extend(last_fills.map(|PartialFill { tag, payout, .. }| Share { tag, payout, change: 0 }));
        if !self.is_valid_settlement(&shares, &fills, fees) {
            return Answer::Failed(Failure::InvalidArgument);
        }
        for PartialFill { tag, payout, spent } in fills {
            self.events.insert(Event::Fill { tag, fill_index: self.offers[&tag].fill_count, spent });
            self.get_offer(tag).rest -= spent;
            self.start_payout(tag, payout, None);
        }
        for (index, &Share { tag, payout, change }) in shares.iter().enumerate() {
            self.start_payout(tag, payout, payers.map(|payers| payers[index]));
            self.end_paid_offer(tag, change, None, id);
        }
        for (index, &(destination, amount)) in fees.iter().enumerate() {
            self.events.insert(Event::Fee { decision: id, index, destination, amount });
        }
        Answer::Done
    }

    fn start_payout(&mut self, tag: OfferTag, amount: Quantity, payer: Option<OfferTag>) {
        let is_item = self.get_ledger(self.offers[&tag].terms.destination) == ITEM_LEDGER;
        self.events.insert(Event::Payout { tag, fill_index: self.offers[&tag].fill_count, amount, payer });
        let offer = self.get_offer(tag);
        offer.received = if is_item { offer.received | amount } else { offer.received + amount };
        offer.fill_count += 1;
    }

    fn end_paid_offer(&mut self, tag: OfferTag, change: Quantity, reason: Option<RefundReason>, decision: CallId) {
        let offer = self.get_offer(tag);
        offer.is_open = false;
        offer.receipt = Some(Receipt::Paid { amount: offer.received, change, payee: Payee::Destination, reason });
        self.events.extend([Event::Release { tag, change }, Event::Receipt { tag, decision }]);
    }

    /// Returns whether an open offer lets `spent` pay for `payout`.
    fn is_acceptable(&self, offer: &Offer, (payout, spent): (Quantity, Quantity), is_last: bool) -> bool {
        let Offer { terms, source, received, .. } = *offer;
        let (give_ledger, want_ledger) = (self.get_ledger(source), self.get_ledger(terms.destination));
        let (wanted_part, total) = match want_ledger {
            ITEM_LEDGER => (payout & terms.want & !received, payout | received),
            _ => (payout, payout + received),
        };
        let is_complete = is_last && is_covered(want_ledger, terms.want, total);
        let Some(min_fill) = terms.min_fill else { return is_complete };
        let [give, spent] = [terms.give, spent].map(|quantity| count_quantity(give_ledger, quantity));
        let [want, wanted_count] = [terms.want, wanted_part].map(|quantity| count_quantity(want_ledger, quantity));
        spent * want <= wanted_count * give
            && (is_complete || wanted_count >= min_fill)
            && (is_last || spent > 0 && wanted_part == payout)
    }

    fn is_valid_settlement(&self, shares: &[Share], fills: &[PartialFill], fees: &[(Reference, Quantity)]) -> bool {
        // By ledger and item, what is given minus what is allocated. Every ledger that an offer names has an entry.
        let mut surpluses = BTreeMap::<usize, [i64; ITEM_COUNT as usize]>::new();
        let add_quantity = |surpluses: &mut BTreeMap<_, [i64; _]>, ledger, quantity: Quantity, sign: i64| {
            for (item, count) in surpluses.entry(ledger).or_default().iter_mut().enumerate() {
                *count += sign * if ledger == ITEM_LEDGER { quantity >> item & 1 } else { quantity } as i64;
            }
        };
        // Each with the change of an offer that ends, or with what one that stays open spends.
        let last_parts = shares.iter().map(|share| (share.tag, share.payout, share.change, true));
        let parts =
            Vec::from_iter(last_parts.chain(fills.iter().map(|fill| (fill.tag, fill.payout, fill.spent, false))));
        for (index, &(tag, payout, part, is_last)) in parts.iter().enumerate() {
            let offer @ &Offer { terms, source, is_open, rest, account, .. } = &self.offers[&tag];
            let (give_ledger, want_ledger) = (self.get_ledger(source), self.get_ledger(terms.destination));
            if !is_open || !is_covered(give_ledger, part, rest) || parts[..index].iter().any(|other| other.0 == tag) {
                return false;
            }
            let spent = if is_last { rest - part } else { part };
            let offers = parts.iter().map(|other| &self.offers[&other.0]);
            let member_count =
                offers.filter(|other| (other.account, other.terms.group) == (account, terms.group)).count();
            if !self.is_acceptable(offer, (payout, spent), is_last)
                || terms.group.is_some() && member_count != GROUP_SIZE as usize
            {
                return false;
            }
            add_quantity(&mut surpluses, give_ledger, spent, 1);
            add_quantity(&mut surpluses, want_ledger, payout, -1);
        }
        for &(destination, amount) in fees {
            if !surpluses.contains_key(&self.get_ledger(destination)) {
                return false;
            }
            add_quantity(&mut surpluses, self.get_ledger(destination), amount, -1);
        }
        surpluses.values().flatten().all(|&count| count == 0)
    }

    fn close_offer(&mut self, tag: OfferTag, reason: RefundReason) {
        match std::mem::take(&mut self.get_offer(tag).is_open) {
            true if self.offers[&tag].fill_count > 0 => {
                self.end_paid_offer(tag, self.offers[&tag].rest, Some(reason), CallId::MAX)
            }
            true => _ = self.events.insert(Event::Refund(tag, reason)),
            false => {}
        }
    }

    /// Returns whether the offer has ended for every query before its receipt is sent.
    fn has_ordered_release(&self, tag: OfferTag) -> bool {
        self.rules.has_journal && !self.offers[&tag].is_converted
    }

    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Returns the pending events, each with one that must precede it.
    pub fn list_events(&self) -> impl Iterator<Item = (Event, Option<Event>)> {
        // A receipt follows the payout, the change, and the fees in the payout's ledger.
        let must_precede = |earlier: &Event, tag: OfferTag, settlement: CallId| match *earlier {
            Event::Payout { tag: other, .. } | Event::Fill { tag: other, .. } => other == tag,
            Event::Release { tag: other, change } => other == tag && (change > 0 || self.has_ordered_release(tag)),
            Event::Unlist(other) => other == tag && self.has_ordered_release(tag),
            Event::Fee { decision, destination, .. } => {
                let want_ledger = self.get_ledger(self.offers[&tag].terms.destination);
                decision == settlement && self.get_ledger(destination) == want_ledger
            }
            _ => false,
        };
        self.events.iter().map(move |&event| match event {
            Event::Receipt { tag, decision } => {
                (event, self.events.iter().copied().find(|event| must_precede(event, tag, decision)))
            }
            // The changes of one hold keep their order.
            Event::Fill { tag, .. } | Event::Release { tag, .. } => {
                let is_fill = |earlier: &Event| matches!(*earlier, Event::Fill { tag: other, .. } if other == tag);
                (event, self.events.range(..event).copied().find(is_fill))
            }
            _ => (event, None),
        })
    }

    /// Returns the purses that `event`, or an event that follows from it, reads or changes.
    pub fn list_event_purses(&self, event: Event) -> PurseSet {
        create_purse_set([match event {
            Event::Freeze(..) => return PurseSet::MAX,
            Event::Close(tag, _)
            | Event::Refund(tag, _)
            | Event::Unlist(tag)
            | Event::Fill { tag, .. }
            | Event::Release { tag, .. }
            | Event::Receipt { tag, .. } => self.offers[&tag].source,
            Event::Payout { tag, .. } => self.offers[&tag].terms.destination,
            Event::Fee { destination, .. } => destination,
        }])
    }

    /// As [`Self::list_event_purses`], for a call.
    pub fn list_call_purses(&self, call: &Call) -> PurseSet {
        let list_references = |tag: &OfferTag| [self.offers[tag].source, self.offers[tag].terms.destination];
        match call {
            Call::Ledger(call) => create_purse_set(match call.method {
                Method::SetFrozen(_) => return PurseSet::MAX,
                Method::Transfer { destination: other, .. }
                | Method::Issue { destination: other, .. }
                | Method::Deposit { source: other, .. }
                | Method::Redeem { source: other, .. } => [call.target, other],
                Method::MakeOffer { terms, .. } | Method::SubmitOffer(terms) => [call.target, terms.destination],
                _ => [call.target; 2],
            }),
            Call::Revoke(reference) => create_purse_set([*reference]),
            Call::Decide(Decision::Reject(tag)) => create_purse_set(list_references(tag)),
            Call::Decide(Decision::Swap(tags)) => create_purse_set(tags.iter().flat_map(list_references)),
            Call::Decide(Decision::Settle { shares, fills, fees }) => {
                let tags = shares.iter().map(|share| &share.tag).chain(fills.iter().map(|fill| &fill.tag));
                let references = tags.flat_map(list_references);
                create_purse_set(references.chain(fees.iter().map(|fee| fee.0)))
            }
        }
    }

    /// `new_purse` is the index for the purse of a payout whose destination is unusable.
    pub fn apply_event(
        &mut self,
        event: Event,
        new_purse: Option<PurseIndex>,
        outputs: &mut Outputs<'_>,
    ) -> Result<(), Mismatch> {
        self.events.remove(&event);
        match event {
            Event::Freeze(ledger, is_frozen, call) => {
                self.is_frozen[ledger] = is_frozen;
                outputs.emit_answer(call, Answer::Done)?;
            }
            Event::Close(tag, reason) if self.offers[&tag].is_open => {
                self.close_offer(tag, reason);
                // A timeout can end while the offer waits in the escrow, before its agent has heard of it.
                let is_unannounced = reason == RefundReason::Expired
                    && self.rules.may_be_native()
                    && !outputs.phase.announced_offers.contains(&tag);
                if !is_unannounced {
                    outputs.emit_output(Output::OfferClosed(tag, reason))?;
                }
            }
            Event::Close(..) => {}
            Event::Refund(tag, reason) => {
                let amount = self.end_hold(tag, self.offers[&tag].terms.give);
                self.unlist_hold(tag, false);
                self.record_offer_entry(tag, EntryKind::Refund, amount, outputs)?;
                self.get_offer(tag).receipt = Some(Receipt::Refunded(amount, reason));
                self.events.insert(Event::Receipt { tag, decision: CallId::MAX });
            }
            Event::Fill { tag, spent, .. } => {
                let Offer { source, offer_key, .. } = self.offers[&tag];
                self.get_purse(source.purse).state.holds.entry(offer_key).and_modify(|amount| *amount -= spent);
                self.record_offer_entry(tag, EntryKind::Release, spent, outputs)?;
            }
            Event::Release { tag, change } => {
                let amount = self.end_hold(tag, change);
                if self.rules.may_be_native() {
                    self.events.insert(Event::Unlist(tag));
                } else {
                    self.unlist_hold(tag, true);
                }
                self.record_offer_entry(tag, EntryKind::Release, amount, outputs)?;
                if change > 0 {
                    self.record_offer_entry(tag, EntryKind::Change, change, outputs)?;
                }
            }
            Event::Unlist(tag) => self.unlist_hold(tag, true),
            Event::Payout { tag, amount, payer, .. } => {
                let Offer { terms, offer_key, account, has_valid_destination, .. } = self.offers[&tag];
                let payer = payer.map(|payer| (self.offers[&payer].source.purse, self.offers[&payer].offer_key));
                let counterparty = payer.map(|(purse, _)| purse);
                let entry =
                    Entry { counterparty, offer_key: Some(offer_key), ..create_entry(EntryKind::Payout, amount) };
                let destination = (terms.destination, has_valid_destination);
                let mut paid_purse = self.pay_diverted_offer(tag, entry, new_purse, outputs)?;
                if paid_purse.is_none() {
                    let unapproved_index = self.unapproved_amounts[self.get_ledger(terms.destination)].len();
                    let payee;
                    (payee, paid_purse) = self.pay_purse(destination, account, entry, new_purse, outputs)?;
                    if payee != Payee::Destination {
                        let offer = self.get_offer(tag);
                        (offer.payee, offer.unapproved_index) = (payee, unapproved_index);
                    }
                }
                if let Some((purse, offer_key)) = payer.filter(|_| self.rules.has_journal) {
                    // A Wasm partition names a remote destination before it knows whether that is usable.
                    let named_purse = self.rules.may_be_wasm().then_some(terms.destination.purse);
                    let mut emit_release =
                        |counterparty| outputs.emit_output(Output::Release { purse, offer_key, counterparty });
                    if named_purse.is_none_or(|named_purse| emit_release(named_purse).is_err()) {
                        paid_purse.map(emit_release).transpose()?;
                    }
                }
            }
            Event::Fee { destination, amount, .. } => {
                let is_valid = can_receive(destination.facet) && !self.is_revoked(destination);
                let entry = create_entry(EntryKind::Payout, amount);
                self.pay_purse((destination, Some(is_valid)), AGENT_ACCOUNT, entry, new_purse, outputs)?;
            }
            Event::Receipt { tag, .. } => self.send_receipt(tag, outputs)?,
        }
        Ok(())
    }

    /// Returns `returned_amount` of a hold to its purse and spending facet, and returns the hold's amount.
    fn end_hold(&mut self, tag: OfferTag, returned_amount: Quantity) -> Quantity {
        let offer = self.get_offer(tag);
        offer.is_held = false;
        let Offer { source, rest, .. } = *offer;
        self.change_limit(source, returned_amount, 1);
        self.get_purse(source.purse).state.balance += returned_amount;
        rest
    }

    fn unlist_hold(&mut self, tag: OfferTag, is_paid: bool) {
        let Offer { source, offer_key, .. } = self.offers[&tag];
        let purse = self.get_purse(source.purse);
        purse.outcomes.insert(offer_key, is_paid);
        purse.state.holds.remove(&offer_key);
    }

    fn record_offer_entry(
        &mut self,
        tag: OfferTag,
        kind: EntryKind,
        amount: Quantity,
        outputs: &mut Outputs<'_>,
    ) -> Result<(), Mismatch> {
        let Offer { source, offer_key, .. } = self.offers[&tag];
        self.record_entry(source.purse, Entry { offer_key: Some(offer_key), ..create_entry(kind, amount) }, outputs)
    }

    /// Credits the amount of `entry` to the new purse of an earlier fill of the offer, and returns that purse, if there is an open one.
    fn pay_diverted_offer(
        &mut self,
        tag: OfferTag,
        entry: Entry,
        new_purse: Option<PurseIndex>,
        outputs: &mut Outputs<'_>,
    ) -> Result<Option<PurseIndex>, Mismatch> {
        let Offer { terms, payee, unapproved_index, .. } = self.offers[&tag];
        let purse = match payee {
            _ if entry.amount == 0 => return Ok(None),
            Payee::NewPurse(purse) if !self.purses[&purse].is_closed => {
                self.get_purse(purse).state.balance += entry.amount;
                self.record_entry(purse, entry, outputs)?;
                purse
            }
            Payee::UnapprovedPurse => {
                self.unapproved_amounts[self.get_ledger(terms.destination)][unapproved_index] += entry.amount;
                self.rules
                    .has_journal
                    .then(|| outputs.emit_output(Output::Entry(UNAPPROVED_PURSE, entry)))
                    .transpose()?;
                UNAPPROVED_PURSE
            }
            _ => return Ok(None),
        };
        if new_purse.is_some() { Err(Mismatch::PayoutPurse) } else { Ok(Some(purse)) }
    }

    /// Credits the amount of `entry`, and returns the purse that has received it.
    fn pay_purse(
        &mut self,
        (destination, is_valid): (Reference, Option<bool>),
        account: usize,
        entry: Entry,
        new_purse: Option<PurseIndex>,
        outputs: &mut Outputs<'_>,
    ) -> Result<(Payee, Option<PurseIndex>), Mismatch> {
        let ledger = self.get_ledger(destination);
        let is_usable = is_valid.unwrap_or(new_purse.is_none()) && !self.purses[&destination.purse].is_closed;
        let needs_purse = !is_usable && entry.amount > 0;
        let is_vetoed = self.rules.may_be_native() && self.rules.has_policy && account == CUSTOMER_ACCOUNT;
        let (payee, purse) = match new_purse {
            None if entry.amount == 0 => {
                // A Wasm ledger without a hold in the settlement learns neither the offer's key nor its time.
                let entries = [entry, Entry { offer_key: None, ..entry }];
                let entries = &entries[..if self.rules.may_be_wasm() { 2 } else { usize::from(is_usable) }];
                let is_recorded =
                    entries.iter().any(|&entry| self.record_entry(destination.purse, entry, outputs).is_ok());
                if is_usable && is_valid.is_some() && !is_recorded {
                    return Err(Mismatch::Output(Output::Entry(destination.purse, entry)));
                }
                return Ok((Payee::Destination, (is_usable && is_recorded).then_some(destination.purse)));
            }
            None if is_usable => (Payee::Destination, destination.purse),
            Some(UNAPPROVED_PURSE) if needs_purse && is_vetoed => {
                self.unapproved_amounts[ledger].push(entry.amount);
                self.rules
                    .has_journal
                    .then(|| outputs.emit_output(Output::Entry(UNAPPROVED_PURSE, entry)))
                    .transpose()?;
                return Ok((Payee::UnapprovedPurse, Some(UNAPPROVED_PURSE)));
            }
            Some(purse) if needs_purse && (!is_vetoed || self.rules.may_be_wasm()) && purse != UNAPPROVED_PURSE => {
                self.insert_purse(purse, ledger, account);
                (Payee::NewPurse(purse), purse)
            }
            _ => return Err(Mismatch::PayoutPurse),
        };
        self.get_purse(purse).state.balance += entry.amount;
        self.record_entry(purse, entry, outputs).map(|()| (payee, Some(purse)))
    }

    fn send_receipt(&mut self, tag: OfferTag, outputs: &mut Outputs<'_>) -> Result<(), Mismatch> {
        let epoch = self.purses[&self.offers[&tag].source.purse].epoch;
        let offer = self.get_offer(tag);
        offer.receipt_epoch = Some(epoch);
        if let Some(Receipt::Paid { payee, .. }) = &mut offer.receipt {
            *payee = offer.payee;
        }
        let receipt = offer.receipt.expect("the settlement or the refund precedes the receipt");
        for (call, target, kind) in std::mem::take(&mut offer.waiters) {
            let has_purse = matches!(receipt, Receipt::Paid { payee: Payee::NewPurse(_), .. });
            let is_withheld = has_purse && kind != WaiterKind::MakeOffer && self.is_revoked(target);
            let answer = self.offers[&tag].create_answer((call, target, kind), receipt, self.rules, outputs.phase);
            outputs.emit_answer(call, if is_withheld { Answer::Failed(Failure::Retired) } else { answer })?;
        }
        Ok(())
    }
}
