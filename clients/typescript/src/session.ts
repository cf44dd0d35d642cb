import { type AnswerCheck, type EventBody, isEmptyAnswer, isPosition } from "./answers.js";
import { KenvatError, type Outcome } from "./errors.js";
import { type NodePool, isPossibleProxyRefusal } from "./nodes.js";
import { MAX_BATCH_LENGTH, MAX_FENCED_SEQUENCE_COUNT, Pipeline, type ReplyConfirmation } from "./pipeline.js";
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

const SECRET_PATTERN = /^kvs1_(\d+)_(\d+)_([0-9a-f]{8})[0-9a-f]{24}$/i;
/** The node's limit for a body, less the fields of a batch. */
const MAX_COMMAND_BYTES = (16 << 20) - 64;
/** No session reaches the slots from here on. */
const FIRST_UNUSED_SLOT = 2 ** 52;
/** A resume sends at most this many placeholders for numbers that are not in its `sequences`. */
const MAX_UNLISTED_PLACEHOLDER_COUNT = 1 << 16;
/** Beyond those, a gap up to this length gets empty drops, which share a batch. A fence takes its own round trip. */
const MAX_DROPPED_GAP_LENGTH = 256;
/** `confirm_replies` delays a batch by a commit, so batches carry it at this interval unless a full list is waiting. */
const REPLY_CONFIRMATION_INTERVAL_MS = 100;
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
    /** The indexes of each unanswered request. */
    sentLists: new Set<number[]>(),
    /** The most indexes in one request. */
    maxCount: MAX_CONFIRMED_REPLY_COUNT,
    /** The length of the last list that failed, and the number of successful requests since. */
    refusedCount: 0,
    successCount: 0,
    /** The `successCount` at which `maxCount` is reset. It doubles each time, until a list of `refusedCount` succeeds. */
    resetThreshold: 1,
    isConfirming: false,
    /** When a batch may next carry `indexes`. */
    batchTimeMs: 0,
    /** When `indexes` get a request of their own. */
    deadlineMs: 0,
  };
  readonly #inbox = new Map<number, SessionEvent>();
  /** The last number that was admitted before the resume, and those of `getReply` up to it in descending order. */
  readonly #earlierCalls = { lastSequence: 0, sequences: [] as number[], isChecking: false, needsCheck: false };
  /** During a resume, the event indexes of its recovered replies. They stay saved, because the resume can still fail. */
  #recoveredIndexes?: number[];
  #inboxWaiters: (() => void)[] = [];
  #pipeline: Pipeline;
  #endError?: KenvatError;
  #handleFenceAttempt?: (error?: KenvatError) => void;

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

  /** Removes the indexes for one request from the queue. They return to it if that request fails. */
  #takeReplyConfirmation(): ReplyConfirmation | undefined {
    const [replies, { confirmableIndex }] = [this.#consumedReplies, this.#pipeline];
    replies.indexes = replies.indexes.filter((index) => index > confirmableIndex);
    const indexes = replies.indexes.splice(0, replies.maxCount);
    if (indexes.length === 0) return undefined;
    replies.batchTimeMs = performance.now() + REPLY_CONFIRMATION_INTERVAL_MS;
    replies.sentLists.add(indexes);
    const handleResult = (error?: KenvatError) => {
      replies.sentLists.delete(indexes);
      if (!error) return this.#recordConfirmationSuccess(indexes.length);
      if (isPossibleProxyRefusal(error)) this.#shortenConfirmations(indexes.length);
      replies.indexes.unshift(...indexes);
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
      const confirmation = this.#takeReplyConfirmation();
      if (!confirmation) break;
      const path = `/v1/sessions/${this.id}?confirm_replies=${confirmation.indexes.join()}`;
      const failure = await this.#nodes
        .sendRequest({ method: "GET", path, secret: this.#secret, isAnswer: isPosition })
        .then(
          () => undefined,
          (error: KenvatError) => (error.code === "Unavailable" ? error : undefined),
        );
      hasFailed = failure !== undefined;
      if (hasFailed) replies.deadlineMs = performance.now() + REPLY_CONFIRMATION_INTERVAL_MS;
      confirmation.handleResult(failure);
    }
    replies.isConfirming = false;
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
    const [replies, { confirmableIndex }] = [this.#consumedReplies, this.#pipeline];
    const indexes = [...replies.sentLists, replies.indexes].flat().filter((index) => index > confirmableIndex);
    await this.#stop("GET", isPosition, "detach");
    let deadlineMs = performance.now() + this.#options.timeoutMs;
    while (indexes.length > 0) {
      const sentIndexes = indexes.slice(0, replies.maxCount);
      const path = `/v1/sessions/${this.id}?confirm_replies=${sentIndexes.join()}`;
      try {
        await this.#nodes.sendRequest({ method: "GET", path, secret: this.#secret, isAnswer: isPosition });
      } catch (error) {
        if (isPossibleProxyRefusal(error)) this.#shortenConfirmations(sentIndexes.length);
        // Other errors are ignored, because a node of version 0.2.0 refuses `confirm_replies`.
        if ((error as KenvatError).code === "Unavailable") {
          if (performance.now() >= deadlineMs) throw error;
          continue;
        }
      }
      this.#recordConfirmationSuccess(sentIndexes.length);
      indexes.splice(0, sentIndexes.length);
      deadlineMs = performance.now() + this.#options.timeoutMs;
    }
  }

  /** Ends the session for good and frees its references. Unanswered calls get the outcome `unknown`. */
  async close(): Promise<void> {
    await this.#stop("DELETE", isEmptyAnswer, "close").catch((error: KenvatError) => {
      if (error.code !== "SessionEnded") throw error;
    });
  }

  /**
   * A call with `lateArguments` takes its number at once, and is sent when they are known.
   * @internal
   */
  submitCommand(command: Record<string, Value>, lateArguments?: Promise<Value[]>): Promise<Value> {
    return new Promise((resolve, reject) => {
      if (this.#endError) throw changeOutcome(this.#endError, "not_submitted");
      // With `retainsReplies`, the caller has recorded the call's number, which no other call may take.
      const { retainsReplies } = this.#options;
      if ("method" in command && !command.urgent && !retainsReplies && !this.#pipeline.isAdmissionOpen) {
        const message = "overloaded (load_shedding): the client follows the cluster's advice; retry later";
        throw new KenvatError({ outcome: "rejected", code: "Overloaded", cause: "load_shedding", message });
      }
      const [sequence, pendingReply]: [number, PendingReply] = [this.nextSequence, { resolve, reject }];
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
   * Commands of the earlier process may still be on their way. If a new command took the number of one, it could be
   * ignored as a duplicate and get the other's reply. A fence therefore skips every number that may be in use: each
   * earlier command has then either run or never will. The numbers of `sequences` first go to a call that is always
   * rejected, so that each has a reply.
   *
   * A session with too many unconfirmed events admits no fence until the application has read some. It is then returned
   * early, and its calls wait behind the fence.
   * @internal
   */
  async takeOver(sequences: readonly number[]): Promise<void> {
    const deadlineMs = performance.now() + this.#options.timeoutMs;
    const { admitted_sequence: admittedSequence } = await this.#sendRequest("GET", isPosition);
    this.#pipeline = this.#createPipeline(admittedSequence);
    const recoveredIndexes: number[] = (this.#recoveredIndexes = []);
    const maxSequence = admittedSequence + 2 * MAX_FENCED_SEQUENCE_COUNT;
    for (const sequence of new Set(sequences)) {
      if (!Number.isInteger(sequence) || sequence < 0 || sequence > maxSequence)
        refuseArgument(`sequence ${sequence} is outside 0..=${maxSequence}`);
      const reply = new Promise<Value>((resolve, reject) => this.#pendingReplies.set(sequence, { resolve, reject }));
      // The application can attach its handler only after the session has been returned.
      reply.catch(() => undefined);
      this.#recoveredReplies.set(sequence, reply);
    }
    this.#takePendingReply(0)?.reject(createNeverArrivedError(0));
    const sortedSequences = [...new Set(sequences)].sort((left, right) => left - right);
    const fenceSequence = this.#pipeline.nextFenceSequence;
    const fencedSequences = sortedSequences.filter((next) => next > admittedSequence && next <= fenceSequence);
    this.#enqueuePlaceholders(fencedSequences);
    this.#pipeline.enqueueFence();
    // An earlier process may have numbered calls behind a fence that was never admitted.
    while (this.nextSequence <= (sortedSequences.at(-1) ?? 0)) this.#pipeline.enqueueCommand(this.#placeholderCommand);

    const earlierSequences = sequences.filter((sequence) => sequence <= admittedSequence);
    this.#earlierCalls.lastSequence = admittedSequence;
    this.#earlierCalls.sequences = [...earlierSequences].sort((left, right) => right - left);
    void this.#rejectMissingReplies(earlierSequences);
    await new Promise<void>((resolve, reject) => {
      let isReturned = false;
      this.#handleFenceAttempt = (error) => {
        if (this.#endError) return reject(this.#endError);
        // A delayed fence or drop of an earlier process may have taken the numbers of placeholders.
        if (!error) void this.#rejectMissingReplies(fencedSequences);
        isReturned ||= !error || this.#pipeline.hasRetainedEvents;
        if (isReturned) resolve();
        else if (performance.now() >= deadlineMs) this.#handleEnd(error!);
      };
    });
    this.#recoveredIndexes = undefined;
    for (const index of recoveredIndexes) this.#consumeReply(index);
  }

  /**
   * Gives each of the ascending `sequences` a placeholder. Its reply stays saved until it is confirmed, whereas the cluster
   * remembers only the last 64 runs of numbers without a reply.
   */
  #enqueuePlaceholders(sequences: number[]): void {
    let unlistedCount = 0;
    for (const sequence of sequences) {
      const gapLength = sequence - this.nextSequence;
      unlistedCount += gapLength;
      const gapCommand = unlistedCount <= MAX_UNLISTED_PLACEHOLDER_COUNT ? this.#placeholderCommand : '{"drop":[]}';
      if (unlistedCount > MAX_UNLISTED_PLACEHOLDER_COUNT && gapLength > MAX_DROPPED_GAP_LENGTH)
        this.#pipeline.skipToSequence(sequence);
      while (this.nextSequence < sequence) this.#pipeline.enqueueCommand(gapCommand);
      this.#pipeline.enqueueCommand(this.#placeholderCommand);
    }
  }

  /** Asks for each of the admitted `sequences` whether a reply can still come. Those that can arrive as events. */
  async #rejectMissingReplies(sequences: number[]): Promise<void> {
    for (const sequence of sequences) {
      const path = `/v1/sessions/${this.id}/calls/${sequence}?wait_ms=0`;
      const isAnswer: AnswerCheck<EventBody> = (body, status) => status === 204 || body.sequence === sequence;
      while (this.#pendingReplies.has(sequence)) {
        const error = await this.#nodes.sendRequest({ method: "GET", path, secret: this.#secret, isAnswer }).then(
          (answer) => (answer.sequence === undefined ? createNeverArrivedError(sequence) : undefined),
          (error: KenvatError) => error,
        );
        if (error?.code === "Unavailable") continue;
        // The error of a reply has another outcome.
        if (error?.code === "NeverArrived" || error?.outcome === "unknown")
          this.#takePendingReply(sequence)?.reject(error);
        break;
      }
    }
  }

  /**
   * The cluster reports every call that version 0.2.0 has admitted as unanswered until it has answered the last of them.
   * So after a reply to an earlier call, this asks again for the oldest numbers, until one is still unanswered.
   */
  async #recheckEarlierCalls(): Promise<void> {
    const calls = this.#earlierCalls;
    calls.needsCheck = true;
    if (calls.isChecking) return;
    calls.isChecking = true;
    while (calls.needsCheck) {
      calls.needsCheck = false;
      for (; calls.sequences.length > 0; calls.sequences.pop()) {
        const sequence = calls.sequences.at(-1)!;
        await this.#rejectMissingReplies([sequence]);
        if (this.#pendingReplies.has(sequence)) break;
      }
    }
    calls.isChecking = false;
  }

  #createPipeline(admittedSequence: number): Pipeline {
    const owner = {
      id: this.id,
      placeholderCommand: this.#placeholderCommand,
      exposeSecret: () => this.#secret,
      expectsEvents: () => this.#pendingReplies.size > 0 || this.#inboxWaiters.length > 0,
      getFirstRetainedIndex: () => {
        const [[inboxIndex = Infinity], [replyIndex = Infinity]] = [this.#inbox.keys(), this.#retainedIndexes.values()];
        return Math.min(inboxIndex, replyIndex, this.#recoveredIndexes?.[0] ?? Infinity);
      },
      takeReplyConfirmation: () => {
        const { indexes, maxCount, batchTimeMs } = this.#consumedReplies;
        const isDue = indexes.length >= maxCount || performance.now() >= batchTimeMs;
        return isDue ? this.#takeReplyConfirmation() : undefined;
      },
      handleEvent: (event: EventBody) => this.#handleEvent(event),
      handleRefusedCommand: (sequence: number, error: KenvatError) => {
        const pendingReply = this.#pendingReplies.get(sequence);
        if (pendingReply) pendingReply.refusal = error;
      },
      handleFenceAttempt: (error?: KenvatError) => this.#handleFenceAttempt?.(error),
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
    if (sequence <= this.#earlierCalls.lastSequence) void this.#recheckEarlierCalls();
    let error = errorBody && new KenvatError(errorBody);
    if (errorBody?.code === "InvalidReference" && errorBody.message.endsWith(`slot ${this.#placeholderSlot}`)) {
      if (!pendingReply) return;
      error = pendingReply.refusal ?? createNeverArrivedError(sequence);
    }
    const result = decodeValue(json, this);
    if (!pendingReply) return this.#deliverEvent({ kind: "reply", index, sequence, result, error });
    if (this.#options.retainsReplies) this.#retainedIndexes.set(sequence, index);
    else if (this.#recoveredIndexes) this.#recoveredIndexes.push(index);
    else this.#consumeReply(index);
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
    this.#handleFenceAttempt?.(this.#endError);
    this.#wakeInboxWaiters();
  }

  #stop<Body>(method: string, isAnswer: AnswerCheck<Body>, cause: string): Promise<Body> {
    this.#handleEnd(new KenvatError({ outcome: "unknown", code: "SessionStopped", message: `${cause}() was called` }));
    return this.#sendRequest(method, isAnswer);
  }

  #sendRequest<Body>(method: string, isAnswer: AnswerCheck<Body>): Promise<Body> {
    const path = `/v1/sessions/${this.id}?confirm=${this.#pipeline.confirmableIndex}`;
    return this.#nodes.sendWithRetries({ method, path, secret: this.#secret, isAnswer }, this.#options.timeoutMs);
  }
}

function createNeverArrivedError(sequence: number): KenvatError {
  const message = `call ${sequence} did not reach the session`;
  return new KenvatError({ outcome: "rejected", code: "NeverArrived", message });
}

function changeOutcome({ code, message }: KenvatError, outcome: Outcome): KenvatError {
  return new KenvatError({ outcome, code, message });
}
