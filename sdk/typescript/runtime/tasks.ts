// The calls and timers that promises are waiting for.

import { createId, getTimeUs } from "./context.js";
import { checkSyscall, getStatusName, KenvatError } from "./errors.js";
import { host, InputKind, type Schema, Syscall, type Word } from "./host.js";

interface Waiter {
  resolve(value: unknown): void;
  reject(error: unknown): void;
  /** For a call. */
  method?: string;
  resultType?: Schema;
}

/** The kernel counts a call or timer as a task if its id is a multiple of this. */
const ID_FACTOR = 4;
const EXPLICIT_ID_TAG = 2n;
const MAX_WORD = 2n ** 64n - 1n;
/** What each repeat adds to the status of a `Cleanup` turn. */
const CLEANUP_REPEAT = 256;
/** The property of a call's promise that holds its id. */
const CALL_ID = Symbol();

const waiters = new Map<Word, Waiter>();
/** The calls that have timed out, and that nothing awaits. They are no tasks, and only their promises keep their waiters. */
const detachedWaiters = new Map<Word, WeakRef<Waiter>>();
/** At this size, the entries whose promises are gone are deleted. */
let maxDetachedCount = 0;

export function countWaiters(): number {
  return waiters.size;
}

/** `sendCall` gets the call id, and throws if the call is refused. */
export function waitForReply(method: string, resultType: Schema, sendCall: (id: number) => void): Promise<unknown> {
  const id = ID_FACTOR * createId();
  const promise: Promise<unknown> & { [CALL_ID]?: number } = new Promise((resolve, reject) => {
    sendCall(id);
    waiters.set(id, { resolve, reject, method, resultType });
  });
  promise[CALL_ID] = id;
  return promise;
}

function takeWaiter(id: Word): Waiter | undefined {
  const waiter = waiters.get(id) ?? detachedWaiters.get(id)?.deref();
  if (!waiters.delete(id)) detachedWaiters.delete(id);
  return waiter;
}

/** Keeps a call that is never answered from being a task, and from staying in the heap, unless its `promise` is awaited again. */
function detachCall(promise: Promise<unknown> & { [CALL_ID]?: number }): void {
  const id = promise[CALL_ID] ?? 0;
  const waiter = waiters.get(id);
  if (!waiter || host.isPromiseAwaited(promise)) return;
  if (detachedWaiters.size >= maxDetachedCount) {
    for (const [otherId, reference] of detachedWaiters) if (!reference.deref()) detachedWaiters.delete(otherId);
    maxDetachedCount = 2 * detachedWaiters.size + 16;
  }
  waiters.delete(id);
  detachedWaiters.set(id, new WeakRef(waiter));
  // `await`, `then` and the functions of `Promise` all read this property first.
  const attachCall = () => {
    if (detachedWaiters.delete(id)) waiters.set(id, waiter);
    return Promise;
  };
  Reflect.defineProperty(promise, "constructor", { get: attachCall, configurable: true });
}

/** Returns the result of this turn's reply, or throws its error. */
export function readResult(method: string, status: number, resultType: Schema): unknown {
  if (status) throw new KenvatError(host.readText(), getStatusName(status));
  try {
    return host.readResult(resultType);
  } catch (error) {
    throw new KenvatError(`the result of ${method}: ${(error as Error).message}`, "UnexpectedReply");
  }
}

/** Returns false if no promise waits for the call `id`. */
export function settleCall(id: Word, status: number): boolean {
  const waiter = takeWaiter(id);
  try {
    waiter?.resolve(readResult(waiter.method!, status, waiter.resultType!));
  } catch (error) {
    waiter!.reject(error);
  }
  return !!waiter;
}

/** Returns the id that `setTimer` was given, unless a promise waits for the timer. */
export function handleTimer(id: Word): bigint | undefined {
  takeWaiter(id)?.resolve(undefined);
  return (BigInt(id) & 3n) === EXPLICIT_ID_TAG ? BigInt(id) >> 2n : undefined;
}

/** Follows a failed turn of the reply or timer `id`, or of a woken method. Its `await` throws, and if that fails too, its task is dropped. */
export function cleanUpTask(id: Word, status: number): void {
  const error = status < CLEANUP_REPEAT ? new KenvatError(host.readText(), "ReplyLost") : undefined;
  if (error) host.invokeSyscall(Syscall.RepeatCleanup);
  if (status % CLEANUP_REPEAT === Number(InputKind.Continue)) host.failWokenMethod(error);
  else if (error) takeWaiter(id)?.reject(error);
  else if (!waiters.delete(id)) return;
  if (!error) host.collectGarbage();
}

export function clampTime(timeUs: bigint): bigint {
  return timeUs < 0n ? 0n : timeUs > MAX_WORD ? MAX_WORD : timeUs;
}

function getDeadlineUs(delayMs: number): bigint {
  return getTimeUs() + BigInt(Math.ceil(Math.min(1000 * delayMs, Number(MAX_WORD))));
}

/** Returns a function that cancels the timer. */
function startTimer(deadlineUs: bigint, waiter: Waiter): () => void {
  const id = ID_FACTOR * createId();
  checkSyscall(host.invokeSyscall(Syscall.SetTimer, id, clampTime(deadlineUs)), "a timer");
  waiters.set(id, waiter);
  return () => void (waiters.delete(id) && host.invokeSyscall(Syscall.CancelTimer, id, clampTime(deadlineUs)));
}

/** Waits until `deadlineUs`, in microseconds since the Unix epoch. */
export function sleepUntil(deadlineUs: bigint): Promise<void> {
  return new Promise((resolve, reject) => startTimer(deadlineUs, { resolve, reject }));
}

export function sleep(delayMs: number): Promise<void> {
  return sleepUntil(getDeadlineUs(delayMs));
}

/** Throws `Timeout`, whose outcome is `unknown`, if `promise` takes longer than `timeoutMs`. It cannot cancel a call, so `promise` still gets the reply. */
export function withTimeout<T>(promise: Promise<T>, timeoutMs: number): Promise<T> {
  let cancelTimeout = () => {};
  const result = new Promise<T>((resolve, reject) => {
    const stopWaiting = (message: string) => {
      reject(new KenvatError(message, "Timeout"));
      detachCall(promise);
    };
    const handleError = (error: unknown) => stopWaiting(`the timeout has failed: ${(error as Error).message}`);
    // After a timeout, an upgrade does not count these handlers as a task.
    promise.then(resolve, reject);
    try {
      const handleDeadline = () => stopWaiting(`no result within ${timeoutMs} ms`);
      cancelTimeout = startTimer(getDeadlineUs(timeoutMs), { resolve: handleDeadline, reject: handleError });
    } catch (error) {
      handleError(error);
    }
  });
  return result.finally(cancelTimeout);
}

/** Returns the kernel's id for one that the contract has chosen. `name` is its parameter. */
export function encodeExplicitId(name: string, id: bigint): bigint {
  if (id < 0n || id >= 2n ** 62n) throw new RangeError(`${name} ${id} is not from 0 to 2^62 - 1`);
  return (id << 2n) | EXPLICIT_ID_TAG;
}

function updateTimer(operation: Syscall, timerId: bigint, deadlineUs: bigint): void {
  checkSyscall(host.invokeSyscall(operation, encodeExplicitId("timerId", timerId), clampTime(deadlineUs)), "a timer");
}

/** Calls the contract's `handleTimer(timerId)` once at `deadlineUs`. Unlike `sleep`, it survives an upgrade. */
export function setTimer(timerId: bigint, deadlineUs: bigint): void {
  updateTimer(Syscall.SetTimer, timerId, deadlineUs);
}

/** Cancels the timer that `setTimer` has set with the same two arguments. */
export function cancelTimer(timerId: bigint, deadlineUs: bigint): void {
  updateTimer(Syscall.CancelTimer, timerId, deadlineUs);
}
