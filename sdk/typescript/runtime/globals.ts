// The globals beyond ECMAScript, which ../src/globals.d.ts declares.

import { getRandomBytes } from "./context.js";
import { describeError } from "./errors.js";
import { host, LogLevel, Syscall } from "./host.js";
import { TextDecoder, TextEncoder, viewBytes } from "./text.js";

const MAX_FORMATTED_DEPTH = 4;
/** The kernel truncates a log line to 1,024 bytes. */
const MAX_FORMATTED_ITEM_COUNT = 100;

function formatValue(value: unknown, depth: number): string {
  if (typeof value === "string") return depth ? JSON.stringify(value) : value;
  if (typeof value !== "object" || value === null) return String(value);
  if (value instanceof Error) return describeError(value);
  if (host.isReference(value)) return "[reference]";
  if (depth === MAX_FORMATTED_DEPTH) return "...";
  const isList = Array.isArray(value) || value instanceof Set || value instanceof Map || ArrayBuffer.isView(value);
  // Listing the items of any other iterable could use them up.
  if (Symbol.iterator in value !== isList) return Object.prototype.toString.call(value);
  const items = isList ? [...(value as Iterable<unknown>)] : Object.entries(value);
  const formatItem = (item: unknown) => formatValue(item, depth + 1);
  const formatField = (field: unknown) => `${(field as string[])[0]}: ${formatItem((field as unknown[])[1])}`;
  const text = items
    .slice(0, MAX_FORMATTED_ITEM_COUNT)
    .map(isList ? formatItem : formatField)
    .join(", ");
  return isList ? `[${text}]` : `{ ${text} }`;
}

function createLogFunction(level: LogLevel): (...values: unknown[]) => void {
  return (...values) =>
    void host.invokeSyscall(Syscall.Log, level, values.map((value) => formatValue(value, 0)).join(" "));
}

export function installGlobals(): void {
  // The engine's own generator has the same state in every vat.
  Math.random = () => Number(new BigUint64Array(getRandomBytes(8).buffer)[0]! >> 11n) / 2 ** 53;
  Object.assign(globalThis, {
    console: {
      error: createLogFunction(LogLevel.Error),
      warn: createLogFunction(LogLevel.Warning),
      info: createLogFunction(LogLevel.Info),
      log: createLogFunction(LogLevel.Info),
      debug: createLogFunction(LogLevel.Debug),
    },
    crypto: {
      getRandomValues(view: ArrayBufferView) {
        viewBytes(view).set(getRandomBytes(view.byteLength));
        return view;
      },
    },
    TextEncoder,
    TextDecoder,
  });
}
