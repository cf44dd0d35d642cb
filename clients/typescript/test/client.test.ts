import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { runInNewContext } from "node:vm";

import { Client, Tagged, type Value, fetchTransport, withTimeout } from "../src/node.js";
import { decodeValue, encodeValue } from "../src/values.js";
import { TEST_OPTIONS, createMarket, readModule, startCluster } from "./cluster.js";

async function collectItems<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}

test("withTimeout accepts more than 2³¹ ms", async () => {
  for (const timeoutMs of [2 ** 31, Infinity]) assert.equal(await withTimeout(setTimeout(20, 7), timeoutMs), 7);
});

test("every kind of value survives JSON", () => {
  const expectedValue: Value = [
    null,
    true,
    -5,
    1.5,
    NaN,
    -Infinity,
    2n ** 64n - 1n,
    '"\\é',
    new Uint8Array([0, 255]),
    new Tagged(1, [2]),
    new Map([[1, 2]]),
    new Map([["$ref", 2]]),
    JSON.parse('{"__proto__": {"field": 1}}') as Value,
  ];
  const session = undefined as never;
  assert.deepEqual(decodeValue(JSON.parse(encodeValue(expectedValue, session)), session), expectedValue);
});

test("values of another realm are encoded like those of the client's", () => {
  const session = undefined as never;
  const source = "[new Uint8Array([0, 7, 255]).subarray(1), new Map([[1, [2]]]), { field: new Map([['key', 3]]) }]";
  const expectedJson = '[{"$bytes":"B/8="},{"$map":[[1,[2]]]},{"field":{"key":3}}]';
  assert.equal(encodeValue(runInNewContext(source) as Value, session), expectedJson);
  assert.throws(() => encodeValue(runInNewContext("new Uint16Array(1)") as Value, session), /Uint16Array/);
});

test("a URL that would expose the token is refused", () => {
  for (const url of ["http://node.invalid:8400", "node.invalid:8400"])
    assert.throws(() => new Client({ urls: [url] }), /must start with https/);
});

test("errors state their outcome, and an invalid call does not block later ones", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const home = await cluster.openHome({ urls: [cluster.nodes[0]!.url], transport: fetchTransport });
  const { root: counter } = await home.spawn({ code: await home.upload(readModule("counter")) });
  const otherHome = await cluster.openHome();
  const invalidArguments = [
    2n ** 64n,
    "\ud800",
    2 ** 53,
    otherHome,
    new Date() as never,
    new Uint8Array(10 << 20),
    new Uint8Array(13 << 20),
  ];
  const replies = await Promise.all([
    counter.call("add", 1),
    ...invalidArguments.map((argument) => assert.rejects(counter.call("add", argument), { outcome: "not_submitted" })),
    assert.rejects(counter.call("ad", 1), { outcome: "rejected", code: "UnknownMethod" }),
    assert.rejects(counter.call("add", 2n ** 64n - 1n), { outcome: "failed", message: "the count would overflow" }),
    counter.call("add", 1),
  ]);
  assert.deepEqual([replies[0], replies.at(-1)], [1, 2]);

  const reader = await new Client(cluster.options).openSession(
    await home.exportToken(await counter.attenuate({ methods: ["get_count"] }), "reader"),
  );
  assert.equal(await reader.root.call("get_count"), 2);
  await assert.rejects(reader.root.call("add", 1), { code: "Forbidden" });
  await home.revokeToken((await collectItems(home.listTokens())).find((token) => token.label === "reader")!.token_hash);
  await assert.rejects(reader.root.call("get_count"), { code: "SessionEnded", outcome: "unknown" });
  await assert.rejects(new Client(cluster.options).openSession(`kv1_1_${"0".repeat(64)}`), { code: "Unauthorized" });

  const lateReply = counter.call("add_later", 1, 600_000);
  await assert.rejects(withTimeout(lateReply, 1), { code: "Timeout", outcome: "unknown" });
  counter.release();
  await assert.rejects(counter.call("get_count"), { code: "InvalidReference" });
  await counter.session.close();
  await assert.rejects(lateReply, { outcome: "unknown" });
  await assert.rejects(home.getAccount(), { outcome: "not_submitted" });
});

test("wrappers reach their methods, and more offers than one window can stay open", TEST_OPTIONS, async (context) => {
  const home = await (await startCluster(context)).openHome();
  const { gold, agent, alice, bob } = await createMarket(home);
  const facet = await alice.gold.createSpendingFacet(3000n);
  const offers = Array.from({ length: 2500 }, (_, data) =>
    facet.makeOffer(agent, alice.tickets, { give: 1n, want: [1n], data, timeout_us: 600e6 }),
  );
  assert.equal(await facet.getSpendingLimit(), 500n);
  assert.equal((await collectItems(alice.gold.listHolds())).length, offers.length);
  await Promise.all(offers.map((offer) => offer.cancel()));
  for (const offer of offers)
    assert.deepEqual(await offer.receipt, { outcome: "refunded", amount: 1n, reason: "cancelled" });

  await (await bob.gold.getDepositFacet()).deposit(await alice.gold.withdraw(4n), 4n);
  assert.equal(await (await bob.gold.getReadOnlyFacet()).getBalance(), 4n);
  assert.deepEqual(await collectItems(bob.tickets.listItems()), [{ first: 1n, last: 5n }]);
  assert.deepEqual(await gold.getInfo(), { name: "gold", supply: { units: 2n ** 64n - 1n } });
  const recoveredIds = await Promise.all((await collectItems(home.recoverPurses(gold))).map((purse) => purse.getId()));
  assert.ok(recoveredIds.includes(await bob.gold.getId()));
  assert.equal((await home.describe(await home.lookup(await home.publish("gold", gold)))).role, "ledger");

  const { root: counter, control } = await home.spawn({ code: readModule("counter") });
  await counter.call("add", 3);
  assert.match((await control.getLogs())[0]!.text, /the count is 3/);
  await control.delete();
  await assert.rejects(counter.call("get_count"), { code: "VatDeleted" });
});
