/**
 * - `not_submitted`: nothing was sent to the session.
 * - `rejected`: the call was refused before its method ran, so it had no effect.
 * - `failed`: the method ran and gave no result. Turns that committed before the error keep their effects.
 * - `unknown`: the call may have run, or may still run.
 */
export type Outcome = "not_submitted" | "rejected" | "failed" | "unknown";

export interface ErrorBody {
  outcome: Outcome;
  code: string;
  message: string;
  cause?: string;
  sequence?: number;
}

export class KenvatError extends Error {
  override readonly name = "KenvatError";
  readonly outcome: Outcome;
  /** The status of the reply, such as `Overloaded`, or a code of the HTTP API, such as `SessionEnded`. */
  readonly code: string;
  /** With the code `Overloaded`, the limit that refused the call, such as `over_rate` or `load_shedding`. */
  override readonly cause?: string;
  /** The command that made a batch invalid. */
  readonly sequence?: number;

  constructor(body: ErrorBody) {
    super(body.message);
    this.outcome = body.outcome;
    this.code = body.code;
    this.cause = body.cause;
    this.sequence = body.sequence;
  }
}

/** Returns a handler for `catch` that rethrows every error with another `code`. */
export function ignoreErrorCode(code: string): (error: KenvatError) => undefined {
  return (error) => {
    if (error.code !== code) throw error;
  };
}

/** `setTimeout` treats a longer delay as 1 ms. */
export const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** Fails with the outcome `unknown` if `reply` takes longer than `timeoutMs`. It does not cancel the call. */
export function withTimeout<T>(reply: Promise<T>, timeoutMs: number): Promise<T> {
  return new Promise((resolve, reject) => {
    const message = `no reply within ${timeoutMs} ms`;
    let timer: ReturnType<typeof setTimeout>;
    const startTimer = (remainingMs: number) => {
      timer =
        remainingMs > MAX_TIMER_DELAY_MS
          ? setTimeout(() => startTimer(remainingMs - MAX_TIMER_DELAY_MS), MAX_TIMER_DELAY_MS)
          : setTimeout(() => reject(new KenvatError({ outcome: "unknown", code: "Timeout", message })), remainingMs);
    };
    startTimer(timeoutMs);
    void reply.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

const [MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS] = [10, 1000];

/**
 * Confirms the reply that an `Overloaded` error came from.
 * @internal
 */
export const rejectionConfirmations = new WeakMap<KenvatError, () => void>();

/**
 * Repeats `call` with backoff while it is rejected with `Overloaded`. After `timeoutMs`, it throws the last such error. With
 * `retainsReplies`, each repeat confirms the rejection before it.
 */
export async function retryWhileOverloaded<T>(call: () => Promise<T>, timeoutMs = 30_000): Promise<T> {
  const deadlineMs = performance.now() + timeoutMs;
  let confirmRejection: (() => void) | undefined;
  for (let delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
    try {
      const attempt = call();
      confirmRejection?.();
      return await attempt;
    } catch (error) {
      if (!(error instanceof KenvatError && error.code === "Overloaded") || performance.now() > deadlineMs) throw error;
      confirmRejection = rejectionConfirmations.get(error);
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs * (0.5 + Math.random())));
  }
}
