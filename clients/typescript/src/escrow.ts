// The operator's facet of an escrow. `docs/escrow.md` describes the methods.

import type { Reference } from "./reference.js";
import { type OfferInfo, SystemObject } from "./rights.js";

/** An offer that waits for its agent. */
export type OpenOffer = Required<OfferInfo> & { account: bigint; is_agent_suspended: boolean };

/** Selects the offers that match every field which is present. `ledger` is one that an offer gives or wants. */
export type OfferFilter = { ledger?: bigint; account?: bigint; agent?: bigint };

export class Escrow extends SystemObject {
  /** `administration` is the root of a session with the administrator token. */
  static async open(administration: Reference, shard: number): Promise<Escrow> {
    return new Escrow((await administration.call<{ inspection: Reference }>("get_escrow", shard)).inspection);
  }

  async *listOffers(filter: OfferFilter = {}): AsyncGenerator<OpenOffer, void> {
    let cursor: bigint | undefined;
    do {
      const page = await this.call<{ entries: OpenOffer[]; next?: bigint }>("list_offers", cursor, filter);
      yield* page.entries;
      cursor = page.next;
    } while (cursor !== undefined);
  }

  /** Refunds an offer, even a binding one. Returns false if it is not open. */
  refundOffer(id: bigint): Promise<boolean> {
    return this.call("refund_offer", id);
  }
}
