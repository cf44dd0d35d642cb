// The errors of calls, and how a thrown value becomes a failed turn or a log line.

import type { Reference } from "../src/types.js";
import { HeaderField, host, InputKind, LogLevel, Syscall, type Word } from "./host.js";
import { describeLocation } from "./locations.js";

/** By status code, from 1. */
const STATUS_NAMES = [
  "Application",
  "TurnFailed",
  "Overloaded",
  "QuotaExceeded",
  "InvalidReference",
  "Forbidden",
  "Retired",
  "UnknownMethod",
  "InvalidArgument",
  "LimitExceeded",
  "Abandoned",
  "VatDeleted",
  "VatSuspended",
  "Conflict",
] as const;
const APPLICATION_STATUS = 1;
/** Keeps an error's text, in UTF-8, well below the limit of a payload. */
const MAX_ERROR_LENGTH = 64 << 10;
const FAILURE_CODES: readonly string[] = ["Application", "TurnFailed", "Abandoned", "VatDeleted"];

/** The status of a reply. */
export type Status = (typeof STATUS_NAMES)[number];

/**
 * Besides a status:
 * - `Timeout`: `withTimeout` has stopped waiting.
 * - `UnexpectedReply`: the call has succeeded, but its result does not have the declared type.
 * - `ReplyLost`: the reply or timer has arrived, but the turn that handled it exceeded a limit and was undone.
 */
export type ErrorCode = Status | "Timeout" | "UnexpectedReply" | "ReplyLost";

/**
 * - `rejected`: the call had no effect.
 * - `failed`: the method ran and gave no result. What it did in earlier turns stays.
 * - `unknown`: the call may have succeeded, or may still do so.
 */
export type Outcome = "rejected" | "failed" | "unknown";

/** The error of a call, and the way for a method to refuse one. Any other error counts as a bug, and is logged. */
export class KenvatError extends Error {
  constructor(
    message: string,
    readonly code: ErrorCode = "Application",
  ) {
    super(message);
  }

  get outcome(): Outcome {
    if (FAILURE_CODES.includes(this.code)) return "failed";
    return STATUS_NAMES.includes(this.code as Status) ? "rejected" : "unknown";
  }
}
KenvatError.prototype.name = "KenvatError";

/** Throws a `KenvatError` unless `condition` holds. Before a method's first `await`, that undoes the whole call. */
export function ensure(condition: unknown, message: string, code?: Status): asserts condition {
  if (!condition) throw new KenvatError(message, code);
}

export function getStatusName(status: number): Status {
  return STATUS_NAMES[status - 1] ?? "Application";
}

export function getStatusCode(error: KenvatError): number {
  return STATUS_NAMES.indexOf(error.code as Status) + 1 || APPLICATION_STATUS;
}

export function throwRefusal(result: Word, action: string): never {
  const code = getStatusName(-Number(result));
  const causes: Partial<Record<Status, string>> = {
    Overloaded: code === "Overloaded" ? `${host.describeOverload()}; retry later` : "",
    QuotaExceeded: "the account has reached a quota",
    InvalidReference: "a reference is released, or not valid for it",
    Forbidden: "the reference or the turn does not permit it",
    LimitExceeded: "a size or count exceeds its limit",
  };
  throw new KenvatError(`${action} was refused: ${causes[code] ?? "an argument is invalid"}`, code);
}

/** Returns the result of a syscall, unless that is an error. */
export function checkSyscall(result: Word, action: string): Word {
  return result < 0 ? throwRefusal(result, action) : result;
}

/** Returns as much of `text` as can always be sent. */
export function limitText(text: unknown): string {
  return String(text).slice(0, MAX_ERROR_LENGTH).toWellFormed();
}

/** Returns what a caller learns of `error`. */
export function describeError(error: unknown): string {
  if (error instanceof KenvatError) return limitText(error.message);
  return error instanceof Error
    ? `${limitText(error)}${describeLocation(error)}`
    : `uncaught value: ${limitText(error)}`;
}

export function logError(context: string, error: unknown): void {
  const isExpected = error instanceof KenvatError;
  const text = `${context}: ${describeError(error)}${isExpected ? describeLocation(error) : ""}`;
  host.invokeSyscall(Syscall.Log, isExpected ? LogLevel.Warning : LogLevel.Error, text);
}

/** Uses up `reply`, and returns whether its caller gets `error`. If that is refused, the caller gets `Abandoned`. */
export function sendErrorReply(reply: Reference, error: unknown): boolean {
  // Earlier turns of the call have committed, so no status may say that it had no effect.
  const isSent = host.invokeSyscall(Syscall.Reply, reply, APPLICATION_STATUS, describeError(error), 0, 0) === 0;
  if (!isSent) host.invokeSyscall(Syscall.Drop, reply);
  host.clearReference(reply);
  return isSent;
}

/** Undoes the turn. Its call has no effect then, so a `KenvatError` keeps its status. */
export function failTurn(error: unknown): void {
  if (error instanceof KenvatError && Number(host.readHeader(HeaderField.Kind)) === Number(InputKind.Call)) {
    host.invokeSyscall(Syscall.Reject, getStatusCode(error), error.message);
  }
  host.invokeSyscall(Syscall.Abort, describeError(error));
}

/** The promises that this turn has rejected and nothing has handled, with their errors. */
const unhandledRejections = new Map<unknown, unknown>();

export function trackRejection(promise: unknown, error: unknown, isHandled: boolean): void {
  if (isHandled) unhandledRejections.delete(promise);
  else unhandledRejections.set(promise, error);
}

export function reportRejections(): void {
  for (const error of unhandledRejections.values()) logError("unhandled rejection", error);
  unhandledRejections.clear();
}
