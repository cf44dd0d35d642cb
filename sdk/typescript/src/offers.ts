// What an agent does with its offers. A script has a copy of those functions that it uses.

import { callEscrow, ensure, exportObject, getVat, rejectOffer, retireObject, sendDecision } from "../runtime/api.js";
import type { Allocation, Amount, Fee, Offer, Purse } from "./rights.js";

/** Bounds the time for which an overloaded escrow holds the seller's goods. */
const COUNTEROFFER_TIMEOUT_US = 60_000_000n;

/** Returns the number of units or items. */
export function countAmount(amount: Amount): bigint {
  return typeof amount === "bigint" ? amount : BigInt(amount.length);
}

/** Returns whether `amount` is at least `other`. Every amount covers an empty one of either kind. */
export function coversAmount(amount: Amount, other: Amount): boolean {
  if (typeof other === "bigint") return (typeof amount === "bigint" ? amount : 0n) >= other;
  const items = new Set(typeof amount === "bigint" ? [] : amount);
  for (const item of other) if (!items.has(item)) return false;
  return true;
}

/** Returns whether `offer` gives at least what `other` wants. */
export function satisfiesOffer(offer: Offer, other: Offer): boolean {
  return offer.give_ledger === other.want_ledger && coversAmount(offer.give, other.want);
}

/** Returns whether each offer gives at least what the other wants. */
export function matchesOffer(offer: Offer, other: Offer): boolean {
  return satisfiesOffer(offer, other) && satisfiesOffer(other, offer);
}

/** Proposes to distribute exactly what the allocated offers give. A refusal goes to `handleSettlementRefused`. */
export function proposeSettlement(allocations: Allocation[], fees: Fee[] = []): void {
  sendDecision("settle", [allocations, fees]);
}

/** As `proposeSettlement`, but waits for the outcome, and does not retry after `Overloaded`. */
export async function settleOffers(allocations: Allocation[], fees: Fee[] = []): Promise<void> {
  await callEscrow("settle", [allocations, fees]);
}

async function makeCounteroffer(offer: Offer, stock: Purse<Amount>, proceeds: Purse, price: bigint): Promise<void> {
  const [stockLedger, priceLedger, { give, want }] = [getVat(stock), getVat(proceeds), offer];
  ensure(offer.want_ledger === stockLedger, `the destination must be a purse of ledger ${stockLedger}`);
  const isFunded = offer.give_ledger === priceLedger && typeof give === "bigint" && give >= price;
  ensure(isFunded, `the price is ${price} units of ledger ${priceLedger}`);

  // No third party has this object, so the only offer that it receives is the seller's.
  const agent = exportObject({
    handleOffer(counteroffer: Offer): void {
      proposeSettlement([
        { offer_id: offer.id, payout: want, change: give - price },
        { offer_id: counteroffer.id, payout: price },
      ]);
    },
  });
  try {
    const terms = { give: want, want: price, timeout_us: COUNTEROFFER_TIMEOUT_US };
    const receipt = await stock.makeOffer(offer.id, agent, proceeds, terms);
    ensure(receipt.outcome === "paid", `the seller's offer was ${receipt.reason}`);
  } finally {
    retireObject(agent);
  }
}

/**
 * Sells `offer` what it wants from `stock`, for `price` units that go to `proceeds`. The rest of what it gives is change.
 * The exchange is atomic. After a `KenvatError` nothing was sold, unless its outcome is `unknown`, and `offer` is rejected.
 */
export async function fillOffer(offer: Offer, stock: Purse<Amount>, proceeds: Purse, price: bigint): Promise<void> {
  try {
    await makeCounteroffer(offer, stock, proceeds, price);
  } catch (error) {
    rejectOffer(offer.id, (error as Error).message);
    throw error;
  }
}
