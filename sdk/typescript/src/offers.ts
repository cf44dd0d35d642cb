// What an agent does with its offers. A script has a copy of those functions that it uses.

import { callEscrow, rejectOffer, sendDecision } from "../runtime/api.js";
import type { Allocation, Amount, Fee, Fill, Offer } from "./rights.js";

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

/** As `settleOffers`, for fills. At least one of them must end its offer. */
export async function settleFills(fills: Fill[], fees: Fee[] = []): Promise<void> {
  await callEscrow("settle", [[], fees, fills]);
}

/** Stands for an absent `token_id` in a key and in a state. A state of SDK 0.4.0 has no `token_id` for any offer. */
const NO_TOKEN_ID = 0n;

/** Returns `undefined` if the token is unknown. An offer from an escrow has the field even without a token. */
function getTokenId(offer: Offer): bigint | undefined {
  return "token_id" in offer ? (offer.token_id ?? NO_TOKEN_ID) : undefined;
}

/** Collects the offers of groups, which reach their agent one by one. */
export class OfferGroups {
  private readonly members = new Map<string, Offer[]>();
  private readonly keys = new Map<bigint, string>();

  /** Returns the offers of the group that `offer` completes, in their order of arrival. An offer without a group is returned alone. */
  addOffer(offer: Offer): Offer[] | undefined {
    const { account, group, subject } = offer;
    if (!group) return [offer];
    const createKey = (tokenId?: bigint) =>
      `${account} ${tokenId} ${group.id} ${group.size}${subject === undefined ? "" : ` ${subject}`}`;
    // The offers whose token is unknown join the next offer that matches them otherwise. The escrow checks the group anyway.
    const [key, unknownTokenMembers] = [createKey(getTokenId(offer)), this.members.get(createKey()) ?? []];
    this.members.delete(createKey());
    const newMember = offer.token_id === NO_TOKEN_ID ? { ...offer, token_id: undefined } : offer;
    const members = [...(this.members.get(key) ?? []), ...unknownTokenMembers, newMember];
    this.members.set(key, members);
    for (const { id } of [...unknownTokenMembers, offer]) this.keys.set(id, key);
    return BigInt(members.length) === group.size ? this.takeMembers(offer.id) : undefined;
  }

  /** Forgets a closed offer, and rejects the others of its incomplete group. */
  rejectGroup(closedOfferId: bigint): void {
    for (const { id } of this.takeMembers(closedOfferId)) {
      if (id !== closedOfferId) rejectOffer(id, "another offer of its group has ended");
    }
  }

  /** For `exportState`. The new code adds them again. */
  listOffers(): Offer[] {
    const markToken = (offer: Offer) => ("token_id" in offer ? { ...offer, token_id: getTokenId(offer) } : offer);
    return [...this.members.values()].flat().map(markToken);
  }

  private takeMembers(offerId: bigint): Offer[] {
    const key = this.keys.get(offerId) ?? "";
    const members = this.members.get(key) ?? [];
    this.members.delete(key);
    for (const { id } of members) this.keys.delete(id);
    return members;
  }
}
