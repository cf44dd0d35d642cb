//! An agent that sells at the price which each offer names, and that takes all that a complete group gives.

use alloc::string::String;
use alloc::vec::Vec;
use core::time::Duration;

use kenvat::rights::{
    Agent, Amount, CloseReason, Fee, Fill, IdempotencyKey, Offer, OfferGroups, OfferId, PurseRef, StandingOffer,
    SubmittedOffer, Terms,
};
use kenvat::rights::{fill_offer_with_payout, settle_fills};
use kenvat::{Decode, Encode, Reference, Result};

#[derive(Encode, Decode)]
pub struct Pool {
    stock: PurseRef,
    proceeds: PurseRef,
    standing_offer: Option<StandingOffer>,
    groups: OfferGroups,
}

#[kenvat::object(Agent)]
impl Pool {
    /// Acts as a purse whose answer overtakes its offer, as in a busy inbox.
    pub fn submit_offer(&self, key: String, agent: Reference, destination: PurseRef, terms: Terms) -> SubmittedOffer {
        let stock = self.stock.clone();
        kenvat::spawn(async move {
            kenvat::sleep(Duration::from_millis(100)).await.unwrap();
            stock.submit_offer(IdempotencyKey::from(key.as_str()), &agent, &destination, &terms).await.unwrap();
        });
        SubmittedOffer { offer_key: 0, receipt: None }
    }
}

impl Pool {
    pub async fn open(stock: PurseRef, proceeds: PurseRef, terms: Option<Terms>) -> Result<Self> {
        let standing_offer = match terms {
            Some(terms) => Some(StandingOffer::open("stock".into(), &stock, &proceeds, terms).await?),
            None => None,
        };
        Ok(Self { stock, proceeds, standing_offer, groups: OfferGroups::default() })
    }

    fn take_group(&self, offers: &[Offer]) {
        let create_fee = |offer: &Offer| {
            let destination = if offer.give_ledger == self.stock.get_vat() { &self.stock } else { &self.proceeds };
            Fee { destination: destination.clone(), amount: offer.give.clone() }
        };
        let fills = Vec::from_iter(offers.iter().map(|offer| Fill::new(offer.id, 0, offer.give.clone())));
        let fees = Vec::from_iter(offers.iter().map(create_fee));
        settle_fills(&fills, &fees).and_then(|request| request.send()).unwrap();
    }
}

impl Agent for Pool {
    /// The price and the payout of a purchase.
    type Data = Option<(u64, Amount)>;

    fn handle_offer(&mut self, offer: Offer, purchase: Self::Data) {
        let Some((price, payout)) = purchase else { return offer.reject("`data` is not a purchase") };
        let (stock, proceeds, standing_offer) =
            (self.stock.clone(), self.proceeds.clone(), self.standing_offer.clone());
        kenvat::spawn(async move {
            _ = match standing_offer {
                Some(standing_offer) => standing_offer.fill_offer(offer, price, payout).await,
                None => fill_offer_with_payout(offer, &stock, &proceeds, price, payout).await,
            };
        });
    }

    fn handle_group_offer(&mut self, offer: Offer, _: Self::Data) {
        self.groups.add_offer(offer).inspect(|offers| self.take_group(offers));
    }

    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, _: Self::Data) {
        self.groups.reject_group(offer_id);
    }
}
