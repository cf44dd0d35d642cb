// Numbers a session's commands, sends them in batches until they are admitted, and polls for its events.

import { type AdmissionWindow, type EventBody, type EventPage, isEventPage, isPosition } from "./answers.js";
import { KenvatError, MAX_TIMER_DELAY_MS } from "./errors.js";
import { ConnectionError, MIN_UPLOAD_LENGTH, type NodePool, isPossibleProxyRefusal } from "./nodes.js";

/** No command is sent further than this beyond the last admitted one. */
const WINDOW_COMMAND_COUNT = 1024;
/** Commands share a batch up to this length in UTF-16 units, which keeps the body within the node's limit. */
export const MAX_BATCH_LENGTH = 1 << 20;
/** Failures shrink batches down to this length, because some proxies answer a large body by closing the connection. */
const MIN_BATCH_LENGTH = 4 << 10;
const MAX_WINDOW_LENGTH = 8 << 20;
/** A request that takes longer may have shared a slow link with too many others. */
const SLOW_REQUEST_MS = 1500;
/** The window grows by these fractions of the length of each fast and each slow batch that succeeds. */
const [FAST_WINDOW_GROWTH, SLOW_WINDOW_GROWTH] = [1 / 2, 1 / 16];
/** A short wait finds a silent node soon while commands are unconfirmed. */
const SUBMIT_WAIT_MS = 1000;
const POLL_WAIT_MS = 10_000;
/** A request that is silent for this long is accompanied by keepalives. No session expires for 30 s after a failover. */
const [KEEPALIVE_DELAY_MS, KEEPALIVE_INTERVAL_MS] = [15_000, 4000];
/** While the requests younger than `BATCH_DELAY_MS` carry this many commands, new ones share the next. A poll counts as one. */
const MAX_RECENT_COMMAND_COUNT = 2;
const BATCH_DELAY_MS = 10;
const MAX_REQUEST_COUNT = 32;
/** A node can answer before it has passed a command on, and then lose it or be cut off from the cluster. */
const ADMISSION_TIMEOUT_MS = 3000;
/** Advice lasts this much longer while commands await their admission. */
const MAX_STALL_TIME_MS = 3000;
/** A command counts as refused once its request has failed this often while empty batches succeeded. */
const MAX_REFUSAL_COUNT = 8;
const POSITION_CHECK_INTERVAL_MS = 5000;
/** After the refusal of a batch with `confirm_replies`, batches omit that parameter for this time. */
const CONFIRMATION_BACKOFF_MS = 10_000;
const MAX_EVENT_INDEX = Number.MAX_SAFE_INTEGER;

/** The event indexes for the `confirm_replies` of one request. */
export interface ReplyConfirmation {
  indexes: number[];
  /** With `error`, the indexes return to the queue. */
  handleResult(error?: KenvatError): void;
}

export interface PipelineOwner {
  /** A command that uses up a sequence number and is rejected. */
  readonly placeholderCommand: string;
  /** Returns the path of a request with `query` in the owner's epoch. */
  getPath(suffix: string, query?: string): string;
  exposeSecret(): string;
  expectsEvents(): boolean;
  /** Returns the first event that the cluster must keep. */
  getFirstRetainedIndex(): number;
  takeReplyConfirmation(hasCommands: boolean): ReplyConfirmation | undefined;
  handleEvent(event: EventBody): void;
  /** Reports that `placeholderCommand` replaces a command that cannot be sent. */
  handleRefusedCommand(sequence: number, error: KenvatError): void;
  handleEnd(error: KenvatError): void;
}

interface Batch {
  firstSequence: number;
  commandCount: number;
  /** The JSON of each command as it was sent. A refusal of another batch may have replaced one since. */
  commands: string[];
  body: string;
}

interface ActiveRequest {
  controller: AbortController;
  waitMs: number;
  isRecent: boolean;
  batch: Batch;
  /** Whether its answer has begun to arrive. */
  isReceiving: boolean;
}

export class Pipeline {
  readonly #owner: PipelineOwner;
  readonly #nodes: NodePool;
  /** The JSON of each command after `#admittedSequence`, or `undefined` while it is being prepared. */
  readonly #commands = new Map<number, string | undefined>();
  /** When each was made, by the wall clock, which also counts a suspension of the machine. */
  readonly #creationTimesMs = new Map<number, number>();
  readonly #requests = new Set<ActiveRequest>();
  #admittedSequence: number;
  #nextSequence: number;
  /** Falls back to `#admittedSequence` after a failure. */
  #sentSequence: number;
  /** The length of the commands from `#admittedSequence` to `#sentSequence`. */
  #sentLength = 0;
  /** Limits `#sentLength`. It starts again from `MIN_BATCH_LENGTH` when a slow request fails. */
  #windowLength = MAX_WINDOW_LENGTH;
  /** Is below the length of every batch that was refused as too large. */
  #maxBatchLength = MAX_BATCH_LENGTH;
  /** Halves after a failure, and grows back to `#maxBatchLength` as requests succeed. */
  #batchLength = MAX_BATCH_LENGTH;
  /** When the first unadmitted command is sent to another node, if no request carries it. */
  #resendTimeMs = Infinity;
  /** Identifies the node that was in use when `#resendTimeMs` was set. */
  #timedRotationCount = 0;
  /** By sequence number, the consecutive failures that only the command's size or content explains. */
  readonly #refusalCounts = new Map<number, number>();
  #positionCheckTimeMs = 0;
  #advice?: { window: AdmissionWindow; expiryMs: number };
  #receivedIndex = 0;
  #requestCount = 0;
  /** No batch carries `confirm_replies` before this time. */
  #confirmationTimeMs = 0;
  #isScheduled = false;
  #isStopped = false;
  #stopError?: KenvatError;
  #flush?: { restartTimer(): void; finish(error?: KenvatError): void };

  constructor(owner: PipelineOwner, nodes: NodePool, admittedSequence: number) {
    this.#owner = owner;
    this.#nodes = nodes;
    this.#admittedSequence = this.#sentSequence = admittedSequence;
    this.#nextSequence = admittedSequence + 1;
  }

  get nextSequence(): number {
    return this.#nextSequence;
  }

  /** The number of requests so far. Each has confirmed the `confirmableIndex` of its time. */
  get requestCount(): number {
    return this.#requestCount;
  }

  get confirmableIndex(): number {
    return Math.min(this.#receivedIndex, this.#owner.getFirstRetainedIndex() - 1);
  }

  /** Whether the cluster's advice lets an ordinary call pass. All clients shed at the same moments of the wall clock. */
  get isAdmissionOpen(): boolean {
    // The next page renews or ends it. Until then, a stall in a burst must not admit all of that.
    const extensionMs = this.#commands.size > 0 ? MAX_STALL_TIME_MS : 0;
    if (!this.#advice || performance.now() >= this.#advice.expiryMs + extensionMs) return true;
    // The cluster does not see the commands that wait here, so an overload admits none behind those.
    if (this.#commands.size >= WINDOW_COMMAND_COUNT) return false;
    return (Date.now() * 1000) % this.#advice.window.period_us < this.#advice.window.open_us;
  }

  /** Without `json`, the command and all later ones wait for `completeCommand`. */
  enqueueCommand(json?: string): void {
    this.#creationTimesMs.set(this.#nextSequence, Date.now());
    this.completeCommand(this.#nextSequence++, json);
  }

  completeCommand(sequence: number, json?: string): void {
    this.#commands.set(sequence, json);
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

  /** `error` fails a flush of the commands that are not known to be admitted, also a later one. */
  stop(error?: KenvatError): void {
    this.#isStopped = true;
    this.#stopError ??= error;
    this.#abortRequests();
    this.#flush?.finish(error);
  }

  /** Takes no more events, and stops once the queued commands are admitted, or none has been for `timeoutMs`. */
  flushCommands(timeoutMs: number): Promise<void> {
    return new Promise((resolve, reject) => {
      let timer: ReturnType<typeof setTimeout> | undefined;
      const handleTimeout = () => {
        const message = `command ${this.#admittedSequence + 1} was not admitted within ${timeoutMs} ms: the shard is unavailable, or unconfirmed events fill the session`;
        this.stop(new KenvatError({ outcome: "unknown", code: "Unavailable", message }));
      };
      const restartTimer = () => {
        clearTimeout(timer);
        timer = setTimeout(handleTimeout, Math.min(timeoutMs, MAX_TIMER_DELAY_MS));
      };
      const finish = (error?: KenvatError) => {
        clearTimeout(timer);
        if (error) reject(error);
        else resolve();
      };
      this.#flush = { restartTimer, finish };
      if (this.#commands.size === 0) return this.stop();
      if (this.#isStopped) return finish(this.#stopError);
      restartTimer();
      // The requests in progress may be waiting for events.
      this.#abortRequests();
      this.#rewindCommands();
      this.scheduleRequests();
    });
  }

  #isWindowFull(): boolean {
    return (
      this.#sentSequence - this.#admittedSequence >= WINDOW_COMMAND_COUNT || this.#sentLength >= this.#windowLength
    );
  }

  #needsRequest(): boolean {
    const requests = [...this.#requests];
    if (this.#isStopped || requests.length >= MAX_REQUEST_COUNT) return false;
    if (requests.length === 0) return this.#commands.size > 0 || this.#owner.expectsEvents();
    if (this.#isWindowFull()) return requests.every((request) => request.waitMs > 0);
    const recentRequests = requests.filter((request) => request.isRecent);
    const recentCount = recentRequests.reduce((count, { batch }) => count + Math.max(batch.commandCount, 1), 0);
    return this.#getUnsentCommand() !== undefined && recentCount < MAX_RECENT_COMMAND_COUNT;
  }

  #getUnsentCommand(): string | undefined {
    return this.#commands.get(this.#sentSequence + 1);
  }

  #takeBatch(): Batch {
    const [firstSequence, commands]: [number, string[]] = [this.#sentSequence + 1, []];
    let length = 0;
    while (!this.#isWindowFull()) {
      const command = this.#getUnsentCommand();
      if (command === undefined || (length > 0 && length + command.length > this.#batchLength)) break;
      length += command.length + (commands.push(command) > 1 ? ",".length : 0);
      this.#sentLength += command.length;
      this.#sentSequence++;
    }
    return createBatch(firstSequence, commands);
  }

  /** With a wait of zero, the node answers as soon as the commands are admitted. */
  #chooseWaitMs(): number {
    if (this.#isWindowFull() || !this.#owner.expectsEvents()) return 0;
    return this.#commands.size > 0 ? SUBMIT_WAIT_MS : POLL_WAIT_MS;
  }

  async #runRequest(): Promise<void> {
    const batch = this.#takeBatch();
    this.#requestCount++;
    // On a slow link, a second download of the same events would delay both.
    const isReceiving = [...this.#requests].some((request) => request.isReceiving);
    const [waitMs, afterIndex] =
      isReceiving || this.#flush ? [0, MAX_EVENT_INDEX] : [this.#chooseWaitMs(), this.#receivedIndex];
    const confirmation =
      performance.now() >= this.#confirmationTimeMs
        ? this.#owner.takeReplyConfirmation(batch.commandCount > 0)
        : undefined;
    let path = this.#owner.getPath(
      "/calls",
      `pipelined=true&after=${afterIndex}&confirm=${this.confirmableIndex}&wait_ms=${waitMs}`,
    );
    if (confirmation) path += `&confirm_replies=${confirmation.indexes.join()}`;
    const request = { controller: new AbortController(), waitMs, isRecent: true, batch, isReceiving: false };
    const knownSequence = this.#admittedSequence;
    // The time of a large upload does not count.
    if (batch.commandCount > 0 && batch.body.length <= MIN_BATCH_LENGTH && batch.firstSequence === knownSequence + 1)
      this.#startAdmissionTimer();
    // An outage raises the timeout of a request, and the session must not expire while that waits for a silent node.
    const sendKeepalive = (count: number) => {
      if (request.controller.signal.aborted) return;
      timer = setTimeout(sendKeepalive, KEEPALIVE_INTERVAL_MS, count + 1);
      const keepalive = { method: "GET", path: this.#owner.getPath(""), secret: this.#owner.exposeSecret() };
      if (!request.isReceiving) void this.#nodes.sendKeepalive({ ...keepalive, isAnswer: isPosition }, count);
    };
    let timer = setTimeout(() => {
      timer = setTimeout(sendKeepalive, KEEPALIVE_DELAY_MS, 1);
      request.isRecent = false;
      this.scheduleRequests();
    }, BATCH_DELAY_MS);
    this.#requests.add(request);
    const startMs = performance.now();
    const isSlow = () => performance.now() - startMs > SLOW_REQUEST_MS;
    try {
      const [secret, onProgress] = [this.#owner.exposeSecret(), () => (request.isReceiving = true)];
      const isReducible =
        batch.commandCount > 1 || batch.commands.some((json) => json !== this.#owner.placeholderCommand);
      const ageMs = batch.commandCount > 0 ? Date.now() - this.#creationTimesMs.get(batch.firstSequence)! : undefined;
      const page = await this.#nodes.sendRequest(
        {
          method: "POST",
          path,
          secret,
          isAnswer: isEventPage,
          body: batch.body,
          ageMs,
          isReducible,
          waitMs,
          onProgress,
        },
        request.controller,
      );
      confirmation?.handleResult();
      if (batch.commandCount > 0) {
        const addedLength = batch.body.length * (isSlow() ? SLOW_WINDOW_GROWTH : FAST_WINDOW_GROWTH);
        this.#windowLength = Math.min(this.#windowLength + addedLength, MAX_WINDOW_LENGTH);
      }
      if (this.#requests.delete(request)) this.#handlePage(page);
      if (page.admitted_sequence < knownSequence) void this.#checkPosition();
    } catch (error) {
      // Otherwise the repeats would starve each other like the requests before them.
      if (isSlow() && this.#requests.has(request) && this.#sentLength > MIN_BATCH_LENGTH)
        this.#windowLength = MIN_BATCH_LENGTH;
      confirmation?.handleResult(error as KenvatError);
      let failure = error as KenvatError;
      // A small request that fails slowly may only have waited for an earlier command.
      const isLargeAndFirst =
        batch.body.length > MIN_BATCH_LENGTH && batch.firstSequence === this.#admittedSequence + 1;
      if (!confirmation && isPossibleProxyRefusal(error) && (isLargeAndFirst || !isSlow()))
        failure = await this.#diagnoseFailure(failure, batch);
      if (
        confirmation &&
        ((error as KenvatError).code !== "Unavailable" || isPossibleProxyRefusal(error)) &&
        failure.sequence === undefined &&
        this.#requests.has(request)
      ) {
        // A proxy may have refused only `confirm_replies`. The repeat without it decides.
        this.#confirmationTimeMs = performance.now() + CONFIRMATION_BACKOFF_MS;
        failure = new KenvatError({ outcome: "unknown", code: "Unavailable", message: failure.message });
      }
      if (this.#requests.delete(request)) this.#handleFailure(failure, batch);
    }
    clearTimeout(timer);
    this.scheduleRequests();
  }

  #handlePage({ events, admitted_sequence: admittedSequence, admission_window: window }: EventPage): void {
    this.#advice = window && { window, expiryMs: performance.now() + window.lifetime_ms };
    if (admittedSequence > this.#admittedSequence) {
      this.#batchLength = Math.min(1.25 * this.#batchLength, this.#maxBatchLength);
      this.#resendTimeMs = Infinity;
      this.#flush?.restartTimer();
    }
    for (const [sequence, command] of this.#commands) {
      if (sequence > admittedSequence) break;
      if (sequence <= this.#sentSequence) this.#sentLength -= command!.length;
      this.#commands.delete(sequence);
      this.#creationTimesMs.delete(sequence);
      this.#refusalCounts.delete(sequence);
    }
    this.#admittedSequence = Math.max(this.#admittedSequence, admittedSequence);
    this.#sentSequence = Math.max(this.#sentSequence, this.#admittedSequence);
    for (const event of events) {
      if (event.index <= this.#receivedIndex || this.#flush) continue;
      this.#receivedIndex = event.index;
      this.#owner.handleEvent(event);
    }
    if (this.#flush && this.#commands.size === 0) return this.stop();
    this.#resendLostCommands();
  }

  /** While events or newer batches end each wait, no request fails, and only the lack of an admission reveals a loss. */
  #resendLostCommands(): void {
    const sequence = this.#admittedSequence + 1;
    const carriesCommand = ({ batch }: ActiveRequest) =>
      batch.firstSequence <= sequence && sequence < batch.firstSequence + batch.commandCount;
    if (sequence > this.#sentSequence || [...this.#requests].some(carriesCommand)) return;
    this.#startAdmissionTimer();
    if (performance.now() < this.#resendTimeMs) return;
    const reason = `command ${sequence} was not admitted within ${ADMISSION_TIMEOUT_MS} ms`;
    this.#nodes.leaveNode(this.#timedRotationCount, reason);
    this.#rewindCommands();
  }

  #startAdmissionTimer(): void {
    if (this.#resendTimeMs !== Infinity) return;
    this.#resendTimeMs = performance.now() + ADMISSION_TIMEOUT_MS;
    this.#timedRotationCount = this.#nodes.rotationCount;
  }

  /** Makes the unadmitted commands after `sequence` unsent. */
  #rewindCommands(sequence = 0): void {
    for (; this.#sentSequence > Math.max(sequence, this.#admittedSequence); this.#sentSequence--)
      this.#sentLength -= this.#commands.get(this.#sentSequence)!.length;
    this.#resendTimeMs = Infinity;
  }

  /** Returns whether `count` batches without commands succeed in a row. */
  async #sendEmptyBatches(count: number): Promise<boolean> {
    const path = this.#owner.getPath("/calls", `after=${MAX_EVENT_INDEX}&wait_ms=0`);
    const request = { method: "POST", path, secret: this.#owner.exposeSecret(), body: createBatch(1, []).body };
    for (; count > 0; count--) {
      const page = await this.#nodes.sendRequest({ ...request, isAnswer: isEventPage }).catch(() => undefined);
      if (!page || this.#isStopped) return false;
      this.#handlePage(page);
    }
    return true;
  }

  /**
   * Finds the command that a proxy refuses for its size or its content, by halving each batch that fails while empty ones
   * succeed. Returns that refusal in place of `error`. Each further failure needs one more empty batch, so a load balancer's
   * rotation through a failed node cannot imitate a refusal.
   */
  async #diagnoseFailure(error: KenvatError, { firstSequence: sequence, commands, body }: Batch): Promise<KenvatError> {
    if (commands.length === 0 || this.#isStopped) return error;
    const refusalCount = commands.length === 1 ? (this.#refusalCounts.get(sequence) ?? 0) + 1 : 1;
    if (!(await this.#sendEmptyBatches(refusalCount))) {
      this.#refusalCounts.clear();
    } else if (commands.length > 1) {
      this.#batchLength = Math.min(this.#batchLength, body.length / 2);
    } else if (this.#commands.has(sequence) && commands[0] !== this.#owner.placeholderCommand) {
      this.#refusalCounts.set(sequence, refusalCount);
      if (refusalCount < MAX_REFUSAL_COUNT) return error;
      // A proxy may close the connection of a large body, and a browser hides a 413 that has no CORS header.
      const code =
        error instanceof ConnectionError && body.length > MIN_BATCH_LENGTH ? "LimitExceeded" : "ProxyRefused";
      const message = `a body of length ${body.length} keeps failing while other requests succeed; ${error.message}`;
      return new KenvatError({ outcome: "not_submitted", code, message, sequence });
    }
    return error;
  }

  /** Ends the session if its shard has lost what it once reported, since no repeat could then succeed. */
  async #checkPosition(): Promise<void> {
    if (this.#isStopped || performance.now() < this.#positionCheckTimeMs) return;
    this.#positionCheckTimeMs = performance.now() + POSITION_CHECK_INTERVAL_MS;
    const [knownSequence, knownIndex] = [this.#admittedSequence, this.#receivedIndex];
    const request = { method: "GET", path: this.#owner.getPath(""), secret: this.#owner.exposeSecret() };
    const position = await this.#nodes.sendRequest({ ...request, isAnswer: isPosition }).catch(() => undefined);
    if (position && (position.admitted_sequence < knownSequence || position.last_event < knownIndex)) {
      const message = `the cluster has lost commands through ${knownSequence} or events through ${knownIndex} of this session`;
      this.#owner.handleEnd(new KenvatError({ outcome: "unknown", code: "SessionEnded", message }));
    }
  }

  #handleFailure(error: KenvatError, { firstSequence, commandCount, commands, body }: Batch): void {
    const isTooLarge = error.code === "LimitExceeded" && error.sequence === undefined;
    const refusedSequence = isTooLarge && commandCount === 1 ? firstSequence : error.sequence;
    if (refusedSequence !== undefined) {
      const command = this.#commands.get(refusedSequence);
      const { placeholderCommand } = this.#owner;
      if (commands[refusedSequence - firstSequence] === placeholderCommand) return this.#owner.handleEnd(error);
      // An earlier attempt may have taken another route, so only the reply tells whether the command has run.
      if (command !== undefined && command !== placeholderCommand) {
        this.#rewindCommands();
        this.#commands.set(refusedSequence, placeholderCommand);
        this.#owner.handleRefusedCommand(refusedSequence, error);
      }
    } else if (isTooLarge && commandCount > 1) {
      this.#batchLength = this.#maxBatchLength = Math.min(this.#maxBatchLength, body.length / 2);
    } else if (error.code === "Unavailable") {
      if (commandCount > 1)
        this.#batchLength = Math.min(this.#batchLength, Math.max(body.length / 2, MIN_BATCH_LENGTH));
      void this.#checkPosition();
    } else {
      return this.#owner.handleEnd(error);
    }
    // A download has its own timeout, and so has an upload that the failed request has merely waited for.
    const isEarlier = ({ batch }: ActiveRequest) => batch.firstSequence < firstSequence;
    const isUploading = (request: ActiveRequest) =>
      isEarlier(request) && request.batch.body.length >= MIN_UPLOAD_LENGTH;
    const awaitsUpload = error.code === "Unavailable" && [...this.#requests].some(isUploading);
    this.#abortRequests((request) => !request.isReceiving && !(awaitsUpload && isEarlier(request)));
    this.#rewindCommands(awaitsUpload ? firstSequence - 1 : 0);
  }

  #abortRequests(isSelected: (request: ActiveRequest) => boolean = () => true): void {
    for (const request of [...this.#requests].filter(isSelected)) {
      request.controller.abort();
      this.#requests.delete(request);
    }
  }
}

function createBatch(firstSequence: number, commands: string[]): Batch {
  const body = `{"first_sequence":${firstSequence},"commands":[${commands.join()}]}`;
  return { firstSequence, commandCount: commands.length, commands, body };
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
