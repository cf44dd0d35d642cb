// The mapping between a test's values and the JSON of `kenvat test-kernel`, which is that of the HTTP API.

/** The index of each reference in the kernel's table, and its vat. */
export const referenceFields = new WeakMap<object, { $ref: number; vat: bigint }>();

const BIGNUM_TAGS = { positive: 2, negative: 3 };

function encodeInteger(integer: bigint): unknown {
  const magnitude = integer < 0n ? ~integer : integer;
  if (magnitude < 2n ** 64n) return { $int: String(integer) };
  const digits = magnitude.toString(16);
  const bytes = Buffer.from(digits.length % 2 ? `0${digits}` : digits, "hex");
  return { $tag: [integer < 0n ? BIGNUM_TAGS.negative : BIGNUM_TAGS.positive, encodeValue(bytes)] };
}

export function encodeValue(value: unknown): unknown {
  if (typeof value === "bigint") return encodeInteger(value);
  if (typeof value === "number" && !Number.isFinite(value)) return { $float: String(value) };
  if (typeof value === "function" || value instanceof Promise)
    throw new TypeError("a function or a promise cannot be sent");
  if (typeof value !== "object" || value === null) return value ?? null;
  if (referenceFields.has(value)) return { $ref: referenceFields.get(value)!.$ref };
  if (value instanceof Uint8Array) return { $bytes: Buffer.from(value).toString("base64") };
  if (Array.isArray(value) || value instanceof Set) return Array.from(value as unknown[], encodeValue);
  const entries = value instanceof Map ? [...value] : Object.entries(value).filter(([, field]) => field !== undefined);
  return { $map: entries.map(encodeValue) };
}

/** Every integer becomes a bigint, because a test does not know the declared types at run time. */
export function decodeValue(json: unknown, createReference: (index: number, vat: bigint) => unknown): unknown {
  const decodeItem = (item: unknown) => decodeValue(item, createReference);
  if (Number.isSafeInteger(json)) return BigInt(json as number);
  if (typeof json !== "object" || json === null) return json;
  if (Array.isArray(json)) return json.map(decodeItem);
  const fields = json as Record<string, string>;
  if (fields.$int) return BigInt(fields.$int);
  if (fields.$float) return Number(fields.$float.replace("inf", "Infinity"));
  if ("$bytes" in fields) return new Uint8Array(Buffer.from(fields.$bytes, "base64"));
  if ("$ref" in fields) return createReference(Number(fields.$ref), BigInt(fields.vat!));
  if ("$map" in fields) return new Map(decodeItem(fields.$map) as [unknown, unknown][]);
  if ("$tag" in fields) {
    const [tag, bytes] = decodeItem(fields.$tag) as [bigint, Uint8Array];
    const magnitude = BigInt(`0x0${Buffer.from(bytes).toString("hex")}`);
    return Number(tag) === BIGNUM_TAGS.negative ? ~magnitude : magnitude;
  }
  return Object.fromEntries(Object.entries(fields).map(([name, field]) => [name, decodeItem(field)]));
}
