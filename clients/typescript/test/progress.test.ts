// Situations in which a call or a resume must still end.

import assert from "node:assert/strict";
import { once } from "node:events";
import net, { type AddressInfo } from "node:net";
import { pipeline } from "node:stream/promises";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  Client,
  Home,
  OwnObject,
  type Transport,
  createNodeTransport,
  fetchTransport,
  withTimeout,
} from "../src/node.js";
import { type Cluster, TEST_OPTIONS, createMarket, readModule, startCluster } from "./cluster.js";

const REPLY_TIMEOUT_MS = 90_000;

/** Returns the URL of a proxy to the first node that carries 200 kB/s for each connection, in each direction. */
async function startSlowProxy(context: TestContext, cluster: Cluster): Promise<string> {
  async function* limitRate(chunks: AsyncIterable<Buffer>) {
    for await (const chunk of chunks) yield await setTimeout(chunk.length / 200, chunk);
  }
  const sockets: net.Socket[] = [];
  const proxy = net.createServer((client) => {
    const node = net.connect(Number(new URL(cluster.nodes[0]!.url).port), "127.0.0.1");
    const closeBoth = () => [client, node].forEach((socket) => socket.destroy());
    sockets.push(client.on("end", closeBoth));
    pipeline(client, limitRate, node).catch(closeBoth);
    pipeline(node, limitRate, client).catch(closeBoth);
  });
  context.after(() => (proxy.close(), sockets.forEach((socket) => socket.destroy())));
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
}

test("large calls and replies cross a slow link beside an active session", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const home = await cluster.openHome();
  const expectedBytes = new Uint8Array(1_000_000).fill(7);
  await home.setReference("registry", (await home.spawn({ code: readModule("registry") })).root);
  const urls = Array<string>(3).fill(await startSlowProxy(context, cluster));
  const transferBytes = async (transport: Transport, key: string) => {
    const client = new Client({ urls, transport });
    const [session, otherSession] = [await client.openSession(cluster.token), await client.openSession(cluster.token)];
    const timer = setInterval(() => void otherSession.root.call("get_account").catch(() => undefined), 200);
    try {
      const registry = await new Home(session.root).getReference("registry");
      await withTimeout(registry.call("put", key, expectedBytes, []), REPLY_TIMEOUT_MS);
      assert.deepEqual((await withTimeout(registry.call<unknown[]>("get", key), REPLY_TIMEOUT_MS))[0], expectedBytes);
    } finally {
      clearInterval(timer);
      await Promise.all([session.close(), otherSession.close()]);
    }
  };
  await Promise.all([transferBytes(createNodeTransport(), "node"), transferBytes(fetchTransport, "fetch")]);
});

test("a repeated request has the age of its first command", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const [send, getTimeMs] = [createNodeTransport(cluster.options.caCertificate), Date.now];
  const agesMs: number[] = [];
  const transport: Transport = (url, request) => {
    if (!request.body?.includes("get_account") || agesMs.push(Number(request.headers["kenvat-age-ms"] ?? 0)) > 1)
      return send(url, request);
    context.mock.method(Date, "now", () => getTimeMs() + 80_000);
    return Promise.reject(new Error("the connection is lost"));
  };
  await (await cluster.openHome({ transport })).getAccount();
  assert.ok(agesMs[1]! >= 80_000, `the ages are ${agesMs.join()}`);
});

test(
  "a request has the cluster's time of its first command, whatever the own clock says",
  TEST_OPTIONS,
  async (context) => {
    const cluster = await startCluster(context);
    const [send, getTimeMs] = [createNodeTransport(cluster.options.caCertificate), Date.now];
    context.mock.method(Date, "now", () => getTimeMs() - 3_600_000);
    let timeMs = 0;
    const transport: Transport = (url, request) => {
      if (request.body?.includes("get_account")) timeMs ||= Number(request.headers["kenvat-time-ms"]);
      return send(url, request);
    };
    const home = await cluster.openHome({ transport });
    // A slow answer has no time.
    for (let count = 0; count < 1000 && !timeMs; count++) await home.getAccount();
    assert.ok(Math.abs(timeMs - getTimeMs()) < 600_000, `the time is ${timeMs}`);
  },
);

test("a command that a node has lost is repeated while events keep arriving", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let isLost = false;
  const transport: Transport = (url, request) => {
    if (isLost || !request.body?.includes("get_account")) return send(url, request);
    isLost = true;
    return send(url, { ...request, body: '{"first_sequence":1,"commands":[]}' });
  };
  const [home, payerHome] = [await cluster.openHome({ transport }), await cluster.openHome()];
  const { alice, bob } = await createMarket(payerHome);
  await payerHome.setReference("till", bob.gold);
  await (await home.getReference("till")).call("set_listener", new OwnObject(1n));
  const timer = setInterval(() => void alice.gold.transfer(bob.gold, 1n).catch(() => undefined), 50);
  const account = withTimeout(home.getAccount(), REPLY_TIMEOUT_MS).finally(() => clearInterval(timer));
  assert.equal((await account).name, "developer");
});

test("a session with 64 MiB of unconfirmed events can be resumed and read", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const client = new Client(cluster.options);
  const session = await client.openSession(cluster.token, { retainsReplies: true });
  const { root: registry } = await new Home(session.root).spawn({ code: readModule("registry") });
  await registry.call("put", "key", new Uint8Array(1_000_000), []);
  // Only the last of these replies passes the limit.
  for (let index = 0; index < 68; index++) await registry.call("get", "key");
  const lostSequence = session.nextSequence;
  await session.detach();

  // This process records a number, and makes no call.
  const interrupted = await withTimeout(client.resumeSession(session.exposeSecret()), REPLY_TIMEOUT_MS);
  const sequences = [lostSequence, interrupted.nextSequence];
  await interrupted.detach();

  const resumed = await withTimeout(client.resumeSession(session.exposeSecret(), { sequences }), REPLY_TIMEOUT_MS);
  const account = new Home(resumed.root).getAccount();
  let eventCount = 0;
  const readEvents = async () => {
    for await (const event of resumed.receiveEvents()) assert.equal(event.index, ++eventCount);
  };
  const reading = readEvents();
  assert.equal((await account).name, "developer");
  for (const sequence of sequences) await assert.rejects(resumed.getReply(sequence), { code: "NeverArrived" });
  await resumed.close();
  await reading;
  assert.equal(eventCount, 70);
});

test("an event handler can make a call in a session that deposits have filled", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const administration = (await new Client(cluster.options).openSession(cluster.adminToken)).root;
  await administration.call("set_quotas", "developer", { max_session_event_bytes: 1 << 20 });
  const home = await cluster.openHome();
  const { alice, bob } = await createMarket(home);
  await bob.gold.setListener(new OwnObject(1n));
  const payerHome = await cluster.openHome();
  await Promise.all([home.setReference("source", alice.gold), home.setReference("till", bob.gold)]);
  const [source, till] = [await payerHome.getReference("source"), await payerHome.getReference("till")];
  const sendDeposit = () =>
    source.call("transfer", till, 1, "m".repeat(250)).then(
      () => true,
      () => false,
    );
  while ((await Promise.all(Array.from({ length: 20 }, sendDeposit))).includes(true));

  let handledCount = 0;
  for await (const event of home.reference.session.receiveEvents()) {
    assert.equal(event.kind, "message");
    await withTimeout(bob.gold.getBalance(), REPLY_TIMEOUT_MS);
    if (++handledCount === 10) break;
  }
});

test("getReply fails for a skipped number and for a confirmed reply", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const client = new Client(cluster.options);
  const session = await client.openSession(cluster.token);
  const { agent, alice } = await createMarket(new Home(session.root));
  const offer = alice.gold.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data: 1, timeout_us: 600e6 });
  offer.receipt.catch(() => undefined);
  const confirmedSequence = session.nextSequence;
  await offer.inspect();
  const skippedSequence = session.nextSequence;
  await session.detach();
  await (await client.resumeSession(session.exposeSecret())).detach();

  const sequences = [offer.sequence, confirmedSequence, skippedSequence];
  const resumed = await client.resumeSession(session.exposeSecret(), { sequences });
  const getReply = (sequence: number) => withTimeout(resumed.getReply<{ outcome: string }>(sequence), 60_000);
  await assert.rejects(getReply(skippedSequence), { code: "NeverArrived", outcome: "rejected" });
  await assert.rejects(getReply(confirmedSequence), { code: "ReplyConfirmed", outcome: "unknown" });
  await resumed.restoreReference(alice.gold.reference.toJSON()).call("cancel_offer", offer.key);
  assert.equal((await getReply(offer.sequence)).outcome, "refunded");
  await resumed.close();
});

test("getReply fails for a confirmed reply of 0.2.0 once all its calls are answered", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const session = await new Client(cluster.options).openSession(cluster.token);
  const { agent, alice } = await createMarket(new Home(session.root));
  const offer = alice.gold.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data: 1, timeout_us: 600e6 });
  offer.receipt.catch(() => undefined);
  const confirmedSequence = session.nextSequence;
  await offer.inspect();
  await session.detach();

  // The cluster knows only how many of the calls of 0.2.0 are unanswered.
  const send = createNodeTransport(cluster.options.caCertificate);
  let [isOfferOpen, isQueried] = [true, false];
  const transport: Transport = async (url, request) => {
    if (!isOfferOpen || !url.includes(`/calls/${confirmedSequence}/state`)) return send(url, request);
    isQueried = true;
    return { status: 200, text: JSON.stringify({ sequence: confirmedSequence, state: "unanswered" }) };
  };
  const sequences = [confirmedSequence, offer.sequence];
  const resumed = await new Client({ ...cluster.options, transport }).resumeSession(session.exposeSecret(), {
    sequences,
  });
  while (!isQueried) await setTimeout(10);
  isOfferOpen = false;
  await resumed.restoreReference(alice.gold.reference.toJSON()).call("cancel_offer", offer.key);
  const reply = withTimeout(resumed.getReply(confirmedSequence), REPLY_TIMEOUT_MS);
  await assert.rejects(reply, { code: "ReplyConfirmed" }).finally(() => resumed.close());
});

test("pipelined calls pass a link on which parallel uploads starve each other", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let [uploadLength, isCongested] = [0, false];
  // Beyond this length in flight, no request gets through until all have been aborted.
  const maxUploadLength = 300_000;
  const transport: Transport = async (url, request) => {
    const length = request.body?.length ?? 0;
    uploadLength += length;
    isCongested ||= uploadLength > maxUploadLength;
    try {
      await setTimeout(length / 1000, undefined, { signal: request.signal });
      if (isCongested) await setTimeout(REPLY_TIMEOUT_MS, undefined, { signal: request.signal });
    } finally {
      uploadLength -= length;
      isCongested &&= uploadLength > 0;
    }
    return send(url, request);
  };
  const { root: registry } = await (await cluster.openHome({ transport })).spawn({ code: readModule("registry") });
  const calls = Array.from({ length: 16 }, () => registry.call("remove", "x".repeat(50_000)));
  await withTimeout(Promise.all(calls), REPLY_TIMEOUT_MS);
});

test("a session that has lost admitted commands ends", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const earlierState = (await cluster.openHome()).reference.session;
  let isRolledBack = false;
  const transport: Transport = (url, request) => {
    if (!isRolledBack) return send(url, request);
    const headers = { ...request.headers, authorization: `Bearer ${earlierState.exposeSecret()}` };
    return send(url.replace(/sessions\/\d+/, `sessions/${earlierState.id}`), { ...request, headers });
  };
  const home = await cluster.openHome({ transport });
  await home.getAccount();
  isRolledBack = true;
  await assert.rejects(withTimeout(home.getAccount(), REPLY_TIMEOUT_MS), { code: "SessionEnded", outcome: "unknown" });
});

test("a busy session leaves a node that answers but is cut off from the cluster", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let isolatedOrigin: string | undefined;
  let supersedeBatch: (() => void) | undefined;
  // Such a node answers a batch only when the next one arrives.
  const transport: Transport = (url, request) => {
    if (url.includes("/calls?")) isolatedOrigin ??= new URL(url).origin;
    if (new URL(url).origin !== isolatedOrigin) return send(url, request);
    supersedeBatch?.();
    return new Promise((resolve, reject) => {
      supersedeBatch = () => resolve({ status: 200, text: '{"events":[],"admitted_sequence":0}' });
      request.signal.addEventListener("abort", () => reject(new Error("aborted")));
    });
  };
  const home = await cluster.openHome({ transport });
  const timer = setInterval(() => void home.getAccount().catch(() => undefined), 500);
  await withTimeout(home.getAccount(), REPLY_TIMEOUT_MS).finally(() => clearInterval(timer));
});

test("sessions that lose commands at one node blame only that node", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let isolatedOrigin: string | undefined;
  const transport: Transport = async (url, request) => {
    if (url.includes("/calls?")) isolatedOrigin ??= new URL(url).origin;
    if (new URL(url).origin !== isolatedOrigin) return send(url, request);
    await new Promise((resolve) => globalThis.setTimeout(resolve, 100));
    return { status: 200, text: '{"events":[],"admitted_sequence":0}' };
  };
  const messages: string[] = [];
  const client = new Client({ ...cluster.options, transport, onRetry: ({ message }) => messages.push(message) });
  const sessions = await Promise.all([0, 1, 2].map(() => client.openSession(cluster.token)));
  await withTimeout(Promise.all(sessions.map((session) => session.root.call("get_account"))), REPLY_TIMEOUT_MS);
  await Promise.all(sessions.map((session) => session.close()));
  const blamedOrigins = messages.filter((text) => text.includes("not admitted")).map((text) => text.split(": ")[0]);
  assert.deepEqual(blamedOrigins, [isolatedOrigin]);
});

test("a call fails if only its own request keeps failing without a status", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  // A browser hides the 413 of a proxy on another origin.
  const transport: Transport = (url, request) =>
    (request.body?.length ?? 0) > 20_000 ? Promise.reject(new TypeError("Failed to fetch")) : send(url, request);
  const home = await cluster.openHome({ transport });
  const [upload, account] = [home.upload(new Uint8Array(30_000)), home.getAccount()];
  await assert.rejects(withTimeout(upload, REPLY_TIMEOUT_MS), { outcome: "not_submitted", code: "LimitExceeded" });
  assert.equal((await account).name, "developer");
});

test("the failure of a call that waits behind an upload does not abort that upload", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let uploadCount = 0;
  let finishUpload: (() => void) | undefined;
  const transport: Transport = async (url, request) => {
    if (request.body?.includes('"upload"')) {
      if (++uploadCount === 1) await new Promise<void>((resolve) => (finishUpload = resolve));
    } else if (finishUpload && request.body?.includes("get_account")) {
      globalThis.setTimeout(finishUpload, 100);
      finishUpload = undefined;
      return { status: 503, text: "" };
    }
    return request.signal.aborted ? Promise.reject(new Error("aborted")) : send(url, request);
  };
  const errors: string[] = [];
  const home = await cluster.openHome({ transport, onRetry: ({ message }) => errors.push(message) });
  const upload = home.upload(readModule("counter"));
  while (uploadCount === 0) await setTimeout(10);
  await Promise.all([upload, home.getAccount()]);
  // Only a timeout on a loaded machine justifies another attempt.
  assert.ok(uploadCount === 1 || errors.length > 1, `${uploadCount} uploads after ${errors.join()}`);
});

test("the replies to an event handler's calls do not fill its session", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const client = new Client(cluster.options);
  const administration = (await client.openSession(cluster.adminToken)).root;
  await administration.call("set_quotas", "developer", { max_session_event_bytes: 1 << 20 });
  let session = await client.openSession(cluster.token);
  const spawnVat = async (name: string) => (await new Home(session.root).spawn({ code: readModule(name) })).root;
  const [sender, registry] = [await spawnVat("sequence-checker"), await spawnVat("registry")];
  await registry.call("put", "key", new Uint8Array(50_000), []);
  const numbers: unknown[] = [];
  for (const retainsReplies of [false, true, false]) {
    // The later messages follow gaps in the event indexes, which the next node must skip.
    await session.restoreReference(sender.toJSON()).call("send_messages", new OwnObject(1n), 0, 60);
    await session.detach();
    const urls = cluster.options.urls.slice(numbers.length / 50);
    session = await new Client({ ...cluster.options, urls }).resumeSession(session.exposeSecret(), { retainsReplies });
    const expectedCount = numbers.length + 50;
    for await (const event of session.receiveEvents()) {
      if (numbers.length === expectedCount) break;
      if (event.kind !== "message") continue;
      const sequence = session.nextSequence;
      await withTimeout(session.restoreReference(registry.toJSON()).call("get", "key"), REPLY_TIMEOUT_MS);
      session.confirmReply(sequence);
      numbers.push(event.arguments[1]);
    }
  }
  assert.deepEqual(numbers, [...Array(150).keys()]);
  await session.close();
});

test("a session's timeout grows although another session's requests succeed", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const slowSession = await new Client(cluster.options).openSession(cluster.token);
  await slowSession.detach();
  // A node needs this long to load a session with many saved events, and starts again after an aborted request.
  const transport: Transport = async (url, request) => {
    if (url.includes(slowSession.id) && request.method !== "DELETE")
      await setTimeout(4000, undefined, { signal: request.signal });
    return send(url, request);
  };
  const client = new Client({ urls: cluster.options.urls.slice(0, 1), transport, timeoutMs: 15_000 });
  const activeSession = await client.openSession(cluster.token);
  const timer = setInterval(() => void activeSession.root.call("get_account").catch(() => undefined), 5);
  try {
    await (await client.resumeSession(slowSession.exposeSecret())).close();
  } finally {
    clearInterval(timer);
    await activeSession.close();
  }
});

test("openSession has its initial timeout again after an outage", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let isPaused = false;
  const transport: Transport = async (url, request) => {
    if (isPaused) await setTimeout(REPLY_TIMEOUT_MS, undefined, { signal: request.signal });
    return send(url, request);
  };
  const client = new Client({ urls: cluster.options.urls.slice(0, 1), transport, timeoutMs: 8000 });
  const session = await client.openSession(cluster.token);
  for (let outageCount = 0; outageCount < 2; outageCount++) {
    isPaused = true;
    // The attempts have timeouts of 3 s and 6 s.
    await assert.rejects(client.openSession(cluster.token), { message: /no answer within 6000 ms/ });
    isPaused = false;
    await session.root.call("get_account");
  }
  await session.close();
});

test("an idle client passes a paused node after an outage", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const oldSession = await new Client(cluster.options).openSession(cluster.token);
  await oldSession.detach();
  let silentRequestCount = Infinity;
  const transport: Transport = async (url, request) => {
    if (silentRequestCount-- > 0) await setTimeout(REPLY_TIMEOUT_MS, undefined, { signal: request.signal });
    return send(url, request);
  };
  const createClient = () => new Client({ urls: cluster.options.urls.slice(0, 1), transport, timeoutMs: 8000 });
  const [openingClient, resumingClient] = [createClient(), createClient()];
  const getSessions = () => [
    openingClient.openSession(cluster.token),
    resumingClient.resumeSession(oldSession.exposeSecret()),
  ];
  // The outage raises the response timeouts to 12 s, which exceeds `timeoutMs`.
  await Promise.all(getSessions().map((session) => assert.rejects(session, { code: "Unavailable" })));
  // A load balancer sends the first request of each client to a paused node.
  silentRequestCount = 2;
  for (const session of await Promise.all(getSessions())) await session.close();
});

test("a node returns cached events although every batch is superseded", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  for (const [nodeIndex, url] of cluster.options.urls.entries()) {
    const client = new Client({ ...cluster.options, urls: [url] });
    const session = await client.openSession(cluster.token, { retainsReplies: true });
    await session.root.call("get_account");
    await session.detach();
    const countEvents = async (afterIndex: bigint) => {
      const { text } = await send(`${url}/v1/sessions/${session.id}/calls?wait_ms=0&after=${afterIndex}`, {
        method: "POST",
        headers: { authorization: `Bearer ${session.exposeSecret()}` },
        body: JSON.stringify({ first_sequence: 2, commands: [] }),
        signal: AbortSignal.timeout(REPLY_TIMEOUT_MS),
      });
      return (JSON.parse(text) as { events: unknown[] }).events.length;
    };
    const otherNodes = cluster.nodes.filter((_, index) => index !== nodeIndex);
    // The second batch arrives while the first waits for the shard.
    const countSupersededEvents = async () => {
      for (const node of otherNodes) process.kill(node.process_id, "SIGSTOP");
      const eventCounts = Promise.all([countEvents(0n), setTimeout(100).then(() => countEvents(2n ** 64n - 1n))]);
      await setTimeout(200);
      for (const node of otherNodes) process.kill(node.process_id, "SIGCONT");
      return (await eventCounts)[0];
    };
    assert.equal((await countSupersededEvents()) || (await countSupersededEvents()), 1);
  }
});
