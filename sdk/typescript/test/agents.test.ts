import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { buildContract, TestCluster } from "kenvat/testing";

import type Collector from "./contracts/collector.js";

const module = buildContract("test/contracts/collector.ts");
const terms = { give: 5n, want: 5n, data: { lot: "vase", limit: 9n, note: null }, timeout_us: 1_000_000n };
const groupTerms = { ...terms, group: { id: 1n, size: 2n } };

async function deployCollector(code = module) {
  const cluster = new TestCluster();
  const alice = await cluster.createAccount("alice");
  const purse = await (await alice.createLedger({ name: "gold", supply: { units: 1000n } })).getTreasury();
  const vat = await alice.deploy<Collector>(code, [], { isUpgradable: true });
  return { cluster, purse, vat, collector: vat.root };
}

async function upgradeWithOpenGroup(code: Uint8Array) {
  const { cluster, purse, vat, collector } = await deployCollector(code);
  await purse.submitOffer("first", collector, purse, { ...groupTerms, timeout_us: 600_000_000n });
  await cluster.advanceTime(100);
  await vat.upgrade(module);
  await vat.upgrade(module);
  return collector;
}

test("a hook may declare only a part of the data", async () => {
  const { purse, collector } = await deployCollector();
  await purse.makeOffer(1n, collector, purse, terms);
  await purse.makeOffer(2n, collector, purse, groupTerms);
  assert.deepEqual(await collector.listEvents(), ["expired vase", "offered vase", "expired vase"]);
});

test("a closure hook with unknown data gets the form that handleOffer got", async () => {
  const { purse, collector } = await deployCollector();
  await purse.makeOffer(1n, await collector.createUntypedAgent(), purse, terms);
  assert.deepEqual(await collector.listEvents(), ["bigint"]);
});

test("a closure that no hook can read is logged", async () => {
  const { purse, vat, collector } = await deployCollector();
  await purse.makeOffer(1n, await collector.createMistypedAgent(), purse, terms);
  assert.match((await vat.readLogs()).join(), /handleOfferClosed cannot read the data of offer \d+: expected a string/);
});

test("an offer that SDK 0.4.0 has exported joins the group of a token", async () => {
  const collector = await upgradeWithOpenGroup(readFileSync("test/released/collector-0.4.0.wasm"));
  assert.equal((await collector.addCopy(900n, 7n)).length, 2);
});

test("a token does not join the group of its account after an upgrade", async () => {
  const collector = await upgradeWithOpenGroup(module);
  assert.deepEqual([await collector.addCopy(900n, 7n), await collector.addCopy(901n, 7n)], [[], [900n, 901n]]);
});

test("a standing offer opens if the ledger's answer overtakes it", async () => {
  const { cluster, purse, collector } = await deployCollector();
  await collector.openDelayedSale(await purse.createSpendingFacet(1000n), purse);
  await cluster.advanceTime(1000);
  assert.equal(await purse.getBalance(), 600n);
});
