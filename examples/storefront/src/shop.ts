// What the shop does for its users. Every payment has an idempotency key, so each function can be repeated by any process.

import { createHash } from "node:crypto";

import { type Amount, type JournalEntry, Mint, Purse, type Receipt } from "kenvat-client";

import { CREDIT_MINT, type RequestScope, SALE, TICKET_MINT, getTicketPurseName, getWalletName } from "./names.js";
import { getExpiringPayer } from "./repeats.js";

/** Each partition of the credits can use one thread of the cluster. */
export const PARTITION_COUNT = 4;
/** An order that the sale has not decided by then is refunded. */
const ORDER_TIMEOUT_US = 15 * 60_000_000;
const DAY_US = 86_400_000_000;
const RETENTION_US = DAY_US;
const LOGIN_LIFETIME_US = DAY_US / 24;
/** What a user's device can spend without the backend. */
const DAILY_LIMIT = 500n;
/** A payment provider repeats its notifications for several days. */
const TOP_UP_RETENTION_US = 7 * RETENTION_US;
const MAX_STATEMENT_LENGTH = 1000;

export type Order =
  | { state: "open"; offer_key: bigint }
  | { state: "paid"; seats: bigint[]; change: bigint }
  | { state: "refunded"; reason: string };

function convertReceipt(receipt: Receipt<bigint, bigint[]>): Order {
  if (receipt.outcome === "refunded") return { state: "refunded", reason: receipt.reason };
  return { state: "paid", seats: receipt.amount, change: receipt.change ?? 0n };
}

/** After a crash between the withdrawal and the naming, the repeat gets the same purse, so none is orphaned. */
export async function createUser(scope: RequestScope, user: string): Promise<void> {
  const createPurse = async <A extends Amount>(name: string, mintName: string, emptyAmount: A, partition?: number) => {
    await scope.createIfAbsent(name, async () => {
      const treasury = scope.addObject(await (await scope.getMint<A>(mintName)).getTreasury());
      return treasury.withdrawOnce(name, emptyAmount, partition);
    });
  };
  const partition = createHash("sha256").update(user).digest().readUInt32BE() % PARTITION_COUNT;
  await createPurse(getWalletName(user), CREDIT_MINT, 0n, partition);
  await createPurse<bigint[]>(getTicketPurseName(user), TICKET_MINT, []);
}

/** Returns a token with which the user's device trades directly on the cluster, for an hour and within a daily limit. */
export async function createLogin(scope: RequestScope, user: string): Promise<{ token: string; expiry_us: number }> {
  const { home } = scope;
  const createWallet = async () => {
    const credits = { purse: await scope.getPurse(getWalletName(user)), limit: DAILY_LIMIT, period_us: DAY_US };
    const tickets = { purse: await scope.getPurse<bigint[]>(getTicketPurseName(user)), limit: 0n };
    const options = {
      subject: user,
      purses: { credits, tickets },
      references: { sale: await scope.getReference(SALE) },
    };
    // A concurrent request may have created it.
    return home.createWallet(options).catch((error: Error) => home.getWallet(user).catch(() => Promise.reject(error)));
  };
  const wallet = scope.addObject(await home.getWallet(user).catch(createWallet));
  const expiry_us = Date.now() * 1000 + LOGIN_LIFETIME_US;
  return { token: await home.exportToken(wallet, user, expiry_us), expiry_us };
}

export async function describeUser(scope: RequestScope, user: string): Promise<{ credits: bigint; seats: bigint[] }> {
  const wallet = await scope.getPurse(getWalletName(user));
  const tickets = await scope.getPurse<bigint[]>(getTicketPurseName(user));
  const [credits, seats] = await Promise.all([wallet.getBalance(), tickets.getBalance()]);
  return { credits, seats };
}

/** Issues credits from the treasury, once for each payment that the user has made elsewhere. */
export async function topUpWallet(scope: RequestScope, user: string, paymentId: string, amount: bigint): Promise<void> {
  const key = { key: `payment/${paymentId}`, retention_us: TOP_UP_RETENTION_US };
  const wallet = await scope.getPurse(getWalletName(user));
  await new Mint(await getExpiringPayer(scope, CREDIT_MINT, key)).issueOnce(key, wallet, amount);
}

/** Keys belong to the paying wallet, so two users can choose the same `giftId`. */
export async function sendGift(
  scope: RequestScope,
  user: string,
  giftId: string,
  { recipient, amount, memo }: { recipient: string; amount: bigint; memo?: string },
): Promise<void> {
  const key = { key: `gift/${giftId}`, retention_us: RETENTION_US };
  const destination = await scope.getPurse(getWalletName(recipient));
  await new Purse(await getExpiringPayer(scope, getWalletName(user), key)).transferOnce(key, destination, amount, memo);
}

/** Offers up to `maxPrice` for `seats`, and returns as soon as the offer is open. The user gets both or neither. */
export async function placeOrder(
  scope: RequestScope,
  user: string,
  orderId: string,
  { seats, maxPrice }: { seats: bigint[]; maxPrice: bigint },
): Promise<Order> {
  const key = { key: `order/${orderId}`, retention_us: RETENTION_US };
  const sale = await scope.getReference(SALE);
  const tickets = await scope.getPurse<bigint[]>(getTicketPurseName(user));
  const wallet = new Purse(await getExpiringPayer(scope, getWalletName(user), key));
  const terms = { give: maxPrice, want: seats, timeout_us: ORDER_TIMEOUT_US };
  const { offer_key, receipt } = await wallet.submitOffer(key, sale, tickets, terms);
  return receipt ? convertReceipt(receipt) : { state: "open", offer_key };
}

export async function waitForOrder(scope: RequestScope, user: string, orderId: string): Promise<Order> {
  const wallet = await scope.getPurse(getWalletName(user));
  return convertReceipt(await wallet.waitForReceipt<bigint[]>(`order/${orderId}`));
}

/** Returns the newest entries of the user's wallet and tickets. Those of one order share an `offer_key`. */
export async function readStatement(scope: RequestScope, user: string) {
  const readEntries = async <A extends Amount>(purse: Purse<A>) => {
    const entries: JournalEntry<A>[] = [];
    for await (const entry of purse.listEntries()) {
      if (entries.push(entry) === MAX_STATEMENT_LENGTH) break;
    }
    return entries;
  };
  const credits = await readEntries(await scope.getPurse(getWalletName(user)));
  return { credits, tickets: await readEntries(await scope.getPurse<bigint[]>(getTicketPurseName(user))) };
}
