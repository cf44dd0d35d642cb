//! Lets an agent be the counterparty of an offer that it received.

use alloc::vec::Vec;
use core::time::Duration;

use crate::rights::{
    Agent, Allocation, Amount, CloseReason, Offer, OfferId, Outcome, PurseRef, Terms, propose_settlement,
};
use crate::{Call, Exported, Object, Result, Shared, ensure};

/// Bounds the time for which an overloaded escrow holds the seller's goods.
const COUNTEROFFER_TIMEOUT: Duration = Duration::from_secs(60);

/// Sells `offer` what it wants from `stock`, for `price` units that go to `proceeds`. The rest of what it gives is change.
///
/// The seller makes an offer too, with the id of `offer` as its key, so the exchange is atomic. After an error nothing
/// was sold, and `offer` is rejected with the error's text.
pub async fn fill_offer(offer: Offer, stock: &PurseRef, proceeds: &PurseRef, price: u64) -> Result {
    let result = make_counteroffer(&offer, stock, proceeds, price).await;
    result.inspect_err(|error| offer.reject(error.message()))
}

async fn make_counteroffer(offer: &Offer, stock: &PurseRef, proceeds: &PurseRef, price: u64) -> Result {
    let (stock_ledger, price_ledger) = (stock.get_vat(), proceeds.get_vat());
    ensure!(offer.want_ledger == stock_ledger, "the destination must be a purse of ledger {stock_ledger}");
    let is_funded = offer.give_ledger == price_ledger && matches!(offer.give, Amount::Units(units) if units >= price);
    ensure!(is_funded, "the price is {price} units of ledger {price_ledger}");

    let change = Some(Amount::Units(offer.give.count() - price));
    let agent = Exported::new(CounterofferAgent(Allocation { offer_id: offer.id, payout: offer.want.clone(), change }));
    let terms = Terms::new(offer.want.clone(), price).with_timeout(COUNTEROFFER_TIMEOUT);
    let receipt = stock.make_offer(offer.id, &agent, proceeds, &terms).await;
    agent.retire();
    let receipt = receipt?;
    ensure!(receipt.outcome == Outcome::Paid, "the seller's offer was {}", receipt.reason.unwrap_or_default());
    Ok(())
}

/// Holds the buyer's allocation. No third party has a reference to it, so the only offer that it receives is the seller's.
struct CounterofferAgent(Allocation);

impl Agent for CounterofferAgent {
    type Data = ();

    fn handle_offer(&mut self, offer: Offer, (): ()) {
        let allocations = [self.0.clone(), Allocation { offer_id: offer.id, payout: offer.want.clone(), change: None }];
        if let Err(error) = propose_settlement(allocations.into(), Vec::new()) {
            offer.reject(error.message());
        }
    }

    fn handle_offer_closed(&mut self, _: OfferId, _: CloseReason, (): ()) {}
}

/// Written without the macro, which would add this private object to the module's interface description.
impl Object for CounterofferAgent {
    const METHOD_LISTS: &'static [&'static str] = &[<Self as Agent>::METHOD_NAMES];

    fn dispatch_call(this: &Shared<Self>, call: &mut Call<'_>) -> Result<bool> {
        <Self as Agent>::dispatch_method(this, call)
    }
}
