//! An agent that proposes only settlements which the escrow must refuse.

use kenvat::rights::{Agent, Allocation, Amount, CloseReason, Offer, OfferId, reject_offer, settle_offers};

use crate::Hostile;

fn propose_payouts(payouts: &[(OfferId, &Amount)]) {
    let allocate = |&(offer_id, payout): &(_, &Amount)| Allocation { offer_id, payout: payout.clone(), change: None };
    _ = settle_offers(&Vec::from_iter(payouts.iter().map(allocate)), &[]).and_then(|request| request.send());
}

impl Agent for Hostile {
    type Data = ();

    fn handle_offer(&mut self, offer: Offer, (): ()) {
        if self.is_passive_agent() {
            return;
        }
        // A ledger numbers its offers consecutively, so the previous id often belongs to another agent's offer.
        let guessed_id = offer.id.wrapping_sub(1);
        propose_payouts(&[(offer.id, &Amount::Units(0))]);
        propose_payouts(&[(offer.id, &offer.want), (offer.id, &offer.want)]);
        propose_payouts(&[(offer.id, &offer.want), (guessed_id, &offer.give)]);
        reject_offer(guessed_id, "guessed");
    }

    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, (): ()) {
        if !self.is_passive_agent() {
            reject_offer(offer_id, "a second refund");
        }
    }

    /// Provokes several refusals for each one that it receives.
    fn handle_settlement_refused(&mut self, open_offer_ids: Vec<OfferId>, _reason: &str) {
        if self.is_active() {
            (0..8).for_each(|_| propose_payouts(&[(open_offer_ids[0], &Amount::Units(0))]));
        }
    }
}
