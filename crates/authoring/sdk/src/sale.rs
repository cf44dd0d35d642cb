//! Lets an agent be the counterparty of an offer that it received.

use alloc::vec::Vec;
use core::future::poll_fn;
use core::task::{Poll, Waker};
use core::time::Duration;

use kenvat_interface::Data;

use crate::rights::{
    Agent, Allocation, Amount, CloseReason, Fill, IdempotencyKey, Offer, OfferId, Outcome, PurseRef, Terms,
    propose_settlement, reject_offer, settle_fills,
};
use crate::{Call, Decode, Encode, Exported, Object, Result, Shared, ensure, format_error, with_timeout};

/// Bounds the time for which an overloaded escrow holds the seller's goods.
const COUNTEROFFER_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the wait for a standing offer's `handle_offer`, which never runs if its turn fails.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(60);

/// Sells `offer` what it wants from `stock`, for `price` units that go to `proceeds`. The rest of what it gives is change.
///
/// The seller makes an offer too, with the id of `offer` as its key, so the exchange is atomic. After an error nothing
/// was sold, and `offer` is rejected with the error's text.
pub async fn fill_offer(offer: Offer, stock: &PurseRef, proceeds: &PurseRef, price: u64) -> Result {
    let payout = offer.want.clone();
    fill_offer_with_payout(offer, stock, proceeds, price, payout).await
}

/// As [`fill_offer`], with a `payout` that exceeds the offer's `want`, or that its `min_fill` permits.
pub async fn fill_offer_with_payout(
    offer: Offer,
    stock: &PurseRef,
    proceeds: &PurseRef,
    price: u64,
    payout: Amount,
) -> Result {
    let result = make_counteroffer(&offer, (stock, proceeds), price, payout).await;
    result.inspect_err(|error| offer.reject(error.message()))
}

fn check_purchase(offer: &Offer, stock_ledger: u64, price_ledger: u64, price: u64) -> Result {
    ensure!(offer.want_ledger == stock_ledger, "the destination must be a purse of ledger {stock_ledger}");
    let is_funded = offer.give_ledger == price_ledger && matches!(offer.give, Amount::Units(units) if units >= price);
    ensure!(is_funded, "the price is {price} units of ledger {price_ledger}");
    Ok(())
}

async fn make_counteroffer(
    offer: &Offer,
    (stock, proceeds): (&PurseRef, &PurseRef),
    price: u64,
    payout: Amount,
) -> Result {
    check_purchase(offer, stock.get_vat(), proceeds.get_vat(), price)?;
    let terms = Terms::new(payout.clone(), price).with_timeout(COUNTEROFFER_TIMEOUT);
    let change = Some(Amount::Units(offer.give.count() - price));
    let agent = Exported::new(CounterofferAgent(Allocation { offer_id: offer.id, payout, change }));
    let receipt = stock.make_offer(offer.id, &agent, proceeds, &terms).await;
    agent.retire();
    let receipt = receipt?;
    ensure!(receipt.outcome == Outcome::Paid, "the seller's offer was {}", receipt.reason.unwrap_or_default());
    Ok(())
}

/// The agent's own offer, whose `give` it sells in parts. A sale involves no ledger before its decision, so its result arrives
/// without a commit. An agent whose price depends on its earlier sales can therefore await each one.
#[derive(Clone, Encode, Decode)]
#[value(crate = crate, extensible)]
pub struct StandingOffer {
    pub id: OfferId,
    /// Names the offer in the `cancel_offer` and the `inspect_offer` of its purse.
    pub offer_key: u64,
    pub stock_ledger: u64,
    pub price_ledger: u64,
}

impl StandingOffer {
    /// Escrows `terms.give` from `stock`. The terms have the lowest price, and a `min_fill` of 1 by default.
    ///
    /// After an error, nothing stays in escrow. `stock.wait_for_receipt(key)` returns when the offer has been sold out, cancelled or has expired.
    pub async fn open(key: IdempotencyKey<'_>, stock: &PurseRef, proceeds: &PurseRef, terms: Terms) -> Result<Self> {
        let (agent, terms) =
            (Exported::new(StandingAgent::default()), Terms { min_fill: terms.min_fill.or(Some(1)), ..terms });
        let result = async {
            let submitted = stock.submit_offer(key, &agent, proceeds, &terms).await?;
            if let Some(receipt) = submitted.receipt {
                return Err(format_error!("the standing offer was {}", receipt.reason.unwrap_or_default()));
            }
            // The ledger's reply can overtake the offer in the inbox of a busy vat.
            let arrival = poll_fn(|context| agent.borrow_mut().poll_offer_id(context.waker()));
            let id =
                with_timeout(ARRIVAL_TIMEOUT, arrival).await?.ok_or("the standing offer has not reached its agent")?;
            let offer_key = submitted.offer_key;
            Ok(Self { id, offer_key, stock_ledger: stock.get_vat(), price_ledger: proceeds.get_vat() })
        };
        let result = result.await;
        // An offer that arrives later is refunded.
        agent.retire();
        result.inspect_err(|error| agent.borrow().offer_id.iter().for_each(|&id| reject_offer(id, error.message())))
    }

    /// As [`fill_offer_with_payout`], from this offer. Many sales can be in progress at once.
    pub async fn fill_offer(&self, offer: Offer, price: u64, payout: Amount) -> Result {
        let result = async {
            check_purchase(&offer, self.stock_ledger, self.price_ledger, price)?;
            let fills = [Fill::new(offer.id, payout.clone(), price).end_offer(), Fill::new(self.id, price, payout)];
            settle_fills(&fills, &[])?.await
        };
        result.await.inspect_err(|error| offer.reject(error.message()))
    }
}

/// Accepts a standing offer, and keeps its id. The escrow lets any object of the same vat decide it.
#[derive(Default)]
struct StandingAgent {
    offer_id: Option<OfferId>,
    waker: Option<Waker>,
}

impl StandingAgent {
    fn poll_offer_id(&mut self, waker: &Waker) -> Poll<OfferId> {
        self.waker = self.offer_id.is_none().then(|| waker.clone());
        self.offer_id.map_or(Poll::Pending, Poll::Ready)
    }
}

impl Agent for StandingAgent {
    type Data = Data;

    fn handle_offer(&mut self, offer: Offer, _: Data) {
        self.offer_id = Some(offer.id);
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    fn handle_offer_closed(&mut self, _: OfferId, _: CloseReason, _: Data) {}
}

impl Object for StandingAgent {
    const METHOD_LISTS: &'static [&'static str] = &[<Self as Agent>::METHOD_NAMES];

    fn dispatch_call(this: &Shared<Self>, call: &mut Call<'_>) -> Result<bool> {
        <Self as Agent>::dispatch_method(this, call)
    }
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
