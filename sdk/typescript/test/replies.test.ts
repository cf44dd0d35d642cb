import assert from "node:assert/strict";
import { test } from "node:test";

import { buildContract, TestCluster } from "kenvat/testing";

import type Broker from "./contracts/broker.js";

const module = buildContract("test/contracts/broker.ts");

async function deployBrokers() {
  const cluster = new TestCluster();
  const alice = await cluster.createAccount("alice");
  const vat = await alice.deploy<Broker>(module, [], { isUpgradable: true });
  const { root: peer } = await alice.deploy<Broker>(module);
  /** Lets the peer end its oldest call, once that has arrived. */
  const finishAtPeer = async (action: Parameters<Broker["finish"]>[0]) => {
    await cluster.advanceTime(1000);
    await peer.finish(action);
  };
  return { cluster, alice, vat, broker: vat.root, peer, finishAtPeer };
}

test("a stored reply answers once, with a result, an error or Abandoned", async () => {
  const { broker } = await deployBrokers();
  const calls = [broker.wait(), broker.wait(), broker.wait()] as const;
  await Promise.all([
    broker.finish(7n),
    broker.finish("error"),
    broker.finish("drop"),
    assert.rejects(calls[1], { code: "Forbidden", message: "sold out" }),
    assert.rejects(calls[2], { code: "Abandoned" }),
  ]);
  assert.equal(await calls[0], 7n);
});

test("a stored reply can be sent, forwarded or relayed", async () => {
  const { broker, peer, finishAtPeer } = await deployBrokers();
  const results = [];
  for (const route of ["send", "forward", "relay"] as const) {
    const call = broker.wait();
    await broker.passOn(peer, route);
    await finishAtPeer(4n);
    results.push(await call);
  }
  assert.deepEqual(results, [4n, 4n, 25n]);
});

test("the caller of a relayed call gets each kind of failure", async () => {
  const { vat, broker, peer, finishAtPeer } = await deployBrokers();
  const cases = [
    ["error", { code: "Application", message: "sold out" }],
    ["text", { code: "Application", message: /expected an integer, found a string/ }],
    [0n, { code: "Application", message: /RangeError.*broker.ts/ }],
    [1n, { code: "TurnFailed", message: /fuel/ }],
  ] as const;
  for (const [action, expected] of cases) {
    const call = broker.relayWait(peer);
    await finishAtPeer(action);
    await assert.rejects(call, expected);
  }
  assert.deepEqual(await broker.listEvents(), ["relayed 0"]);
  assert.match((await vat.readLogs())[0]!, /^handleRelayedReply: RangeError/);
});

test("the result of a call with an id reaches handleReply, which no caller can call", async () => {
  const { cluster, alice, broker, peer, finishAtPeer } = await deployBrokers();
  const cases = [
    [0n, 5n],
    [2n ** 62n - 1n, "error"],
    [9n, "text"],
  ] as const;
  for (const [callId, action] of cases) {
    await broker.askWithId(peer, callId);
    await finishAtPeer(action);
  }
  await cluster.advanceTime(1000);
  assert.deepEqual(await broker.listEvents(), ["0: 5", `${2n ** 62n - 1n}: Forbidden`, "9: UnexpectedReply"]);
  await assert.rejects(broker.askWithId(peer, 2n ** 62n), /callId \d+ is not from 0/);
  await assert.rejects(alice.call(broker, "handle_reply", 1n), { code: "UnknownMethod" });
});

test("stored replies, relayed calls and calls with an id survive an upgrade and a crash, and delay neither", async () => {
  const { cluster, vat, broker, peer, finishAtPeer } = await deployBrokers();
  const calls = [broker.wait(), broker.relayWait(peer)];
  await broker.askWithId(peer, 3n);
  await vat.upgrade(module);
  await cluster.crash();
  await broker.finish(8n);
  await finishAtPeer(2n);
  await finishAtPeer(6n);
  await cluster.advanceTime(1000);
  assert.deepEqual(await Promise.all(calls), [8n, 50n]);
  assert.deepEqual(await broker.listEvents(), ["relayed 2", "3: 6"]);
});
