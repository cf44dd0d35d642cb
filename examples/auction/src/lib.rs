//! Runs second-price auctions. At the closing time, the highest bidder pays the second-highest bid or the reserve price.
//!
//! The seller's offer gives the lot and wants the reserve price. A bid gives the most that it would pay, and wants the
//! lot. The root object is safe to publish.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use kenvat::rights::{Agent, Allocation, Amount, CloseReason, Offer, OfferId, propose_settlement, reject_offer};
use kenvat::{Contract, Decode, Encode, Result, ensure, format_error, get_time_us};

/// How long offers must stay open after the closing time, so that a failover does not void the auction.
const SETTLEMENT_MARGIN_US: u64 = 60_000_000;

/// The `data` of an offer: `{"sell": {"auction_id": 1, "closing_time_us": ..}}` or `{"bid": {"auction_id": 1}}`.
#[derive(Decode)]
enum Request {
    Sell { auction_id: u32, closing_time_us: u64 },
    Bid { auction_id: u32 },
}

#[derive(Encode)]
struct AuctionInfo {
    lot: Amount,
    price: u64,
    closing_time_us: u64,
}

struct Auction {
    seller: Offer,
    closing_time_us: u64,
    highest_bid: Option<Offer>,
    /// What the highest bidder would pay now.
    price: u64,
}

#[derive(Default)]
struct Auctioneer {
    /// Each auction has a timer with its id.
    auctions: BTreeMap<u64, Auction>,
}

/// Checks that the auction is open, and that `offer` cannot end before it is settled.
fn check_binding(offer: &Offer, closing_time_us: u64) -> Result {
    ensure!(get_time_us() < closing_time_us, "closing_time_us {closing_time_us} has passed");
    ensure!(!offer.is_cancellable, "`is_cancellable` must be false");
    let min_deadline_us = closing_time_us.saturating_add(SETTLEMENT_MARGIN_US);
    ensure!(offer.deadline_us >= min_deadline_us, "`deadline_us` must be at least {min_deadline_us}");
    Ok(())
}

fn create_id_error(auction_id: u64) -> kenvat::Error {
    format_error!("auction {auction_id} is not open")
}

#[kenvat::object(Agent)]
impl Auctioneer {
    /// Describes an open auction, without its highest bid.
    pub fn get_auction(&self, auction_id: u64) -> Result<AuctionInfo> {
        let auction = self.auctions.get(&auction_id).ok_or_else(|| create_id_error(auction_id))?;
        Ok(AuctionInfo {
            lot: auction.seller.give.clone(),
            price: auction.price,
            closing_time_us: auction.closing_time_us,
        })
    }

    fn open_auction(&mut self, auction_id: u64, seller: Offer, closing_time_us: u64) -> Result {
        ensure!(!self.auctions.contains_key(&auction_id), "auction_id {auction_id} is in use");
        check_binding(&seller, closing_time_us)?;
        let Amount::Units(price) = seller.want else { return Err("`want` must be the reserve price in units".into()) };
        kenvat::set_timer(auction_id, closing_time_us)?;
        self.auctions.insert(auction_id, Auction { seller, closing_time_us, highest_bid: None, price });
        Ok(())
    }

    fn add_bid(&mut self, auction_id: u64, bid: Offer) -> Result {
        let auction = self.auctions.get_mut(&auction_id).ok_or_else(|| create_id_error(auction_id))?;
        check_binding(&bid, auction.closing_time_us)?;
        let Amount::Units(units) = bid.give else { return Err("`give` must be a number of units".into()) };
        ensure!(bid.matches(&auction.seller), "a bid must want the lot, and give at least the reserve price");
        if let Some(highest_bid) = &auction.highest_bid {
            auction.price = auction.price.max(units.min(highest_bid.give.count()));
            ensure!(units > highest_bid.give.count(), "outbid");
        }
        if let Some(previous_bid) = auction.highest_bid.replace(bid) {
            previous_bid.reject("outbid");
        }
        Ok(())
    }
}

impl Agent for Auctioneer {
    type Data = Request;

    fn handle_offer(&mut self, offer: Offer, request: Request) {
        let offer_id = offer.id;
        let result = match request {
            Request::Sell { auction_id, closing_time_us } => {
                self.open_auction(auction_id.into(), offer, closing_time_us)
            }
            Request::Bid { auction_id } => self.add_bid(auction_id.into(), offer),
        };
        result.unwrap_or_else(|error| reject_offer(offer_id, error.message()));
    }

    /// A binding offer ends early if the operator refunds it, and expires after an outage.
    fn handle_offer_closed(&mut self, offer_id: OfferId, _: CloseReason, request: Request) {
        let (Request::Sell { auction_id, .. } | Request::Bid { auction_id }) = request;
        let Entry::Occupied(mut entry) = self.auctions.entry(auction_id.into()) else { return };
        let auction = entry.get_mut();
        if auction.highest_bid.take_if(|bid| bid.id == offer_id).is_some() {
            // All lower bids have been refunded already.
            auction.price = auction.seller.want.count();
        } else if auction.seller.id == offer_id {
            kenvat::cancel_timer(auction_id.into(), auction.closing_time_us);
            if let Some(bid) = entry.remove().highest_bid {
                bid.reject("the seller's offer was refunded");
            }
        }
    }
}

impl Contract for Auctioneer {
    type Arguments = ();

    fn start((): ()) -> Result<Self> {
        Ok(Self::default())
    }

    fn handle_timer(&mut self, auction_id: u64) {
        let Some(Auction { seller, highest_bid, price, .. }) = self.auctions.remove(&auction_id) else { return };
        let Some(bid) = highest_bid else { return seller.reject("no bid reached the reserve price") };
        let allocations = [
            Allocation { offer_id: seller.id, payout: price.into(), change: None },
            Allocation {
                offer_id: bid.id,
                payout: seller.give.clone(),
                change: Some((bid.give.count() - price).into()),
            },
        ];
        if let Err(error) = propose_settlement(allocations.into(), Vec::new()) {
            kenvat::log!(Warn, "auction {auction_id} is void, and its offers will expire: {error}");
        }
    }
}

kenvat::export_contract!(Auctioneer);
