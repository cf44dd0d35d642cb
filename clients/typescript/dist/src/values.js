// The mapping between JavaScript values and the JSON of the HTTP API.
import { KenvatError } from "./errors.js";
import { Reference, RemoteObject } from "./reference.js";
/** An object of the client. Calls to it arrive as events. */
export class OwnObject {
    id;
    constructor(id) {
        this.id = id;
    }
}
/** A value with a CBOR tag. */
export class Tagged {
    tag;
    value;
    constructor(tag, value) {
        this.tag = tag;
        this.value = value;
    }
}
const MAX_NESTING_DEPTH = 100;
const BASE64_CHUNK_BYTES = 8192;
/** Returns JSON text, so that later changes to `value` cannot alter a command that is sent again. */
export function encodeValue(value, session, depth = 0) {
    if (depth > MAX_NESTING_DEPTH)
        refuseArgument(`nesting is deeper than ${MAX_NESTING_DEPTH} levels`);
    if (value === undefined || value === null)
        return "null";
    if (typeof value === "string" || typeof value === "boolean")
        return JSON.stringify(value);
    if (typeof value === "number")
        return encodeNumber(value);
    if (typeof value === "bigint")
        return `{"$int":"${value}"}`;
    const encodeItem = (item) => encodeValue(item, session, depth + 1);
    if (Array.isArray(value))
        return `[${Array.from(value, encodeItem).join()}]`;
    if (value instanceof RemoteObject)
        return encodeValue(value.reference, session, depth);
    if (value instanceof Reference) {
        if (value.session.id !== session.id)
            refuseArgument(`slot ${value.slot} belongs to session ${value.session.id}, not ${session.id}`);
        return `{"$ref":${value.slot}}`;
    }
    if (value instanceof Uint8Array)
        return `{"$bytes":"${encodeBase64(value)}"}`;
    if (value instanceof OwnObject)
        return `{"$own":"${value.id}"}`;
    if (value instanceof Tagged)
        return `{"$tag":[${value.tag},${encodeItem(value.value)}]}`;
    const entries = listEntries(value);
    if (entries.every(([key]) => typeof key === "string" && !key.startsWith("$"))) {
        return `{${entries.map((entry) => entry.map(encodeItem).join(":")).join()}}`;
    }
    return `{"$map":[${entries.map((entry) => `[${entry.map(encodeItem).join()}]`).join()}]}`;
}
/** Converts parsed JSON, reusing its objects. */
export function decodeValue(json, session) {
    if (typeof json !== "object" || json === null)
        return json;
    if (Array.isArray(json))
        return json.map((item) => decodeValue(item, session));
    const fields = json;
    if ("$int" in fields)
        return BigInt(fields.$int);
    if ("$ref" in fields)
        return new Reference(session, fields.$ref, BigInt(fields.vat));
    if ("$bytes" in fields)
        return decodeBase64(fields.$bytes);
    if ("$float" in fields)
        return Number(fields.$float.replace("inf", "Infinity"));
    if ("$map" in fields)
        return new Map(decodeValue(fields.$map, session));
    if ("$tag" in fields)
        return new Tagged(...decodeValue(fields.$tag, session));
    for (const key of Object.keys(fields))
        fields[key] = decodeValue(fields[key], session);
    return fields;
}
export function refuseArgument(message) {
    throw new KenvatError({ outcome: "not_submitted", code: "InvalidArgument", message });
}
function encodeNumber(value) {
    if (!Number.isFinite(value))
        return `{"$float":"${value}"}`;
    if (Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) <= 2 ** 64) {
        refuseArgument(`the number ${value} may have been rounded; pass a bigint`);
    }
    return String(value);
}
function listEntries(value) {
    if (value instanceof Map)
        return [...value];
    const kind = Object.prototype.toString.call(value);
    if (kind !== "[object Object]")
        refuseArgument(`${kind} cannot be sent`);
    return Object.entries(value).filter(([, field]) => field !== undefined);
}
function encodeBase64(bytes) {
    if (typeof Buffer !== "undefined")
        return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length).toString("base64");
    let text = "";
    for (let offset = 0; offset < bytes.length; offset += BASE64_CHUNK_BYTES) {
        text += String.fromCharCode(...bytes.subarray(offset, offset + BASE64_CHUNK_BYTES));
    }
    return btoa(text);
}
function decodeBase64(text) {
    if (typeof Buffer !== "undefined")
        return new Uint8Array(Buffer.from(text, "base64"));
    return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
