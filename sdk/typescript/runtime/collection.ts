// Collects cyclic garbage while callers wait. QuickJS does so only when the heap grows, and a `Reply` answers only when it is freed.

import { getTimeUs } from "./context.js";
import { host, Syscall } from "./host.js";
import { countWaiters } from "./tasks.js";

/** No promise and no `setTimer` uses an odd id. */
export const COLLECTION_TIMER_ID = 1;
/** A collection takes up to 50 ms per MiB, so it gets at most a hundredth of the vat's time. */
const DELAY_US_PER_MIB = 5_000_000;

let isScheduled = false;
/** The time of the last collection. Its own turn makes no garbage, and so schedules no further one. */
let collectionTimeUs: bigint | undefined;

/** Follows each turn that leaves stored rights to reply, or suspended methods. */
export function scheduleCollection(replyCount: number, methodCount: number, heapBytes: number): void {
  // A method that awaits a call or a timer is no garbage.
  if (isScheduled || (replyCount === 0 && methodCount <= countWaiters())) return;
  if (collectionTimeUs === getTimeUs()) return void (collectionTimeUs = undefined);
  const deadlineUs = getTimeUs() + BigInt(DELAY_US_PER_MIB * Math.ceil(heapBytes / 2 ** 20));
  isScheduled = host.invokeSyscall(Syscall.SetTimer, COLLECTION_TIMER_ID, deadlineUs) === 0;
}

/** Handles the timer's turn, or the `Cleanup` turn that follows its failure. */
export function handleCollectionTimer(hasFailed: boolean): void {
  isScheduled = false;
  // A collection writes to the whole heap, so calls that are answered within one delay cause none.
  if (!hasFailed && !host.markWaitingReplies()) return;
  collectionTimeUs = getTimeUs();
  if (!hasFailed) host.collectGarbage();
}
