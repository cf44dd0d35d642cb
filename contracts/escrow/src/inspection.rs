//! The operator's read-only facet.

use kenvat::rights::{AccountUsage, OfferId, OfferInfo, OfferState};
use kenvat::{IdMap, Page};

use crate::EscrowState;
use crate::offer::OpenOffer;

#[kenvat::interface]
pub trait Inspection {
    /// Lists the open offers.
    fn list_offers(&self, cursor: Option<u64>) -> Page<OfferInfo>;
    /// Returns an open offer, or null.
    fn inspect_offer(&self, offer_id: OfferId) -> Option<OfferInfo>;
    fn get_usage(&self, account: u64) -> AccountUsage;
}

#[kenvat::facet]
impl Inspection for EscrowState {
    fn list_offers(&self, cursor: Option<u64>) -> Page<OfferInfo> {
        Page::from_entries(self.offers.iter_from(cursor.unwrap_or(0)).map(|(offer_id, offer)| {
            (IdMap::<OpenOffer>::get_position(offer_id), offer.to_info(offer_id), offer.weight as usize)
        }))
    }

    fn inspect_offer(&self, offer_id: OfferId) -> Option<OfferInfo> {
        self.offers.get(offer_id).map(|offer| offer.to_info(offer_id))
    }

    fn get_usage(&self, account: u64) -> AccountUsage {
        AccountUsage { offer_weight: self.offer_budget.get_usage(account), purse_count: 0 }
    }
}

impl OpenOffer {
    pub fn to_info(&self, offer_id: OfferId) -> OfferInfo {
        OfferInfo {
            state: OfferState::Open,
            waiting_for: self.agent.get_vat(),
            give_ledger: self.ledger,
            purse: self.hold.0,
            offer_key: self.hold.1,
            give: self.give.clone(),
            id: Some(offer_id),
            want_ledger: Some(self.destination.get_vat()),
            want: Some(self.want.clone()),
            deadline_us: Some(self.deadline_us),
        }
    }
}
