import assert from "node:assert/strict";
import path from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { Mint, Purse, Wallet } from "kenvat-client";

import { CREDIT_MINT, RequestScope, getWalletName } from "../src/names.js";
import { replaceMint, replaceWallet } from "../src/staff.js";
import { type Backend, Deployment, killProcess } from "./deployment.js";

const TEST_OPTIONS = { timeout: 300_000 };
const ORDER = { seats: [7, 8], max_price: 60 };
const PAID_ORDER = { state: "paid", seats: [7, 8], change: 10 };

type Entry = { kind: string; amount: unknown; offer_key?: number; memo?: string };

/** Alice has 100 credits, and Bob has none. */
async function startShop(context: TestContext) {
  const deployment = await Deployment.start(context);
  const backend = await deployment.startBackend();
  const [, { token }] = await backend.sendRequest<{ token: string }>("PUT /alice");
  await backend.sendRequest("PUT /bob");
  assert.deepEqual(await backend.sendRequest("PUT /alice/top-ups/p1", { amount: 100 }), [200, {}]);
  const { home, administration } = await deployment.openSessions();
  return { deployment, backend, token, home, administration, sale: (await home.getReference("sale")).vat };
}

async function assertHoldings(backend: Backend, user: string, credits: number, seats: number[] = []) {
  assert.deepEqual(await backend.sendRequest(`GET /${user}`), [200, { credits, seats }]);
}

async function assertFailure(response: Promise<[number, { error?: unknown }]>, status: number, pattern: RegExp) {
  const [actualStatus, { error }] = await response;
  assert.match(String(error), pattern);
  assert.equal(actualStatus, status);
}

async function readTotals(deployment: Deployment): Promise<[number, number]> {
  const books = JSON.parse(await deployment.runCommand("books", "books.json")) as Record<string, number>;
  return [books.issued_credits!, books.revenue!];
}

test("requests that reach two backends at once take effect once", TEST_OPTIONS, async (context) => {
  const { deployment, backend, token } = await startShop(context);
  await deployment.runCommand("open");
  const backends = [backend, await deployment.startBackend()];
  const sendToAll = async (route: string, body?: object) => {
    const responses = await Promise.all([...backends, ...backends].map((backend) => backend.sendRequest(route, body)));
    assert.deepEqual(
      responses.map(([status]) => status),
      [200, 200, 200, 200],
      JSON.stringify(responses),
    );
  };
  await sendToAll("PUT /carol");
  await sendToAll("PUT /carol/top-ups/p2", { amount: 70 });
  await sendToAll("PUT /alice/gifts/1", { recipient: "bob", amount: 5, memo: "<b>thanks</b>" });
  await sendToAll("PUT /alice/orders/1", ORDER);
  assert.deepEqual(await backend.sendRequest("GET /alice/orders/1", undefined, token), [200, PAID_ORDER]);
  // The buyer's receipt does not wait for the seller's payout.
  while ((await readTotals(deployment))[1] === 0) await setTimeout(100);

  // Another user's order can have the same id, but not the same seats.
  await sendToAll("PUT /carol/orders/1", ORDER);
  const expectedRefund = { state: "refunded", reason: "rejected: seat 7 is sold" };
  assert.deepEqual(await backend.sendRequest("GET /carol/orders/1"), [200, expectedRefund]);
  await assertFailure(backend.sendRequest("PUT /alice/orders/1", { ...ORDER, seats: [9] }), 409, /different/);
  await assertFailure(backend.sendRequest("PUT /bob/top-ups/p1", { amount: 100 }), 409, /different/);
  await assertFailure(backend.sendRequest("PUT /bob/orders/1", ORDER), 422, /insufficient funds/);
  await assertFailure(backend.sendRequest("PUT /bob/top-ups/p3", { amount: 0.5 }), 400, /amount/);
  await assertFailure(backend.sendRequest("PUT /bob/gifts/1", { recipient: "eve", amount: 1 }), 404, /eve/);
  await assertFailure(backend.sendRequest("PUT /alice/top-ups/p4", { amount: 1 }, token), 401, /token/);
  await assertFailure(backend.sendRequest("GET /bob", undefined, token), 401, /token/);
  await assertHoldings(backend, "alice", 45, [7, 8]);
  await assertHoldings(backend, "bob", 5);
  await assertHoldings(backend, "carol", 70);
  assert.deepEqual(await readTotals(deployment), [170, 50]);

  const [, { credits, tickets }] = await backend.sendRequest<Record<string, Entry[]>>("GET /alice/statement");
  const offerKey = tickets![0]!.offer_key;
  assert.ok(offerKey !== undefined);
  assert.deepEqual(
    credits!.map((entry) => [entry.kind, entry.amount, entry.offer_key ?? entry.memo]),
    [
      ["change", 10, offerKey],
      ["release", 60, offerKey],
      ["hold", 60, offerKey],
      ["debit", 5, "<b>thanks</b>"],
      ["credit", 100, undefined],
      ["credit", 0, undefined],
    ],
  );
});

test("a backend and a node crash in the middle of a purchase", TEST_OPTIONS, async (context) => {
  const { deployment, backend, administration, sale } = await startShop(context);
  // The order stays open for as long as the sale is suspended.
  await administration.suspendVat(sale);
  const openOrder = await backend.sendRequest("PUT /alice/orders/1", ORDER);
  assert.equal(openOrder[1].state, "open");
  const lostRequest = assert.rejects(backend.sendRequest("GET /alice/orders/1"));
  await assertHoldings(backend, "alice", 40);
  // These may or may not reach the cluster.
  const giftRoutes = Array.from({ length: 20 }, (_, index) => `PUT /alice/gifts/${index}`);
  const sendGifts = (backend: Backend) =>
    giftRoutes.map((route) => backend.sendRequest(route, { recipient: "bob", amount: 1 }));
  await Promise.any(sendGifts(backend));
  await killProcess(backend.process, "SIGKILL");
  process.kill(deployment.nodeProcessIds[0]!, "SIGKILL");
  await lostRequest;

  const nextBackend = await deployment.startBackend();
  assert.deepEqual(await nextBackend.sendRequest("PUT /alice/orders/1", ORDER), openOrder);
  for (const response of await Promise.all(sendGifts(nextBackend))) assert.deepEqual(response, [200, {}]);
  await administration.resumeVat(sale);
  assert.deepEqual(await nextBackend.sendRequest("GET /alice/orders/1"), [200, PAID_ORDER]);
  await assertHoldings(nextBackend, "alice", 30, [7, 8]);
  await assertHoldings(nextBackend, "bob", 20);
});

test("leaked references are revoked, and no order stays locked", TEST_OPTIONS, async (context) => {
  const { deployment, backend, home, administration, sale } = await startShop(context);
  const leakedMint = new Mint(await home.getReference("credits.mint"));
  const leakedWallet = new Purse(await home.getReference("user.alice.wallet"));
  const [leakedTreasury, loot] = await Promise.all([leakedMint.getTreasury(), leakedWallet.withdraw(0n)]);
  await administration.suspendVat(sale);
  for (const seat of [1, 2]) await backend.sendRequest(`PUT /alice/orders/${seat}`, { seats: [seat], max_price: 25 });

  await administration.setLedgerFrozen(leakedMint.reference.vat, true);
  await assertFailure(backend.sendRequest("PUT /alice/gifts/1", { recipient: "bob", amount: 1 }), 503, /frozen/);
  await deployment.runCommand("replace-mint");
  await deployment.runCommand("replace-wallet", "alice");
  await administration.setLedgerFrozen(leakedMint.reference.vat, false);
  const thefts = [leakedMint.issue(loot, 1n), leakedTreasury.transfer(loot, 1n), leakedWallet.transfer(loot, 1n)];
  await Promise.all(thefts.map((theft) => assert.rejects(theft, { code: "Retired" })));
  for (const paymentId of ["p1", "p2"]) await backend.sendRequest(`PUT /alice/top-ups/${paymentId}`, { amount: 100 });
  await assertHoldings(backend, "alice", 150);

  // A routine rotation keeps the backend's session, and with it the receipts that it waits for.
  const orders = [1, 2].map((id) => backend.sendRequest<{ reason: string }>(`GET /alice/orders/${id}`));
  deployment.token = await administration.rotateToken("developer", { keepSessions: true });
  const escrow = await administration.getAgentEscrow(sale);
  for await (const offer of escrow.listOffers({ agent: sale })) {
    if ((offer.want as bigint[])[0] === 1n) await escrow.refundOffer(offer.id);
  }
  await deployment.runCommand("close-sale");
  const reasons = (await Promise.all(orders)).map(([, order]) => order.reason);
  assert.deepEqual(reasons, ["declined: the operator refunded the offer", `declined: agent ${sale} was deleted`]);
  await assertHoldings(backend, "alice", 200);
});

test("a chargeback takes its credits once", TEST_OPTIONS, async (context) => {
  const { deployment, backend } = await startShop(context);
  await backend.sendRequest("PUT /alice/top-ups/p2", { amount: 40 });
  const [issuedCredits] = await readTotals(deployment);
  for (let count = 0; count < 2; count++) await deployment.runCommand("charge-back", "alice", "p2", "40");
  await assertHoldings(backend, "alice", issuedCredits - 40);
  assert.deepEqual(await readTotals(deployment), [issuedCredits - 40, 0]);
});

test("a chargeback that has found too few credits can take the rest, once", TEST_OPTIONS, async (context) => {
  const { deployment, backend } = await startShop(context);
  const [issuedCredits] = await readTotals(deployment);
  await assert.rejects(
    deployment.runCommand("charge-back", "alice", "p2", String(issuedCredits + 1)),
    /exceeds the balance/,
  );
  for (let count = 0; count < 2; count++)
    await deployment.runCommand("charge-back", "alice", "p2", String(issuedCredits));
  await assertHoldings(backend, "alice", 0);
  await backend.sendRequest("PUT /alice/top-ups/p3", { amount: 40 });
  await assert.rejects(deployment.runCommand("charge-back", "alice", "p2", "40"), /key/);
  await assertHoldings(backend, "alice", 40);
});

test("a device buys with a login, which replace-wallet ends", TEST_OPTIONS, async (context) => {
  const { deployment, backend, token } = await startShop(context);
  const logIn = async () => {
    const [, login] = await backend.sendRequest<{ token: string }>("POST /alice/logins", undefined, token);
    const session = await deployment.openSession(login.token);
    return new Wallet(session.root).getContents<{ credits: bigint; tickets: bigint[] }>();
  };
  const [{ purses, references }] = await Promise.all([logIn(), logIn()]);
  const terms = { give: 60n, want: [7n, 8n], timeout_us: 600_000_000 };
  await purses.credits.spending.makeOffer(references.sale!, purses.tickets.deposit, terms).receipt;
  await assertHoldings(backend, "alice", 50, [7, 8]);
  assert.equal(await (await logIn()).purses.credits.spending.getSpendingLimit(), 450n);
  await deployment.runCommand("replace-wallet", "alice");
  await assert.rejects(purses.credits.read_only.getBalance(), { code: "SessionEnded" });
  assert.equal(await (await logIn()).purses.credits.read_only.getBalance(), 50n);
});

test("a payment during replace-mint gets 503, and its repeat pays", TEST_OPTIONS, async (context) => {
  const { deployment, backend, home } = await startShop(context);
  const sendTopUp = () => backend.sendRequest("PUT /alice/top-ups/p2", { amount: 7 });
  await new Mint(await home.getReference(CREDIT_MINT)).setFrozen(true);
  await assertFailure(sendTopUp(), 503, /frozen/);
  await deployment.runCommand("replace-mint");
  assert.deepEqual(await sendTopUp(), [200, {}]);
  await assertHoldings(backend, "alice", 107);
});

test("overlapping replacements leave a valid wallet and mint", TEST_OPTIONS, async (context) => {
  const { deployment, backend, home } = await startShop(context);
  const setReference = home.setReference.bind(home);
  const replacements: [string, string[], (scope: RequestScope) => Promise<void>][] = [
    [getWalletName("alice"), ["replace-wallet", "alice"], (scope) => replaceWallet(scope, "alice")],
    [CREDIT_MINT, ["replace-mint"], replaceMint],
  ];
  for (const [name, command, replaceReference] of replacements) {
    // Another process runs the whole command between the revocation and the naming.
    home.setReference = async (...callArguments) => {
      home.setReference = setReference;
      await deployment.runCommand(...command);
      return setReference(...callArguments);
    };
    await RequestScope.run(home, replaceReference);
    assert.deepEqual(await backend.sendRequest(`PUT /alice/top-ups/${command[0]}`, { amount: 1 }), [200, {}], name);
  }
  await assertHoldings(backend, "alice", 102);
});

test("a backup restores the wallets, an open order and the keys", TEST_OPTIONS, async (context) => {
  const { deployment, backend, administration, sale } = await startShop(context);
  await administration.suspendVat(sale);
  const openOrder = await backend.sendRequest("PUT /alice/orders/1", ORDER);
  await deployment.runCommand("backup", "nightly");
  await backend.sendRequest("PUT /alice/top-ups/p2", { amount: 7 });
  assert.deepEqual(await readTotals(deployment), [107, 0]);
  await killProcess(backend.process, "SIGTERM");

  await deployment.startCluster("--reset", `--restore-from=${path.join(deployment.directory, "backups", "nightly")}`);
  const nextBackend = await deployment.startBackend();
  await assertHoldings(nextBackend, "alice", 40);
  // The payment provider sends its notifications again, and only the one after the backup has an effect.
  await nextBackend.sendRequest("PUT /alice/top-ups/p1", { amount: 100 });
  await nextBackend.sendRequest("PUT /alice/top-ups/p2", { amount: 7 });
  assert.deepEqual(await nextBackend.sendRequest("PUT /alice/orders/1", ORDER), openOrder);
  await (await deployment.openSessions()).administration.resumeVat(sale);
  assert.deepEqual(await nextBackend.sendRequest("GET /alice/orders/1"), [200, PAID_ORDER]);
  await assertHoldings(nextBackend, "alice", 57, [7, 8]);
  for (let count = 0; count < 2; count++) assert.deepEqual(await readTotals(deployment), [107, 50]);
});
