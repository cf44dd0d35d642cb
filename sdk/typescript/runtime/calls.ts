// Outgoing calls, and the replies of methods that outlast their first turn.

import type { Attestation, OneWay, Reference, Reply } from "../src/types.js";
import { checkSyscall, KenvatError, logError, sendErrorReply } from "./errors.js";
import { readGetters } from "./getters.js";
import { ANY_TYPE, host, type RemoteMethod, Syscall, type Word } from "./host.js";
import { convertKeyedCall } from "./names.js";
import { encodeRelayId, getOwnReply, sendReply, toReference } from "./replies.js";
import { encodeExplicitId, waitForReply } from "./tasks.js";

type Method = (...methodArguments: unknown[]) => unknown;
type Submit = (target: Reference, method: RemoteMethod, values: unknown[]) => unknown;

const FORWARDED_FLAG = 8;
/** In the schema, it marks a method that takes its idempotency key first. */
const KEYED_FLAG = 256;
/** The flags of a method also have the description of its arguments' getters, times this. */
const GETTERS_FACTOR = 512;
/** Code that inspects an object reads these. `await reference` must not call a remote `then`. */
const INSPECTED_NAMES = ["then", "toJSON"];

export function sendCall(target: Reference, method: string, values: unknown[], callId: Word, flags: number): void {
  checkSyscall(host.invokeWithPayload(Syscall.Send, values, target, method, null, callId, 0, 0, flags), method);
}

function startCall(target: Reference, [method, resultType, flags]: RemoteMethod, values: unknown[]): Promise<unknown> {
  return waitForReply(method, resultType, (id) => sendCall(target, method, values, id, flags));
}

function sendOneWay(target: Reference, [method, , flags]: RemoteMethod, values: unknown[]): void {
  sendCall(target, method, values, 0, flags);
}

/** Sends a call that uses up `reply`, or else the current call's right to reply. */
function passReply(action: "forward" | "relay", reply: Reply<never> | undefined): Submit {
  return (target, [method, , flags], values) => {
    const [kind, slot] = reply ? host.inspectReference(toReference(reply)) : getOwnReply(action);
    const route = action === "relay" ? [encodeRelayId(slot), 0, 0] : [0, kind, slot];
    const words = [target, method, null, ...route, flags | FORWARDED_FLAG];
    checkSyscall(host.invokeWithPayload(Syscall.Send, values, ...words), method);
    if (reply) host.clearReference(toReference(reply));
    else host.consumeReply();
    return Promise.resolve();
  };
}

function submitCall(submit: Submit, target: Reference, method: RemoteMethod, values: unknown[]): unknown {
  // Null would not select a parameter's default.
  while (values.length && values[values.length - 1] === undefined) values.pop();
  if (method[2] >= GETTERS_FACTOR) {
    const [wireName, resultType, flags] = method;
    values = readGetters(values, Math.floor(flags / GETTERS_FACTOR));
    method = [wireName, resultType, flags % GETTERS_FACTOR];
  }
  if (!(method[2] & KEYED_FLAG)) return submit(target, method, values);
  const [wireName, ledgerValues] = convertKeyedCall(method[0], values);
  return submit(target, [wireName, method[1], method[2] ^ KEYED_FLAG], ledgerValues);
}

function bindMethod(target: Reference, name: string | symbol, submit: Submit): Method | undefined {
  const method = typeof name === "string" && host.isReference(target) ? host.findMethod(target, name) : undefined;
  if (method) return (...values) => submitCall(submit, target, method, values);
  if (typeof name !== "string" || INSPECTED_NAMES.includes(name)) return undefined;
  if (name in Object.prototype) return Reflect.get(Object.prototype, name) as Method;
  return () => {
    throw new TypeError(`the type with which this reference arrived has no method ${name}; use castReference`);
  };
}

/** Gives each reference the methods of its declared type, with no memory per type. */
export const referencePrototype = new Proxy(
  {},
  { get: (_, name, target: Reference) => bindMethod(target, name, startCall) },
);
const oneWayHandler: ProxyHandler<Reference> = { get: (target, name) => bindMethod(target, name, sendOneWay) };

function bindMethods(reference: Reference, submit: Submit): unknown {
  return new Proxy(reference, { get: (target, name) => bindMethod(target, name, submit) });
}

/** `send(shop).restock(5n)` requests no reply. It throws if the call is refused, and a later error goes to the log. */
export function send<Target extends Reference>(target: Target): OneWay<Target> {
  return new Proxy(target, oneWayHandler) as unknown as OneWay<Target>;
}

/** `sendWithId(shop, 7n).getPrice()` passes the result to the contract's `handleReply(7n, response)`, also after an upgrade. */
export function sendWithId<Target extends Reference>(target: Target, callId: bigint): OneWay<Target> {
  const id = encodeExplicitId("callId", callId);
  const submit: Submit = (_, [method, , flags], values) => sendCall(target, method, values, id, flags);
  return bindMethods(target, submit) as OneWay<Target>;
}

/** `return forward(purse).getBalance()` lets `purse` answer the caller directly. Without `reply`, use it before any `await`. */
export function forward<Target extends Reference>(target: Target, reply?: Reply<never>): Target {
  return bindMethods(target, passReply("forward", reply)) as Target;
}

/** Like `forward`, but the result goes to the contract's `handleRelayedReply(response, reply)`, also after an upgrade. */
export function relay<Target extends Reference>(target: Target, reply?: Reply<never>): Target {
  return bindMethods(target, passReply("relay", reply)) as Target;
}

/** Calls any method by its name on the wire. The result is not checked, and its integers are numbers up to 2^53. */
export function callMethod(target: Reference, method: string, ...methodArguments: unknown[]): Promise<unknown> {
  return startCall(target, [method, ANY_TYPE, 0], methodArguments);
}

/** Asks the kernel which code `target` runs. */
export function attestCode(target: Reference): Promise<Attestation> {
  return callMethod(target, "$attest") as Promise<Attestation>;
}

/** An `async` hook has no caller, and no `method`. */
export function replyWhenSettled(promise: Promise<unknown>, reply: Reference, method = "unhandled rejection"): void {
  const handleError = (error: unknown) => {
    if (!sendErrorReply(reply, error) || !(error instanceof KenvatError)) logError(method, error);
  };
  const handleResult = (result: unknown) => {
    try {
      sendReply(reply as unknown as Reply, result);
    } catch (error) {
      handleError(error);
    }
  };
  promise.then(handleResult, handleError);
}
