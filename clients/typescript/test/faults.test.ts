import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import {
  Client,
  Home,
  type HttpRequest,
  Purse,
  type SavedReference,
  type Transport,
  createNodeTransport,
} from "../src/node.js";
import {
  type Cluster,
  TEST_OPTIONS,
  createMarket,
  readJsonLine,
  readModule,
  startCluster,
  stopProcess,
} from "./cluster.js";

/** Returns a transport, and a function that signals the node that it used last. */
function trackCurrentNode(cluster: Cluster) {
  const send = createNodeTransport(cluster.options.caCertificate);
  let nodeIndex = 0;
  const transport: Transport = (url, request) => {
    nodeIndex = cluster.options.urls.indexOf(new URL(url).origin);
    return send(url, request);
  };
  return {
    transport,
    signalNode: (signal: NodeJS.Signals) => process.kill(cluster.nodes[nodeIndex]!.process_id, signal),
  };
}

const listCounts = (length: number) => Array.from({ length }, (_, index) => index + 1);

test("a swap completes when its node is killed between the offers", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const { transport, signalNode } = trackCurrentNode(cluster);
  let retryCount = 0;
  const { gold, agent, alice, bob } = await createMarket(
    await cluster.openHome({ transport, onRetry: () => retryCount++ }),
  );
  const price = 2n ** 53n + 1n;
  const bid = alice.gold.makeOffer(agent, alice.tickets, { give: price, want: [3n], data: 7, timeout_us: 600e6 });
  assert.equal((await bid.inspect())?.waiting_for, agent.vat);

  signalNode("SIGKILL");
  const ask = bob.tickets.makeOffer(agent, bob.gold, { give: [3n], want: price, data: 7, timeout_us: 600e6 });
  assert.deepEqual(await bid.receipt, { outcome: "paid", amount: [3n], settlement: [1n, 1n] });
  assert.deepEqual(await ask.receipt, { outcome: "paid", amount: price, settlement: [1n, 1n] });
  assert.equal(await alice.gold.getBalance(), 2n ** 64n - 1n - price);
  assert.deepEqual(await bob.tickets.getBalance(), [1n, 2n, 4n, 5n]);
  assert.ok((await gold.audit()).is_balanced && retryCount > 0);
});

for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
  test(`pipelined calls run once and in order when their node gets ${signal}`, TEST_OPTIONS, async (context) => {
    const cluster = await startCluster(context);
    const { transport, signalNode } = trackCurrentNode(cluster);
    const { root: counter } = await (await cluster.openHome({ transport })).spawn({ code: readModule("counter") });
    const expectedCounts = listCounts(5000);
    const replies = expectedCounts.map(() => counter.call("add", 1));
    await replies[1500];
    signalNode(signal);
    assert.deepEqual(await Promise.all(replies), expectedCounts);
  });
}

test("calls run once behind a load balancer that loses responses", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let requestCount = 0;
  const transport: Transport = async (url, request) => {
    const index = ++requestCount;
    const response = await send(url.replace(new URL(url).origin, cluster.options.urls[index % 3]!), request);
    return index % 5 === 0 ? { status: 502, text: "<html>Bad Gateway</html>" } : response;
  };
  const { root: counter } = await (await cluster.openHome({ transport })).spawn({ code: readModule("counter") });
  const counts: number[] = [];
  for (let round = 0; round < 40; round++) {
    counts.push(...(await Promise.all(listCounts(10).map(() => counter.call<number>("add", 1)))));
  }
  assert.deepEqual(counts, listCounts(400));
});

test("a new process gets the receipt and the events of a crashed one", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const script = fileURLToPath(new URL("crashing-client.js", import.meta.url));
  const environment = { ...process.env, KENVAT_TOKEN: cluster.token };
  const child = spawn(process.execPath, [script, JSON.stringify(cluster.options)], {
    env: environment,
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => stopProcess(child, "SIGKILL"));
  const record = await readJsonLine<{ secret: string; sequence: number; purse: SavedReference }>(child);
  await stopProcess(child, "SIGKILL");

  const home = await cluster.openHome();
  const [gold, tickets] = [
    new Purse(await home.getReference("gold")),
    new Purse<bigint[]>(await home.getReference("tickets")),
  ];
  await tickets.makeOffer(await home.getReference("agent"), gold, { give: [2n], want: 10n, data: 1, timeout_us: 600e6 })
    .receipt;
  for (const memo of ["first", "second"]) await gold.transfer(new Purse(await home.getReference("alice")), 1n, memo);

  const client = new Client(cluster.options);
  const memos: unknown[] = [];
  for (const messageCount of [2, 3]) {
    const session = await client.resumeSession(record.secret, {
      sequences: messageCount === 2 ? [record.sequence] : [],
    });
    const expectedReceipt = { outcome: "paid", amount: [2], settlement: [1, 1] };
    if (messageCount === 2) assert.deepEqual(await session.getReply(record.sequence), expectedReceipt);
    assert.deepEqual(await new Purse(session.restoreReference(record.purse)).getBalance(), [2n]);
    for await (const event of session.receiveEvents()) {
      if (event.kind !== "message") continue;
      assert.equal(event.object, 2n ** 63n);
      if (memos.push((event.arguments[0] as { memo: string }).memo) === messageCount) break;
    }
    await session.detach();
  }
  assert.deepEqual(memos, ["first", "second", "second"], "only the event whose handler did not finish is repeated");
});

test("a delayed call of an earlier process cannot run after a resume", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let delayRequest: ((request: [string, HttpRequest]) => void) | undefined;
  const transport: Transport = (url, request) =>
    delayRequest ? new Promise(() => delayRequest?.([url, request])) : send(url, request);
  const oldSession = await new Client({ ...cluster.options, transport }).openSession(cluster.token, {
    retainsReplies: true,
  });
  const { root: oldCounter } = await new Home(oldSession.root).spawn({ code: readModule("counter") });
  const sequences = [oldSession.nextSequence, oldSession.nextSequence + 1, oldSession.nextSequence + 2];
  await oldCounter.call("add", 1);
  await oldCounter.call("add", 1);
  oldCounter.call("add", 100).catch(() => undefined);
  const delayedRequest = await new Promise<[string, HttpRequest]>((resolve) => (delayRequest = resolve));

  const session = await new Client(cluster.options).resumeSession(oldSession.exposeSecret(), { sequences });
  await send(delayedRequest[0], { ...delayedRequest[1], signal: new AbortController().signal });
  assert.equal(await session.getReply(sequences[0]!), 1, "the reply was retained");
  await assert.rejects(session.getReply(sequences[2]!), { outcome: "rejected", code: "NeverArrived" });
  assert.equal(await session.restoreReference(oldCounter.toJSON()).call("add", 5), 7);
});

test("a proxy's body limit splits batches, and fails only the calls above it", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const maxBodyBytes = 20_000;
  const refusals = [
    () => Promise.resolve({ status: 413, text: "<html>Request Entity Too Large</html>" }),
    () => Promise.resolve({ status: 413, text: '{"error":"too large"}' }),
    () => Promise.reject(new Error("the connection was reset")),
  ];
  for (const refuseRequest of refusals) {
    const home = await cluster.openHome({
      transport: (url, request) =>
        Buffer.byteLength(request.body ?? "") > maxBodyBytes ? refuseRequest() : send(url, request),
    });
    const { root: counter } = await home.spawn({
      code: await (await cluster.openHome()).upload(readModule("counter")),
    });
    const replies = listCounts(2000).map(() => counter.call("add", 1));
    assert.deepEqual(await Promise.all(replies), listCounts(2000));
    if (refuseRequest === refusals[2]) continue;
    const [largeReply, nextReply] = [counter.call("add", "€".repeat(maxBodyBytes / 2)), counter.call("add", 1)];
    await assert.rejects(largeReply, { outcome: "not_submitted", code: "LimitExceeded", message: /status 413/ });
    assert.equal(await nextReply, 2001);
  }
});

test("a call that has run gets its reply although a proxy refuses its repeat", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let attemptCount = 0;
  const home = await cluster.openHome({
    transport: async (url, request) => {
      if (!request.body?.includes("upload")) return send(url, request);
      if (++attemptCount > 1) return { status: 413, text: "" };
      await send(url.replace("pipelined=true", "pipelined=false"), request);
      return { status: 502, text: "" };
    },
  });
  assert.match(await home.upload(readModule("counter")), /^[0-9a-f]{64}$/);
  assert.equal(attemptCount, 2);
});

test("two overlapping refusals of one call fail only that call", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let refusalCount = 0;
  let finishFirstRefusal: (() => void) | undefined;
  const home = await cluster.openHome({
    transport: async (url, request) => {
      if (request.body?.includes("upload")) {
        request.onProgress?.();
        if (++refusalCount === 1) await new Promise<void>((resolve) => (finishFirstRefusal = resolve));
        return { status: 413, text: "" };
      }
      // This failure makes the client repeat the upload while the body of its first refusal is still arriving.
      if (refusalCount === 1) return { status: 502, text: "" };
      if (request.body) finishFirstRefusal?.();
      return send(url, request);
    },
  });
  const refusal = assert.rejects(home.upload(new Uint8Array(1)), { outcome: "not_submitted", code: "LimitExceeded" });
  await new Promise(setImmediate);
  await Promise.all([home.reference.call("get_account"), refusal]);
  assert.ok(refusalCount >= 2);
});

test("a resume skips numbers far beyond those that it names", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  const oldSession = await new Client(cluster.options).openSession(cluster.token);
  const { root: counter } = await new Home(oldSession.root).spawn({ code: readModule("counter") });
  await oldSession.detach();
  const commands = listCounts(3000).map(() => ({ target: counter.slot, method: "add", arguments: [100] }));

  const session = await new Client(cluster.options).resumeSession(oldSession.exposeSecret());
  const { status } = await send(`${cluster.options.urls[0]}/v1/sessions/${session.id}/calls?wait_ms=0`, {
    method: "POST",
    headers: { authorization: `Bearer ${session.exposeSecret()}` },
    body: JSON.stringify({ first_sequence: oldSession.nextSequence, commands }),
    signal: new AbortController().signal,
  });
  assert.equal(status, 200);
  assert.equal(await session.restoreReference(counter.toJSON()).call("add", 5), 5);
});

test("calls outside the advised window are refused at once, unless they are urgent", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const send = createNodeTransport(cluster.options.caCertificate);
  let advice: object | undefined;
  const home = await cluster.openHome({
    transport: async (url, request) => {
      const { status, text } = await send(url, request);
      return { status, text: text && JSON.stringify({ ...JSON.parse(text), admission_window: advice }) };
    },
  });
  const { agent, alice } = await createMarket(home);
  const offer = alice.gold.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data: 7, timeout_us: 600e6 });
  advice = { open_us: 0, period_us: 50_000, lifetime_ms: 600_000 };
  await offer.inspect();

  const expectedSequence = home.reference.session.nextSequence;
  await assert.rejects(offer.inspect(), { outcome: "rejected", code: "Overloaded", cause: "load_shedding" });
  assert.equal(home.reference.session.nextSequence, expectedSequence);
  await offer.cancel();
  assert.equal((await offer.receipt).outcome, "refunded");
  advice = { open_us: 0, period_us: 50_000, lifetime_ms: 0 };
  await alice.gold.reference.callUrgent("get_id");
  assert.equal(await offer.inspect(), null, "the advice has expired");

  const waitingCall = alice.gold.reference.callUrgent("get_id");
  await assert.rejects(offer.inspect(), { code: "Overloaded" }, "the advice lasts while a call awaits its admission");
  await waitingCall;
});
