// A cluster of real processes, started with `kenvat dev` in a temporary directory.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

import { Client, type ClientOptions, Home } from "../src/node.js";

interface ClusterSummary {
  nodes: { node: number; url: string; process_id: number }[];
  profile: string;
  admin_profile: string;
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

export const TEST_OPTIONS = { timeout: 180_000 };
export const BINARY = process.env.KENVAT_BINARY ?? assert.fail("set KENVAT_BINARY to the absolute path of kenvat");

export const readModule = (name: string) =>
  readFileSync(new URL(`../../../../crates/modules/wasm/${name}.wasm`, import.meta.url));
const readToken = (profilePath: string) => /kv1_\w+/.exec(readFileSync(profilePath, "utf8"))![0];

export async function readJsonLine<Content>(child: ChildProcess): Promise<Content> {
  for await (const line of createInterface(child.stdout!)) return JSON.parse(line) as Content;
  assert.fail(`${child.spawnfile} printed nothing`);
}

export async function stopProcess(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, "exit");
}

/** Stops the cluster and its sessions after the test. `kenvat dev` restarts a killed node within seconds. */
export async function startCluster(context: { after(stop: () => Promise<void>): void }) {
  const directory = mkdtempSync(path.join(tmpdir(), "kenvat-typescript-"));
  const environment = { ...process.env, KENVAT_HOME: directory };
  const child = spawn(BINARY, ["dev", "--port", "0", "--json"], {
    env: environment,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const homes: Home[] = [];
  context.after(async () => {
    await Promise.allSettled(homes.map((home) => home.reference.session.close()));
    await stopProcess(child, "SIGTERM");
    rmSync(directory, { recursive: true });
  });
  const summary = await readJsonLine<ClusterSummary>(child);
  const token = readToken(summary.profile);
  const caPath = path.join(path.dirname(summary.admin_profile), "ca.pem");
  const urls = summary.nodes.map((node) => node.url.replace("http:", "https:"));
  const options = { urls, caCertificate: readFileSync(caPath, "utf8") };
  const openHome = async (overrides: Partial<ClientOptions> = {}) => {
    const home = new Home((await new Client({ ...options, ...overrides }).openSession(token)).root);
    homes.push(home);
    return home;
  };
  return { ...summary, token, adminToken: readToken(summary.admin_profile), caPath, options, openHome };
}

/** After a long pause a node rejoins, which needs both others. A pause of one of them before that would be an outage. */
export async function waitUntilReplicated(cluster: Cluster): Promise<void> {
  const options = ["--wait", "replicated", "--timeout-s", "120", "--profile", cluster.admin_profile];
  await promisify(execFile)(BINARY, ["status", ...options]);
}

/** Alice has all 2⁶⁴ − 1 units of gold, and Bob has tickets 1 to 5. */
export async function createMarket(home: Home, goldName = "gold") {
  const goldMint = await home.createLedger({ name: goldName, supply: { units: 2n ** 64n - 1n } });
  const ticketMint = await home.createLedger({ name: "tickets", supply: { items: { first: 1n, last: 5n } } });
  const [gold, tickets] = await Promise.all([goldMint.getLedger(), ticketMint.getLedger()]);
  return {
    gold,
    agent: (await home.spawn({ code: readModule("swap-agent"), shard: 1 })).root,
    alice: { gold: await goldMint.getTreasury(), tickets: await tickets.createPurse() },
    bob: { gold: await gold.createPurse(), tickets: await ticketMint.getTreasury() },
  };
}
