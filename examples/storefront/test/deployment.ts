// The storefront's processes, on a cluster of real nodes.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { Administration, Client, Home, type Session, type Transport } from "kenvat-client";

export const STAFF_SECRET = "staff secret of the test";
const BINARY = process.env.KENVAT_BINARY ?? assert.fail("set KENVAT_BINARY to the absolute path of kenvat");
const MAIN_PATH = fileURLToPath(new URL("../src/main.js", import.meta.url));

export interface Backend {
  process: ChildProcess;
  /** `route` is a method and a path below `/v2/users`, or below the `pathPrefix` of `startBackend`. */
  sendRequest<Body = Record<string, unknown>>(route: string, body?: object, token?: string): Promise<[number, Body]>;
}

export async function killProcess(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, "exit");
}

export class Deployment {
  readonly #children: ChildProcess[] = [];
  readonly #environment: NodeJS.ProcessEnv;
  readonly #sessions: Session[] = [];
  #cluster?: ChildProcess;
  nodeProcessIds: number[] = [];

  private constructor(readonly directory: string) {
    this.#environment = { ...process.env, KENVAT_HOME: directory, STOREFRONT_SECRET: STAFF_SECRET };
    // `kenvat` must use the profiles of the test's own cluster.
    for (const name of ["KENVAT_PROFILE", "KENVAT_CA_FILE"]) delete this.#environment[name];
  }

  /** Starts a cluster, and opens the shop. Everything is stopped and deleted after the test. */
  static async start(context: TestContext): Promise<Deployment> {
    const deployment = new Deployment(await mkdtemp(path.join(tmpdir(), "kenvat-storefront-")));
    context.after(async () => {
      await deployment.#closeSessions();
      for (const child of deployment.#children.reverse()) await killProcess(child, "SIGTERM");
      await rm(deployment.directory, { recursive: true });
    });
    await deployment.startCluster();
    await deployment.runCommand("open");
    return deployment;
  }

  /** Replaces the running cluster, if there is one. */
  async startCluster(...options: string[]): Promise<void> {
    await this.#closeSessions();
    if (this.#cluster) await killProcess(this.#cluster, "SIGTERM");
    type Summary = { nodes: { url: string; process_id: number }[]; profile: string; admin_profile: string };
    const [cluster, summary] = await this.#startProcess<Summary>(BINARY, ["dev", "--port=0", "--json", ...options]);
    [this.#cluster, this.nodeProcessIds] = [cluster, summary.nodes.map((node) => node.process_id)];
    const readToken = async (profilePath: string) => /kv1_\w+/.exec(await readFile(profilePath, "utf8"))?.[0];
    this.#environment.KENVAT_URLS = summary.nodes.map((node) => node.url).join();
    this.#environment.KENVAT_TOKEN = await readToken(summary.profile);
    this.#environment.KENVAT_ADMIN_TOKEN = await readToken(summary.admin_profile);
  }

  async startBackend(pathPrefix = "/v2/users"): Promise<Backend> {
    const [child, { url }] = await this.#startProcess<{ url: string }>(process.execPath, [MAIN_PATH, "serve", "0"]);
    const sendRequest = async <Body>(route: string, body?: object, token = STAFF_SECRET): Promise<[number, Body]> => {
      const [method, userPath] = route.split(" ");
      const headers = { Authorization: `Bearer ${token}` };
      const response = await fetch(`${url}${pathPrefix}${userPath}`, { method, headers, body: JSON.stringify(body) });
      return [response.status, (await response.json()) as Body];
    };
    return { process: child, sendRequest };
  }

  /** Runs a staff command of the storefront, and returns its output. */
  async runCommand(...commandArguments: string[]): Promise<string> {
    const options = { env: this.#environment, cwd: this.directory };
    return (await promisify(execFile)(process.execPath, [MAIN_PATH, ...commandArguments], options)).stdout;
  }

  /** Opens sessions as the shop and as the cluster's operator. */
  async openSessions(): Promise<{ home: Home; administration: Administration }> {
    const { KENVAT_TOKEN, KENVAT_ADMIN_TOKEN } = this.#environment;
    const openRoot = async (token = "") => (await this.openSession(token)).root;
    const [home, administration] = await Promise.all([openRoot(KENVAT_TOKEN), openRoot(KENVAT_ADMIN_TOKEN)]);
    return { home: new Home(home), administration: new Administration(administration) };
  }

  /** Opens a session that is closed before the cluster stops. */
  async openSession(token: string, transport?: Transport): Promise<Session> {
    const session = await new Client({ urls: this.#environment.KENVAT_URLS!.split(","), transport }).openSession(token);
    this.#sessions.push(session);
    return session;
  }

  /** An open session repeats an unadmitted command, such as a release, without limit, and so keeps the test's process alive. */
  async #closeSessions(): Promise<void> {
    await Promise.allSettled(this.#sessions.splice(0).map((session) => session.close()));
  }

  set token(token: string) {
    this.#environment.KENVAT_TOKEN = token;
  }

  /** Returns the process and its first line of output. */
  async #startProcess<Line>(program: string, programArguments: string[]): Promise<[ChildProcess, Line]> {
    const child = spawn(program, programArguments, { env: this.#environment, stdio: ["ignore", "pipe", "inherit"] });
    this.#children.push(child);
    for await (const line of createInterface(child.stdout)) return [child, JSON.parse(line) as Line];
    throw new Error(`${programArguments.join(" ")} ended without output`);
  }
}
