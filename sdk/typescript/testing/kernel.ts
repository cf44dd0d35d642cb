// The connection to one `kenvat test-kernel` process. Its virtual time passes only while the test awaits something of it.

import { spawn } from "node:child_process";
import type { Socket } from "node:net";
import { createInterface } from "node:readline";

import { convertKeyedCall, convertToWireName } from "../runtime/names.js";
import { decodeValue, encodeValue, referenceFields } from "./values.js";

interface Answer {
  result?: unknown;
  error?: { code: string; message: string };
}

interface Resolvers {
  resolve(value: unknown): void;
  reject(error: Error): void;
}

export const KENVAT_BINARY = process.env.KENVAT_BINARY ?? "kenvat";
/** The low four bits of a ledger's vat id. */
const LEDGER_ROLE = 5n;

/** The error of a call. `code` is its status, such as `Application` or `InvalidArgument`. */
export class CallError extends Error {
  override name = "CallError";

  constructor(
    message: string,
    readonly code: string,
  ) {
    super(message);
  }
}

/** A promise that tells when something starts to wait for it. */
class PendingReply extends Promise<unknown> {
  static override [Symbol.species] = Promise;
  handleWait = () => {};

  override then<Result, Fallback>(...handlers: Parameters<Promise<unknown>["then"]>): Promise<Result | Fallback> {
    this.handleWait();
    return super.then(...handlers) as Promise<Result | Fallback>;
  }
}

/** Converts a call of a method of the SDK's types as a contract's runtime does. */
function convertCall(vat: bigint, wireName: string, values: unknown[]): [wireName: string, values: unknown[]] {
  const presentValues = values.slice(0, values.findLastIndex((value) => value !== undefined) + 1);
  return (vat & 15n) === LEDGER_ROLE ? convertKeyedCall(wireName, presentValues) : [wireName, presentValues];
}

export class Kernel {
  private readonly process;
  /** Answers come in the order of their requests. */
  private readonly requests: Resolvers[] = [];
  private readonly awaitedCalls = new Map<number, Resolvers>();
  private callCount = 0;
  private isWaiting = false;

  constructor(options: string[]) {
    this.process = spawn(KENVAT_BINARY, ["test-kernel", ...options], { stdio: ["pipe", "pipe", "inherit"] });
    createInterface(this.process.stdout).on("line", (line) => {
      this.settle(this.requests.shift()!, JSON.parse(line) as Answer);
      this.setBusy(this.requests.length > 0);
    });
    const failRequests = (error: Error) => this.requests.splice(0).forEach((request) => request.reject(error));
    this.process.on("error", failRequests).on("close", () => failRequests(new Error("the test kernel has ended")));
    this.process.stdin.on("error", failRequests);
    this.setBusy(false);
  }

  /** An idle kernel does not keep the test's process alive, and ends with it. */
  private setBusy(isBusy: boolean): void {
    for (const handle of [this.process, this.process.stdout as Socket]) handle[isBusy ? "ref" : "unref"]();
  }

  private settle(resolvers: Resolvers, { result, error }: Answer): void {
    if (error) resolvers.reject(new CallError(error.message, error.code));
    else resolvers.resolve(result);
  }

  private sendRequest(request: object): Promise<unknown> {
    this.setBusy(true);
    this.process.stdin.write(`${JSON.stringify(request)}\n`);
    return new Promise((resolve, reject) => this.requests.push({ resolve, reject }));
  }

  private decode(json: unknown): unknown {
    return decodeValue(json, ($ref, vat) => {
      const getMethod = (_: object, name: string | symbol) =>
        typeof name !== "string" || name === "then"
          ? undefined
          : (...values: unknown[]) => this.startCall(reference, ...convertCall(vat, convertToWireName(name), values));
      const reference: object = new Proxy({ vat }, { get: getMethod });
      referenceFields.set(reference, { $ref, vat });
      return reference;
    });
  }

  async runOperation<Result>(operation: string, fields: object = {}): Promise<Result> {
    return this.decode(await this.sendRequest({ operation, ...fields })) as Result;
  }

  /** Sends the call at once. */
  startCall(target: object, method: string, values: unknown[]): Promise<unknown> {
    const id = this.callCount++;
    void this.sendRequest({
      operation: "call",
      id,
      target: encodeValue(target),
      method,
      arguments: encodeValue(values),
    }).catch(() => {});
    let resolvers: Resolvers;
    const reply = new PendingReply(
      (resolve, reject) => (resolvers = { resolve: (json) => resolve(this.decode(json)), reject }),
    );
    reply.handleWait = () => {
      reply.handleWait = () => {};
      this.awaitedCalls.set(id, resolvers);
      void this.waitForReplies();
    };
    return reply;
  }

  private async waitForReplies(): Promise<void> {
    if (this.isWaiting) return;
    this.isWaiting = true;
    // Before each wait, the test makes all the calls that it can.
    while ((await new Promise(setImmediate), this.awaitedCalls.size)) {
      try {
        const reply = (await this.sendRequest({ operation: "wait", ids: [...this.awaitedCalls.keys()] })) as Answer & {
          id: number;
        };
        this.settle(this.awaitedCalls.get(reply.id)!, reply);
        this.awaitedCalls.delete(reply.id);
      } catch (error) {
        this.awaitedCalls.forEach((resolvers) => resolvers.reject(error as Error));
        this.awaitedCalls.clear();
      }
    }
    this.isWaiting = false;
  }
}
