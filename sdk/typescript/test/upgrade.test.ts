import assert from "node:assert/strict";
import { test } from "node:test";

import type { Remote } from "kenvat";
import { buildContract, TestCluster } from "kenvat/testing";

import type OldStore from "./contracts/store-1.js";
import type NewStore from "./contracts/store-2.js";

const [oldModule, newModule] = [buildContract("test/contracts/store-1.ts"), buildContract("test/contracts/store-2.ts")];

async function deployStore() {
  const cluster = new TestCluster();
  const alice = await cluster.createAccount("alice");
  const till = await (await alice.createLedger({ name: "gold", supply: { units: 9n } })).getTreasury();
  const vat = await alice.deploy<OldStore>(oldModule, [till], { isUpgradable: true });
  return { cluster, alice, vat, oldStore: vat.root, newStore: vat.root as unknown as Remote<NewStore> };
}

test("an upgrade keeps state of several chunks, references, objects, forwarders and timers", async () => {
  const { cluster, alice, vat, oldStore, newStore } = await deployStore();
  await oldStore.addPrices(25_000);
  const [keptTicket, otherTicket] = [await oldStore.createTicket(1n, true), await oldStore.createTicket(2n, false)];
  const sharedTill = await oldStore.shareTill(alice.home);
  await vat.upgrade(newModule);
  await cluster.crash();
  await cluster.advanceTime(60_000);

  const expected = {
    sizes: [25_000n, 200n, 200n, 1_499_999n],
    price: 2n ** 70n + 24_999n,
    balances: [9n, 9n],
    timerId: 5n,
  };
  assert.deepEqual(await newStore.describe("product 24999"), expected);
  const newTickets = await Promise.all([3n, 4n, 5n].map((seat) => newStore.createTicket(seat)));
  assert.deepEqual(await Promise.all([keptTicket, ...newTickets].map((ticket) => ticket.getSeat())), [
    101n,
    3n,
    4n,
    5n,
  ]);
  await assert.rejects(otherTicket.getSeat(), { code: "Retired" });
  assert.equal(await sharedTill.getBalance(), 9n);
});

test("an upgrade waits for tasks, or drops them on request", async () => {
  const { vat, oldStore } = await deployStore();
  const [shortTask, longTask] = [oldStore.wait(3000), oldStore.wait(100_000)];
  await oldStore.addPrices(0);
  await assert.rejects(vat.upgrade(newModule), { code: "LimitExceeded" });
  assert.equal(await shortTask, "old code");
  await vat.upgrade(newModule, { dropsTasks: true });
  await assert.rejects(longTask, { code: "Abandoned" });
});

test("a failed upgrade leaves the old code running", async () => {
  const { alice, vat, oldStore } = await deployStore();
  const ticket = await oldStore.createTicket(1n, true);
  await assert.rejects(vat.upgrade(oldModule), /no static method importState/);
  await assert.rejects(
    vat.upgrade(buildContract("../../examples/typescript/policy.ts")),
    /importState: state: unknown field "version"/,
  );
  assert.deepEqual([await ticket.getSeat(), await (await oldStore.shareTill(alice.home)).getBalance()], [1n, 9n]);
  await assert.rejects(alice.deploy(newModule, [], { isUpgradable: true }), /upgrad/);
});
