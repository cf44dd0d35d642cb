// Lets an agent be the counterparty of the offers that it receives.

import { ensure, exportObject, getVat, rejectOffer, retireObject, withTimeout } from "../runtime/api.js";
import { proposeSettlement, settleFills } from "./offers.js";
import type { Amount, IdempotencyKey, Offer, Purse, Terms } from "./rights.js";
import type { Reference } from "./types.js";

/** Bounds the time for which an overloaded escrow holds the seller's goods. */
const COUNTEROFFER_TIMEOUT_US = 60_000_000n;
/** Bounds the wait for a standing offer's `handleOffer`, which never runs if its turn fails. */
const ARRIVAL_TIMEOUT_MS = 60_000;

/** The agent's own offer, whose `give` it sells in parts. */
export interface StandingOffer {
  id: bigint;
  /** Names the offer in the `cancelOffer` and the `inspectOffer` of its purse. */
  offer_key: bigint;
  stock_ledger: bigint;
  price_ledger: bigint;
}

/** Returns the change. */
function checkPurchase(offer: Offer, stockLedger: bigint, priceLedger: bigint, price: bigint): bigint {
  const { give } = offer;
  ensure(offer.want_ledger === stockLedger, `the destination must be a purse of ledger ${stockLedger}`);
  const isFunded = offer.give_ledger === priceLedger && typeof give === "bigint" && give >= price;
  ensure(isFunded, `the price is ${price} units of ledger ${priceLedger}`);
  return give - price;
}

/**
 * Sells `offer` what it wants, or `payout`, from `stock`, for `price` units that go to `proceeds`. The rest of what it gives
 * is change. The exchange is atomic. After an error `offer` is rejected, and nothing was sold unless the outcome is `unknown`.
 */
export async function fillOffer(
  offer: Offer,
  stock: Purse<Amount>,
  proceeds: Purse,
  price: bigint,
  payout = offer.want,
): Promise<void> {
  let agent: Reference | undefined;
  try {
    const allocation = {
      offer_id: offer.id,
      payout,
      change: checkPurchase(offer, getVat(stock), getVat(proceeds), price),
    };
    // No third party has this object, so the only offer that it receives is the seller's.
    agent = exportObject({
      handleOffer: ({ id }: Offer) => proposeSettlement([allocation, { offer_id: id, payout: price }]),
    });
    const receipt = await stock.makeOffer(offer.id, agent, proceeds, {
      give: payout,
      want: price,
      timeout_us: COUNTEROFFER_TIMEOUT_US,
    });
    ensure(receipt.outcome === "paid", `the seller's offer was ${receipt.reason}`);
  } catch (error) {
    rejectOffer(offer.id, (error as Error).message);
    throw error;
  } finally {
    if (agent) retireObject(agent);
  }
}

/**
 * Escrows `terms.give` from `stock`. The terms have the lowest price, and a `min_fill` of 1 by default.
 * After an error, nothing stays in escrow. `stock.waitForReceipt(key)` returns when the offer has been sold out, cancelled or has expired.
 */
export async function openStandingOffer(
  key: IdempotencyKey,
  stock: Purse<Amount>,
  proceeds: Purse,
  terms: Terms,
): Promise<StandingOffer> {
  let id: bigint | undefined;
  const arrival = Promise.withResolvers<bigint>();
  // The escrow lets any object of the same vat decide the offer.
  const agent = exportObject({ handleOffer: (offer: Offer): void => arrival.resolve((id = offer.id)) });
  try {
    const { offer_key, receipt } = await stock.submitOffer(key, agent, proceeds, {
      ...terms,
      min_fill: terms.min_fill ?? 1n,
    });
    ensure(!receipt, `the standing offer was ${receipt?.reason}`);
    // The ledger's reply can overtake the offer in the inbox of a busy vat.
    const offerId = id ?? (await withTimeout(arrival.promise, ARRIVAL_TIMEOUT_MS));
    return { id: offerId, offer_key, stock_ledger: getVat(stock), price_ledger: getVat(proceeds) };
  } catch (error) {
    if (id !== undefined) rejectOffer(id, (error as Error).message);
    throw error;
  } finally {
    // An offer that arrives later is refunded.
    retireObject(agent);
  }
}

/** As `fillOffer`, from `standing`. It involves no ledger before its decision, and many sales can be in progress at once. */
export async function fillFromStandingOffer(
  offer: Offer,
  standing: StandingOffer,
  price: bigint,
  payout = offer.want,
): Promise<void> {
  try {
    checkPurchase(offer, standing.stock_ledger, standing.price_ledger, price);
    await settleFills([
      { offer_id: offer.id, payout, spent: price, is_last: true },
      { offer_id: standing.id, payout: price, spent: payout },
    ]);
  } catch (error) {
    rejectOffer(offer.id, (error as Error).message);
    throw error;
  }
}
