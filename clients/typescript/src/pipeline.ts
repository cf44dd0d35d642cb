// Numbers a session's commands, sends them in batches until they are admitted, and polls for its events.

import { KenvatError, type ErrorBody } from "./errors.js";
import type { NodePool } from "./nodes.js";

/** The most numbers that a fence skips. No client sends further than this beyond the last admitted command. */
const MAX_FENCED_SEQUENCE_COUNT = 1 << 22;
/** No command is sent further than this beyond the last admitted one. */
const WINDOW_COMMAND_COUNT = 1024;
/** Commands share a batch up to this length in UTF-16 units, which keeps the body within the node's limit. */
export const MAX_BATCH_LENGTH = 1 << 20;
/** Failures shrink batches down to this length, because some proxies answer a large body by closing the connection. */
const MIN_BATCH_LENGTH = 4 << 10;
/** No session reaches this slot, so a call to it uses up a sequence number and is rejected. */
export const PLACEHOLDER_SLOT = Number.MAX_SAFE_INTEGER - 1;
export const PLACEHOLDER_COMMAND = JSON.stringify({ target: PLACEHOLDER_SLOT, method: "" });
const WINDOW_LENGTH = 8 << 20;
/** A short wait finds a silent node soon while commands are unconfirmed. */
const SUBMIT_WAIT_MS = 1000;
const POLL_WAIT_MS = 10_000;
/** While this many requests are younger than `BATCH_DELAY_MS`, new commands wait and share the next one. */
const MAX_RECENT_REQUEST_COUNT = 2;
const BATCH_DELAY_MS = 10;
const MAX_REQUEST_COUNT = 32;

export interface EventBody {
  index: number;
  sequence?: number;
  result?: unknown;
  object?: unknown;
  method?: string;
  arguments?: unknown;
  error?: ErrorBody;
}

export interface PipelineOwner {
  readonly id: string;
  exposeSecret(): string;
  expectsEvents(): boolean;
  /** Returns the first event that the cluster must keep. */
  getFirstRetainedIndex(): number;
  handleEvent(event: EventBody): void;
  /** Reports that `PLACEHOLDER_COMMAND` replaces a command that cannot be sent. */
  handleRefusedCommand(sequence: number, error: KenvatError): void;
  handleEnd(error: KenvatError): void;
}

interface Batch {
  firstSequence: number;
  commandCount: number;
  body: string;
}

interface ActiveRequest {
  controller: AbortController;
  waitMs: number;
  isRecent: boolean;
}

export class Pipeline {
  readonly #owner: PipelineOwner;
  readonly #nodes: NodePool;
  /** The JSON of each command after `#admittedSequence`. */
  readonly #commands = new Map<number, string>();
  readonly #requests = new Set<ActiveRequest>();
  #admittedSequence: number;
  /** Falls back to `#admittedSequence` after a failure. */
  #sentSequence: number;
  #highestSentSequence: number;
  /** The length of the commands from `#admittedSequence` to `#sentSequence`. */
  #sentLength = 0;
  /** Is below the length of every batch that was refused as too large. */
  #maxBatchLength = MAX_BATCH_LENGTH;
  /** Halves after a failure, and grows back to `#maxBatchLength` as requests succeed. */
  #batchLength = MAX_BATCH_LENGTH;
  /** The fence that follows `#commands`, until it is admitted. */
  #fence?: { sequence: number; handleAdmission(): void };
  #advice?: { window: AdmissionWindow; expiryMs: number };
  #receivedIndex = 0;
  #isScheduled = false;
  #isStopped = false;

  constructor(owner: PipelineOwner, nodes: NodePool, admittedSequence: number) {
    this.#owner = owner;
    this.#nodes = nodes;
    this.#admittedSequence = this.#sentSequence = this.#highestSentSequence = admittedSequence;
  }

  get nextSequence(): number {
    return this.#admittedSequence + this.#commands.size + 1;
  }

  get confirmableIndex(): number {
    return Math.min(this.#receivedIndex, this.#owner.getFirstRetainedIndex() - 1);
  }

  /** Whether the cluster's advice lets an ordinary call pass. All clients shed at the same moments of the wall clock. */
  get isAdmissionOpen(): boolean {
    if (!this.#advice || performance.now() >= this.#advice.expiryMs) return true;
    return (Date.now() * 1000) % this.#advice.window.period_us < this.#advice.window.open_us;
  }

  enqueueCommand(json: string): void {
    this.#commands.set(this.nextSequence, json);
    this.scheduleRequests();
  }

  /**
   * After the queued commands, skips every number that an earlier process may have used. No command may be queued until
   * then, because a successor of this process would choose the same fence and the same numbers after it.
   */
  enqueueFence(handleAdmission: () => void): void {
    this.#highestSentSequence = this.#admittedSequence + 1 + MAX_FENCED_SEQUENCE_COUNT;
    this.#fence = { sequence: this.#highestSentSequence, handleAdmission };
    this.scheduleRequests();
  }

  /** Sends after the running code and the continuations that it has unblocked, so that their calls share a batch. */
  scheduleRequests(): void {
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    scheduleTask(() => {
      this.#isScheduled = false;
      while (this.#needsRequest()) void this.#runRequest();
    });
  }

  stop(): void {
    this.#isStopped = true;
    this.#abortRequests();
  }

  #isWindowFull(): boolean {
    return this.#sentSequence - this.#admittedSequence >= WINDOW_COMMAND_COUNT || this.#sentLength >= WINDOW_LENGTH;
  }

  #needsRequest(): boolean {
    const requests = [...this.#requests];
    if (this.#isStopped || requests.length >= MAX_REQUEST_COUNT) return false;
    if (requests.length === 0) return this.#commands.size > 0 || !!this.#fence || this.#owner.expectsEvents();
    if (this.#isWindowFull()) return requests.every((request) => request.waitMs > 0);
    const recentCount = requests.filter((request) => request.isRecent).length;
    return this.#commands.has(this.#sentSequence + 1) && recentCount < MAX_RECENT_REQUEST_COUNT;
  }

  #takeBatch(): Batch {
    if (this.#fence && this.#commands.size === 0) {
      const firstSequence = this.#fence.sequence;
      return {
        firstSequence,
        commandCount: 1,
        body: `{"first_sequence":${firstSequence},"commands":[{"fence":true}]}`,
      };
    }
    const firstSequence = this.#sentSequence + 1;
    let commands = "";
    while (!this.#isWindowFull()) {
      const command = this.#commands.get(this.#sentSequence + 1);
      if (command === undefined || (commands && commands.length + command.length > this.#batchLength)) break;
      commands += commands ? `,${command}` : command;
      this.#sentLength += command.length;
      this.#highestSentSequence = Math.max(this.#highestSentSequence, ++this.#sentSequence);
    }
    const body = `{"first_sequence":${firstSequence},"commands":[${commands}]}`;
    return { firstSequence, commandCount: this.#sentSequence + 1 - firstSequence, body };
  }

  /** With a wait of zero, the node answers as soon as the commands are admitted. */
  #chooseWaitMs(): number {
    if (this.#fence || this.#isWindowFull() || !this.#owner.expectsEvents()) return 0;
    return this.#commands.size > 0 ? SUBMIT_WAIT_MS : POLL_WAIT_MS;
  }

  async #runRequest(): Promise<void> {
    const batch = this.#takeBatch();
    const waitMs = this.#chooseWaitMs();
    const path = `/v1/sessions/${this.#owner.id}/calls?pipelined=true&after=${this.#receivedIndex}&confirm=${this.confirmableIndex}&wait_ms=${waitMs}`;
    const request = { controller: new AbortController(), waitMs, isRecent: true };
    const timer = setTimeout(() => {
      request.isRecent = false;
      this.scheduleRequests();
    }, BATCH_DELAY_MS);
    this.#requests.add(request);
    try {
      const secret = this.#owner.exposeSecret();
      const page = await this.#nodes.sendRequest<EventPage>(
        { method: "POST", path, secret, body: batch.body, waitMs },
        request.controller,
      );
      if (this.#requests.delete(request)) this.#handlePage(page);
    } catch (error) {
      if (this.#requests.delete(request)) this.#handleFailure(error as KenvatError, batch);
    }
    clearTimeout(timer);
    this.scheduleRequests();
  }

  #handlePage({ events, admitted_sequence: admittedSequence, admission_window: window }: EventPage): void {
    this.#advice = window && { window, expiryMs: performance.now() + window.lifetime_ms };
    if (admittedSequence > this.#highestSentSequence) {
      const message = `another client has submitted command ${admittedSequence} in this session`;
      return this.#owner.handleEnd(new KenvatError({ outcome: "unknown", code: "SessionTakenOver", message }));
    }
    if (admittedSequence > this.#admittedSequence) {
      this.#batchLength = Math.min(1.25 * this.#batchLength, this.#maxBatchLength);
    }
    while (this.#admittedSequence < admittedSequence && this.#commands.size > 0) {
      const sequence = ++this.#admittedSequence;
      if (sequence <= this.#sentSequence) this.#sentLength -= this.#commands.get(sequence)!.length;
      this.#commands.delete(sequence);
    }
    this.#admittedSequence = Math.max(this.#admittedSequence, admittedSequence);
    this.#sentSequence = Math.max(this.#sentSequence, this.#admittedSequence);
    for (const event of events) {
      if (event.index <= this.#receivedIndex) continue;
      this.#receivedIndex = event.index;
      this.#owner.handleEvent(event);
    }
    if (this.#fence?.sequence === this.#admittedSequence) {
      this.#fence.handleAdmission();
      this.#fence = undefined;
    }
  }

  #handleFailure(error: KenvatError, { firstSequence, commandCount, body }: Batch): void {
    const isTooLarge = error.code === "LimitExceeded" && error.sequence === undefined;
    const refusedSequence = isTooLarge && commandCount === 1 ? firstSequence : error.sequence;
    if (refusedSequence !== undefined) {
      const command = this.#commands.get(refusedSequence);
      if (command === PLACEHOLDER_COMMAND) return this.#owner.handleEnd(error);
      // An earlier attempt may have taken another route, so only the reply tells whether the command has run.
      if (command !== undefined) {
        this.#commands.set(refusedSequence, PLACEHOLDER_COMMAND);
        this.#owner.handleRefusedCommand(refusedSequence, error);
      }
    } else if (isTooLarge && commandCount > 1) {
      this.#batchLength = this.#maxBatchLength = Math.min(this.#maxBatchLength, body.length / 2);
    } else if (error.code === "Unavailable") {
      if (commandCount > 1)
        this.#batchLength = Math.min(this.#batchLength, Math.max(body.length / 2, MIN_BATCH_LENGTH));
    } else {
      return this.#owner.handleEnd(error);
    }
    this.#abortRequests();
    this.#sentSequence = this.#admittedSequence;
    this.#sentLength = 0;
  }

  #abortRequests(): void {
    for (const request of this.#requests) request.controller.abort();
    this.#requests.clear();
  }
}

interface EventPage {
  events: EventBody[];
  admitted_sequence: number;
  admission_window?: AdmissionWindow;
}

interface AdmissionWindow {
  open_us: number;
  period_us: number;
  lifetime_ms: number;
}

/** Browsers have no `setImmediate`, and they delay timers by up to a second in a background tab. */
function scheduleTask(task: () => void): void {
  if (typeof setImmediate === "function") return void setImmediate(task);
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    port1.close();
    task();
  };
  port2.postMessage(null);
}
