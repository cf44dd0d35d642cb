// Outgoing calls, and the replies of methods that outlast their first turn.

import type { Attestation, OneWay, Reference } from "../src/types.js";
import { checkSyscall, KenvatError, logError, sendErrorReply } from "./errors.js";
import { ANY_TYPE, HandleKind, host, type RemoteMethod, Syscall } from "./host.js";
import { waitForReply } from "./tasks.js";

type Method = (...methodArguments: unknown[]) => unknown;

const FORWARDED_FLAG = 8;
/** Code that inspects an object reads these. `await reference` must not call a remote `then`. */
const INSPECTED_NAMES = ["then", "toJSON"];

export function sendCall(target: Reference, method: string, values: unknown[], callId: number, flags: number): void {
  checkSyscall(host.invokeWithPayload(Syscall.Send, values, target, method, null, callId, 0, 0, flags), method);
}

function startCall(target: Reference, [method, resultType, flags]: RemoteMethod, values: unknown[]): Promise<unknown> {
  return waitForReply(method, resultType, (id) => sendCall(target, method, values, id, flags));
}

function sendOneWay(target: Reference, [method, , flags]: RemoteMethod, values: unknown[]): void {
  sendCall(target, method, values, 0, flags);
}

function forwardCall(target: Reference, [method, , flags]: RemoteMethod, values: unknown[]): Promise<void> {
  const reply = host.getReply();
  if (!reply) throw new TypeError("forward works once in a call, and only before its first await");
  const words = [target, method, null, 0, ...reply, flags | FORWARDED_FLAG];
  checkSyscall(host.invokeWithPayload(Syscall.Send, values, ...words), method);
  host.consumeReply();
  return Promise.resolve();
}

function bindMethod(
  target: Reference,
  name: string | symbol,
  submit: (target: Reference, method: RemoteMethod, values: unknown[]) => unknown,
): Method | undefined {
  const method = typeof name === "string" && host.isReference(target) ? host.findMethod(target, name) : undefined;
  if (method) return (...values) => submit(target, method, values);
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
const forwardHandler: ProxyHandler<Reference> = { get: (target, name) => bindMethod(target, name, forwardCall) };

/** `send(shop).restock(5n)` requests no reply. It throws if the call is refused, and a later error goes to the log. */
export function send<Target extends Reference>(target: Target): OneWay<Target> {
  return new Proxy(target, oneWayHandler) as unknown as OneWay<Target>;
}

/** `return forward(purse).getBalance()` lets `purse` answer the caller directly. Use it before any `await`. */
export function forward<Target extends Reference>(target: Target): Target {
  return new Proxy<Target>(target, forwardHandler);
}

/** Calls any method by its name on the wire. The result is not checked, and its integers are numbers up to 2^53. */
export function callMethod(target: Reference, method: string, ...methodArguments: unknown[]): Promise<unknown> {
  return startCall(target, [method, ANY_TYPE, 0], methodArguments);
}

/** Asks the kernel which code `target` runs. */
export function attestCode(target: Reference): Promise<Attestation> {
  return callMethod(target, "$attest") as Promise<Attestation>;
}

export function replyWhenSettled(promise: Promise<unknown>, reply: Reference, method: string): void {
  const handleError = (error: unknown) => {
    if (!sendErrorReply(reply, error) || !(error instanceof KenvatError)) logError(method, error);
    host.clearReference(reply);
  };
  const handleResult = (result: unknown) => {
    if (host.inspectReference(reply)[0] === HandleKind.None) return;
    try {
      checkSyscall(host.invokeWithPayload(Syscall.Reply, result, reply, 0, null), "the result");
      host.clearReference(reply);
    } catch (error) {
      handleError(error);
    }
  };
  promise.then(handleResult, handleError);
}
