// The agent's side of the escrow protocol. The engine has checked that an escrow sent the adapters' calls.

import type { Agent, CloseReason, Offer } from "../src/rights.js";
import type { Reference } from "../src/types.js";
import { callMethod, sendCall } from "./calls.js";
import { describeError, ensure, KenvatError, limitText, logError } from "./errors.js";
import { host } from "./host.js";
import { sleep } from "./tasks.js";

const [MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS] = [10, 500];

/** The escrow of this vat's shard, from the first offer that it sent. It passes to the new code in an upgrade. */
export const agentState: { escrow: Reference | undefined } = { escrow: undefined };

/** Stands for an offer's data that does not have the agent's type. */
export class Mismatch {
  constructor(readonly message: string) {}
}

function getEscrow(): Reference {
  ensure(agentState.escrow, "this vat has received no offer");
  return agentState.escrow;
}

function trySendDecision(method: string, values: unknown[]): boolean {
  try {
    sendCall(agentState.escrow ?? getEscrow(), method, values, 0, 0);
    return true;
  } catch (error) {
    if (error instanceof KenvatError && error.code === "Overloaded") return false;
    throw error;
  }
}

/** Copies the arrays and objects of a decision, which its caller may change before the next attempt. */
function copyData(value: unknown): unknown {
  if (typeof value !== "object" || value === null || host.isReference(value)) return value;
  if (Symbol.iterator in value) return Array.from(value as Iterable<unknown>, copyData);
  return Object.fromEntries(Object.entries(value).map(([name, field]) => [name, copyData(field)]));
}

async function retryDecision(method: string, values: unknown[]): Promise<void> {
  let delayMs = MIN_RETRY_DELAY_MS / 2;
  do await sleep((delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)));
  while (!trySendDecision(method, values));
}

/** Sends a one-way call to the escrow, and repeats it under overload. A lost decision would leave its offers open. */
export function sendDecision(method: string, values: unknown[]): void {
  if (trySendDecision(method, values)) return;
  retryDecision(method, values.map(copyData)).catch((error) => logError("a decision did not reach the escrow", error));
}

/** Calls the escrow, and returns its answer. The caller handles `Overloaded`. */
export function callEscrow(method: string, values: unknown[]): Promise<unknown> {
  return callMethod(getEscrow(), method, ...values);
}

/** Has the offer refunded, if it is still open. Its receipt has `reason`. */
export function rejectOffer(offerId: bigint, reason: string): void {
  sendDecision("reject", [offerId, limitText(reason)]);
}

/** Proposes that each offer receives all that the other gives. */
export function settleSwap(left: Offer, right: Offer): void {
  sendDecision("swap", [left.id, right.id]);
}

function acceptOffer(this: Agent<unknown>, escrow: Reference, offer: Offer, data: unknown): unknown {
  agentState.escrow ??= escrow;
  if (data instanceof Mismatch) return rejectOffer(offer.id, `data: ${data.message}`);
  const result = this.handleOffer(offer, data);
  return result && rejectOfferOnError(result, offer.id);
}

function acceptGroupOffer(this: Agent<unknown>, escrow: Reference, offer: Offer, data: unknown): unknown {
  const handleOffer =
    this.handleGroupOffer?.bind(this) ?? (() => rejectOffer(offer.id, "the agent does not accept groups"));
  return acceptOffer.call({ handleOffer }, escrow, offer, data);
}

async function rejectOfferOnError(result: Promise<void>, offerId: bigint): Promise<void> {
  try {
    await result;
  } catch (error) {
    rejectOffer(offerId, describeError(error));
    // In the turn of the offer, this undoes what the agent has done.
    throw error;
  }
}

function acceptClosure(this: Agent<unknown>, offerId: bigint, reason: CloseReason, data: unknown): unknown {
  if (!(data instanceof Mismatch)) return this.handleOfferClosed?.(offerId, reason, data);
  if (this.handleUnreadableOfferClosed) return this.handleUnreadableOfferClosed(offerId, reason);
  const error = new KenvatError(data.message, "InvalidArgument");
  if (this.handleOfferClosed) logError(`handleOfferClosed cannot read the data of offer ${offerId}`, error);
}

function acceptRefusal(this: Agent<unknown>, openOfferIds: bigint[], reason: string): unknown {
  if (this.handleSettlementRefused) return this.handleSettlementRefused(openOfferIds, reason);
  for (const offerId of openOfferIds) rejectOffer(offerId, reason);
}

/** In the order of `AGENT_METHODS` in tools/schema.ts. */
export const ADAPTERS = [acceptOffer, acceptClosure, acceptRefusal, acceptGroupOffer];
