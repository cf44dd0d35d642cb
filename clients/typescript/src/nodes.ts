// Sends requests to one node at a time, and moves to the next when it fails.

import type { AnswerCheck } from "./answers.js";
import { type ErrorBody, KenvatError } from "./errors.js";

export interface HttpRequest {
  method: string;
  headers: Record<string, string>;
  body?: string;
  signal: AbortSignal;
  /** The transport should call this whenever bytes of the response arrive. It restarts the request's timeout. */
  onProgress?: () => void;
}

/** Performs one HTTP request, without retries. `time` is the header `Kenvat-Time-Ms` of the response. */
export type Transport = (
  url: string,
  request: HttpRequest,
) => Promise<{ status: number; text: string; time?: string | null }>;

export const fetchTransport: Transport = async (url, { onProgress, ...request }) => {
  const { status, headers, body } = await fetch(url, request);
  const reportProgress = (chunk: Uint8Array, output: TransformStreamDefaultController<Uint8Array>) => {
    onProgress?.();
    output.enqueue(chunk);
  };
  return {
    status,
    time: headers.get("kenvat-time-ms"),
    text: await new Response(body?.pipeThrough(new TransformStream({ transform: reportProgress }))).text(),
  };
};

export interface NodeOptions {
  /** The base URLs of some nodes, or of a load balancer. */
  urls: readonly string[];
  transport?: Transport;
  /** Reports each failed attempt. Calls are retried without limit, so use it to log a lasting failure. */
  onRetry?: (error: KenvatError) => void;
}

export interface ApiRequest<Body> {
  method: string;
  path: string;
  secret: string;
  isAnswer: AnswerCheck<Body>;
  idempotencyKey?: string;
  /** How long its first command has waited. A ledger needs that to know whether the command's key may have expired. */
  ageMs?: number;
  body?: string;
  /** Whether the caller can make the body smaller after a proxy's 413. Any other request is repeated. */
  isReducible?: boolean;
  /** How long the node may hold the request. */
  waitMs?: number;
  onProgress?: () => void;
}

const LOOPBACK_HOST_PATTERN = /^(localhost|127(\.\d+){3}|\[::1\])$/;
/** How long a node may be silent, after `waitMs` or within its answer. It doubles whenever every node has timed out. */
const RESPONSE_TIMEOUT_MS = 3000;
const MAX_RESPONSE_TIMEOUT_MS = 96_000;
const MIN_REPORTED_AGE_MS = 1000;
/** The progress of an upload is not observable, so a body from this length gets time in proportion to all uploads. */
export const MIN_UPLOAD_LENGTH = 16 << 10;
const [MIN_UPLOAD_MS_PER_BYTE, MAX_UPLOAD_MS_PER_BYTE] = [0.0002, 1];
const UPLOAD_BACKOFF_FACTOR = 4;
const MIN_RETRY_DELAY_MS = 20;
const MAX_RETRY_DELAY_MS = 1000;
/** These report load or an outage, and never a verdict on the content of a request. */
const TRANSIENT_STATUSES = [408, 429, 502, 503, 504];

/** An attempt that ended early without an HTTP status. */
export class ConnectionError extends KenvatError {}

/** An attempt that got no answer in time. */
class ResponseTimeoutError extends KenvatError {}

/** A proxy's own answer, with a status that is not in `TRANSIENT_STATUSES`. It has the code `Unavailable`. */
class ProxyRefusalError extends KenvatError {}

/** Returns whether a proxy's limit or rule may explain `error`. A browser hides a status that has no CORS header. */
export function isPossibleProxyRefusal(error: unknown): boolean {
  return error instanceof ProxyRefusalError || error instanceof ConnectionError;
}

class StatusError extends Error {
  readonly status: number;

  constructor(status: number, message = `HTTP status ${status} without an answer of the API`) {
    super(message);
    this.status = status;
  }
}

function selectErrorClass(error: unknown): typeof KenvatError {
  if (!(error instanceof StatusError)) return ConnectionError;
  return TRANSIENT_STATUSES.includes(error.status) ? KenvatError : ProxyRefusalError;
}

export class NodePool {
  readonly #options: NodeOptions;
  readonly #urls: string[];
  /** Selects the node. Requests that fail together advance it once. */
  #rotationCount: number;
  #failureCount = 0;
  /** The consecutive timeouts by secret. A node can take long to load one session while it answers the others. */
  readonly #timeouts = new Map<string, { count: number; rotationCount: number }>();
  /** The keys of `#timeouts` whose requests are no longer retried. Any success resets their counts. */
  readonly #abandonedSecrets = new Set<string>();
  /** The length of the large bodies whose answers have not begun. */
  #uploadLength = 0;
  /** Grows when an upload times out. Only a faster upload lowers it. */
  #uploadMsPerByte = MIN_UPLOAD_MS_PER_BYTE;
  /** By at least this much, the cluster's time is ahead of `Date.now()`. */
  #clockOffsetMs: number | undefined;

  constructor(options: NodeOptions) {
    if (options.urls.length === 0) throw new TypeError("urls is empty");
    this.#options = options;
    this.#urls = options.urls.map(normalizeUrl);
    this.#rotationCount = Math.floor(Math.random() * this.#urls.length);
  }

  /**
   * Makes one attempt. After an error with the code `Unavailable`, the request should be sent again at once. `maxGraceMs`
   * limits how long the node may be silent.
   */
  async sendRequest<Body>(
    request: ApiRequest<Body>,
    controller = new AbortController(),
    maxGraceMs = Infinity,
  ): Promise<Body> {
    const rotationCount = this.#rotationCount;
    const url = this.#urls[rotationCount % this.#urls.length]!;
    this.#abandonedSecrets.delete(request.secret);
    const fullGraceMs = this.#getGraceMs(this.#timeouts.get(request.secret)?.count ?? 0);
    const graceMs = Math.min(fullGraceMs, maxGraceMs);
    const [startMs, uploadMsPerByte, bodyLength] = [
      performance.now(),
      this.#uploadMsPerByte,
      request.body?.length ?? 0,
    ];
    let uploadLength = bodyLength < MIN_UPLOAD_LENGTH ? 0 : bodyLength;
    this.#uploadLength += uploadLength;
    const sharedLength = uploadLength && this.#uploadLength;
    const endUpload = () => {
      this.#uploadLength -= uploadLength;
      uploadLength = 0;
    };
    let timeoutMs = (request.waitMs ?? 0) + graceMs + Math.round(sharedLength * uploadMsPerByte);
    let hasTimedOut = false;
    const handleTimeout = () => {
      hasTimedOut = true;
      if (uploadLength > 0)
        this.#uploadMsPerByte = Math.min(UPLOAD_BACKOFF_FACTOR * uploadMsPerByte, MAX_UPLOAD_MS_PER_BYTE);
      controller.abort();
    };
    let timer = setTimeout(handleTimeout, timeoutMs);
    const onProgress = () => {
      endUpload();
      clearTimeout(timer);
      timer = setTimeout(handleTimeout, (timeoutMs = graceMs));
      request.onProgress?.();
    };
    try {
      const body = await this.#exchange(url, { ...request, onProgress }, controller.signal).finally(() => {
        endUpload();
        clearTimeout(timer);
      });
      if (sharedLength > 0) {
        const sufficientMsPerByte = Math.max(
          (2 * (performance.now() - startMs)) / sharedLength,
          MIN_UPLOAD_MS_PER_BYTE,
        );
        this.#uploadMsPerByte = Math.min(this.#uploadMsPerByte, sufficientMsPerByte);
      }
      this.#failureCount = 0;
      this.#timeouts.delete(request.secret);
      for (const secret of this.#abandonedSecrets) this.#timeouts.delete(secret);
      this.#abandonedSecrets.clear();
      return body;
    } catch (error) {
      if (error instanceof KenvatError) this.#timeouts.delete(request.secret);
      if (error instanceof KenvatError || (controller.signal.aborted && !hasTimedOut)) throw error;
      if (rotationCount === this.#rotationCount) {
        this.#rotationCount++;
        this.#failureCount++;
      }
      const timeouts = this.#timeouts.get(request.secret) ?? { count: 0, rotationCount: -1 };
      if (hasTimedOut && graceMs === fullGraceMs && rotationCount > timeouts.rotationCount)
        this.#timeouts.set(request.secret, { count: timeouts.count + 1, rotationCount });
      const message = `${url}: ${hasTimedOut ? `no answer within ${timeoutMs} ms` : String(error)}`;
      const ErrorClass = hasTimedOut ? ResponseTimeoutError : selectErrorClass(error);
      throw await this.#delayRetry(new ErrorClass({ outcome: "unknown", code: "Unavailable", message }));
    }
  }

  /** Makes one attempt through the node `nodeOffset` places after the current one, and ignores its outcome. */
  async sendKeepalive<Body>(request: ApiRequest<Body>, nodeOffset: number): Promise<void> {
    const url = this.#urls[(this.#rotationCount + nodeOffset) % this.#urls.length]!;
    await this.#exchange(url, request, AbortSignal.timeout(RESPONSE_TIMEOUT_MS)).catch(() => undefined);
  }

  /** Changes whenever the pool moves to another node. */
  get rotationCount(): number {
    return this.#rotationCount;
  }

  /** Moves on from the node of `rotationCount`, although it answers, unless the pool has left it already. */
  leaveNode(rotationCount: number, reason: string): void {
    if (rotationCount !== this.#rotationCount) return;
    const message = `${this.#urls[this.#rotationCount++ % this.#urls.length]}: ${reason}`;
    this.#options.onRetry?.(new KenvatError({ outcome: "unknown", code: "Unavailable", message }));
  }

  /**
   * Starts no further attempt after `timeoutMs`. A response timeout that earlier requests have raised applies only near that
   * deadline, because it would otherwise spend all of `timeoutMs` on one silent node.
   */
  async sendWithRetries<Body>(request: ApiRequest<Body>, timeoutMs: number): Promise<Body> {
    const deadlineMs = performance.now() + timeoutMs;
    for (let timeoutCount = 0; ;) {
      const graceMs = this.#getGraceMs(timeoutCount);
      const canRetry = performance.now() + graceMs + MAX_RETRY_DELAY_MS < deadlineMs;
      try {
        return await this.sendRequest(request, undefined, canRetry ? graceMs : Infinity);
      } catch (error) {
        if ((error as KenvatError).code !== "Unavailable") throw error;
        if (error instanceof ResponseTimeoutError) timeoutCount++;
        if (performance.now() < deadlineMs) continue;
        this.#abandonedSecrets.add(request.secret);
        throw error;
      }
    }
  }

  /** Throws a `KenvatError` only for an answer that a repeat cannot change: an error of the API, or a proxy's 413 for a reducible body. */
  async #exchange<Body>(url: string, request: ApiRequest<Body>, signal: AbortSignal): Promise<Body> {
    const { method, path, secret, idempotencyKey, ageMs, body, onProgress } = request;
    const headers: HttpRequest["headers"] = { authorization: `Bearer ${secret}`, "content-type": "application/json" };
    if (idempotencyKey) headers["idempotency-key"] = idempotencyKey;
    if (ageMs !== undefined && ageMs >= MIN_REPORTED_AGE_MS) headers["kenvat-age-ms"] = String(ageMs);
    if (ageMs !== undefined && this.#clockOffsetMs !== undefined)
      headers["kenvat-time-ms"] = String(Math.max(Date.now() - ageMs + this.#clockOffsetMs, 0));
    const { status, text, time } = await (this.#options.transport ?? fetchTransport)(url + path, {
      method,
      headers,
      body,
      signal,
      onProgress,
    });
    if (time && Number.isSafeInteger(Number(time))) this.#clockOffsetMs = Number(time) - Date.now();
    const answer = parseObject(text);
    if (status < 300 && request.isAnswer(answer, status)) return answer as Body;
    const { error } = answer as { error?: ErrorBody };
    if (error?.outcome && status >= 400 && status < 500) throw new KenvatError(error);
    if (status !== 413 || !request.isReducible) throw new StatusError(status, error?.message);
    const message = `${url} refused a body of ${new TextEncoder().encode(body).length} bytes with HTTP status 413`;
    throw new KenvatError({ outcome: "not_submitted", code: "LimitExceeded", message });
  }

  /** Waits only once every node has failed. */
  async #delayRetry(error: KenvatError): Promise<KenvatError> {
    this.#options.onRetry?.(error);
    const delayMs = Math.min(MIN_RETRY_DELAY_MS * (2 ** this.#countRounds(this.#failureCount) - 1), MAX_RETRY_DELAY_MS);
    await new Promise((resolve) => setTimeout(resolve, delayMs * (0.5 + Math.random() / 2)));
    return error;
  }

  #getGraceMs(timeoutCount: number): number {
    return Math.min(RESPONSE_TIMEOUT_MS * 2 ** this.#countRounds(timeoutCount), MAX_RESPONSE_TIMEOUT_MS);
  }

  #countRounds(attemptCount: number): number {
    return Math.floor(attemptCount / this.#urls.length);
  }
}

function parseObject(text: string): object {
  try {
    return Object(JSON.parse(text)) as object;
  } catch {
    return {};
  }
}

/** Refuses plain text beyond loopback here, before a token has crossed the network. */
function normalizeUrl(text: string): string {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (url?.protocol !== "https:" && !(url?.protocol === "http:" && LOOPBACK_HOST_PATTERN.test(url.hostname))) {
    throw new TypeError(`URL ${JSON.stringify(text)} must start with https://, or with http:// for a loopback host`);
  }
  return url.origin + url.pathname.replace(/\/$/, "");
}
