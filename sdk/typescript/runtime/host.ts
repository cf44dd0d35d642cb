// The functions of engine/src/host.rs, and the constants of docs/abi.md. Scripts cannot reach `host`.

import type { Reference, Reply } from "../src/types.js";

/** A bigint only beyond 2^53. */
export type Word = number | bigint;
/** An offset in the script's schema. */
export type Schema = number;
/** A reference takes two words, and so do a string and bytes. `null` stands for the four words of a payload and its handles. */
type SyscallArgument = Word | Reference | string | Uint8Array | null;

interface Host {
  install(hooks: unknown[], referencePrototype: object): void;
  /** A negative result is a negated status. */
  invokeSyscall(operation: Syscall, ...words: SyscallArgument[]): Word;
  invokeWithPayload(operation: Syscall, payload: unknown, ...words: SyscallArgument[]): Word;
  describeOverload(): string;
  readHeader(field: HeaderField): bigint;
  /** Fails the turn unless the input's payload has these parameters. */
  readArguments(parameters: Schema): unknown[];
  /** Throws unless the input's payload has this type. */
  readResult(type: Schema): unknown;
  readText(): string;
  readSection(name: string): string | undefined;
  /** Returns the call's right to reply, until its method returns or awaits. */
  getReply(): [kind: HandleKind, value: Word] | undefined;
  consumeReply(): void;
  /** Returns whether any code that can still continue waits for a promise. The time is proportional to the heap. */
  hasAwaitedPromise(): boolean;
  isPromiseAwaited(promise: Promise<unknown>): boolean;
  /** Follows a failed `Continue` turn. Its `await` throws `error`, or without one, its job is dropped. */
  failWokenMethod(error?: Error): void;
  getRoot(index: number): Schema;
  readName(name: Schema): string;
  /** The object takes over the slot. */
  createReference(kind: HandleKind, value: Word, methods: Schema): Reference;
  /** The object takes over the slot, and does not count as a task. */
  createReply(kind: HandleKind, value: Word): Reply;
  isReference(value: unknown): value is Reference;
  inspectReference(reference: Reference): [kind: HandleKind, value: Word, methods: Schema];
  /** Records that the slot was freed. */
  clearReference(reference: Reference): void;
  findMethod(reference: Reference, name: string): RemoteMethod | undefined;
  /** Without `methods`, the object forwards to `target`. Without `target`, it is removed. Returns whether `id` was in use. */
  setObject(id: Word, target?: object, methods?: Schema): boolean;
  getObject(id: Word): object | undefined;
  evaluateContract(): void;
  beginExport(states: unknown[]): void;
  writeChunk(): void;
  /** Returns the states after the last chunk. */
  readChunk(types: Schema): unknown[] | undefined;
  /** Marks each right to reply that is unused, and each suspended method. Returns whether any of them was marked before. */
  markWaitingReplies(): boolean;
  collectGarbage(): void;
  encodeText(text: string): Uint8Array;
  /** In a stream, it leaves out an incomplete character at the end. */
  decodeText(bytes: Uint8Array, isStream: boolean): [text: string, decodedCount: number, hasError: boolean];
}

export type RemoteMethod = [wireName: string, result: Schema, flags: number];

export const host = (globalThis as unknown as { host: Host }).host;
Reflect.deleteProperty(globalThis, "host");

export const ANY_TYPE = 0;
export const NO_METHODS = 0;

export const enum Syscall {
  Send = 2,
  Reply = 3,
  Drop = 4,
  SetTimer = 5,
  CancelTimer = 6,
  Log = 7,
  Abort = 8,
  GetVatId = 9,
  Attenuate = 10,
  ResolveOwn = 11,
  GetRandom = 12,
  ReportTasks = 16,
  Reject = 17,
  RepeatCleanup = 31,
}

export const enum InputKind {
  Start = 1,
  Call,
  Reply,
  Timer,
  Cleanup,
  Export,
  Import,
  Continue,
}

export const enum HeaderField {
  Kind,
  SenderVat,
  TimeUs,
  OwnVat,
  IdEpoch,
}

export const enum HandleKind {
  None,
  Slot,
  Own,
}

export const enum LogLevel {
  Error = 1,
  Warning,
  Info,
  Debug,
}
