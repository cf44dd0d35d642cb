// The mapping between JavaScript values and the JSON of the HTTP API.

import { KenvatError } from "./errors.js";
import { Reference, RemoteObject } from "./reference.js";
import type { Session } from "./session.js";

/** Integers beyond ±(2⁵³ − 1) are `bigint`. `undefined` is sent as null, and a field that holds it is left out. */
export type Value =
  | undefined
  | null
  | boolean
  | number
  | bigint
  | string
  | Uint8Array
  | Reference
  | RemoteObject
  | OwnObject
  | Tagged
  | MapEntries
  | readonly Value[]
  | ReadonlyMap<Value, Value>
  | { readonly [key: string]: Value };

/** An object of the client. Calls to it arrive as events. */
export class OwnObject {
  constructor(readonly id: bigint) {}
}

/** A value with a CBOR tag. */
export class Tagged {
  constructor(
    readonly tag: number | bigint,
    readonly value: Value,
  ) {}
}

/** A map with a repeated key, of which a `Map` would lose an entry. */
export class MapEntries {
  constructor(readonly entries: readonly (readonly [Value, Value])[]) {}
}

const MAX_NESTING_DEPTH = 100;
const BASE64_CHUNK_BYTES = 8192;

/** Returns JSON text, so that later changes to `value` cannot alter a command that is sent again. */
export function encodeValue(value: Value, session: Session, depth = 0): string {
  if (depth > MAX_NESTING_DEPTH) refuseArgument(`nesting is deeper than ${MAX_NESTING_DEPTH} levels`);
  if (value === undefined || value === null) return "null";
  if (typeof value === "string" || typeof value === "boolean") return JSON.stringify(value);
  if (typeof value === "number") return encodeNumber(value);
  if (typeof value === "bigint") return `{"$int":"${value}"}`;
  const encodeItem = (item: Value) => encodeValue(item, session, depth + 1);
  if (Array.isArray(value)) return `[${Array.from(value as Value[], encodeItem).join()}]`;
  if (value instanceof RemoteObject) return encodeValue(value.reference, session, depth);
  if (value instanceof Reference) {
    if (value.session.id !== session.id)
      refuseArgument(`slot ${value.slot} belongs to session ${value.session.id}, not ${session.id}`);
    return `{"$ref":${value.slot}}`;
  }
  if (getTypeName(value) === "Uint8Array") return `{"$bytes":"${encodeBase64(value as Uint8Array)}"}`;
  if (value instanceof OwnObject) return `{"$own":"${value.id}"}`;
  if (value instanceof Tagged) return `{"$tag":[${value.tag},${encodeItem(value.value)}]}`;

  const entries = value instanceof MapEntries ? value.entries : listEntries(value);
  if (!(value instanceof MapEntries) && entries.every(([key]) => typeof key === "string" && !key.startsWith("$"))) {
    return `{${entries.map((entry) => entry.map(encodeItem).join(":")).join()}}`;
  }
  return `{"$map":[${entries.map((entry) => `[${entry.map(encodeItem).join()}]`).join()}]}`;
}

/** Converts parsed JSON, reusing its objects. */
export function decodeValue(json: unknown, session: Session): Value {
  if (typeof json !== "object" || json === null) return json as Value;
  if (Array.isArray(json)) return json.map((item) => decodeValue(item, session));
  const fields = json as Record<string, Value>;
  if ("$int" in fields) return BigInt(fields.$int as string);
  if ("$ref" in fields) return new Reference(session, fields.$ref as number, BigInt(fields.vat as string));
  if ("$bytes" in fields) return decodeBase64(fields.$bytes as string);
  if ("$float" in fields) return Number((fields.$float as string).replace("inf", "Infinity"));
  if ("$map" in fields) return createMap(decodeValue(fields.$map, session) as [Value, Value][]);
  if ("$tag" in fields) return new Tagged(...(decodeValue(fields.$tag, session) as [number, Value]));
  for (const key of Object.keys(fields)) fields[key] = decodeValue(fields[key], session);
  return fields;
}

function createMap(entries: [Value, Value][]): Value {
  const map = new Map(entries);
  return map.size === entries.length ? map : new MapEntries(entries);
}

export function refuseArgument(message: string): never {
  throw new KenvatError({ outcome: "not_submitted", code: "InvalidArgument", message });
}

function encodeNumber(value: number): string {
  if (!Number.isFinite(value)) return `{"$float":"${value}"}`;
  if (Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) <= 2 ** 64) {
    refuseArgument(`the number ${value} may have been rounded; pass a bigint`);
  }
  return String(value);
}

/** Unlike `instanceof`, it recognizes the built-in types of another realm, such as a frame or a jsdom environment. */
function getTypeName(value: object): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

function listEntries(value: object): [Value, Value][] {
  const typeName = getTypeName(value);
  if (typeName === "Map") return [...(value as Map<Value, Value>)];
  if (typeName !== "Object") refuseArgument(`[object ${typeName}] cannot be sent`);
  return Object.entries(value as Record<string, Value>).filter(([, field]) => field !== undefined);
}

function encodeBase64(bytes: Uint8Array): string {
  if (typeof Buffer !== "undefined")
    return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("base64");
  let text = "";
  for (let offset = 0; offset < bytes.length; offset += BASE64_CHUNK_BYTES) {
    text += String.fromCharCode(...bytes.subarray(offset, offset + BASE64_CHUNK_BYTES));
  }
  return btoa(text);
}

function decodeBase64(text: string): Uint8Array {
  if (typeof Buffer !== "undefined") return new Uint8Array(Buffer.from(text, "base64"));
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
