import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { type TestContext, test } from "node:test";

import { Auditor, Home, type Transport, createNodeTransport } from "kenvat-client";

import { CREDIT_MINT, RequestScope, SALE, getTicketPurseName, getWalletName } from "../src/names.js";
import * as shop from "../src/shop.js";
import * as staff from "../src/staff.js";
import { type Backend, Deployment } from "./deployment.js";

const TEST_OPTIONS = { timeout: 300_000 };

test("close-sale ends the sale that concurrent open commands have left", TEST_OPTIONS, async (context) => {
  const deployment = await Deployment.start(context);
  const { administration } = await deployment.openSessions();
  const token = await administration.createAccount("shop");
  const home = new Home((await deployment.openSession(token)).root);
  await Promise.all([1, 2, 3].map(() => RequestScope.run(home, staff.openShop)));
  const [sale, control] = await Promise.all([home.getReference("sale"), home.getReference("sale.control")]);
  assert.equal(BigInt((await control.call<{ vat: number }>("describe")).vat), sale.vat);
  await RequestScope.run(home, staff.closeSale);
  await assert.rejects(sale.call("get_seat_state", 1), { code: "VatDeleted" });
  await RequestScope.run(home, staff.closeSale);
  await assert.rejects(RequestScope.run(home, staff.openShop), /has been closed/);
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
  const home = new Home((await deployment.openSession(token, transport)).root);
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

test("a late repeat of a request of version 0.2.0 is refused", TEST_OPTIONS, async (context) => {
  const deployment = await Deployment.start(context);
  const [oldBackend, backend] = [await deployment.startBackend("/users"), await deployment.startBackend()];
  const scope = new RequestScope((await deployment.openSessions()).home);
  for (const user of ["alice", "bob"]) await backend.sendRequest(`PUT /${user}`);
  const sendTopUp = async (id: string, receiver: Backend) =>
    (await receiver.sendRequest(`PUT /alice/top-ups/${id}`, { amount: 10 }))[0];
  assert.equal(await sendTopUp("recorded", oldBackend), 200, "a new shop has a record of every request");

  // Nothing remains of a request of version 0.2.0 once its key has expired. A later `open` must not hide that.
  await scope.home.reference.call("remove_reference", "request.records-are-complete");
  await deployment.runCommand("open");
  const repeats = [
    await oldBackend.sendRequest("PUT /alice/top-ups/1", { amount: 100 }),
    await oldBackend.sendRequest("PUT /alice/gifts/1", { recipient: "bob", amount: 5 }),
    await oldBackend.sendRequest("PUT /alice/orders/1", { seats: [7], max_price: 25 }),
  ];
  for (const [status] of repeats) assert.equal(status, 410);
  assert.deepEqual([await sendTopUp("recorded", oldBackend), await sendTopUp("new", backend)], [200, 200]);
  assert.deepEqual(await shop.describeUser(scope, "alice"), { credits: 20n, seats: [] });
});

test("books ends although each page is followed by new entries", TEST_OPTIONS, async (context) => {
  const { scope } = await createShop(context);
  const readJournal = Reflect.get(Auditor.prototype, "readJournal");
  let topUpCount = 0;
  context.mock.method(Auditor.prototype, "readJournal", async function (this: Auditor, index: number, cursor: bigint) {
    assert.ok(topUpCount < 100, "the command keeps reading");
    await shop.topUpWallet(scope, "alice", `${++topUpCount}`, 1n);
    return readJournal.call(this, index, cursor);
  });
  const directory = await mkdtemp(path.join(tmpdir(), "kenvat-books-"));
  context.after(() => rm(directory, { recursive: true }));
  await staff.updateBooks(scope, path.join(directory, "books.json"));
  context.mock.restoreAll();
  assert.equal((await staff.updateBooks(scope, path.join(directory, "books.json"))).issued_credits, topUpCount);
});
