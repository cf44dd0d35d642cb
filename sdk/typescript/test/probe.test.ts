import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";

import type { Reference } from "kenvat";
import { buildContract, type ClusterOptions, getVat, TestCluster } from "kenvat/testing";

import type Probe from "./contracts/probe.js";

const module = buildContract("test/contracts/probe.ts");

async function deployProbes(options?: ClusterOptions) {
  const cluster = new TestCluster(options);
  const alice = await cluster.createAccount("alice");
  const { root: probe, ...vat } = await alice.deploy<Probe>(module);
  return { cluster, alice, probe, vat, peer: (await alice.deploy<Probe>(module)).root };
}

async function createMarket() {
  const probes = await deployProbes();
  const createTreasury = async (name: string) =>
    (await probes.alice.createLedger({ name, supply: { units: 2n ** 64n - 1n } })).getTreasury();
  return { ...probes, gold: await createTreasury("gold"), silver: await createTreasury("silver") };
}

test("an error in the turn of a call undoes that turn", async () => {
  const { probe, vat } = await deployProbes();
  await assert.rejects(probe.add(1n, "refusal"), { code: "Application", message: "refused on request" });
  await assert.rejects(probe.add(1n, "forbidden"), { code: "Forbidden" });
  await assert.rejects(probe.addAround(null, "forbidden"), { code: "Forbidden" });
  assert.deepEqual(await vat.readLogs(), []);
  const location = /TypeError: .*total.* at test\/contracts\/failing.ts:3, from test\/contracts\/probe.ts:\d+/;
  await assert.rejects(probe.add(1n, "bug"), { code: "TurnFailed", message: location });
  assert.match((await vat.readLogs())[0]!, location);
  await assert.rejects(probe.add(1n, "recursion"), { code: "TurnFailed", message: /RangeError: .*stack.* at test/ });
  await assert.rejects(probe.add(1n, "memory"), { code: "TurnFailed", message: /max_heap_bytes/ });
  await assert.rejects(probe.add(1n, "loop"), { code: "TurnFailed", message: /fuel/ });
  assert.deepEqual([await probe.add(1n), await probe.listEvents()], [1n, []]);
});

test("an error after an await keeps what the method has done, and never says that it had no effect", async () => {
  const { cluster, probe, vat } = await deployProbes();
  await assert.rejects(probe.addAround(5, "forbidden"), { code: "Application", message: "forbidden on request" });
  await assert.rejects(probe.addAround(5, "bug"), { code: "Application", message: /failing.ts:3/ });
  assert.equal(await probe.add(0n), 22n);
  await probe.startFailingTask();
  await cluster.advanceTime(100);
  const logs = await vat.readLogs();
  assert.deepEqual(
    logs.map((line) => /^(.*): TypeError: .*failing.ts:3/.exec(line)?.[1]),
    ["add_around", "unhandled rejection"],
  );
});

test("a limit after an await undoes that turn, and the await throws", async () => {
  const { probe } = await deployProbes();
  await assert.rejects(probe.addAround(5, "memory"), { code: "Application", message: /max_heap_bytes/ });
  assert.deepEqual([await probe.add(0n), await probe.listEvents()], [1n, ["finally"]]);
  await assert.rejects(probe.failTwice(), { code: "TurnFailed", message: /max_heap_bytes/ });
  await assert.rejects(probe.waitForNothing(), { code: "Abandoned" });
});

test("the error of a call tells whether it had an effect", async () => {
  const { probe, peer } = await deployProbes();
  assert.equal(await probe.describeCall(peer, "ok"), "bigint");
  assert.equal(await probe.describeCall(peer, "refusal"), "Application failed: refused on request");
  assert.match(await probe.describeCall(peer, "restricted"), /^Forbidden rejected/);
  assert.match(await probe.describeCall(peer, "large"), /^LimitExceeded rejected: add was refused/);
  assert.equal(await probe.describeCall(peer, "timeout"), "Timeout unknown: no result within 5000 ms");
  assert.match(
    await probe.describeCall(peer, "type"),
    /^UnexpectedReply unknown: the result of add: expected a string/,
  );
  await peer.release();
  assert.equal(await peer.add(0n), 2n);
});

test("calls keep their order, and can be forwarded", async () => {
  const { probe, peer } = await deployProbes();
  assert.deepEqual(await probe.sendInOrder(peer), [11n, 111n]);
  assert.equal(await probe.forwardAdd(peer), 118n);
  await assert.rejects(probe.forwardLate(peer), /only before its first await/);
  await assert.rejects(probe.callUntyped(peer), /has no method add; use castReference/);
  assert.equal(await peer.add(0n), 118n);
});

test("closures, generators, references, timers and suspended calls survive crashes", async () => {
  for (const seed of [1, 2, 3]) {
    const { cluster, probe, peer } = await deployProbes({ seed, hasFaults: true });
    const [ticket, waitingCall, delayedCall] = [
      await probe.createTicket(7n),
      probe.waitForRelease(),
      probe.addAround(60_000, "none"),
    ];
    await probe.setTimers(30_000_000n);
    for (let round = 1n; round <= 10n; round++) {
      assert.equal(await probe.getNextNumber(), round);
      assert.deepEqual(await probe.sendInOrder(peer), [111n * round - 100n, 111n * round]);
      await cluster.crash();
    }
    await probe.release();
    assert.deepEqual([await waitingCall, await delayedCall, await ticket.describe()], [null, 11n, "seat 7"]);
    assert.deepEqual(await probe.listEvents(), ["timer 1", `timer ${2n ** 61n}`, "finally"]);
  }
});

test("objects can be recognized, narrowed, forwarded and retired", async () => {
  const { cluster, probe, peer } = await deployProbes();
  const [ticket, foreignTicket] = [await probe.createTicket(7n), await peer.createTicket(7n)];
  const [narrowTicket, briefTicket] = [await peer.restrict(ticket), await probe.restrict(ticket, 1_000_000n)];
  assert.deepEqual([await narrowTicket.getSeat(), await briefTicket.getSeat()], [7n, 7n]);
  await assert.rejects(narrowTicket.describe(), { code: "Forbidden" });
  await cluster.advanceTime(2000);
  await assert.rejects(briefTicket.getSeat(), { code: "Forbidden" });

  const forwarder = await probe.createForwarder(foreignTicket);
  const recognize = (reference: Reference, method?: string) => probe.recognize(reference, method);
  const seats = [ticket, foreignTicket, narrowTicket, forwarder, await probe.getRoot()].map((reference) =>
    recognize(reference),
  );
  assert.deepEqual(await Promise.all(seats), [7n, null, null, null, null]);
  assert.deepEqual([await recognize(narrowTicket, "getSeat"), await recognize(narrowTicket, "describe")], [7n, null]);

  assert.equal(await forwarder.describe(), "seat 7");
  await Promise.all([probe.retire(forwarder), probe.retire(ticket)]);
  for (const retired of [forwarder, ticket, narrowTicket]) await assert.rejects(retired.getSeat(), { code: "Retired" });
  await assert.rejects(probe.retire(foreignTicket), /an object of this vat/);
});

test("the kernel attests the script", async () => {
  const { probe, peer, gold } = await createMarket();
  const code_hash = createHash("sha256").update(module).digest("hex");
  assert.deepEqual(await probe.attest(peer), { role: "contract", code_hash, is_upgradable: false });
  assert.deepEqual(await probe.inspect(gold), [getVat(gold), true, getVat(probe)]);
});

test("the allocator keeps blocks apart, and returns them zeroed", async () => {
  const { probe } = await deployProbes();
  for (const seed of [1, 2]) assert.equal(await probe.churnMemory(seed), true);
});

test("purses keep amounts beyond 2^53 exact", async () => {
  const { cluster, probe, gold } = await createMarket();
  const [part, incrementedBalance, name] = await probe.splitPurse(gold, 2n ** 63n + 1n);
  assert.deepEqual([await part.getBalance(), incrementedBalance, name], [2n ** 63n + 1n, 2n ** 63n + 2n, "gold"]);
  await cluster.advanceTime(100);
  assert.deepEqual(await probe.listEvents(), ["split true"]);
});

test("an offer is refunded whichever way its agent fails", async () => {
  const { alice, probe, gold, silver } = await createMarket();
  const cases: [unknown, RegExp][] = [
    [{ fault: "refusal" }, /^declined: .*refused on request/],
    [{ fault: "refusal", delay_ms: 5 }, /^rejected: refused on request/],
    [{ fault: "bug" }, /failing.ts:3/],
    [{ fault: "bug", delay_ms: 5 }, /^rejected: TypeError/],
    [{ fault: "memory", delay_ms: 5 }, /^rejected: .*max_heap_bytes/],
    [{ fault: "none", delay_ms: 5 }, /^rejected: /],
    [{ fault: 1 }, /^rejected: data: fault: expected/],
    [{ fault: "none" }, /^expired/],
  ];
  for (const [data, reason] of cases) {
    const receipt = await gold.makeOffer(1n, probe, silver, { give: 5n, want: 5n, data, timeout_us: 60_000_000n });
    assert.deepEqual([receipt.outcome, receipt.amount], ["refunded", 5n]);
    assert.match(receipt.reason!, reason);
  }
  assert.deepEqual(await probe.listEvents(), ["expired"]);
  assert.equal(await probe.add(0n), 5n, "the turns that failed before a wait are undone");
  await assert.rejects(alice.call(probe, "handle_offer", probe, [1, 1, 1, 1, 1, 1, 1, true], null), {
    code: "Forbidden",
  });
});

test("fillOffer sells from a purse, or has the buyer refunded", async () => {
  const { probe, gold, silver } = await createMarket();
  const [stock, proceeds, basket] = [await silver.withdraw(10n), await gold.withdraw(0n), await silver.withdraw(0n)];
  const shop = await probe.createShop(stock, proceeds, 50n);
  const buy = (give: bigint) => gold.makeOffer(1n, shop, basket, { give, want: 8n, timeout_us: 60_000_000n });
  assert.match((await buy(49n)).reason!, /the price is 50 units/);
  const { outcome, amount, change } = await buy(60n);
  assert.deepEqual([outcome, amount, change], ["paid", 8n, 10n]);
  assert.equal((await buy(60n)).outcome, "refunded");
  assert.deepEqual(await Promise.all([stock, proceeds, basket].map((purse) => purse.getBalance())), [2n, 50n, 8n]);
});

test("a standing offer is sold in parts", async () => {
  const { probe, gold, silver } = await createMarket();
  const [stock, proceeds, basket] = [await silver.withdraw(10n), await gold.withdraw(0n), await silver.withdraw(0n)];
  const shop = await probe.createStandingShop(stock, proceeds);
  const buy = (key: bigint, want: bigint) =>
    gold.makeOffer(key, shop, basket, { give: 30n, want, timeout_us: 60_000_000n });
  const receipts = await Promise.all([buy(1n, 4n), buy(2n, 7n), buy(3n, 6n)]);
  const outcomes = receipts.map(({ outcome, amount, change }) => `${outcome} ${String(amount)} ${String(change)}`);
  assert.deepEqual(outcomes, ["paid 4 18", "refunded 30 undefined", "paid 6 12"]);
  assert.deepEqual([(await stock.waitForReceipt("sale")).amount, await basket.getBalance()], [30n, 10n]);
});

test("an agent gets the offers of a group only if it asks for them", async () => {
  const { probe, gold, silver } = await createMarket();
  const offerGroup = (agent: Reference, id: bigint, size: bigint) => {
    const terms = { give: 5n, want: 5n, data: { fault: "none" }, group: { id, size }, timeout_us: 60_000_000n };
    return Promise.all([gold.makeOffer(id, agent, silver, terms), silver.makeOffer(id, agent, gold, terms)]);
  };
  assert.match((await offerGroup(probe, 1n, 2n))[0].reason!, /does not accept groups/);
  const agent = await probe.createGroupAgent();
  assert.deepEqual(
    (await offerGroup(agent, 2n, 2n)).map(({ outcome }) => outcome),
    ["paid", "paid"],
  );
  const incompleteGroup = offerGroup(agent, 3n, 3n);
  await probe.addAround(1000, "none");
  await gold.cancelOffer(3n);
  assert.deepEqual(
    (await incompleteGroup).map(({ reason }) => reason),
    ["cancelled", "rejected: another offer of its group has ended"],
  );
});
