import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { Client, Home, type Transport, createNodeTransport } from "kenvat-client";

import { CREDIT_MINT, RequestScope, SALE, getTicketPurseName, getWalletName } from "../src/names.js";
import * as shop from "../src/shop.js";
import * as staff from "../src/staff.js";
import { Deployment } from "./deployment.js";

const TEST_OPTIONS = { timeout: 300_000 };

test("close-sale ends the sale that concurrent open commands have left", TEST_OPTIONS, async (context) => {
  const deployment = await Deployment.start(context);
  const { administration } = await deployment.openSessions();
  const client = new Client({ urls: deployment.urls });
  const token = await administration.createAccount("shop");
  const home = new Home((await client.openSession(token)).root);
  await Promise.all([1, 2, 3].map(() => RequestScope.run(home, staff.openShop)));
  const [sale, control] = await Promise.all([home.getReference("sale"), home.getReference("sale.control")]);
  assert.equal(BigInt((await control.call<{ vat: number }>("describe")).vat), sale.vat);
  await RequestScope.run(home, staff.closeSale);
  await assert.rejects(sale.call("get_seat_state", 1), { code: "VatDeleted" });
});

/** Returns a shop with two users, and one request of each kind. Together they leave Alice 70 credits and seat 7. */
async function createShop(context: TestContext) {
  const deployment = await Deployment.start(context);
  const send = createNodeTransport();
  // The ledger treats a forgotten key like one that it has never seen.
  let keyPrefix = "";
  const transport: Transport = (url, request) =>
    send(url, { ...request, body: request.body?.replace(/"(?=(payment|gift|order)\/)/g, `"${keyPrefix}`) });
  const token = await (await deployment.openSessions()).administration.createAccount("shop");
  const home = new Home((await new Client({ urls: deployment.urls, transport }).openSession(token)).root);
  const scope = new RequestScope(home);
  await staff.openShop(scope);
  for (const user of ["alice", "bob"]) await shop.createUser(scope, user);
  const requests = [
    () => shop.topUpWallet(scope, "alice", "1", 100n),
    () => shop.sendGift(scope, "alice", "1", { recipient: "bob", amount: 5n }),
    () => shop.placeOrder(scope, "alice", "1", { seats: [7n], maxPrice: 25n }),
  ];
  return { scope, requests, forgetKeys: () => (keyPrefix = "forgotten-") };
}

/** Makes the calls with which version 0.2.0 serves the requests of `createShop`. */
async function payWithoutRecords(scope: RequestScope): Promise<void> {
  const wallet = await scope.getPurse(getWalletName("alice"));
  await (await scope.getMint(CREDIT_MINT)).issueOnce({ key: "payment/1", retention_us: 7 * 86_400e6 }, wallet, 100n);
  await wallet.transferOnce("gift/1", await scope.getPurse(getWalletName("bob")), 5n);
  const tickets = await scope.getPurse<bigint[]>(getTicketPurseName("alice"));
  const terms = { give: 25n, want: [7n], timeout_us: 15 * 60e6 };
  await wallet.submitOffer("order/1", await scope.getReference(SALE), tickets, terms);
  await wallet.waitForReceipt("order/1");
}

test("a request is not paid again after the ledger has forgotten its key", TEST_OPTIONS, async (context) => {
  const { scope, requests, forgetKeys } = await createShop(context);
  for (const sendRequest of requests) await sendRequest();
  await shop.waitForOrder(scope, "alice", "1");

  const laterTimeMs = Date.now() + 32 * 86_400_000;
  context.mock.method(Date, "now", () => laterTimeMs);
  forgetKeys();
  for (const sendRequest of requests) await assert.rejects(sendRequest(), /too old to be repeated/);
  assert.deepEqual(await shop.describeUser(scope, "alice"), { credits: 70n, seats: [7n] });
  await shop.topUpWallet(scope, "alice", "2", 1n);
});

test(
  "repeats of a request of version 0.2.0 pay nothing before and after its key expires",
  TEST_OPTIONS,
  async (context) => {
    const { scope, requests, forgetKeys } = await createShop(context);
    await payWithoutRecords(scope);
    await Promise.allSettled(requests.map((sendRequest) => sendRequest()));
    forgetKeys();
    await Promise.allSettled(requests.map((sendRequest) => sendRequest()));
    assert.deepEqual(await shop.describeUser(scope, "alice"), { credits: 70n, seats: [7n] });
    for (const sendRequest of requests) await assert.rejects(sendRequest(), /too old to be repeated/);
  },
);

test("concurrent first attempts of a request all succeed, and pay once", TEST_OPTIONS, async (context) => {
  const { scope } = await createShop(context);
  // Another backend serves the whole request after this one has found no record of it.
  const delayedScope = new RequestScope(scope.home);
  context.mock.method(delayedScope, "findReference", async (name: string) => {
    const reference = await scope.findReference(name);
    if (!reference) await shop.topUpWallet(scope, "alice", "1", 100n);
    return reference;
  });
  await shop.topUpWallet(delayedScope, "alice", "1", 100n);
  assert.equal((await shop.describeUser(scope, "alice")).credits, 100n);
});

test("a memo that cannot be encoded gets a status that asks for no repeat", TEST_OPTIONS, async (context) => {
  const backend = await (await Deployment.start(context)).startBackend();
  await backend.sendRequest("PUT /alice");
  const [status] = await backend.sendRequest("PUT /alice/gifts/1", { recipient: "alice", amount: 1, memo: "\ud83d" });
  assert.equal(status, 422);
});

// See journal/bugs/storefront-requests-of-0-2-0.md.
test("known_issue_request_of_0_2_0_is_paid_again_if_first_repeated_late", TEST_OPTIONS, async (context) => {
  const { scope, forgetKeys } = await createShop(context);
  await payWithoutRecords(scope);
  forgetKeys();
  await shop.topUpWallet(scope, "alice", "1", 100n);
  const { credits } = await shop.describeUser(scope, "alice");
  assert.throws(() => assert.equal(credits, 70n), { actual: 170n });
});
