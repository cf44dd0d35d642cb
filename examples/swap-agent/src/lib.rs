//! Settles pairs of offers that carry the same swap id. Neither party has to trust it: it never holds their assets.
#![no_std]

use kenvat::rights::{Agent, CloseReason, Offer, OfferId, settle_swap};
use kenvat::{Contract, IdMap, Result, get_time_us};

/// How long a cancelled offer is remembered, so that its counterpart is refunded at once instead of at its deadline.
const CANCEL_RETENTION_US: u64 = 10_000_000;

struct FirstOffer {
    offer: Offer,
    /// When this entry is removed, if the offer was cancelled. A timer with the offer's id is set for that time.
    removal_time_us: Option<u64>,
}

#[derive(Default)]
struct SwapAgent {
    /// By swap id.
    first_offers: IdMap<FirstOffer>,
    /// The swap id of each cancelled offer in `first_offers`.
    swap_by_cancelled_offer: IdMap<u64>,
}

impl SwapAgent {
    fn forget_cancel(&mut self, offer_id: OfferId, removal_time_us: u64) {
        kenvat::cancel_timer(offer_id, removal_time_us);
        self.handle_timer(offer_id);
    }
}

#[kenvat::object]
impl Agent for SwapAgent {
    type Data = u64;

    fn handle_offer(&mut self, offer: Offer, swap_id: u64) {
        if let Some(first) = self.first_offers.get(swap_id) {
            let is_match = first.offer.matches(&offer);
            match first.removal_time_us {
                Some(removal_time_us) => self.forget_cancel(first.offer.id, removal_time_us),
                None if !is_match => return offer.reject("the terms do not match the open offer with this swap id"),
                None => {
                    // If the proposal is refused, both offers are refunded by their cancels or deadlines.
                    if let Err(error) = settle_swap(&first.offer, &offer) {
                        kenvat::log!(Warn, "{error}");
                    }
                    self.first_offers.remove(swap_id);
                    return;
                }
            }
            if is_match {
                return offer.reject("the other side cancelled");
            }
        }
        self.first_offers.insert(swap_id, FirstOffer { offer, removal_time_us: None });
    }

    fn handle_offer_closed(&mut self, offer_id: OfferId, reason: CloseReason, swap_id: u64) {
        let Some(first) = self.first_offers.get_mut(swap_id).filter(|first| first.offer.id == offer_id) else { return };
        let removal_time_us = first.offer.deadline_us.min(get_time_us() + CANCEL_RETENTION_US);
        if reason == CloseReason::Cancelled && kenvat::set_timer(offer_id, removal_time_us).is_ok() {
            first.removal_time_us = Some(removal_time_us);
            self.swap_by_cancelled_offer.insert(offer_id, swap_id);
        } else {
            self.first_offers.remove(swap_id);
        }
    }
}

impl Contract for SwapAgent {
    type Arguments = ();

    fn start((): ()) -> Result<Self> {
        Ok(Self::default())
    }

    fn handle_timer(&mut self, offer_id: OfferId) {
        if let Some(swap_id) = self.swap_by_cancelled_offer.remove(offer_id) {
            self.first_offers.remove(swap_id);
        }
    }
}

kenvat::export_contract!(SwapAgent);
