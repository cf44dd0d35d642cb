// Each call has its own number, its position in the session's order, and its own reply.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Home, type Transport, createNodeTransport } from "../src/node.js";
import { TEST_OPTIONS, createMarket, readModule, startCluster } from "./cluster.js";

test("a contract's error cannot pass for a call that never arrived", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const expectedError = { code: "InvalidReference", message: `no reference in slot ${Number.MAX_SAFE_INTEGER - 1}` };
  // A contract can answer with any status and text.
  const transport: Transport = async (url, request) => {
    const { status, text } = await send(url, request);
    const forgedText = text.replace('"Application"', '"InvalidReference"');
    return { status, text: forgedText.replace("the count would overflow", expectedError.message) };
  };
  const client = new Client({ ...cluster.options, transport });
  const session = await client.openSession(cluster.token, { retainsReplies: true });
  const { root: counter } = await new Home(session.root).spawn({ code: readModule("counter") });
  await counter.call("add", 1);
  const sequence = session.nextSequence;
  await assert.rejects(counter.call("add", 2n ** 64n - 1n), expectedError);
  await session.detach();
  const resumed = await client.resumeSession(session.exposeSecret(), { sequences: [sequence] });
  await assert.rejects(resumed.getReply(sequence), expectedError);
  await resumed.close();
});

test("a call that is refused locally does not share its number with the next", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const client = new Client(cluster.options);
  for (const retainsReplies of [false, true]) {
    const session = await client.openSession(cluster.token, { retainsReplies });
    const { agent, alice } = await createMarket(new Home(session.root));
    const recordedSequence = session.nextSequence;
    const offer = alice.gold.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], timeout_us: 2 ** 60 });
    await assert.rejects(offer.receipt, { outcome: "not_submitted" });
    assert.notEqual(offer.sequence, session.nextSequence);
    assert.equal(session.nextSequence > recordedSequence, retainsReplies);
    await alice.gold.getId();
    await session.detach();
    const resumed = await client.resumeSession(session.exposeSecret(), { sequences: [offer.sequence] });
    await assert.rejects(resumed.getReply(offer.sequence), { code: "NeverArrived" });
    await resumed.close();
  }
});

test("a call that creates a token keeps its position among the session's calls", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const home = await cluster.openHome();
  const { root: counter } = await home.spawn({ code: readModule("counter") });
  const token = home.exportToken(counter);
  counter.release();
  const session = await new Client(cluster.options).openSession(await token);
  assert.equal(await session.root.call("get_count"), 0);
});

test("the reply to a refused call is retained until confirmReply", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const client = new Client(cluster.options);
  const session = await client.openSession(cluster.token, { retainsReplies: true });
  // The node refuses the first argument, and the client the second.
  for (const argument of ["\ud83d", 2 ** 60])
    await assert.rejects(session.root.call("lookup", argument), { outcome: "not_submitted" });
  await session.detach();
  const resumed = await client.resumeSession(session.exposeSecret(), { sequences: [1, 2] });
  for (const sequence of [1, 2]) await assert.rejects(resumed.getReply(sequence), { code: "NeverArrived" });
  await resumed.close();
});
