// Runs contracts on the real kernel, ledgers and escrows, with virtual time and crashes. Tests import it as "kenvat/testing".

import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";

import type { Amount, Items, Mint, Supply } from "../src/rights.js";
import type { Reference, Remote } from "../src/types.js";
import { KENVAT_BINARY, Kernel } from "./kernel.js";
import { encodeValue, referenceFields } from "./values.js";

export { CallError } from "./kernel.js";

export interface ClusterOptions {
  /** The same seed and the same calls give the same run. */
  seed?: number;
  /** Crashes shards around their commits, and loses, duplicates and reorders their packets. */
  hasFaults?: boolean;
}

export interface LedgerOptions {
  name: string;
  supply: Supply;
  policy?: Reference;
  policy_timeout_us?: bigint;
  partition_count?: bigint;
  is_seizable?: boolean;
}

export interface Vat<Contract> {
  /** Its calls are sent at once. In their results, every integer is a bigint. */
  root: Remote<Contract>;
  /** Returns the text of the retained log entries. */
  readLogs(): Promise<string[]>;
  /** Needs `isUpgradable`. Fails if tasks remain after 10 s of virtual time, unless `dropsTasks` discards them. */
  upgrade(module: Uint8Array, options?: { dropsTasks?: boolean }): Promise<void>;
}

const builtModules = new Map<string, Uint8Array>();

/** Returns the module of a project directory or a contract's file, as `kenvat build` makes it. The default is this project. */
export function buildContract(source = "."): Uint8Array {
  if (!builtModules.has(source)) {
    const { status, stdout, stderr, error } = spawnSync(KENVAT_BINARY, ["build", source, "--json"], {
      encoding: "utf8",
    });
    if (status !== 0) throw error ?? new Error(`cannot build ${source}:\n${stderr}${stdout}`);
    builtModules.set(source, readFileSync((JSON.parse(stdout) as { module: string }).module));
  }
  return builtModules.get(source)!;
}

/** Returns the id of the vat or ledger that `reference` points into. */
export function getVat(reference: Reference): bigint {
  return referenceFields.get(reference)!.vat;
}

/** An account and its session. A reference belongs to one account, whose quotas its calls use. */
export class Account {
  constructor(
    private readonly kernel: Kernel,
    /** Serves the methods of docs/built-in-objects.md. */
    readonly home: Reference,
  ) {}

  /** Calls any method by its name on the wire, with arguments of any type. */
  call<Result = unknown>(target: Reference, method: string, ...methodArguments: unknown[]): Promise<Result> {
    return this.kernel.startCall(target, method, methodArguments) as Promise<Result>;
  }

  async deploy<Contract>(
    module: Uint8Array,
    startArguments: unknown[] = [],
    { isUpgradable = false } = {},
  ): Promise<Vat<Contract>> {
    const options = { code: module, arguments: startArguments, upgradable: isUpgradable };
    const { root, control } = await this.call<{ root: Remote<Contract>; control: Reference }>(
      this.home,
      "spawn",
      options,
    );
    return {
      root,
      readLogs: async () => (await this.call<{ text: string }[]>(control, "get_logs")).map(({ text }) => text),
      upgrade: async (code, { dropsTasks = false } = {}) =>
        void (await this.call(control, "upgrade", { code, drop_tasks: dropsTasks })),
    };
  }

  createLedger(options: LedgerOptions & { supply: { units: bigint } }): Promise<Mint>;
  createLedger(options: LedgerOptions): Promise<Mint<Items>>;
  async createLedger(options: LedgerOptions): Promise<Mint<Amount>> {
    return (await this.call<{ root: Mint<Amount> }>(this.home, "create_ledger", options)).root;
  }

  /** Returns this account's copy of another account's `reference`. */
  receive<Target extends Reference>(reference: Target): Promise<Target> {
    return this.kernel.runOperation("share", { reference: encodeValue(reference), home: encodeValue(this.home) });
  }
}

/** Three shards in one process. Virtual time passes only while the test awaits a call or `advanceTime`. */
export class TestCluster {
  private readonly kernel: Kernel;

  constructor({ seed = 0, hasFaults = false }: ClusterOptions = {}) {
    this.kernel = new Kernel([`--seed=${seed}`, ...(hasFaults ? ["--faults"] : [])]);
  }

  async createAccount(name: string): Promise<Account> {
    return new Account(this.kernel, await this.kernel.runOperation("create_account", { name }));
  }

  /** Returns the time that contracts see, in microseconds since the Unix epoch. */
  getTimeUs(): Promise<bigint> {
    return this.kernel.runOperation("get_time");
  }

  /** Runs the calls that were sent, and the timers that become due. Idle time costs nothing. */
  async advanceTime(durationMs: number): Promise<void> {
    await this.kernel.runOperation("advance_time", { duration_ms: Math.ceil(durationMs) });
  }

  /** Crashes and restarts every shard. */
  async crash(): Promise<void> {
    await this.kernel.runOperation("crash");
  }
}
