// The parts of the engine's encoder and decoder that need JavaScript's own classes.

import { host } from "./host.js";

/** Beyond this, the encoder refuses a value. */
const MAX_COPY_DEPTH = 65;

export function createSet(items: unknown[]): Set<unknown> {
  return new Set(items);
}

/** `parts` alternates keys and values. Returns `undefined` for a repeated key, unless it `permitsRepeats`. */
export function createMap(parts: unknown[], isObject: boolean, permitsRepeats: boolean): unknown {
  const map = new Map<unknown, unknown>();
  for (let index = 0; index < parts.length; index += 2) map.set(parts[index], parts[index + 1]);
  if (2 * map.size < parts.length && !permitsRepeats) return undefined;
  return isObject ? Object.fromEntries(map) : map;
}

export function addItem(collection: object, key: unknown, item: unknown): void {
  if (Array.isArray(collection)) collection.push(item);
  else if (collection instanceof Map) collection.set(key, item);
  else if (collection instanceof Set) collection.add(item);
  else
    Object.defineProperty(collection, String(key), {
      value: item,
      writable: true,
      enumerable: true,
      configurable: true,
    });
}

/** Returns the items of a `Set`, or the alternating keys and values of a `Map`. */
export function listItems(value: unknown): unknown[] {
  if (value instanceof Set) return [...(value as Set<unknown>)];
  if (!(value instanceof Map)) {
    const name = Object.prototype.toString.call(value).slice("[object ".length, -1);
    throw new TypeError(`a value of type ${name} cannot be sent${name === "Promise" ? "; await it first" : ""}`);
  }
  const parts: unknown[] = [];
  value.forEach((item, key) => parts.push(key, item));
  return parts;
}

function copyWithGetters(value: unknown, names: string[], depth: number): unknown {
  if (typeof value !== "object" || !value || host.isReference(value)) return value;
  if (depth > MAX_COPY_DEPTH) throw new TypeError("a value is cyclic, or nested too deeply");
  const copyPart = (part: unknown) => copyWithGetters(part, names, depth + 1);
  if (Array.isArray(value)) return value.map(copyPart);
  if (value instanceof Set) return [...value].map(copyPart);
  if (value instanceof Map) return new Map([...value].map(([key, item]) => [copyPart(key), copyPart(item)]));
  if (Object.prototype.toString.call(value) !== "[object Object]") return value;
  const getters = names
    .filter((name) => !Object.hasOwn(value, name))
    .map((name): [string, unknown] => [name, Reflect.get(value, name)]);
  // Another class can have a method with such a name.
  const fields = [...Object.entries(value), ...getters.filter(([, part]) => typeof part !== "function")];
  return Object.fromEntries(fields.map(([name, part]) => [name, copyPart(part)]));
}

/** Returns a copy of a method's `result`, in which the getters of the JSON array `namesText` are ordinary fields. */
export function readGetters(result: unknown, namesText: string): unknown {
  const copyResult = (value: unknown) => copyWithGetters(value, JSON.parse(namesText) as string[], 0);
  const isThenable =
    !host.isReference(result) && typeof (result as { then?: unknown } | undefined)?.then === "function";
  return isThenable ? Promise.resolve(result).then(copyResult) : copyResult(result);
}

/** CBOR stores a negative integer as its complement. */
export function decodeBignum(bytes: Uint8Array, isNegative: boolean): bigint {
  const magnitude = BigInt(`0x0${bytes.toHex()}`);
  return isNegative ? ~magnitude : magnitude;
}

export function encodeBignum(integer: bigint): [bytes: Uint8Array, isNegative: boolean] {
  const digits = (integer < 0n ? ~integer : integer).toString(16);
  return [Uint8Array.fromHex(digits.length % 2 ? `0${digits}` : digits), integer < 0n];
}

declare global {
  interface Uint8Array {
    toHex(): string;
  }
  interface Uint8ArrayConstructor {
    fromHex(text: string): Uint8Array;
  }
}
