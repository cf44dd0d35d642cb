// A proxy's own answers are never taken for a node's, and its refusal of one call blocks no other.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { Client, Home, type Transport, createNodeTransport, withTimeout } from "../src/node.js";
import { TEST_OPTIONS, readModule, startCluster } from "./cluster.js";

const REPLY_TIMEOUT_MS = 60_000;
const cluster = await startCluster({ after });
const send = createNodeTransport(cluster.options.caCertificate);

const NOTICES = [
  { status: 200, text: '{"status":"maintenance"}' },
  { status: 200, text: '{"state":"failed","events":"paused","secret":"none"}' },
  { status: 200, text: "null" },
  { status: 202, text: "[]" },
  { status: 200, text: "<h1>Maintenance</h1>" },
  { status: 403, text: '{"error":"maintenance"}' },
];

for (const notice of NOTICES) {
  test(`each kind of request is repeated after ${notice.status} with ${notice.text}`, TEST_OPTIONS, async () => {
    const seenRequests = new Set<string>();
    const transport: Transport = (url, request) => {
      const key = `${request.method} ${new URL(url).pathname} ${request.body}`;
      return seenRequests.size < seenRequests.add(key).size ? Promise.resolve(notice) : send(url, request);
    };
    const client = new Client({ ...cluster.options, transport });
    const session = await client.openSession(cluster.token, { retainsReplies: true });
    const { root: counter } = await new Home(session.root).spawn({ code: readModule("counter") });
    assert.deepEqual(await Promise.all([counter.call("add", 1), counter.call("add", 2)]), [1, 3]);
    session.confirmReply(2);
    await session.detach();

    seenRequests.clear();
    const resumed = await client.resumeSession(session.exposeSecret(), { sequences: [2, 3, 4] });
    await assert.rejects(withTimeout(resumed.getReply(2), REPLY_TIMEOUT_MS), { code: "ReplyConfirmed" });
    assert.equal(await resumed.getReply(3), 3);
    await assert.rejects(resumed.getReply(4), { code: "NeverArrived" });
    await resumed.close();
    await assert.rejects(client.resumeSession(session.exposeSecret()), { code: "SessionEnded" });
    const name = `backup-${NOTICES.indexOf(notice)}`;
    assert.ok((await client.createBackup(cluster.adminToken, name)).size_bytes > 0);
  });
}

const REFUSALS: Record<string, Transport> = {
  "status 403": () => Promise.resolve({ status: 403, text: "<h1>Forbidden</h1>" }),
  "status 500": () => Promise.resolve({ status: 500, text: "" }),
  "a page with status 200": () => Promise.resolve({ status: 200, text: "<h1>Request rejected</h1>" }),
  "a closed connection": () => Promise.reject(new Error("ECONNRESET")),
};

for (const [name, refuseRequest] of Object.entries(REFUSALS)) {
  test(`only the calls that a firewall refuses with ${name} fail`, TEST_OPTIONS, async () => {
    const home = await cluster.openHome({
      transport: (url, request) => (request.body?.includes("<iframe") ? refuseRequest : send)(url, request),
    });
    const { root: counter } = await home.spawn({ code: readModule("counter") });
    const amounts = Array.from({ length: 300 }, (_, index) => ([1, 2, 150, 299].includes(index) ? "<iframe>" : 1));
    const replies = amounts.map((amount) => counter.call("add", amount).catch(({ code }: { code: string }) => code));
    let count = 0;
    const expectedResults = amounts.map((amount) => (amount === 1 ? ++count : "ProxyRefused"));
    assert.deepEqual(await withTimeout(Promise.all(replies), REPLY_TIMEOUT_MS), expectedResults);
  });
}

test("a rate limit, an outage and a failed node behind a load balancer fail no call", TEST_OPTIONS, async () => {
  const rules: ((requestCount: number, body?: string) => number | false)[] = [
    (requestCount, body) => requestCount < 24 && !!body?.includes("get_account") && 429,
    (requestCount) => requestCount < 24 && 403,
    (requestCount) => requestCount < 60 && requestCount % 2 === 0 && 404,
  ];
  const callThroughProxy = async (getStatus: (typeof rules)[0]) => {
    let requestCount = 0;
    const home = await cluster.openHome({
      urls: [...cluster.options.urls, ...cluster.options.urls],
      transport: (url, request) => {
        const status = url.includes("/calls") && getStatus(requestCount++, request.body);
        return status ? Promise.resolve({ status, text: "" }) : send(url, request);
      },
    });
    assert.equal((await withTimeout(home.getAccount(), REPLY_TIMEOUT_MS)).name, "developer");
  };
  await Promise.all(rules.map(callThroughProxy));
});
