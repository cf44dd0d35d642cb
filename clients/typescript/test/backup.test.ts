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

const NOT_FOUND: [number, unknown] = [404, { error: { outcome: "not_submitted", code: "NotFound", message: "" } }];
const BACKUP = { id: "01", unix_time_s: 1, shard_count: 6, size_bytes: 2 };

test("createBackup starts again once no node knows the backup, also after a conflict", async () => {
  const { client, requests } = createScriptedClient([
    [200, RUNNING],
    ...Array<[number, unknown]>(50).fill(NOT_FOUND),
    [409, { error: { outcome: "not_submitted", code: "Conflict", message: "" } }],
    NOT_FOUND,
    [200, RUNNING],
    [200, { state: "complete", backup: BACKUP }],
  ]);
  assert.deepEqual(await client.createBackup("token", "daily"), BACKUP);
  const expectedMethods = ["PUT", ...Array<string>(50).fill("GET"), "PUT", "GET", "PUT", "GET"];
  assert.deepEqual(
    requests,
    expectedMethods.map((method) => `${method} /v1/backups/daily`),
  );
});

test("createBackup starts one job behind a load balancer", async () => {
  const { client, requests } = createScriptedClient([
    [200, RUNNING],
    NOT_FOUND,
    NOT_FOUND,
    [200, RUNNING],
    NOT_FOUND,
    [200, { state: "complete", backup: BACKUP }],
  ]);
  assert.deepEqual(await client.createBackup("token", "daily"), BACKUP);
  assert.equal(requests.filter((request) => request.startsWith("PUT")).length, 1);
});

test("createBackup rejects with the cause of a failure", async () => {
  const { client } = createScriptedClient([
    [200, RUNNING],
    [200, { state: "failed", message: "the disk is full" }],
  ]);
  await assert.rejects(client.createBackup("token", "daily"), { code: "BackupFailed", message: /the disk is full/ });
});

test("createBackup ignores the failure of an earlier job on another node", async () => {
  const running = { ...RUNNING, job_id: "b" };
  const earlierFailure: [number, unknown] = [200, { state: "failed", job_id: "a", message: "the disk is full" }];
  const { client, requests } = createScriptedClient([
    [200, running],
    earlierFailure,
    [200, running],
    ...Array<[number, unknown]>(50).fill(earlierFailure),
    [200, { ...RUNNING, job_id: "c" }],
    earlierFailure,
    [200, { state: "failed", job_id: "c", message: "access is denied" }],
  ]);
  await assert.rejects(client.createBackup("token", "daily"), { code: "BackupFailed", message: /access is denied/ });
  assert.equal(requests.filter((request) => request.startsWith("PUT")).length, 2);
});
