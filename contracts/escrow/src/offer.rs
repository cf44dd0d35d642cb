//! Opening and refunding offers.

use alloc::format;

use kenvat::rights::{Amount, CloseReason, OfferId, OfferInfo, PurseRef, Receipt, Terms};
use kenvat::{Data, Decode, Encode, Reference, Reply, Result, get_sender_vat, get_time_us};
use system_common::protocol::{EscrowPeer, HoldKey, LedgerPeerRef, send_required};
use system_common::weigh_terms;

use crate::EscrowState;

#[derive(Encode, Decode)]
#[value(positional)]
pub struct OpenOffer {
    /// The ledger of the hold.
    pub ledger: u64,
    pub hold: HoldKey,
    pub account: u64,
    pub agent: Reference,
    pub destination: PurseRef,
    pub receipt: Reply<Receipt>,
    pub give: Amount,
    pub want: Amount,
    pub deadline_us: u64,
    pub weight: u32,
    pub data: Data,
    /// Whether the offer has used its one pre-admitted `handle_settlement_refused`.
    pub is_refusal_sent: bool,
}

impl OpenOffer {
    pub fn send_refund(&mut self, reason: &str) {
        send_required(LedgerPeerRef::from_vat(self.ledger).refund(self.hold, reason), &mut self.receipt);
    }

    /// Tells the agent of this offer. The tuple has the fields of `OfferView`, and borrows the amounts.
    #[inline]
    fn notify_agent(&self, offer_id: OfferId, is_cancellable: bool) -> Result {
        let Self { ledger, account, give, want, deadline_us, .. } = self;
        let view = (offer_id, account, ledger, give, self.destination.get_vat(), want, deadline_us, is_cancellable);
        self.agent.create_request::<_, ()>("handle_offer", (Reference::from_root(), view, &self.data)).send()
    }
}

impl EscrowState {
    #[inline]
    fn admit_offer(&mut self, offer_id: OfferId, offer: &OpenOffer, is_cancellable: bool) -> Result {
        // Each ledger counts from a random base, so ids collide only by a very rare accident.
        kenvat::ensure!(self.offers.get(offer_id).is_none(), "the offer's id is in use; retry");
        self.offer_budget.reserve_usage(offer.account, offer.weight)?;
        let result = offer.notify_agent(offer_id, is_cancellable);
        result.inspect_err(|_| self.offer_budget.release_usage(offer.account, offer.weight))
    }

    /// Decides an offer. The caller must pay or refund it in this turn.
    #[inline]
    pub fn remove_offer(&mut self, offer_id: OfferId) -> Option<OpenOffer> {
        let offer = self.offers.remove(offer_id)?;
        self.offer_budget.release_usage(offer.account, offer.weight);
        kenvat::cancel_timer(offer_id, offer.deadline_us);
        Some(offer)
    }

    pub fn close_offer(&mut self, offer_id: OfferId, reason: CloseReason) {
        let Some(mut offer) = self.remove_offer(offer_id) else { return };
        offer.send_refund(if reason == CloseReason::Cancelled { "cancelled" } else { "expired" });
        let request = offer.agent.create_request::<_, ()>("handle_offer_closed", (offer_id, reason, &offer.data));
        // The refund does not depend on the agent.
        _ = request.skip_admission().send();
    }
}

impl EscrowPeer for EscrowState {
    #[inline]
    fn add(
        &mut self,
        offer_id: OfferId,
        hold: HoldKey,
        account: u64,
        agent: Reference,
        destination: PurseRef,
        terms: Terms,
        receipt: &mut Reply<Receipt>,
    ) {
        let (ledger, weight, receipt) = (get_sender_vat(), weigh_terms(&terms), receipt.take());
        let Terms { give, want, data, deadline_us, timeout_us, is_cancellable } = terms;
        let timeout_deadline_us = get_time_us().saturating_add(timeout_us.unwrap_or(u64::MAX));
        let deadline_us = deadline_us.unwrap_or(u64::MAX).min(timeout_deadline_us);
        let mut offer = OpenOffer {
            ledger,
            hold,
            account,
            agent,
            destination,
            receipt,
            give,
            want,
            deadline_us,
            weight,
            data,
            is_refusal_sent: false,
        };
        if deadline_us <= get_time_us() {
            return offer.send_refund("expired");
        }
        if let Err(error) = self.admit_offer(offer_id, &offer, is_cancellable != Some(false)) {
            return offer.send_refund(&format!("declined: {error}"));
        }
        system_common::set_required_timer(offer_id, deadline_us);
        self.offers.insert(offer_id, offer);
    }

    fn cancel(&mut self, offer_id: OfferId) {
        if self.offers.get(offer_id).is_some_and(|offer| offer.ledger == get_sender_vat()) {
            self.close_offer(offer_id, CloseReason::Cancelled);
        }
    }

    fn describe_offer(&self, offer_id: OfferId, fallback: OfferInfo) -> Option<OfferInfo> {
        let offer = self.offers.get(offer_id).filter(|offer| offer.ledger == get_sender_vat());
        Some(offer.map_or(fallback, |offer| offer.to_info(offer_id)))
    }

    fn relay_receipt(&self, ledger: u64, receipt: Receipt, reply: &mut Reply<Receipt>) {
        send_required(LedgerPeerRef::from_vat(ledger).deliver_receipt(receipt), reply);
    }
}
