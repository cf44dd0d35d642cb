import { Reference, RemoteObject } from "./reference.js";
import type { Session } from "./session.js";
/** Integers beyond ±(2⁵³ − 1) are `bigint`. `undefined` is sent as null, and a field that holds it is left out. */
export type Value = undefined | null | boolean | number | bigint | string | Uint8Array | Reference | RemoteObject | OwnObject | Tagged | readonly Value[] | ReadonlyMap<Value, Value> | {
    readonly [key: string]: Value;
};
/** An object of the client. Calls to it arrive as events. */
export declare class OwnObject {
    readonly id: bigint;
    constructor(id: bigint);
}
/** A value with a CBOR tag. */
export declare class Tagged {
    readonly tag: number | bigint;
    readonly value: Value;
    constructor(tag: number | bigint, value: Value);
}
/** Returns JSON text, so that later changes to `value` cannot alter a command that is sent again. */
export declare function encodeValue(value: Value, session: Session, depth?: number): string;
/** Converts parsed JSON, reusing its objects. */
export declare function decodeValue(json: unknown, session: Session): Value;
export declare function refuseArgument(message: string): never;
