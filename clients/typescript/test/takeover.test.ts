// A resume ends the epoch of the earlier process, and tells which of its calls will never run.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import {
  Administration,
  Client,
  Home,
  type HttpRequest,
  type KenvatError,
  type Session,
  type Transport,
  createNodeTransport,
  withTimeout,
} from "../src/node.js";
import { ignoreErrorCode } from "../src/errors.js";
import { TEST_OPTIONS, createMarket, readModule, startCluster } from "./cluster.js";

const REPLY_TIMEOUT_MS = 60_000;
const cluster = await startCluster({ after });
const send = createNodeTransport(cluster.options.caCertificate);
const client = new Client(cluster.options);
const listNumbers = (length: number) => Array.from({ length }, (_, index) => index + 1);

/** Sends a request without an epoch, as curl or a client of version 0.3.0 does. */
function sendPlainRequest(session: Session, method: string, suffix: string, body?: object) {
  const headers = { authorization: `Bearer ${session.exposeSecret()}` };
  const request = { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(REPLY_TIMEOUT_MS) };
  return send(`${cluster.options.urls[0]}/v1/sessions/${session.id}${suffix}`, request);
}

async function createDetachedSession(token = cluster.token): Promise<Session> {
  const session = await client.openSession(token);
  await session.detach();
  return session;
}

async function createAccount(name: string, maxEventBytes: number): Promise<string> {
  const administration = new Administration((await client.openSession(cluster.adminToken)).root);
  const token = await administration.createAccount(name);
  await administration.reference.call("set_quotas", name, { max_session_event_bytes: maxEventBytes });
  return token;
}

test("a resume ends its predecessor, through the same node or another", TEST_OPTIONS, async () => {
  for (const url of cluster.options.urls.slice(0, 2)) {
    const oldHome = await cluster.openHome({ urls: cluster.options.urls.slice(0, 1) });
    const { root: oldCounter } = await oldHome.spawn({ code: readModule("counter") });
    const openCall = assert.rejects(oldCounter.call("add_later", 1, 600_000), {
      code: "SessionTakenOver",
      outcome: "unknown",
    });
    await oldCounter.call("add", 1);

    const session = await new Client({ ...cluster.options, urls: [url] }).resumeSession(
      oldCounter.session.exposeSecret(),
    );
    const counter = session.restoreReference(oldCounter.toJSON());
    const lateCall = oldCounter.call("add", 100);
    await assert.rejects(lateCall, { code: "SessionTakenOver" });
    await openCall;
    // The call has a number unless the client had already noticed the takeover.
    const isNumbered = await lateCall.catch((error: KenvatError) => error.outcome === "unknown");
    const detachment = oldCounter.session.detach();
    await (isNumbered ? assert.rejects(detachment, { code: "SessionTakenOver" }) : detachment);
    await assert.rejects(oldCounter.session.close(), { code: "SessionTakenOver" });
    assert.equal(await counter.call("add", 2), 3);
    await session.close();
  }
});

test("of concurrent resumes, no two share a number or a reply", TEST_OPTIONS, async () => {
  const secret = (await createDetachedSession()).exposeSecret();
  const resumeAndCall = async (name: number) => {
    const session = await new Client(cluster.options).resumeSession(secret);
    const sequence = session.nextSequence;
    const error = await session.root.call(`method_${name}`).catch((error: KenvatError) => error);
    const { code, message } = error as KenvatError;
    assert.ok(code === "SessionTakenOver" || message.includes(`method_${name}`), message);
    await session.detach().catch(ignoreErrorCode("SessionTakenOver"));
    return { sequence, hasRun: code !== "SessionTakenOver" };
  };
  for (let round = 0; round < 10; round++) {
    const results = await Promise.all(listNumbers(4).map(resumeAndCall));
    assert.equal(new Set(results.map(({ sequence }) => sequence)).size, 4);
    assert.ok(results.sort((left, right) => left.sequence - right.sequence).at(-1)!.hasRun, "the last resume prevails");
  }
});

test("the delayed claim of a crashed process does not supersede its successor", TEST_OPTIONS, async () => {
  const secret = (await createDetachedSession()).exposeSecret();
  const [url, request] = await new Promise<[string, HttpRequest]>((resolve) => {
    const transport: Transport = (...attempt) => (resolve(attempt), Promise.reject(new Error("crashed")));
    new Client({ ...cluster.options, transport, timeoutMs: 0 }).resumeSession(secret).catch(() => undefined);
  });
  const session = await client.resumeSession(secret);
  assert.match((await send(url, request)).text, /"is_granted":false/);
  await session.root.call("get_account");
  await session.close();
});

test("a resume succeeds although the answer to its granted claim is lost", TEST_OPTIONS, async () => {
  const secret = (await createDetachedSession()).exposeSecret();
  let lostCount = 0;
  const transport: Transport = async (url, request) => {
    const response = await send(url, request);
    return response.text.includes('"is_granted":true') && ++lostCount <= 2 ? { status: 502, text: "" } : response;
  };
  const session = await new Client({ ...cluster.options, transport }).resumeSession(secret, { sequences: [1] });
  await assert.rejects(session.getReply(1), { code: "NeverArrived" });
  await session.root.call("get_account");
  await session.close();
});

test("a call ends if a client without epochs takes its number or skips it", TEST_OPTIONS, async () => {
  for (const [sequence, command] of [
    [1, { method: "get_account" }],
    [2 ** 22 + 1, { fence: true }],
  ] as const) {
    const session = await client.openSession(cluster.token);
    await sendPlainRequest(session, "PUT", `/calls/${sequence}`, command);
    await assert.rejects(withTimeout(session.root.call("list_tokens"), REPLY_TIMEOUT_MS), { code: "SessionTakenOver" });
  }
});

test("a delayed fence of version 0.3.0 skips no call of its successor", TEST_OPTIONS, async () => {
  const oldSession = await createDetachedSession();
  // That process had recorded a call behind its fence.
  const sequences = [1, 2 ** 22 + 2];
  const session = await client.resumeSession(oldSession.exposeSecret(), { sequences });
  await sendPlainRequest(session, "PUT", `/calls/${2 ** 22 + 1}`, { fence: true });
  for (const sequence of sequences) await assert.rejects(session.getReply(sequence), { code: "NeverArrived" });
  await session.root.call("get_account");
  await session.close();
});

test("getReply ends if the earlier process confirms the saved reply late", TEST_OPTIONS, async () => {
  const oldSession = await client.openSession(cluster.token, { retainsReplies: true });
  await oldSession.root.call("get_account");
  await oldSession.detach();
  let releasePolls: () => void;
  const confirmation = new Promise<void>((resolve) => (releasePolls = resolve));
  const transport: Transport = async (url, request) => {
    if (url.includes("/calls?")) await confirmation;
    const response = await send(url, request);
    if (response.text.includes('"saved"')) await sendPlainRequest(oldSession, "GET", "?confirm=1").then(releasePolls);
    return response;
  };
  const session = await new Client({ ...cluster.options, transport }).resumeSession(oldSession.exposeSecret(), {
    sequences: [1],
  });
  await assert.rejects(withTimeout(session.getReply(1), REPLY_TIMEOUT_MS), { code: "ReplyConfirmed" });
  await session.close();
});

test("no answer of a proxy passes for a call that never arrived", TEST_OPTIONS, async () => {
  const home = await cluster.openHome();
  const { root: counter } = await home.spawn({ code: readModule("counter") });
  const sequence = counter.session.nextSequence;
  counter.call("add_later", 1, 1000).catch(() => undefined);
  await counter.session.detach();
  let noticeCount = 0;
  const transport: Transport = (url, request) =>
    request.method === "GET" && ++noticeCount <= 2 ? Promise.resolve({ status: 204, text: "" }) : send(url, request);
  const session = await new Client({ ...cluster.options, transport }).resumeSession(counter.session.exposeSecret(), {
    sequences: [sequence],
  });
  assert.equal(await session.getReply(sequence), 1);
  await session.close();
});

/** The session's list of numbers without a reply keeps only the last 64 runs. */
async function addReplylessRuns(session: Session): Promise<void> {
  for (let count = 0; count < 70; count++) (await session.root.attenuate({})).release();
}

test("unsent calls get NeverArrived after later releases and a second resume", TEST_OPTIONS, async () => {
  for (const sequences of [
    listNumbers(70_000),
    [70_000],
    [70_000, 70_010],
    [1, 70_000, 70_001, 200_000],
    [2 ** 22 + 1],
    [],
  ]) {
    const secret = (await createDetachedSession()).exposeSecret();
    const secondSession = await client.resumeSession(secret, { sequences, retainsReplies: true });
    await addReplylessRuns(secondSession);
    for (const sequence of sequences.slice(-2))
      await assert.rejects(secondSession.getReply(sequence), { code: "NeverArrived" });
    await secondSession.detach();
    const lastSequence = sequences.at(-1) ?? 1;
    const thirdSession = await client.resumeSession(secret, { sequences: [lastSequence] });
    await assert.rejects(thirdSession.getReply(lastSequence), { code: "NeverArrived" });
    await thirdSession.close();
  }
});

test("unsent calls get NeverArrived for as long as each resume lists them", TEST_OPTIONS, async () => {
  const secret = (await createDetachedSession()).exposeSecret();
  const sequences = [1];
  // A claim reports the oldest 256 of these skips and the newest 64, so the client must ask for the others.
  for (let count = 0; count < 350; count++) {
    const session = await client.resumeSession(secret, { sequences: [1] });
    await session.root.call("get_account");
    sequences.push(session.nextSequence);
    await session.detach();
  }
  const session = await client.resumeSession(secret, { sequences });
  for (const sequence of sequences) await assert.rejects(session.getReply(sequence), { code: "NeverArrived" });
  await session.close();
});

test("the outcomes of unsent calls do not fill a resumed session", TEST_OPTIONS, async () => {
  const secret = (await createDetachedSession(await createAccount("unsent", 16 << 20))).exposeSecret();
  const session = await client.resumeSession(secret, { sequences: listNumbers(150_000), retainsReplies: true });
  await withTimeout(session.root.call("get_account"), 10_000);
  await assert.rejects(session.getReply(150_000), { code: "NeverArrived" });
  await session.close();
});

test("detach delivers the calls and the releases that precede it", TEST_OPTIONS, async () => {
  const session = await client.openSession(cluster.token);
  const { agent, alice } = await createMarket(new Home(session.root));
  const [keptReference, releasedReference] = await Promise.all([1, 2].map(() => session.root.attenuate({})));
  const offer = alice.gold.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data: 1, timeout_us: 600e6 });
  const sequence = session.nextSequence;
  const calls = [offer.receipt, alice.gold.getBalance()].map((call) => assert.rejects(call, { outcome: "unknown" }));
  releasedReference!.release();
  await Promise.all([session.detach(), ...calls]);

  const resumed = await client.resumeSession(session.exposeSecret(), { sequences: [sequence] });
  assert.equal(await resumed.getReply(sequence), 2n ** 64n - 2n);
  await resumed.restoreReference(keptReference!.toJSON()).call("get_account");
  await assert.rejects(resumed.restoreReference(releasedReference!.toJSON()).call("get_account"), {
    code: "InvalidReference",
  });
  await resumed.close();
});

test(
  "in a full session, detach delivers a release and reports a call that it cannot deliver",
  TEST_OPTIONS,
  async () => {
    const token = await createAccount("full", 100_000);
    const session = await client.openSession(token, { retainsReplies: true });
    const { root: registry } = await new Home(session.root).spawn({ code: readModule("registry") });
    await registry.call("put", "key", new Uint8Array(200_000), []);
    await registry.call("get", "key");
    registry.release();
    await session.detach();
    const { text } = await sendPlainRequest(session, "GET", "");
    assert.equal((JSON.parse(text) as { admitted_sequence: number }).admitted_sequence, session.nextSequence - 1);

    const resumed = await new Client({ ...cluster.options, timeoutMs: 2000 }).resumeSession(session.exposeSecret());
    const call = assert.rejects(resumed.root.call("get_account"), { outcome: "unknown" });
    await assert.rejects(resumed.detach(), { code: "Unavailable", outcome: "unknown", message: /was not admitted/ });
    await call;
  },
);
