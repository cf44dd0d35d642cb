import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, type Transport } from "../src/index.js";

/** Returns a client whose node gives `responses` in order, and the requests that it has received. */
function createScriptedClient(responses: [number, unknown][]) {
  const requests: string[] = [];
  const transport: Transport = (url, request) => {
    requests.push(`${request.method} ${new URL(url).pathname}`);
    const [status, body] = responses.shift()!;
    return Promise.resolve({ status, text: JSON.stringify(body) });
  };
  return { client: new Client({ urls: ["http://localhost"], transport }), requests };
}

const RUNNING = { state: "running", copied_bytes: 1, total_bytes: 2 };

test("createBackup starts again on a node that does not know the backup", async () => {
  const backup = { id: "01", unix_time_s: 1, shard_count: 6, size_bytes: 2 };
  const { client, requests } = createScriptedClient([
    [200, RUNNING],
    [404, { error: { outcome: "not_submitted", code: "NotFound", message: "" } }],
    [200, RUNNING],
    [200, { state: "complete", backup }],
  ]);
  assert.deepEqual(await client.createBackup("token", "daily"), backup);
  const expectedRequests = ["PUT", "GET", "PUT", "GET"].map((method) => `${method} /v1/backups/daily`);
  assert.deepEqual(requests, expectedRequests);
});

test("createBackup rejects with the cause of a failure", async () => {
  const { client } = createScriptedClient([
    [200, RUNNING],
    [200, { state: "failed", message: "the disk is full" }],
  ]);
  await assert.rejects(client.createBackup("token", "daily"), { code: "BackupFailed", message: /the disk is full/ });
});
