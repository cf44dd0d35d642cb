//! The messages of an escrow to ledgers that are Wasm vats.
//!
//! Such a ledger sends `add` once for each hold, and the escrow answers it with exactly one `pay`, `refund` or entry of
//! `distribute`.

use std::collections::BTreeMap;

use kenvat_interface::{Allocation, Amount, Encode, Handle, OfferId, Receipt};
use kenvat_ledger::conversion::report_unknown_holds;
use kenvat_protocol::abi::is_delegated_session_id;
use kenvat_protocol::message::{Message, ObjectReference, Reference};
use kenvat_protocol::{AccountId, VatId};
use kenvat_shard_state::VatStatus;
use kenvat_shard_state::outgoing::{Call, NEXT_REFERENCE};
use smallvec::SmallVec;

use crate::arguments::{decode_arguments, resolve_object};
use crate::lifecycle::RESTRICTION_REASON;
use crate::offer::{HoldKey, Offer, PayoutOrigin, create_hold_id};
use crate::operation::{MethodResult, Operation, get_reply_target};
use crate::settlement::Settlement;

type HoldWithChange = (HoldKey, Option<Amount>);

/// A purse that receives part of a settlement, as `distribute` carries it.
#[derive(Encode)]
#[value(crate = kenvat_interface, positional)]
struct Credit {
    destination: Handle,
    /// The account that receives the amount if `destination` is unusable.
    account: u64,
    amount: Amount,
    /// Null for a fee.
    receipt: NullableHandle,
    /// The vat that returns the payee's change, and that change.
    change: Option<(u64, Amount)>,
    /// The key of the payee's offer. Only a ledger with a journal gets it.
    offer_key: Option<u64>,
    /// Only a ledger that sends origins gets it.
    origin: Option<PayoutOrigin>,
}

/// The arguments of `pay`. The optional ones are as in [`Credit`].
#[derive(Encode)]
#[value(crate = kenvat_interface, positional)]
struct Payout {
    hold: HoldKey,
    destination: Handle,
    account: u64,
    offer_key: Option<u64>,
    origin: Option<PayoutOrigin>,
}

/// Unlike an `Option`, it is never omitted from the end of an array.
struct NullableHandle(Option<Handle>);

impl Encode for NullableHandle {
    fn encode(&self, encoder: &mut kenvat_interface::Encoder<'_>) {
        self.0.encode(encoder);
    }
}

/// One ledger's part of a settlement.
#[derive(Default)]
struct Distribution {
    /// The holds in each of the ledger's vats, with their change. The first vat collects the units and pays the credits.
    holds: Vec<(VatId, Vec<HoldWithChange>)>,
    credits: Vec<Credit>,
    /// The references of `credits`, in order.
    references: SmallVec<[Reference; 2]>,
    /// The agent's if it has added a fee, and otherwise that of the first offer.
    account: Option<AccountId>,
    has_journal: bool,
    /// Whether the first vat of `holds` takes origins.
    has_origins: bool,
}

impl Distribution {
    fn add_hold(&mut self, offer: &Offer, change: Option<&Amount>) {
        self.account.get_or_insert(offer.account);
        self.has_journal |= offer.has_journal;
        let hold = (offer.hold, change.cloned());
        match self.holds.iter_mut().find(|(vat, _)| *vat == offer.hold_vat) {
            Some((_, holds)) => holds.push(hold),
            None => self.holds.push((offer.hold_vat, vec![hold])),
        }
        self.has_origins |= offer.origin.is_some() && self.holds[0].0 == offer.hold_vat;
    }

    fn add_credit(&mut self, destination: ObjectReference, receipt: Option<Reference>, credit: Credit) {
        self.references.extend([Reference::Object(destination)].into_iter().chain(receipt));
        self.credits.push(credit);
    }
}

impl Operation<'_> {
    /// The payee is charged, because it chose the destination and gets the receipt.
    #[inline]
    pub fn send_payout(&mut self, payer: &Offer, payee: &Offer) {
        let offer_key = payer.has_journal.then_some(payee.hold.1);
        let origin = payer.origin.and(payee.origin).map(|origin| origin.to_payout_origin(self.get_times()));
        let arguments =
            Payout { hold: payer.hold, destination: NEXT_REFERENCE, account: payee.account.0, offer_key, origin };
        let call = Call::to_peer(payer.hold_vat, "pay", &arguments);
        self.send_call(payee.account, call.with_object(payee.destination.clone()).with_reply(payee.receipt));
    }

    pub fn send_distributions(&mut self, message: &Message, settlement: &Settlement, allocations: &[Allocation]) {
        let mut distributions = BTreeMap::<VatId, Distribution>::new();
        for (stored, Allocation { payout, change, .. }) in settlement.offers.iter().zip(allocations) {
            let (offer, change) = (&stored.offer, change.as_ref().filter(|change| !change.is_empty()));
            distributions.entry(offer.get_give_ledger()).or_default().add_hold(offer, change);
            let credit = Credit {
                destination: NEXT_REFERENCE,
                account: offer.account.0,
                amount: payout.clone(),
                receipt: NullableHandle(offer.receipt.map(|_| NEXT_REFERENCE)),
                change: change.map(|change| (offer.hold_vat.0, change.clone())),
                offer_key: Some(offer.hold.1),
                origin: offer.origin.map(|origin| origin.to_payout_origin(self.get_times())),
            };
            let distribution = distributions.entry(offer.get_want_ledger()).or_default();
            distribution.account.get_or_insert(offer.account);
            distribution.add_credit(offer.destination.clone(), offer.receipt.map(Reference::Reply), credit);
        }
        for (destination, amount) in &settlement.fees {
            let distribution = distributions.entry(destination.vat.get_ledger_vat()).or_default();
            let (account, amount, receipt) = (message.account.0, amount.clone(), NullableHandle(None));
            let origin = Some((self.time_us, is_delegated_session_id(message.sender.0), 0));
            distribution.account = Some(message.account);
            distribution.add_credit(
                destination.clone(),
                None,
                Credit { destination: NEXT_REFERENCE, account, amount, receipt, change: None, offer_key: None, origin },
            );
        }
        let pool_key = settlement.offers.first().map_or(0, |stored| stored.offer.id);
        for distribution in distributions.into_values() {
            self.send_distribution(distribution, pool_key);
        }
    }

    /// Sends one `distribute` to each vat with holds. If there are several, all name a pool in the first.
    fn send_distribution(&mut self, distribution: Distribution, pool_key: OfferId) {
        let Distribution { mut holds, mut credits, mut references, account, has_journal, has_origins } = distribution;
        for credit in &mut credits {
            credit.offer_key.take_if(|_| !has_journal);
            credit.origin.take_if(|_| !has_origins);
        }
        if holds.is_empty() {
            holds.extend(references.first().map(|destination| (destination.vat(), Vec::new())));
        }
        let pool = holds.first().filter(|_| holds.len() > 1).map(|(collector, _)| (pool_key, collector.0));
        for (vat, holds) in holds {
            let credits = std::mem::take(&mut credits);
            let call = match pool {
                Some(pool) => Call::to_peer(vat, "distribute", &(holds, credits, pool)),
                None => Call::to_peer(vat, "distribute", &(holds, credits)),
            };
            self.send_call(account.unwrap_or_default(), Call { references: std::mem::take(&mut references), ..call });
        }
    }

    /// Tells a ledger which of its holds have no open offer, and ends the offers whose agent no longer exists or was never told. The answer
    /// follows the payouts of the offers that have been decided, so a hold that it still finds has been lost.
    #[cold]
    pub fn check_holds(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "check_holds", holds: Vec<(OfferId, HoldKey)>);
        let mut unknown_holds = Vec::new();
        for (id, hold) in holds {
            match self.find_offer(id)?.filter(|stored| stored.offer.hold_vat == message.sender) {
                None => unknown_holds.push((id, hold)),
                Some(stored) if self.host.get_vat_status(stored.offer.agent.vat)? == VatStatus::Deleted => {
                    self.escrow.offers.modify_offer(stored, |offer| offer.mark_agent_deleted(self.time_us), self.host);
                }
                Some(stored) if stored.offer.is_announcement_forbidden() => {
                    self.refund_offer(&stored, RESTRICTION_REASON)
                }
                Some(_) => {}
            }
        }
        if unknown_holds.is_empty() {
            return Ok(());
        }
        if self.escrow.is_ledger_native {
            let holds = unknown_holds.into_iter().map(|(id, hold)| create_hold_id(message.sender, hold, id)).collect();
            let escrow = (self.escrow.id, self.escrow.cut_number);
            self.send_message(report_unknown_holds(holds, escrow, message.account, message.sender.shard()));
        } else {
            self.send_call(message.account, Call::to_peer(message.sender, "refund_unknown_holds", &(unknown_holds,)));
        }
        Ok(())
    }

    pub fn confirm_open_offer(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "is_open", id: OfferId);
        let is_open = self.find_offer(id)?.is_some_and(|stored| stored.offer.hold_vat == message.sender);
        self.send_result(message, &is_open);
        Ok(())
    }

    /// Passes a receipt to the ledger that returns its change, behind the message that credits that change.
    pub fn relay_receipt(&mut self, message: &Message) -> MethodResult {
        decode_arguments!(message, "relay_receipt", ledger: u64, receipt: Receipt);
        let purse = receipt.purse.map(|handle| resolve_object(message, handle)).transpose()?;
        let call = Call::to_peer(VatId(ledger), "deliver_receipt", &(receipt,)).with_reply(get_reply_target(message));
        self.send_call(message.account, purse.into_iter().fold(call, Call::with_object));
        Ok(())
    }
}
