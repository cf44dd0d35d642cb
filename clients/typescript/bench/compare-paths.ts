// Times the same calls through the Rust client, curl, this client and the Python client, in turn, on a local cluster with TLS.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";

import { type Reference, type Value } from "../src/node.js";
import { encodeValue } from "../src/values.js";
import { BINARY, readModule, startCluster } from "../test/cluster.js";

interface Workload {
  label: string;
  name: string;
  method: string;
  callArguments: Value[];
  callCount: number;
  inFlightCount: number;
}

const ROUND_COUNT = 3;
const SMALL_CALL = { label: "small call", name: "counter", method: "add", callArguments: [1] };
const LARGE_CALL = {
  label: "64 KiB argument",
  name: "registry",
  method: "put",
  callArguments: ["key", randomBytes(64 << 10), []],
};
const LARGE_RESULT = { label: "64 KiB result", name: "registry", method: "get", callArguments: ["key"] };
const WORKLOADS: Workload[] = [
  { ...SMALL_CALL, callCount: 500, inFlightCount: 1 },
  { ...SMALL_CALL, callCount: 20_000, inFlightCount: 200 },
  { ...LARGE_CALL, callCount: 200, inFlightCount: 1 },
  { ...LARGE_CALL, callCount: 500, inFlightCount: 16 },
  { ...LARGE_RESULT, callCount: 200, inFlightCount: 1 },
  { ...LARGE_RESULT, callCount: 500, inFlightCount: 16 },
];

let stopCluster = () => Promise.resolve();
const cluster = await startCluster({ after: (stop) => void (stopCluster = stop) });

function timeRustClient(
  target: Reference,
  { name, method, callArguments, callCount, inFlightCount }: Workload,
): number {
  const program = path.join(path.dirname(BINARY), "examples", "time_calls");
  const programArguments = [cluster.profile, name, method, String(callCount), String(inFlightCount)];
  return Number(execFileSync(program, programArguments, { input: encodeValue(callArguments, target.session) }));
}

/** `python3` must have the Python client installed. */
function timePython(target: Reference, { name, method, callArguments, callCount, inFlightCount }: Workload): number {
  const program = fileURLToPath(new URL("../../../python/bench/time_calls.py", import.meta.url));
  const programArguments = [program, cluster.options.urls[0], cluster.caPath, name, method, callCount, inFlightCount];
  const [input, env] = [encodeValue(callArguments, target.session), { ...process.env, KENVAT_TOKEN: cluster.token }];
  return Number(execFileSync("python3", programArguments.map(String), { input, env }));
}

/** Sends one `PUT` for each call, from one curl process. The time includes its start and its TLS handshake. */
function timeCurl({ session, slot }: Reference, { method, callArguments, callCount, inFlightCount }: Workload): number {
  const bodyPath = path.join(path.dirname(cluster.profile), "body.json");
  writeFileSync(bodyPath, encodeValue({ target: slot, method, arguments: callArguments }, session));
  const lines = Array.from({ length: callCount }, (_, index) => {
    const confirmedIndex = Math.max(0, index - 8 * inFlightCount);
    return `url = ${cluster.options.urls[0]}/v1/sessions/${session.id}/calls/${session.nextSequence + index}?epoch=0&confirm=${confirmedIndex}`;
  });
  const input = [`oauth2-bearer = ${session.exposeSecret()}`, ...lines].join("\n");
  const flags = `--no-progress-meter --noproxy * --request PUT --parallel --parallel-max ${inFlightCount} --config -`;
  const startMs = performance.now();
  const output = execFileSync(
    "curl",
    [...flags.split(" "), "--cacert", cluster.caPath, "--data-binary", `@${bodyPath}`],
    { input, maxBuffer: 1 << 30 },
  );
  const elapsedS = (performance.now() - startMs) / 1000;
  assert.equal(output.toString().split('"result":').length - 1, callCount);
  return elapsedS;
}

async function timeTypeScript(
  target: Reference,
  { method, callArguments, callCount, inFlightCount }: Workload,
): Promise<number> {
  const startMs = performance.now();
  const runCalls = async () => {
    while (callCount-- > 0) await target.call(method, ...callArguments);
  };
  await Promise.all(Array.from({ length: inFlightCount }, runCalls));
  return (performance.now() - startMs) / 1000;
}

try {
  const home = await cluster.openHome();
  for (const name of ["counter", "registry"])
    await home.setReference(name, (await home.spawn({ code: readModule(name) })).root);
  const [counter, rows] = [await home.getReference("counter"), {} as Record<string, unknown>];
  for (const workload of WORKLOADS) {
    const rates: Record<string, number[]> = {};
    for (let round = 0; round < ROUND_COUNT; round++) {
      for (const [label, timePath] of Object.entries({
        Rust: timeRustClient,
        curl: timeCurl,
        TypeScript: timeTypeScript,
        Python: timePython,
      })) {
        const target = await (
          await cluster.openHome({ urls: cluster.options.urls.slice(0, 1) })
        ).getReference(workload.name);
        const expectedCount =
          (await counter.call<number>("get_count")) + (workload.method === "add" ? workload.callCount : 0);
        (rates[label] ??= []).push(Math.round(workload.callCount / (await timePath(target, workload))));
        assert.equal(await counter.call("get_count"), expectedCount);
        await target.session.close();
      }
    }
    rows[`${workload.label}, ${workload.inFlightCount} in flight`] = rates;
  }
  console.log("Calls per second in each round:");
  console.table(rows);
} finally {
  await stopCluster();
}
