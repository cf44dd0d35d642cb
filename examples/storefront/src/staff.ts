// The tasks of the shop's staff: opening and closing the sale, chargebacks, bookkeeping, and recovery from a leak.

import { readFile, rename, writeFile } from "node:fs/promises";

import { type Auditor, type Home, KenvatError, Mint, Purse, type Reference, VatControl } from "kenvat-client";

import { CREDIT_MINT, type RequestScope, SALE, SALE_CONTROL, TICKET_MINT, TILL, getWalletName } from "./names.js";
import { declareRecordsComplete, isKeyUsed } from "./repeats.js";
import { PARTITION_COUNT } from "./shop.js";

/** A supply never changes, so it is chosen far larger than the shop will ever issue. The treasury holds the rest. */
const CREDIT_SUPPLY = 10n ** 15n;
const TREASURY_ID = 0n;
const SEAT_COUNT = 1000n;
const SEAT_PRICE = 25n;
const JOURNAL_ENTRY_COUNT = 100_000;
const JOURNAL_MAX_AGE_US = 90 * 86_400_000_000;
const CHARGEBACK_RETENTION_US = 31 * 86_400_000_000;
const MAX_CHARGEBACK_ATTEMPT_COUNT = 8;
const MAX_REPLACEMENT_ATTEMPT_COUNT = 8;
const SALE_MODULE_URL = new URL("../../../../crates/modules/wasm/ticket-issuer.wasm", import.meta.url);

/** Creates whatever is missing, so it can be repeated after a crash. */
export async function openShop(scope: RequestScope): Promise<void> {
  const { home } = scope;
  if (!(await scope.findReference(CREDIT_MINT))) await declareRecordsComplete(scope);
  const creditOptions = {
    name: "credits",
    supply: { units: CREDIT_SUPPLY },
    partition_count: PARTITION_COUNT,
    is_seizable: true,
  };
  const credits = new Mint(await scope.createIfAbsent(CREDIT_MINT, () => home.createLedger(creditOptions)));
  const ticketOptions = { name: "tickets", supply: { items: { first: 1n, last: SEAT_COUNT } } };
  const tickets = new Mint(await scope.createIfAbsent(TICKET_MINT, () => home.createLedger(ticketOptions)));
  for (const mint of [credits, tickets]) await mint.enableJournal(JOURNAL_ENTRY_COUNT, JOURNAL_MAX_AGE_US);
  const till = new Purse(await scope.createIfAbsent(TILL, async () => (await credits.getLedger()).createPurse()));
  let spawned: Awaited<ReturnType<Home["spawn"]>> | undefined;
  const sale = await scope.createIfAbsent(SALE, async () => {
    // All orders come from the shop's account, so the contract's limit for one account is the whole hall.
    const saleArguments = [await tickets.getTreasury(), await till.getDepositFacet(), SEAT_PRICE, SEAT_COUNT];
    spawned = await home.spawn({ code: await readFile(SALE_MODULE_URL), arguments: saleArguments });
    return { reference: spawned.root };
  });
  // A concurrent command has named its own contract first.
  if (spawned && spawned.root.vat !== sale.vat) await spawned.control.delete();
  await scope.createIfAbsent(SALE_CONTROL, () => getSaleControl(scope));
  if (await isSaleClosed(scope)) throw new Error("the sale has been closed, and cannot be opened again");
}

async function isSaleClosed(scope: RequestScope): Promise<boolean> {
  const error = await (await scope.getReference(SALE)).call("get_seat_state", 1).catch((error: unknown) => error);
  if (error instanceof KenvatError && error.code !== "VatDeleted") throw error;
  return error instanceof KenvatError;
}

/** Derives the control reference from the named sale, so that the two cannot belong to different contracts. */
async function getSaleControl(scope: RequestScope): Promise<VatControl> {
  const { vat } = await scope.getReference(SALE);
  return new VatControl(await scope.home.reference.call<Reference>("recover_control", vat));
}

/** Deleting the contract refunds its open orders, and every later one. */
export async function closeSale(scope: RequestScope): Promise<void> {
  try {
    await (await getSaleControl(scope)).delete();
  } catch (error) {
    if (!(await isSaleClosed(scope))) throw error;
  }
}

/**
 * Takes back the credits of a top-up that the payment provider has reversed. A repeat within 31 days has no effect.
 *
 * A key keeps a failure for lack of funds, so the balance is checked first. If the user spends in between, the next attempt gets
 * the next key. Only the last used key can have succeeded.
 */
export async function chargeBack(scope: RequestScope, user: string, paymentId: string, amount: bigint): Promise<void> {
  const [mint, purse] = [await scope.getMint(CREDIT_MINT), await scope.getPurse(getWalletName(user))];
  const [purseId, balance] = await Promise.all([purse.getId(), purse.getBalance()]);
  const keys = Array.from(
    { length: MAX_CHARGEBACK_ATTEMPT_COUNT },
    (_, index) => `chargeback${index || ""}/${user}/${paymentId}`,
  );
  const { reference } = scope.addObject({ reference: await mint.reference.attenuate({ methods: [] }) });
  const usedFlags = await Promise.all(keys.map((key) => isKeyUsed(mint.reference, "issue", key, reference)));
  for (let index = Math.max(usedFlags.lastIndexOf(true), 0); index < keys.length; index++) {
    if (!usedFlags[index] && amount > balance) throw new Error(`amount ${amount} exceeds the balance ${balance}`);
    const key = { key: keys[index]!, retention_us: CHARGEBACK_RETENTION_US };
    try {
      return void (await mint.seize(key, purseId, amount, `chargeback of ${paymentId}`));
    } catch (error) {
      const isEarlierFailure = usedFlags[index] && (error as KenvatError).message.includes("exceeds the balance");
      if (!isEarlierFailure || index === keys.length - 1) throw error;
    }
  }
}

/**
 * A concurrent command can revoke the new reference before it is named, and the name then holds a revoked one. So
 * `replaceReference` must end with a call through the new reference, and is repeated if that fails with `Retired`.
 */
async function retryWhileRetired(replaceReference: () => Promise<void>): Promise<void> {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await replaceReference();
    } catch (error) {
      const isRetired = error instanceof KenvatError && error.code === "Retired";
      if (!isRetired || attemptCount === MAX_REPLACEMENT_ATTEMPT_COUNT) throw error;
    }
  }
}

/** Invalidates all references to the mint and the treasury of the credits. No debit can run meanwhile. */
export async function replaceMint(scope: RequestScope): Promise<void> {
  // The till identifies the ledger even if an interrupted run has left a revoked mint under its name.
  const ledger = await scope.getReference(TILL);
  await retryWhileRetired(async () => {
    await (await scope.home.recoverMint(ledger)).setFrozen(true);
    const mint = await scope.home.revokeMint(ledger);
    await scope.home.setReference(CREDIT_MINT, mint, { replace: true });
    await mint.setFrozen(false);
  });
}

/** Invalidates all references to a user's wallet. Its balance, open orders and keys stay. */
export async function replaceWallet(scope: RequestScope, user: string): Promise<void> {
  await retryWhileRetired(async () => {
    const wallet = await scope.home.revokePurse(await scope.getPurse(getWalletName(user)));
    await scope.home.setReference(getWalletName(user), wallet, { replace: true });
    await wallet.getId();
  });
  // This ends the user's logins. The next one gets a wallet with the new purse.
  await scope.home.deleteWallet(user).catch((error: KenvatError) => {
    if (error.code !== "InvalidArgument") throw error;
  });
}

interface Books {
  /** The next entry of each partition's journal. */
  cursors: number[];
  issued_credits: number;
  revenue: number;
}

function createEmptyBooks(): Books {
  return { cursors: Array<number>(PARTITION_COUNT).fill(1), issued_credits: 0, revenue: 0 };
}

/** Returns whether a restore has undone the last entry that `books` has counted in some partition. */
async function hasUndoneEntries(auditor: Auditor, books: Books): Promise<boolean> {
  for (const [partition, cursor] of books.cursors.entries()) {
    if (cursor === 1) continue;
    const { entries, missed_count } = await auditor.readJournal(partition, BigInt(cursor - 1));
    if (missed_count === 0n && entries[0]?.number !== BigInt(cursor - 1)) return true;
  }
  return false;
}

/** Adds the new journal entries to the totals in `path`. It saves them with their cursors, so each entry counts once. */
export async function updateBooks(scope: RequestScope, path: string): Promise<Books> {
  let books = await readFile(path, "utf8").then(
    (text) => JSON.parse(text) as Books,
    (error: NodeJS.ErrnoException): Books => {
      if (error.code !== "ENOENT") throw error;
      return createEmptyBooks();
    },
  );
  const auditor = await (await scope.getMint(CREDIT_MINT)).getAuditor();
  if (await hasUndoneEntries(auditor, books)) books = createEmptyBooks();
  const tillId = await (await scope.getPurse(TILL)).getId();
  for (const partition of books.cursors.keys()) {
    // On a busy shop, no page would be empty.
    const end = await auditor.getJournalEnd(partition);
    let page;
    do {
      page = await auditor.readJournal(partition, BigInt(books.cursors[partition]!));
      if (page.missed_count > 0) throw new Error(`${page.missed_count} entries of partition ${partition} have expired`);
      for (const { kind, purse, counterparty, amount, is_seizure } of page.entries) {
        if (kind === "credit" && counterparty === TREASURY_ID) books.issued_credits += Number(amount);
        if (kind === "credit" && is_seizure) books.issued_credits -= Number(amount);
        if (kind === "payout" && purse === tillId) books.revenue += Number(amount);
      }
      if (page.entries.length > 0) books.cursors[partition] = Number(page.entries.at(-1)!.number) + 1;
    } while (page.next < end);
  }
  await writeFile(`${path}.new`, JSON.stringify(books), { flush: true });
  await rename(`${path}.new`, path);
  return books;
}
