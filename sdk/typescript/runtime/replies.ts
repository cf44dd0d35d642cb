// Rights to reply that a contract stores, and the results that reach its hooks instead of a promise.

import type { Reference, Reply, Response } from "../src/types.js";
import { checkSyscall, describeError, getStatusCode, KenvatError, logError, sendErrorReply } from "./errors.js";
import { readGetters } from "./getters.js";
import { HandleKind, host, Syscall, type Word } from "./host.js";
import { getSchema } from "./objects.js";
import { readResult } from "./tasks.js";

export interface ReplyHooks {
  handleReply?(callId: bigint, response: Response): unknown;
  handleRelayedReply?(response: Response, reply: Reply): unknown;
}

const TURN_FAILED_STATUS = 2;
/** The response that the running hook has not decoded yet. */
let openResponse: { status: number } | undefined;

/** The engine represents a right to reply as a reference without methods. */
export function toReference(reply: Reply<never>): Reference {
  return reply as unknown as Reference;
}

/** Returns the handle of the current call's right to reply. `action` is the function that needs it. */
export function getOwnReply(action: string): [kind: HandleKind, value: Word] {
  const handle = host.getReply();
  if (!handle) throw new TypeError(`${action} works once in a call, and only before its first await`);
  return handle;
}

/** `return deferReply<bigint>((reply) => this.waiting.push(reply))` leaves the answer to `sendReply`. Use it before any `await`. */
export function deferReply<Result>(storeReply: (reply: Reply<Result>) => unknown): Promise<Result> {
  const reply = host.createReply(...getOwnReply("deferReply"));
  host.consumeReply();
  storeReply(reply);
  return Promise.resolve(undefined as Result);
}

/** Answers a call. It does nothing if `reply` is used up, or if the caller has requested none. */
export function sendReply<Result>(reply: Reply<Result>, result: Result): void;
export function sendReply(reply: Reply<never>, value: unknown, root = 0): void {
  const reference = toReference(reply);
  if (host.inspectReference(reference)[0] === HandleKind.None) return;
  const result = root < 0 ? readGetters([value], getSchema(root))[0] : value;
  checkSyscall(host.invokeWithPayload(Syscall.Reply, result, reference, 0, null), "the result");
  host.clearReference(reference);
}

/** Answers a call with the code and the message of `error`. Most codes tell the caller that its call had no effect. */
export function sendError(reply: Reply<never>, error: KenvatError): void {
  const reference = toReference(reply);
  if (host.inspectReference(reference)[0] === HandleKind.None) return;
  const result = host.invokeSyscall(Syscall.Reply, reference, getStatusCode(error), describeError(error), 0, 0);
  checkSyscall(result, "the error");
  host.clearReference(reference);
}

/** Returns the result in `response`, or throws its error, as `await` would. Use it once, before the hook's first `await`. */
export function decodeResponse<Result>(response: Response): Result;
export function decodeResponse(response: Response, ...types: number[]): unknown {
  const current = openResponse;
  if ((response as unknown) !== current || !current) {
    throw new TypeError("decodeResponse works once for a response, and only before its hook's first await");
  }
  openResponse = undefined;
  return readResult("the call", current.status, getSchema(types[0]));
}

/** Handles an error as that of a method after an `await`: what the hook has done stays. Returns the promise of an `async` hook. */
function runHook(hooks: ReplyHooks, name: keyof ReplyHooks, status: number, callId?: bigint, reply?: Reply): unknown {
  const handleError = (error: unknown) => {
    const isSent = reply && sendErrorReply(toReference(reply), error);
    if (!isSent || !(error instanceof KenvatError)) logError(name, error);
  };
  const response = (openResponse = { status }) as unknown as Response;
  try {
    if (!hooks[name]) throw new TypeError(`the contract has no method ${name}`);
    const result = reply ? hooks.handleRelayedReply!(response, reply) : hooks.handleReply!(callId!, response);
    return result instanceof Promise && result.catch(handleError);
  } catch (error) {
    return handleError(error);
  } finally {
    openResponse = undefined;
  }
}

// The low bits of a call id say where its result goes, as in the Rust SDK: `00` to a promise, `10` to `handleReply`, and `1`
// to `handleRelayedReply`, with the slot of the right to reply in the other bits.

export function encodeRelayId(slot: Word): bigint {
  return (BigInt(slot) << 1n) | 1n;
}

function decodeRelayId(id: bigint): Reply {
  return host.createReply(id >> 1n ? HandleKind.Slot : HandleKind.None, id >> 1n);
}

/** Passes the reply to the call `id`, for which no promise waits, to its hook. Returns the promise of an `async` one. */
export function deliverResponse(hooks: ReplyHooks, id: bigint, status: number): unknown {
  if (id & 1n) return runHook(hooks, "handleRelayedReply", status, undefined, decodeRelayId(id));
  return !!(id & 2n) && runHook(hooks, "handleReply", status, id >> 2n);
}

/** Follows a failed turn of the reply `id`. If that was relayed, the caller gets the failure. */
export function failRelayedCall(id: bigint): void {
  if (id & 1n) host.invokeSyscall(Syscall.Reply, HandleKind.Slot, id >> 1n, TURN_FAILED_STATUS, host.readText(), 0, 0);
}
