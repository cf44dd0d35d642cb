// The confirmation of single replies behind an unconfirmed event.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  Client,
  Home,
  OwnObject,
  type Session,
  type Transport,
  createNodeTransport,
  withTimeout,
} from "../src/node.js";
import { type Cluster, TEST_OPTIONS, readModule, startCluster, waitUntilReplicated } from "./cluster.js";

/** Returns a session whose first reply stays unconfirmed. */
async function openRetainingSession(cluster: Cluster, transport?: Transport): Promise<Session> {
  const client = new Client({ ...cluster.options, ...(transport && { transport }) });
  const session = await client.openSession(cluster.token, { retainsReplies: true });
  await session.root.call("get_account");
  return session;
}

test("batches carry confirm_replies, and are repeated without it after a refusal", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let batchCount = 0;
  const session = await openRetainingSession(cluster, (url, request) =>
    request.body && String(url).includes("confirm_replies") && ++batchCount === 3
      ? Promise.resolve({ status: 413, text: "" })
      : send(url, request),
  );
  while (batchCount < 3 && session.nextSequence < 2000) {
    await session.root.call("get_account");
    session.confirmReply(session.nextSequence - 1);
  }
  await session.close();
  assert.equal(batchCount, 3);
});

test("known_issue_no_call_overtakes_a_confirmation_after_a_refusal_by_a_proxy", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  // The client's backoff never ends, however slow the host is.
  const timeMs = performance.now();
  context.mock.method(performance, "now", () => timeMs);
  const unconfirmedIndexes = new Set<number>();
  let [hasRefused, overtakingCount] = [false, 0];
  const session = await openRetainingSession(cluster, (url, request) => {
    const indexes = new URL(url).searchParams.get("confirm_replies");
    if (indexes && request.body && !hasRefused) {
      hasRefused = true;
      return Promise.resolve({ status: 413, text: "" });
    }
    for (const index of indexes?.split(",") ?? []) unconfirmedIndexes.delete(Number(index));
    if (request.body?.includes("get_account") && unconfirmedIndexes.size > 0) {
      assert.ok(hasRefused, "a call has overtaken a confirmation before the refusal");
      overtakingCount++;
    }
    return send(url, request);
  });
  for (let count = 0; count < 50; count++) {
    await session.root.call("get_account");
    // All events are replies, so their indexes equal the sequences.
    unconfirmedIndexes.add(session.nextSequence - 1);
    session.confirmReply(session.nextSequence - 1);
  }
  context.mock.restoreAll();
  await session.close();
  assert.throws(() => assert.equal(overtakingCount, 0, "calls overtake confirmations"), /calls overtake/);
});

test("replies that were confirmed through another node do not block a node", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const session = await openRetainingSession(cluster, async (url, request) => {
    const { pathname, search } = new URL(url);
    return send(`${cluster.options.urls[search.includes("confirm_replies") ? 1 : 0]}${pathname}${search}`, request);
  });
  const registry = (await new Home(session.root).spawn({ code: readModule("registry") })).root;
  await registry.call("put", "key", new Uint8Array(500_000), []);
  // The replies exceed a node's inbox of 128 MiB. Node 0 has each of them before it is confirmed.
  for (let count = 0; count < 320; count++) {
    await withTimeout(registry.call("get", "key"), 30_000);
    const headers = { authorization: `Bearer ${session.exposeSecret()}` };
    const url = `${cluster.options.urls[0]}/v1/sessions/${session.id}/events?wait_ms=0&after=${session.nextSequence - 2}`;
    const listEvents = () =>
      send(url, { method: "GET", headers, signal: AbortSignal.timeout(30_000), onProgress() {} });
    let response = await listEvents();
    while (response.status === 503) response = await listEvents();
    assert.equal((JSON.parse(response.text) as { events: unknown[] }).events.length, 1);
    session.confirmReply(session.nextSequence - 1);
  }
  await session.detach();
  const resumed = await new Client(cluster.options).resumeSession(session.exposeSecret(), { sequences: [1] });
  await resumed.getReply(1).finally(() => resumed.close());
});

test("detach confirms the handled replies and no others", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const session = await openRetainingSession(cluster);
  await Promise.all(Array.from({ length: 300 }, () => session.root.call("get_account")));
  for (let sequence = 2; sequence <= 300; sequence++) session.confirmReply(sequence);
  await session.detach();
  const sequences = [1, 2, 300, 301];
  const resumed = await new Client(cluster.options).resumeSession(session.exposeSecret(), { sequences });
  const results = await Promise.allSettled(sequences.map((sequence) => resumed.getReply(sequence)));
  await resumed.close();
  assert.deepEqual(
    results.map(({ status }) => status),
    ["fulfilled", "rejected", "rejected", "fulfilled"],
  );
});

const URL_REFUSALS: Record<string, Transport> = {
  "status 414": () => Promise.resolve({ status: 414, text: "" }),
  "status 403": () => Promise.resolve({ status: 403, text: "" }),
  // A browser hides a status that has no CORS header.
  "no status": () => Promise.reject(new TypeError("Failed to fetch")),
};

for (const [name, refuseRequest] of Object.entries(URL_REFUSALS)) {
  test(`calls and detach succeed behind a proxy that limits the URL length: ${name}`, TEST_OPTIONS, async (context) => {
    const cluster = await startCluster(context);
    const send = createNodeTransport(cluster.options.caCertificate);
    const transport: Transport = (url, request) =>
      (new URL(url).search.length > 512 ? refuseRequest : send)(url, request);
    for (const callsBeforeDetach of [true, false]) {
      const session = await openRetainingSession(cluster, transport);
      await Promise.all(Array.from({ length: 2000 }, () => session.root.call("get_account")));
      for (let sequence = 2; sequence <= 2000; sequence++) session.confirmReply(sequence);
      if (callsBeforeDetach) await withTimeout(session.root.call("get_account"), 15_000);
      await session.detach();
      const client = new Client({ ...cluster.options, transport });
      const resumed = await client.resumeSession(session.exposeSecret(), { sequences: [2, 2000] });
      await Promise.all([2, 2000].map((sequence) => assert.rejects(resumed.getReply(sequence))));
      await resumed.close();
    }
  });
}

/** Opens a session for plain HTTP requests, in which calls 1 and 2 have stored 500 kB that `command` returns. */
async function openRegistrySession(cluster: Cluster) {
  const send = createNodeTransport(cluster.options.caCertificate);
  const session = await new Client(cluster.options).openSession(cluster.token);
  await session.detach();
  const headers = { authorization: `Bearer ${session.exposeSecret()}` };
  const sendRequest = async (nodeIndex: number, path: string, command?: object) => {
    const url = `${cluster.options.urls[nodeIndex]}/v1/sessions/${session.id}${path}`;
    const request = {
      method: path.startsWith("/calls?") ? "POST" : command ? "PUT" : "GET",
      headers,
      body: JSON.stringify(command),
      signal: AbortSignal.timeout(30_000),
      onProgress() {},
    };
    let response = await send(url, request);
    while (response.status === 503) response = await send(url, request);
    return {
      ...(JSON.parse(response.text) as { index: number; last_event: number; result: { root: unknown } }),
      status: response.status,
    };
  };
  const encodeBytes = (bytes: Uint8Array) => ({ $bytes: Buffer.from(bytes).toString("base64") });
  const code = encodeBytes(readModule("registry"));
  const target = (await sendRequest(1, "/calls/1", { method: "spawn", arguments: [{ code }] })).result.root;
  await sendRequest(1, "/calls/2", {
    target,
    method: "put",
    arguments: ["key", encodeBytes(new Uint8Array(500_000)), []],
  });
  return { sendRequest, command: { target, method: "get", arguments: ["key"], urgent: true } };
}

test("confirm_replies discards replies beyond a node's full inbox", TEST_OPTIONS, async (context) => {
  const { sendRequest, command } = await openRegistrySession(await startCluster(context));
  // Replies that node 0 confirms fill the inbox of node 1, which therefore lacks the last replies.
  const indexes = [];
  for (let sequence = 3; sequence <= 277; sequence++) {
    const { index } = await sendRequest(sequence > 267 ? 0 : 1, `/calls/${sequence}`, command);
    if (sequence <= 262) await sendRequest(0, `?confirm_replies=${index}`);
    else indexes.push(index);
  }
  assert.equal((await sendRequest(1, `?confirm_replies=${indexes.join()}`)).status, 200);
  // Node 2 has no cached replies.
  assert.equal((await sendRequest(2, "/calls/277")).status, 409);
});

test("a single call gets its reply although confirmed replies fill the node's inbox", TEST_OPTIONS, async (context) => {
  const { sendRequest, command } = await openRegistrySession(await startCluster(context));
  for (let sequence = 3; sequence <= 277; sequence++) {
    const { index, status } = await withTimeout(sendRequest(1, `/calls/${sequence}`, command), 60_000);
    assert.equal(status, 200);
    await sendRequest(0, `?confirm_replies=${index}`);
  }
});

test("a resume confirms no recovered reply before it returns the session", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const session = await openRetainingSession(cluster);
  await session.detach();
  const error = { outcome: "unknown", code: "Injected", message: "the answer to the claim is replaced" };
  const transport: Transport = async (url, request) => {
    const response = await send(url, request);
    return url.includes("/claims") ? { status: 400, text: JSON.stringify({ error }) } : response;
  };
  const [secret, options] = [session.exposeSecret(), { sequences: [1, 2] }];
  await assert.rejects(new Client({ ...cluster.options, transport }).resumeSession(secret, options), error);
  const resumed = await new Client(cluster.options).resumeSession(secret, options);
  const replies = [resumed.getReply(1), assert.rejects(resumed.getReply(2), { code: "NeverArrived" })];
  await Promise.all(replies).finally(() => resumed.close());
});

test("confirm_replies lists regain their length after a connection reset", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const listLengths: number[] = [];
  let hasSentLastIndex = false;
  const session = await openRetainingSession(cluster, (url, request) => {
    const indexes = new URL(url).searchParams.get("confirm_replies")?.split(",");
    if (indexes && listLengths.push(indexes.length) === 1) return Promise.reject(new Error("ECONNRESET"));
    if (indexes?.includes("2001")) hasSentLastIndex = true;
    return send(url, request);
  });
  await Promise.all(Array.from({ length: 2000 }, () => session.root.call("get_account")));
  for (let sequence = 2; sequence <= 2001; sequence++) session.confirmReply(sequence);
  // A failed confirmation is retried only while a call is pending.
  while (!hasSentLastIndex) await session.root.call("get_account");
  await session.close();
  assert.ok(listLengths.slice(1).includes(256), `the list lengths are ${listLengths.join()}`);
});

test("a resume directly after detach gets no handled event from another node", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  // Node 0 gets the batches, and node 1 the confirmation of `detach`.
  const transport: Transport = (url, request) =>
    send(url.replace(new URL(url).origin, cluster.options.urls[request.body ? 0 : 1]!), request);
  const client = new Client({ ...cluster.options, transport });
  let session = await client.openSession(cluster.token);
  const { root: sender } = await new Home(session.root).spawn({ code: readModule("sequence-checker") });
  const numbers: unknown[] = [];
  for (let round = 1; round <= 20; round++) {
    await session.restoreReference(sender.toJSON()).call("send_messages", new OwnObject(1n), 0, 2);
    // The event at the `break` is not handled, and is delivered again.
    for await (const event of session.receiveEvents()) {
      if (event.kind !== "message") continue;
      if (numbers.length === 2 * round - 1) break;
      numbers.push(event.arguments[1]);
    }
    await session.detach();
    session = await client.resumeSession(session.exposeSecret());
  }
  await session.close();
  assert.deepEqual(numbers, [...Array(39).keys()]);
});

test("a node returns no event that was confirmed while it was paused", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  // The event is on its way to the paused node only if another one leads the shard.
  for (let round = 0; round < 9; round++) {
    const processId = cluster.nodes[round % 3]!.process_id;
    const [pausedUrl, otherUrl] = [0, 1].map((offset) => cluster.options.urls[(round + offset) % 3]!);
    const home = await cluster.openHome({ urls: [pausedUrl!] });
    await home.reference.call("set_reference", `listener${round}`, new OwnObject(1n));
    const listener = await (await cluster.openHome({ urls: [otherUrl!] })).getReference(`listener${round}`);
    const { session } = home.reference;
    const sendRequest = async (url: string, path: string, body?: string) => {
      const headers = { authorization: `Bearer ${session.exposeSecret()}` };
      const request = { method: body ? "POST" : "GET", headers, body, signal: AbortSignal.timeout(60_000) };
      let response = await send(`${url}/v1/sessions/${session.id}${path}`, request);
      while (response.status === 503) response = await send(`${url}/v1/sessions/${session.id}${path}`, request);
      return (JSON.parse(response.text) as { events?: unknown[] }).events;
    };
    process.kill(processId, "SIGSTOP");
    let events;
    try {
      await listener.call("notify");
      assert.equal((await sendRequest(otherUrl!, "/events?after=1&wait_ms=60000"))?.length, 1);
      await sendRequest(otherUrl!, "?confirm=2");
      events = sendRequest(pausedUrl!, "/calls?after=1&wait_ms=200", '{"first_sequence":2,"commands":[]}');
      await setTimeout(50);
    } finally {
      process.kill(processId, "SIGCONT");
    }
    assert.deepEqual(await events, []);
    await waitUntilReplicated(cluster);
  }
});

test("a repeated PUT returns no reply that was confirmed while its node was paused", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  // The reply is on its way to the paused node only if another one leads the shard, and the pause follows the submission.
  for (let round = 0; round < 18; round++) {
    const processId = cluster.nodes[round % 3]!.process_id;
    const [pausedUrl, otherUrl] = [0, 1].map((offset) => cluster.options.urls[(round + offset) % 3]!);
    const session = await new Client(cluster.options).openSession(cluster.token);
    await session.detach();
    const sendRequest = async (url: string, path: string, body?: string) => {
      const headers = { authorization: `Bearer ${session.exposeSecret()}` };
      const request = { method: body ? "PUT" : "GET", headers, body, signal: AbortSignal.timeout(60_000) };
      let response = await send(`${url}/v1/sessions/${session.id}${path}`, request);
      while (response.status === 503) response = await send(`${url}/v1/sessions/${session.id}${path}`, request);
      return response.status;
    };
    const submitCall = (url: string) => sendRequest(url, "/calls/1", '{"target":0,"method":"get_account"}');
    await Promise.all([sendRequest(pausedUrl!, ""), sendRequest(pausedUrl!, "")]);
    const firstStatus = submitCall(pausedUrl!);
    await setTimeout(1 + (round % 2));
    process.kill(processId, "SIGSTOP");
    let repeatStatus;
    try {
      assert.equal(await submitCall(otherUrl!), 200);
      await sendRequest(otherUrl!, "?confirm=1");
      repeatStatus = submitCall(pausedUrl!);
      await setTimeout(50);
    } finally {
      process.kill(processId, "SIGCONT");
    }
    await firstStatus;
    assert.equal(await repeatStatus, 409, `round ${round}`);
    await waitUntilReplicated(cluster);
  }
});
