import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Home, type Transport, createNodeTransport } from "kenvat-client";

import { RequestScope } from "../src/names.js";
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

test("a request is not paid again after the ledger has forgotten its key", TEST_OPTIONS, async (context) => {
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
  for (const sendRequest of requests) await sendRequest();
  await shop.waitForOrder(scope, "alice", "1");

  const laterTimeMs = Date.now() + 32 * 86_400_000;
  context.mock.method(Date, "now", () => laterTimeMs);
  keyPrefix = "forgotten-";
  for (const sendRequest of requests) await assert.rejects(sendRequest(), /too old to be repeated/);
  assert.deepEqual(await shop.describeUser(scope, "alice"), { credits: 70n, seats: [7n] });
  await shop.topUpWallet(scope, "alice", "2", 1n);
});
