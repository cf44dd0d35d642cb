import { KenvatError, type Outcome } from "./errors.js";
import type { NodePool } from "./nodes.js";
import { type EventBody, MAX_BATCH_LENGTH, PLACEHOLDER_COMMAND, PLACEHOLDER_SLOT, Pipeline } from "./pipeline.js";
import { Reference, type SavedReference } from "./reference.js";
import { type Value, decodeValue, encodeValue, refuseArgument } from "./values.js";

export interface SessionOptions {
  /** Makes the cluster keep each reply until `confirmReply`, so that a crash cannot lose one that was being handled. */
  retainsReplies?: boolean;
}

/** A call to an `OwnObject`, or the reply to a call that an earlier process made. */
export type SessionEvent = { index: number; error?: KenvatError } & (
  | { kind: "message"; object: bigint; method: string; arguments: Value[] }
  | { kind: "reply"; sequence: number; result: Value }
);

interface PendingReply {
  resolve(result: Value): void;
  reject(error: KenvatError): void;
  /** Why a placeholder has replaced the command. */
  refusal?: KenvatError;
}

const SECRET_PATTERN = /^kvs1_(\d+)_(\d+)_[0-9a-f]{32}$/i;
/** The node's limit for a body, less the fields of a batch. */
const MAX_COMMAND_BYTES = (16 << 20) - 64;

/** An ordered, exactly-once stream of calls, with the references that they returned. */
export class Session {
  readonly id: string;
  /** The target of the token that opened the session. */
  readonly root: Reference;
  readonly #secret: string;
  readonly #nodes: NodePool;
  readonly #options: SessionOptions & { timeoutMs: number };
  readonly #pendingReplies = new Map<number, PendingReply>();
  readonly #recoveredReplies = new Map<number, Promise<Value>>();
  /** The event index of each retained reply by sequence number, in ascending order of index. */
  readonly #retainedIndexes = new Map<number, number>();
  readonly #inbox = new Map<number, SessionEvent>();
  #inboxWaiters: (() => void)[] = [];
  #pipeline: Pipeline;
  #endError?: KenvatError;

  /** @internal */
  constructor(secret: string, nodes: NodePool, options: SessionOptions & { timeoutMs: number }) {
    const [, id, rootVat] = SECRET_PATTERN.exec(secret) ?? [];
    if (!id || !rootVat)
      refuseArgument("a session's secret has the form kvs1_<session>_<root vat>_<32 hexadecimal digits>");
    this.id = id;
    this.root = new Reference(this, 0, BigInt(rootVat));
    this.#secret = secret;
    this.#nodes = nodes;
    this.#options = options;
    this.#pipeline = this.#createPipeline(0);
  }

  /** The number that the next command gets. */
  get nextSequence(): number {
    return this.#pipeline.nextSequence;
  }

  /** Returns all that `Client.resumeSession` needs. It never changes, and is as secret as a token. */
  exposeSecret(): string {
    return this.#secret;
  }

  restoreReference(saved: SavedReference): Reference {
    return decodeValue(saved, this) as Reference;
  }

  /** Returns the reply to one of the `sequences` that `Client.resumeSession` was given. */
  getReply<Result = Value>(sequence: number): Promise<Result> {
    const reply =
      this.#recoveredReplies.get(sequence) ?? refuseArgument(`sequence ${sequence} was not passed to resumeSession`);
    return reply as Promise<Result>;
  }

  /** With `retainsReplies`, lets the cluster discard a reply that has arrived. */
  confirmReply(sequence: number): void {
    this.#retainedIndexes.delete(sequence);
  }

  /**
   * Yields events in order until `close` or `detach`. An event counts as handled when the loop asks for the next one, so
   * after a crash, an exception or a `break` it is delivered again. Run one such loop at a time.
   */
  async *receiveEvents(): AsyncGenerator<SessionEvent, void> {
    while (!this.#endError) {
      const [event] = this.#inbox.values();
      if (event) {
        yield event;
        this.#inbox.delete(event.index);
      } else {
        this.#pipeline.scheduleRequests();
        await new Promise<void>((resolve) => this.#inboxWaiters.push(resolve));
      }
    }
    if (this.#endError.code !== "SessionStopped") throw this.#endError;
  }

  /** Stops using the session and sends its confirmations. The session stays open in the cluster. */
  async detach(): Promise<void> {
    await this.#stop("GET", "detach");
  }

  /** Ends the session for good and frees its references. Unanswered calls get the outcome `unknown`. */
  async close(): Promise<void> {
    await this.#stop("DELETE", "close").catch((error: KenvatError) => {
      if (error.code !== "SessionEnded") throw error;
    });
  }

  /** @internal */
  submitCommand(command: Record<string, Value>): Promise<Value> {
    return new Promise((resolve, reject) => {
      if (this.#endError) throw changeOutcome(this.#endError, "not_submitted");
      // With `retainsReplies`, the caller has recorded the call's number and needs a reply under it.
      if ("method" in command && !command.urgent && !this.#options.retainsReplies && !this.#pipeline.isAdmissionOpen) {
        const message = "overloaded (load_shedding): the client follows the cluster's advice; retry later";
        throw new KenvatError({ outcome: "rejected", code: "Overloaded", cause: "load_shedding", message });
      }
      const json = encodeValue(command, this, -1);
      const sizeBytes = json.length > 4 * MAX_BATCH_LENGTH ? new TextEncoder().encode(json).length : 0;
      if (sizeBytes > MAX_COMMAND_BYTES) refuseArgument(`command size ${sizeBytes} exceeds ${MAX_COMMAND_BYTES}`);
      this.#pendingReplies.set(this.nextSequence, { resolve, reject });
      this.#pipeline.enqueueCommand(json);
    });
  }

  /** @internal */
  dropSlot(slot: number): void {
    if (!this.#endError) this.#pipeline.enqueueCommand(encodeValue({ drop: [slot] }, this));
  }

  /**
   * Commands of the earlier process may still be on their way. If a new command took the number of one, it could be
   * ignored as a duplicate and get the other's reply. A fence therefore skips every number that may be in use: each
   * earlier command has then either run or never will. The numbers of `sequences` first go to a call that is always
   * rejected, so that each has a reply.
   * @internal
   */
  async takeOver(sequences: readonly number[]): Promise<void> {
    const position = await this.#sendRequest<{ admitted_sequence: number }>("GET");
    this.#pipeline = this.#createPipeline(position.admitted_sequence);
    let lastSequence = position.admitted_sequence;
    for (const sequence of sequences) {
      const reply = new Promise<Value>((resolve, reject) => this.#pendingReplies.set(sequence, { resolve, reject }));
      // The application can attach its handler only after the session has been returned.
      reply.catch(() => undefined);
      this.#recoveredReplies.set(sequence, reply);
      lastSequence = Math.max(lastSequence, sequence);
    }
    while (this.nextSequence <= lastSequence) this.#pipeline.enqueueCommand(PLACEHOLDER_COMMAND);
    const fenceAdmission = new Promise<Value>((resolve, reject) => {
      // No command has this number, and the end of the session rejects the entry.
      this.#pendingReplies.set(0, { resolve, reject });
    });
    this.#pipeline.enqueueFence(() => this.#takePendingReply(0)?.resolve(null));
    await fenceAdmission;
  }

  #createPipeline(admittedSequence: number): Pipeline {
    const owner = {
      id: this.id,
      exposeSecret: () => this.#secret,
      expectsEvents: () => this.#pendingReplies.size > 0 || this.#inboxWaiters.length > 0,
      getFirstRetainedIndex: () => {
        const [[inboxIndex = Infinity], [replyIndex = Infinity]] = [this.#inbox.keys(), this.#retainedIndexes.values()];
        return Math.min(inboxIndex, replyIndex);
      },
      handleEvent: (event: EventBody) => this.#handleEvent(event),
      handleRefusedCommand: (sequence: number, error: KenvatError) => {
        const pendingReply = this.#pendingReplies.get(sequence);
        if (pendingReply) pendingReply.refusal = error;
      },
      handleEnd: (error: KenvatError) => this.#handleEnd(error),
    };
    return new Pipeline(owner, this.#nodes, admittedSequence);
  }

  #takePendingReply(sequence: number): PendingReply | undefined {
    const pendingReply = this.#pendingReplies.get(sequence);
    this.#pendingReplies.delete(sequence);
    return pendingReply;
  }

  #handleEvent(body: EventBody): void {
    const { index, sequence } = body;
    if (sequence !== undefined) return this.#handleReply(body, sequence);
    const [object, callArguments] = decodeValue([body.object, body.arguments ?? []], this) as [number, Value[]];
    const error = body.error && new KenvatError(body.error);
    this.#deliverEvent({
      kind: "message",
      index,
      object: BigInt(object),
      method: body.method!,
      arguments: callArguments,
      error,
    });
  }

  #handleReply({ index, result: json, error: errorBody }: EventBody, sequence: number): void {
    const pendingReply = this.#takePendingReply(sequence);
    if (errorBody?.code === "InvalidReference" && errorBody.message.endsWith(`slot ${PLACEHOLDER_SLOT}`)) {
      if (!pendingReply) return;
      if (pendingReply.refusal) return pendingReply.reject(pendingReply.refusal);
      errorBody = { outcome: "rejected", code: "NeverArrived", message: `call ${sequence} did not reach the session` };
    }
    const [result, error] = [decodeValue(json, this), errorBody && new KenvatError(errorBody)];
    if (!pendingReply) return this.#deliverEvent({ kind: "reply", index, sequence, result, error });
    if (this.#options.retainsReplies) this.#retainedIndexes.set(sequence, index);
    if (error) pendingReply.reject(error);
    else pendingReply.resolve(result);
  }

  #deliverEvent(event: SessionEvent): void {
    this.#inbox.set(event.index, event);
    this.#wakeInboxWaiters();
  }

  #wakeInboxWaiters(): void {
    for (const wake of this.#inboxWaiters.splice(0)) wake();
  }

  #handleEnd(error: KenvatError): void {
    this.#endError ??= changeOutcome(error, "unknown");
    this.#pipeline.stop();
    for (const pendingReply of this.#pendingReplies.values()) pendingReply.reject(this.#endError);
    this.#pendingReplies.clear();
    this.#wakeInboxWaiters();
  }

  #stop(method: string, cause: string): Promise<unknown> {
    this.#handleEnd(new KenvatError({ outcome: "unknown", code: "SessionStopped", message: `${cause}() was called` }));
    return this.#sendRequest(method);
  }

  #sendRequest<Body>(method: string): Promise<Body> {
    const path = `/v1/sessions/${this.id}?confirm=${this.#pipeline.confirmableIndex}`;
    return this.#nodes.sendWithRetries({ method, path, secret: this.#secret }, this.#options.timeoutMs);
  }
}

function changeOutcome({ code, message }: KenvatError, outcome: Outcome): KenvatError {
  return new KenvatError({ outcome, code, message });
}
