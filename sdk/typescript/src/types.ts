// The types with which a contract declares references and integers. `kenvat build` recognizes their marker properties.

/** The right to call one object. An interface that extends it declares the methods, each of which returns a promise. */
export interface Reference {
  /** Exists only in the type. */
  readonly __reference: true;
}

/**
 * The single-use right to answer a call with a `Result`. It can be stored, also in the state of an upgrade, and sending it moves it
 * to the receiver. If it is dropped unused, the caller gets `Abandoned`.
 */
export interface Reply<Result = unknown> {
  /** Exists only in the type. */
  readonly __reply: (result: Result) => void;
}

/** The reply to a call of `sendWithId` or `relay`. `decodeResponse` reads it. */
export interface Response {
  /** Exists only in the type. */
  readonly __response: true;
}

/** A bigint from 0 to 2^64 - 1. As a parameter, it refuses negative integers, which `bigint` accepts. */
export type Unsigned = bigint & { readonly __unsigned?: true };

/** A number without a fraction. As a parameter, it refuses floats, which `number` accepts. */
export type Integer = number & { readonly __integer?: true };

type AnyFunction = (...values: never[]) => unknown;

/** The methods that only the SDK calls, even if they are public. */
export type HookName =
  | "exportState"
  | "handleTimer"
  | "handleReply"
  | "handleRelayedReply"
  | "handleOffer"
  | "handleGroupOffer"
  | "handleOfferClosed"
  | "handleUnreadableOfferClosed"
  | "handleSettlementRefused";

type MethodKey<Target> = { [Name in keyof Target]: Target[Name] extends AnyFunction ? Name : never }[keyof Target];

/** A reference to an instance of the class `Target`. */
export type Remote<Target> = Reference & {
  [
    Name in keyof Target as Name extends HookName ? never : Target[Name] extends AnyFunction ? Name : never
  ]: Target[Name] extends (...values: infer Parameters) => infer Result
    ? (...values: Parameters) => Promise<Awaited<Result>>
    : never;
};

/** Any string for a reference without declared methods. */
export type MethodName<Target> = string & ([MethodKey<Target>] extends [never] ? string : MethodKey<Target>);

export type OneWay<Target> = {
  [Name in MethodKey<Target>]: Target[Name] extends (...values: infer Parameters) => unknown
    ? (...values: Parameters) => void
    : never;
};

export type Role = "kernel" | "account" | "session" | "contract" | "ledger" | "escrow";

/** What the kernel certifies about the code behind a reference. */
export interface Attestation {
  role: Role;
  /** The SHA-256 hash of the module, in hexadecimal. */
  code_hash: string;
  is_upgradable: boolean;
}
