// An agent whose hooks declare different parts of the data, and that keeps its incomplete groups across upgrades.
// ../released/collector-0.4.0.wasm is this file as release 0.4.0 has built it.

import {
  type Agent,
  castReference,
  type CloseReason,
  exportObject,
  type Offer,
  OfferGroups,
  openStandingOffer,
  type Purse,
  type Reference,
  sleep,
  type Terms,
} from "kenvat";

interface Bid {
  lot: string;
  limit: bigint;
  note?: string;
}

export default class Collector implements Agent<Bid> {
  private readonly groups = new OfferGroups();
  private readonly events: string[] = [];

  handleOffer(_offer: Offer, bid: Bid): void {
    void bid;
  }

  handleGroupOffer(offer: Offer, { lot }: { lot: string }): void {
    this.events.push(`offered ${lot}`);
    this.groups.addOffer(offer);
  }

  handleOfferClosed(_offerId: bigint, reason: CloseReason, { lot }: { lot: string }): void {
    this.events.push(`${reason} ${lot}`);
  }

  createUntypedAgent(): Reference {
    return exportObject({
      handleOffer: (_offer: Offer, bid: Bid) => void bid,
      handleOfferClosed: (_offerId: bigint, _reason: CloseReason, bid: unknown) =>
        void this.events.push(typeof (bid as Bid).limit),
    });
  }

  /** Returns an agent whose closure hook cannot read the data of its offers. */
  createMistypedAgent(): Reference {
    return exportObject({
      handleOffer: (_offer: Offer, bid: Bid) => void bid,
      handleOfferClosed: (_offerId: bigint, _reason: CloseReason, lot: string) => void lot,
    });
  }

  listEvents(): string[] {
    return this.events;
  }

  /** Adds a copy of the oldest waiting offer that has `tokenId`, and returns the ids of the group that it completes. */
  addCopy(id: bigint, tokenId: bigint): bigint[] {
    const copy = { ...this.groups.listOffers()[0]!, id, token_id: tokenId };
    return this.groups.addOffer(copy)?.map((offer) => offer.id) ?? [];
  }

  /** Opens a standing offer that reaches this vat only after the answer to `submitOffer`, as in a busy inbox. */
  async openDelayedSale(stock: Purse, proceeds: Purse): Promise<bigint> {
    const delayedStock = exportObject({
      submitOffer(key: string, agent: Reference, destination: Purse, terms: Terms) {
        void sleep(100).then(() => stock.submitOffer(key, agent, destination, terms));
        return { offer_key: 0n };
      },
    });
    const terms = { give: 400n, want: 800n, timeout_us: 60_000_000n };
    return (await openStandingOffer("sale", castReference<Purse>(delayedStock), proceeds, terms)).id;
  }

  exportState(): Offer[] {
    return this.groups.listOffers();
  }

  static importState(offers: Offer[]): Collector {
    const collector = new Collector();
    for (const offer of offers) collector.groups.addOffer(offer);
    return collector;
  }
}
