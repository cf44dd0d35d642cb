// The confirmation of single replies behind an unconfirmed event.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Home, type Session, type Transport, createNodeTransport, withTimeout } from "../src/node.js";
import { type Cluster, TEST_OPTIONS, readModule, startCluster } from "./cluster.js";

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
