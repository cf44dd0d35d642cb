// Misbehaves in the ways that the script engine adds. It takes the calls that start and observe ../hostile.

import { getRootReference, getTimeUs, send, setTimer, type Unsigned } from "kenvat";

const TICK_INTERVAL_US = 1000n;

export default class Hostile {
  private endTimeUs = 0n;
  private actionCount = 0n;
  private runCount = 0;
  private garbage: object[] = [];

  /** Requests an action every millisecond, or as often as the kernel permits, for `durationUs`. */
  startBehavior(
    behavior: "typescript",
    durationUs: Unsigned,
    peer?: unknown,
    purse?: unknown,
    deadlineUs?: Unsigned,
  ): void {
    void [behavior, peer, purse, deadlineUs];
    this.endTimeUs = getTimeUs() + durationUs;
    setTimer(0n, getTimeUs());
  }

  /** Returns how many actions were requested, including those whose turns failed. */
  getActionCount(): bigint {
    return this.actionCount;
  }

  /** Runs in a turn of its own, so that its failure does not undo the next tick's timer. */
  runAction(index: number): void {
    if (getTimeUs() >= this.endTimeUs) return;
    const recurse = (depth: number): number => recurse(depth + 1) + 1;
    const queueJob = (): void => queueMicrotask(queueJob);
    const actions = [
      // Cycles make the collector walk the heap.
      () =>
        (this.garbage = Array.from({ length: 500 }, () => ({
          siblings: this.garbage.slice(0, 1),
          text: "x".repeat(index % 99),
        }))),
      () => (0, eval)(`[${"{ a: 1 },".repeat(500)}]`) as unknown,
      () => 7n ** 20_000n,
      () => recurse(0),
      () => /(a+)+b/.test("a".repeat(64)),
      queueJob,
    ];
    actions[index % actions.length]();
  }

  handleTimer(): void {
    if (getTimeUs() >= this.endTimeUs) return;
    setTimer(0n, getTimeUs() + TICK_INTERVAL_US);
    try {
      send(getRootReference<Hostile>()).runAction(this.runCount++);
      this.actionCount++;
    } catch {
      // The vat's queue is full.
    }
  }
}
