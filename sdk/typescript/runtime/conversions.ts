// The parts of the engine's encoder and decoder that need JavaScript's own classes.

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
