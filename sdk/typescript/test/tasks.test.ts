import assert from "node:assert/strict";
import { test } from "node:test";

import { buildContract, TestCluster } from "kenvat/testing";

import type Batcher from "./contracts/batcher.js";

const module = buildContract("test/contracts/batcher.ts");

async function deployBatcher() {
  const cluster = new TestCluster();
  const alice = await cluster.createAccount("alice");
  const vat = await alice.deploy<Batcher>(module, [], { isUpgradable: true });
  return { cluster, alice, vat, batcher: vat.root };
}

test("an upgrade waits for any code that awaits a promise, but not for a wait that has timed out", async () => {
  for (const waiter of ["method", "background", "callback", "hook", "timeout"] as const) {
    const { cluster, vat, batcher } = await deployBatcher();
    await batcher.start(batcher, waiter);
    await cluster.advanceTime(100);
    await vat.upgrade(module);
    assert.equal(await batcher.getCount(), 1n, waiter);
  }
});

test("a woken method that exceeds a limit fails alone, and a chain of promises continues", async () => {
  const { batcher } = await deployBatcher();
  const calls = [false, true, false].map((exceedsLimit) => batcher.runExclusively(exceedsLimit));
  await assert.rejects(calls[1]!, { code: "Application", message: /max_heap_bytes/ });
  assert.deepEqual([await calls[0], await calls[2], await batcher.runExclusively(false)], [1n, 2n, 3n]);
});

test("a lock is released after a text that is nested too deeply", async () => {
  const { batcher } = await deployBatcher();
  const calls = [batcher.runLocked("none"), batcher.runLocked("nesting")];
  await assert.rejects(calls[1]!, /RangeError/);
  assert.deepEqual([await calls[0], await batcher.runLocked("none")], [1n, 2n]);
});

test("known_issue_lock_that_is_handed_to_a_failing_method_is_released", async () => {
  const { batcher } = await deployBatcher();
  const calls = [batcher.runLocked("none"), batcher.runLocked("memory")];
  await assert.rejects(calls[1]!, /max_heap_bytes/);
  assert.equal(await calls[0], 1n);
  await assert.rejects(batcher.runLocked("none"), /no reply within/);
});

test("the promise of a call gets its reply after a timeout", async () => {
  const { batcher } = await deployBatcher();
  assert.equal(await batcher.awaitAfterTimeout(batcher), 1n);
});

test("a call that has timed out is a task only while its promise is awaited", async () => {
  for (const wait of ["before", "after", "never"] as const) {
    const { cluster, alice, vat, batcher } = await deployBatcher();
    const peer = (await alice.deploy<Batcher>(module)).root;
    if (wait !== "never") await peer.start(peer, "callback");
    await batcher.timeOutCall(peer, wait);
    await cluster.advanceTime(100);
    await vat.upgrade(module);
    assert.equal(await batcher.getCount(), wait === "never" ? 0n : 1n, wait);
  }
});

test("the await of a woken method throws after its turn has failed, and a second failure drops the method", async () => {
  const { batcher } = await deployBatcher();
  const calls = [batcher.failAfterRelease(false), batcher.failAfterRelease(true), batcher.countAfterRelease()];
  await batcher.release();
  await assert.rejects(calls[1]!, { code: "TurnFailed", message: /max_heap_bytes/ });
  assert.deepEqual([await calls[0], await calls[2]], ["ReplyLost", 1n]);
});

test("a call wakes more methods than one turn can answer, and they run in order before the next call", async () => {
  const { batcher } = await deployBatcher();
  const calls = Array.from({ length: 2500 }, () => batcher.countAfterRelease());
  assert.deepEqual(await Promise.all([batcher.release(), batcher.getCount()]), [null, 2500n]);
  assert.deepEqual([await calls[0], await calls.at(-1)], [1n, 2500n]);
});

test("methods that wake each other for ever do not stop their contract", async () => {
  const { batcher } = await deployBatcher();
  const calls = [batcher.wakeEndlessly(), batcher.wakeEndlessly()];
  await assert.rejects(Promise.race(calls), /chain of tasks that wake each other/);
  assert.equal(await batcher.getCount(), 0n);
});

test("an invalid item for a background worker undoes its call, and the worker continues", async () => {
  const { batcher } = await deployBatcher();
  await batcher.startWorker();
  await assert.rejects(batcher.submitItem("invalid"), { code: "TurnFailed" });
  await batcher.submitItem("valid");
  assert.equal(await batcher.getCount(), 1n);
});

test("a call whose right to reply is dropped in a cyclic structure gets Abandoned", async () => {
  for (const isDeferred of [true, false]) {
    const { cluster, batcher } = await deployBatcher();
    const bid = batcher.placeBid(isDeferred);
    await cluster.advanceTime(60_000);
    await batcher.deleteAuction();
    await assert.rejects(bid, { code: "Abandoned" });
  }
});

test("calls that wait only briefly cause no collection", async () => {
  const { cluster, batcher } = await deployBatcher();
  await batcher.createGarbage();
  for (let index = 0; index < 20; index++) {
    const calls = [batcher.runExclusively(false), batcher.runExclusively(false)];
    await Promise.all(calls);
    await cluster.advanceTime(1000);
  }
  assert.equal(await batcher.hasGarbage(), true);
});

test("an error that cannot be sent whole is truncated", async () => {
  const { batcher } = await deployBatcher();
  await assert.rejects(batcher.throwLongError(), {
    code: "Application",
    message: /^Error: \ufffd€{60000}.*batcher.ts/,
  });
});
