// The operator's facet of an escrow. `docs/escrow.md` describes the methods.

import type { Reference } from "./reference.js";
import { type Amount, type Group, type OfferInfo, SystemObject } from "./rights.js";

/** An offer that waits for its agent. */
export type OpenOffer = OfferInfo &
  Required<Pick<OfferInfo, "id" | "want_ledger" | "want" | "deadline_us">> & {
    account: bigint;
    is_agent_suspended: boolean;
  };

/** Selects the offers that match every field which is present. `ledger` is one that an offer gives or wants. */
export type OfferFilter = { ledger?: bigint; account?: bigint; agent?: bigint };

/** `number` identifies the settlement among those of its shard. `account` is that of the agent. */
export interface Settlement {
  number: bigint;
  time_us: bigint;
  agent: bigint;
  account: bigint;
  offers: {
    account: bigint;
    give_ledger: bigint;
    purse: bigint;
    offer_key: bigint;
    give: Amount;
    change?: Amount;
    payout_ledger: bigint;
    destination: bigint;
    payout: Amount;
    /** What the offer still gives, if it has stayed open after this fill. */
    remainder_count?: bigint;
    subject?: string;
    group?: Group;
  }[];
  fees: { ledger: bigint; destination: bigint; amount: Amount }[];
}

/** Oldest first. `missed_count` entries after the cursor are no longer retained. */
export type SettlementPage = { entries: Settlement[]; next: bigint; missed_count: bigint };

export class Escrow extends SystemObject {
  /** `administration` is the root of a session with the administrator token. */
  static async open(administration: Reference, shard: number): Promise<Escrow> {
    return new Escrow((await administration.call<{ inspection: Reference }>("get_escrow", shard)).inspection);
  }

  async *listOffers(filter: OfferFilter = {}): AsyncGenerator<OpenOffer, void> {
    let cursor: bigint | undefined;
    do {
      const page = await this.runStep<{ entries: OpenOffer[]; next?: bigint }>("list_offers", cursor, filter);
      yield* page.entries;
      cursor = page.next;
    } while (cursor !== undefined);
  }

  /** Waits for up to `waitMs` if there is no entry yet. Pass `next` as the `cursor` of the next call. */
  readSettlements(cursor?: bigint, waitMs?: number): Promise<SettlementPage> {
    return this.call("read_settlements", cursor, waitMs);
  }

  /** Refunds an offer, even a binding one. Returns false if it is not open. */
  refundOffer(id: bigint): Promise<boolean> {
    return this.call("refund_offer", id);
  }
}
