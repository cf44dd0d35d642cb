import { type AnswerCheck, type EventBody, isEmptyAnswer, isPosition } from "./answers.js";
import { KenvatError, type Outcome, ignoreErrorCode, rejectionConfirmations } from "./errors.js";
import { type NodePool, isPossibleProxyRefusal } from "./nodes.js";
import { MAX_BATCH_LENGTH, Pipeline, type ReplyConfirmation } from "./pipeline.js";
import { Queue } from "./queue.js";
import { Reference, type SavedReference } from "./reference.js";
import { Recovery, type RecoveryOwner, claimSession, createNeverArrivedError } from "./takeover.js";
import { type Value, decodeValue, encodeValue, refuseArgument } from "./values.js";

export interface SessionOptions {
  /**
   * Makes the cluster keep each reply until `confirmReply`, so that a crash cannot lose one that was being handled. It is
   * off because replies that nobody confirms fill the session. Set it in a process that resumes its sessions.
   */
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
  /** Whether the caller never learns the call's number, and so cannot confirm its reply. */
  isInternal?: boolean;
}

const SECRET_PATTERN = /^kvs1_(\d+)_(\d+)_([0-9a-f]{8})[0-9a-f]{24}$/i;
/** The node's limit for a body, less the fields of a batch. */
const MAX_COMMAND_BYTES = (16 << 20) - 64;
/** No session reaches the slots from here on. */
const FIRST_UNUSED_SLOT = 2 ** 52;
const REPLY_CONFIRMATION_RETRY_DELAY_MS = 100;
/**
 * Replies that no batch has confirmed within this time get a request of their own. Behind a load balancer, that request
 * directs the session's events away from the node at which a call waits.
 */
const REPLY_CONFIRMATION_DELAY_MS = 250;
/** The node's limit for `confirm_replies`. */
const MAX_CONFIRMED_REPLY_COUNT = 256;
/** A failure that a proxy's URL limit may explain halves the lists of `confirm_replies`, down to this count. */
const MIN_CONFIRMED_REPLY_COUNT = 16;
/** The failure may have had another cause, so the lists regain their length after at most this many successes. */
const MAX_SHORT_CONFIRMATION_COUNT = 1024;
const CLOSE_RETRY_DELAY_MS = 100;

/** An ordered, exactly-once stream of calls, with the references that they returned. */
export class Session {
  readonly id: string;
  /** The target of the token that opened the session. */
  readonly root: Reference;
  readonly #secret: string;
  /** The target of the calls that only use up a number. It depends on the secret, so no contract can imitate their error. */
  readonly #placeholderSlot: number;
  readonly #placeholderCommand: string;
  readonly #nodes: NodePool;
  readonly #options: SessionOptions & { timeoutMs: number };
  readonly #pendingReplies = new Map<number, PendingReply>();
  readonly #recoveredReplies = new Map<number, Promise<Value>>();
  /** The event index of each retained reply by sequence number, in ascending order of index. */
  readonly #retainedIndexes = new Map<number, number>();
  /** The event indexes of the handled replies that a retained event keeps from being confirmed with all earlier ones. */
  readonly #consumedReplies = {
    indexes: [] as number[],
    /** The indexes of each unanswered request, and whether it has commands. */
    sentLists: new Map<number[], boolean>(),
    /** The most indexes in one request. */
    maxCount: MAX_CONFIRMED_REPLY_COUNT,
    /** The length of the last list that failed, and the number of successful requests since. */
    refusedCount: 0,
    successCount: 0,
    /** The `successCount` at which `maxCount` is reset. It doubles each time, until a list of `refusedCount` succeeds. */
    resetThreshold: 1,
    isConfirming: false,
    /** When `indexes` get a request of their own. */
    deadlineMs: 0,
  };
  readonly #inbox = new Queue<SessionEvent>();
  /** When the handled events get a request of their own, and the pipeline's `requestCount` when the last was handled. */
  #eventConfirmation?: { deadlineMs: number; requestCount?: number };
  /** A session that this client has opened has epoch 0. */
  #epoch = 0;
  #recovery?: Recovery;
  #flush?: Promise<void>;
  #inboxWaiters: (() => void)[] = [];
  #pipeline: Pipeline;
  #endError?: KenvatError;

  /** @internal */
  constructor(secret: string, nodes: NodePool, options: SessionOptions & { timeoutMs: number }) {
    const [, id, rootVat, keyPrefix] = SECRET_PATTERN.exec(secret) ?? [];
    if (!id || !rootVat || !keyPrefix)
      refuseArgument("a session's secret has the form kvs1_<session>_<root vat>_<32 hexadecimal digits>");
    this.id = id;
    this.root = new Reference(this, 0, BigInt(rootVat));
    this.#secret = secret;
    this.#placeholderSlot = FIRST_UNUSED_SLOT + parseInt(keyPrefix, 16);
    this.#placeholderCommand = JSON.stringify({ target: this.#placeholderSlot, method: "" });
    this.#nodes = nodes;
    this.#options = options;
    this.#pipeline = this.#createPipeline(0);
  }

  /** The number that the next command gets. */
  get nextSequence(): number {
    return this.#pipeline.nextSequence;
  }

  /** @internal */
  get timeoutMs(): number {
    return this.#options.timeoutMs;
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
    const index = this.#retainedIndexes.get(sequence);
    this.#retainedIndexes.delete(sequence);
    if (index !== undefined) this.#consumeReply(index);
  }

  #consumeReply(index: number): void {
    if (index <= this.#pipeline.confirmableIndex) return;
    const replies = this.#consumedReplies;
    if (replies.indexes.length === 0) replies.deadlineMs = performance.now() + REPLY_CONFIRMATION_DELAY_MS;
    replies.indexes.push(index);
    void this.#confirmConsumedReplies();
  }

  /**
   * Removes the indexes for one request from the queue. They return to it if that request fails. A session full of handled
   * replies would refuse commands, so these also take the indexes of the requests that they may overtake.
   */
  #takeReplyConfirmation(hasCommands: boolean): ReplyConfirmation | undefined {
    const [replies, { confirmableIndex }] = [this.#consumedReplies, this.#pipeline];
    for (const [indexes, precedesCommands] of replies.sentLists)
      if (hasCommands && !precedesCommands && replies.sentLists.delete(indexes)) replies.indexes.unshift(...indexes);
    replies.indexes = replies.indexes.filter((index) => index > confirmableIndex);
    const indexes = replies.indexes.splice(0, replies.maxCount);
    if (indexes.length === 0) return undefined;
    replies.sentLists.set(indexes, hasCommands);
    const handleResult = (error?: KenvatError) => {
      const isLastRequest = replies.sentLists.delete(indexes);
      if (!error) return this.#recordConfirmationSuccess(indexes.length);
      if (isPossibleProxyRefusal(error)) this.#shortenConfirmations(indexes.length);
      if (isLastRequest) replies.indexes.unshift(...indexes);
      void this.#confirmConsumedReplies();
    };
    return { indexes, handleResult };
  }

  #shortenConfirmations(refusedCount: number): void {
    const replies = this.#consumedReplies;
    replies.maxCount = Math.max(Math.min(replies.maxCount, Math.floor(refusedCount / 2)), MIN_CONFIRMED_REPLY_COUNT);
    [replies.refusedCount, replies.successCount] = [refusedCount, 0];
  }

  #recordConfirmationSuccess(indexCount: number): void {
    const replies = this.#consumedReplies;
    if (replies.maxCount < MAX_CONFIRMED_REPLY_COUNT && ++replies.successCount >= replies.resetThreshold) {
      replies.maxCount = MAX_CONFIRMED_REPLY_COUNT;
      replies.resetThreshold = Math.min(2 * replies.resetThreshold, MAX_SHORT_CONFIRMATION_COUNT);
    }
    if (indexCount >= replies.refusedCount) replies.resetThreshold = 1;
  }

  /** A loop that makes a call for each event would otherwise fill the session with the replies. */
  async #confirmConsumedReplies(): Promise<void> {
    const replies = this.#consumedReplies;
    if (replies.isConfirming) return;
    replies.isConfirming = true;
    let hasFailed = false;
    // Retries alone must not keep the process running.
    while (replies.indexes.length > 0 && !this.#endError && (!hasFailed || this.#pendingReplies.size > 0)) {
      const delayMs = replies.deadlineMs - performance.now();
      if (delayMs > 0) {
        await new Promise((resolve) => setTimeout(resolve, delayMs));
        continue;
      }
      const confirmation = this.#takeReplyConfirmation(false);
      if (!confirmation) break;
      const path = this.#getPath("", `confirm_replies=${confirmation.indexes.join()}`);
      const failure = await this.#nodes
        .sendRequest({ method: "GET", path, secret: this.#secret, isAnswer: isPosition })
        .then(
          () => undefined,
          (error: KenvatError) => (error.code === "Unavailable" ? error : undefined),
        );
      hasFailed = failure !== undefined;
      if (hasFailed) replies.deadlineMs = performance.now() + REPLY_CONFIRMATION_RETRY_DELAY_MS;
      confirmation.handleResult(failure);
    }
    replies.isConfirming = false;
  }

  /** The pipeline makes no request while the loop has a backlog, so the session would count as idle and confirm nothing. */
  async #confirmHandledEvents(): Promise<void> {
    const isConfirming = this.#eventConfirmation !== undefined;
    const confirmation = (this.#eventConfirmation ??= { deadlineMs: 0 });
    confirmation.requestCount = this.#pipeline.requestCount;
    if (isConfirming) return;
    while (confirmation.requestCount !== undefined) {
      confirmation.deadlineMs = performance.now() + REPLY_CONFIRMATION_DELAY_MS;
      await new Promise((resolve) => setTimeout(resolve, REPLY_CONFIRMATION_DELAY_MS));
      const needsRequest = confirmation.requestCount === this.#pipeline.requestCount && !this.#endError;
      confirmation.requestCount = undefined;
      // A later request repeats the confirmation, and the pipeline's report the end of the session.
      if (needsRequest) await this.#sendRequest("GET", isPosition, 0).catch(() => undefined);
    }
    this.#eventConfirmation = undefined;
  }

  /**
   * Yields events in order until `close` or `detach`. An event counts as handled when the loop asks for the next one, so
   * after a crash, an exception or a `break` it is delivered again. Run one such loop at a time.
   */
  async *receiveEvents(): AsyncGenerator<SessionEvent, void> {
    while (!this.#endError) {
      const event = this.#inbox.first;
      if (event) {
        yield event;
        if (this.#inbox.first === event) this.#inbox.removeFirst();
        void this.#confirmHandledEvents();
        // A loop that never awaits input would keep that request from being sent.
        if (performance.now() > this.#eventConfirmation!.deadlineMs)
          await new Promise((resolve) => setTimeout(resolve));
      } else {
        this.#pipeline.scheduleRequests();
        await new Promise<void>((resolve) => this.#inboxWaiters.push(resolve));
      }
    }
    if (this.#endError.code !== "SessionStopped") throw this.#endError;
  }

  /**
   * Stops using the session, and returns once its calls and releases are admitted and its confirmations are saved. The
   * session stays open in the cluster, and keeps the replies that are still to come.
   */
  async detach(): Promise<void> {
    const [replies, { confirmableIndex }] = [this.#consumedReplies, this.#pipeline];
    const indexes = [...replies.sentLists.keys(), replies.indexes].flat().filter((index) => index > confirmableIndex);
    this.#flush ??= this.#pipeline.flushCommands(this.#options.timeoutMs);
    this.#rejectWaiters(createStopError("detach"));
    // A successor handles the events that remain.
    const confirmation = this.#sendLastConfirmations(indexes).catch(ignoreErrorCode("SessionTakenOver"));
    for (const result of await Promise.allSettled([this.#flush, confirmation]))
      if (result.status === "rejected") throw result.reason;
  }

  async #sendLastConfirmations(indexes: number[]): Promise<void> {
    await this.#sendRequest("GET", isPosition);
    let deadlineMs = performance.now() + this.#options.timeoutMs;
    while (indexes.length > 0) {
      const sentIndexes = indexes.slice(0, this.#consumedReplies.maxCount);
      const path = this.#getPath("", `confirm_replies=${sentIndexes.join()}`);
      try {
        await this.#nodes.sendRequest({ method: "GET", path, secret: this.#secret, isAnswer: isPosition });
      } catch (error) {
        if (isPossibleProxyRefusal(error)) this.#shortenConfirmations(sentIndexes.length);
        if ((error as KenvatError).code !== "Unavailable" || performance.now() >= deadlineMs) throw error;
        continue;
      }
      this.#recordConfirmationSuccess(sentIndexes.length);
      indexes.splice(0, sentIndexes.length);
      deadlineMs = performance.now() + this.#options.timeoutMs;
    }
  }

  /** Ends the session for good and frees its references. Unanswered calls get the outcome `unknown`. */
  async close(): Promise<void> {
    this.#handleEnd(createStopError("close"));
    await this.#deleteSession().catch(ignoreErrorCode("SessionEnded"));
  }

  /** A proxy can make up an empty answer, so only `SessionEnded` proves that the request has reached a node. */
  async #deleteSession(): Promise<never> {
    const deadlineMs = performance.now() + this.#options.timeoutMs;
    for (;;) {
      await this.#sendRequest("DELETE", isEmptyAnswer, deadlineMs - performance.now());
      await this.#sendRequest("GET", isPosition, deadlineMs - performance.now());
      const message = `a proxy answers each DELETE of session ${this.id}`;
      if (performance.now() >= deadlineMs) throw new KenvatError({ outcome: "unknown", code: "Unavailable", message });
      await new Promise((resolve) => setTimeout(resolve, CLOSE_RETRY_DELAY_MS));
    }
  }

  /**
   * A call with `lateArguments` takes its number at once, and is sent when they are known. The reply of one that `isInternal`
   * is never retained.
   * @internal
   */
  submitCommand(command: Record<string, Value>, lateArguments?: Promise<Value[]>, isInternal = false): Promise<Value> {
    return new Promise((resolve, reject) => {
      if (this.#endError) throw changeOutcome(this.#endError, "not_submitted");
      // With `retainsReplies`, the caller has recorded the call's number, which no other call may take.
      const { retainsReplies } = this.#options;
      if ("method" in command && !command.urgent && !retainsReplies && !this.#pipeline.isAdmissionOpen) {
        const message = "overloaded (load_shedding): the client follows the cluster's advice; retry later";
        throw new KenvatError({ outcome: "rejected", code: "Overloaded", cause: "load_shedding", message });
      }
      const [sequence, pendingReply]: [number, PendingReply] = [this.nextSequence, { resolve, reject, isInternal }];
      const replaceCommand = (error: unknown) => {
        pendingReply.refusal = error as KenvatError;
        return this.#placeholderCommand;
      };
      let json: string | undefined;
      try {
        json = lateArguments ? undefined : this.#encodeCommand(command);
      } catch (error) {
        if (!retainsReplies) throw error;
        json = replaceCommand(error);
      }
      this.#pendingReplies.set(sequence, pendingReply);
      this.#pipeline.enqueueCommand(json);
      if (this.#consumedReplies.indexes.length > 0) void this.#confirmConsumedReplies();
      void lateArguments
        ?.then((callArguments) => this.#encodeCommand({ ...command, arguments: callArguments }))
        .catch(replaceCommand)
        .then((json) => this.#pipeline.completeCommand(sequence, json));
    });
  }

  #encodeCommand(command: Record<string, Value>): string {
    const json = encodeValue(command, this, -1);
    const sizeBytes = json.length > 4 * MAX_BATCH_LENGTH ? new TextEncoder().encode(json).length : 0;
    if (sizeBytes > MAX_COMMAND_BYTES) refuseArgument(`command size ${sizeBytes} exceeds ${MAX_COMMAND_BYTES}`);
    return json;
  }

  /** @internal */
  dropSlot(slot: number): void {
    if (!this.#endError) this.#pipeline.enqueueCommand(encodeValue({ drop: [slot] }, this));
  }

  /**
   * The claim ends the epoch of the earlier process and skips every number that it may have used, so each of its calls has
   * then been admitted or never will be.
   * @internal
   */
  async takeOver(listedSequences: readonly number[]): Promise<void> {
    const sequences = [...new Set(listedSequences)].sort((left, right) => left - right);
    for (const sequence of sequences)
      if (!Number.isSafeInteger(sequence) || sequence < 0)
        refuseArgument(`sequence ${sequence} is not a call's number`);
    const deadlineMs = performance.now() + this.#options.timeoutMs;
    const request = { method: "POST", path: `/v1/sessions/${this.id}/claims`, secret: this.#secret };
    const grant = await claimSession(
      (body, isAnswer) => this.#nodes.sendWithRetries({ ...request, body, isAnswer }, deadlineMs - performance.now()),
      sequences,
    );
    this.#epoch = grant.epoch;
    this.#pipeline = this.#createPipeline(grant.admitted_sequence);
    for (const sequence of sequences) {
      const reply = new Promise<Value>((resolve, reject) => this.#pendingReplies.set(sequence, { resolve, reject }));
      // The application can attach its handler only after the session has been returned.
      reply.catch(() => undefined);
      this.#recoveredReplies.set(sequence, reply);
    }
    const owner: RecoveryOwner = {
      isPending: (sequence) => this.#pendingReplies.has(sequence),
      rejectCall: (sequence, error) => this.#takePendingReply(sequence)?.reject(error),
      sendQuery: (suffix, isAnswer) =>
        this.#nodes.sendRequest({ method: "GET", path: this.#getPath(suffix), secret: this.#secret, isAnswer }),
    };
    this.#recovery = new Recovery(owner, sequences, grant);
    this.#pipeline.scheduleRequests();
  }

  #getPath(suffix: string, query?: string): string {
    return `/v1/sessions/${this.id}${suffix}?epoch=${this.#epoch}${query ? `&${query}` : ""}`;
  }

  #createPipeline(admittedSequence: number): Pipeline {
    const owner = {
      placeholderCommand: this.#placeholderCommand,
      getPath: (suffix: string, query?: string) => this.#getPath(suffix, query),
      exposeSecret: () => this.#secret,
      expectsEvents: () => this.#pendingReplies.size > 0 || this.#inboxWaiters.length > 0,
      getFirstRetainedIndex: () => {
        const [replyIndex = Infinity] = this.#retainedIndexes.values();
        return Math.min(this.#inbox.first?.index ?? Infinity, replyIndex);
      },
      takeReplyConfirmation: (hasCommands: boolean) => this.#takeReplyConfirmation(hasCommands),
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
    void this.#recovery?.handleReply(sequence);
    let error = errorBody && new KenvatError(errorBody);
    if (errorBody?.code === "InvalidReference" && errorBody.message.endsWith(`slot ${this.#placeholderSlot}`)) {
      if (!pendingReply) return;
      error = pendingReply.refusal ?? createNeverArrivedError(sequence);
    }
    const result = decodeValue(json, this);
    if (!pendingReply) return this.#deliverEvent({ kind: "reply", index, sequence, result, error });
    if (this.#options.retainsReplies && !pendingReply.isInternal) this.#retainedIndexes.set(sequence, index);
    else this.#consumeReply(index);
    if (error?.code === "Overloaded") rejectionConfirmations.set(error, () => this.confirmReply(sequence));
    if (error) pendingReply.reject(error);
    else pendingReply.resolve(result);
  }

  #deliverEvent(event: SessionEvent): void {
    this.#inbox.append(event);
    this.#wakeInboxWaiters();
  }

  #wakeInboxWaiters(): void {
    for (const wake of this.#inboxWaiters.splice(0)) wake();
  }

  #handleEnd(error: KenvatError): void {
    this.#pipeline.stop(changeOutcome(error, "unknown"));
    this.#rejectWaiters(error);
  }

  #rejectWaiters(error: KenvatError): void {
    this.#endError ??= changeOutcome(error, "unknown");
    for (const pendingReply of this.#pendingReplies.values()) pendingReply.reject(this.#endError);
    this.#pendingReplies.clear();
    this.#wakeInboxWaiters();
  }

  #sendRequest<Body>(method: string, isAnswer: AnswerCheck<Body>, timeoutMs = this.#options.timeoutMs): Promise<Body> {
    const path = this.#getPath("", `confirm=${this.#pipeline.confirmableIndex}`);
    return this.#nodes.sendWithRetries({ method, path, secret: this.#secret, isAnswer }, timeoutMs);
  }
}

function createStopError(method: string): KenvatError {
  return new KenvatError({ outcome: "unknown", code: "SessionStopped", message: `${method}() was called` });
}

function changeOutcome({ code, message }: KenvatError, outcome: Outcome): KenvatError {
  return new KenvatError({ outcome, code, message });
}
