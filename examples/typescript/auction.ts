// Runs second-price auctions. At the closing time, the highest bidder pays the second-highest bid or the reserve price.
//
// The seller's offer gives the lot and wants the reserve price. A bid gives the most that it would pay, and wants the
// lot. The root object is safe to publish.

import { type Agent, type Amount, type CloseReason, type Offer, type Unsigned } from "kenvat";
import { cancelTimer, countAmount, ensure, getTimeUs, matchesOffer } from "kenvat";
import { proposeSettlement, rejectOffer, setTimer } from "kenvat";

/** How long offers must stay open after the closing time, so that a failover does not void the auction. */
const SETTLEMENT_MARGIN_US = 60_000_000n;
const MAX_AUCTION_ID = 2n ** 32n - 1n;

/** The `data` of an offer. */
type Request = { sell: { auction_id: Unsigned; closing_time_us: Unsigned } } | { bid: { auction_id: Unsigned } };

interface AuctionInfo {
  lot: Amount;
  price: bigint;
  closing_time_us: bigint;
}

interface Auction {
  seller: Offer;
  closingTimeUs: bigint;
  highestBid?: Offer;
  /** What the highest bidder would pay now. */
  price: bigint;
}

/** Checks that the auction is open, and that `offer` cannot end before it is settled. */
function checkBinding(offer: Offer, closingTimeUs: bigint): void {
  ensure(getTimeUs() < closingTimeUs, `closing_time_us ${closingTimeUs} has passed`);
  ensure(!offer.is_cancellable, "`is_cancellable` must be false");
  const minDeadlineUs = closingTimeUs + SETTLEMENT_MARGIN_US;
  ensure(offer.deadline_us >= minDeadlineUs, `\`deadline_us\` must be at least ${minDeadlineUs}`);
}

export default class Auctioneer implements Agent<Request> {
  /** Each auction has a timer with its id. */
  private readonly auctions = new Map<bigint, Auction>();

  /** Describes an open auction, without its highest bid. */
  getAuction(auctionId: Unsigned): AuctionInfo {
    const { seller, price, closingTimeUs } = this.findAuction(auctionId);
    return { lot: seller.give, price, closing_time_us: closingTimeUs };
  }

  handleOffer(offer: Offer, request: Request): void {
    if ("sell" in request) this.openAuction(request.sell.auction_id, offer, request.sell.closing_time_us);
    else this.addBid(this.findAuction(request.bid.auction_id), offer);
  }

  /** A binding offer ends early if the operator refunds it, and expires after an outage. */
  handleOfferClosed(offerId: bigint, _: CloseReason, request: Request): void {
    const auctionId = ("sell" in request ? request.sell : request.bid).auction_id;
    const auction = this.auctions.get(auctionId);
    if (auction?.highestBid?.id === offerId) {
      // All lower bids have been refunded already.
      auction.highestBid = undefined;
      auction.price = countAmount(auction.seller.want);
    } else if (auction?.seller.id === offerId) {
      cancelTimer(auctionId, auction.closingTimeUs);
      this.auctions.delete(auctionId);
      if (auction.highestBid) rejectOffer(auction.highestBid.id, "the seller's offer was refunded");
    }
  }

  handleTimer(auctionId: bigint): void {
    const { seller, highestBid, price } = this.findAuction(auctionId);
    this.auctions.delete(auctionId);
    if (!highestBid) return rejectOffer(seller.id, "no bid reached the reserve price");
    proposeSettlement([
      { offer_id: seller.id, payout: price },
      { offer_id: highestBid.id, payout: seller.give, change: countAmount(highestBid.give) - price },
    ]);
  }

  private findAuction(auctionId: bigint): Auction {
    const auction = this.auctions.get(auctionId);
    ensure(auction, `auction ${auctionId} is not open`);
    return auction;
  }

  private openAuction(auctionId: bigint, seller: Offer, closingTimeUs: bigint): void {
    ensure(auctionId <= MAX_AUCTION_ID, `auction_id ${auctionId} exceeds ${MAX_AUCTION_ID}`);
    ensure(!this.auctions.has(auctionId), `auction_id ${auctionId} is in use`);
    checkBinding(seller, closingTimeUs);
    ensure(typeof seller.want === "bigint", "`want` must be the reserve price in units");
    setTimer(auctionId, closingTimeUs);
    this.auctions.set(auctionId, { seller, closingTimeUs, price: seller.want });
  }

  private addBid(auction: Auction, bid: Offer): void {
    checkBinding(bid, auction.closingTimeUs);
    ensure(typeof bid.give === "bigint", "`give` must be a number of units");
    ensure(matchesOffer(bid, auction.seller), "a bid must want the lot, and give at least the reserve price");
    const previousBid = auction.highestBid;
    if (!previousBid || bid.give > countAmount(previousBid.give)) auction.highestBid = bid;
    const lowerBid = auction.highestBid === bid ? previousBid : bid;
    if (!lowerBid) return;
    // A thrown error would undo the new price together with the rest of the turn.
    if (countAmount(lowerBid.give) > auction.price) auction.price = countAmount(lowerBid.give);
    rejectOffer(lowerBid.id, "outbid");
  }
}
