// Has methods that wait for each other, or for a promise that no call or timer of their own resolves.

import { deferReply, getTimeUs, type Remote, type Reply, send, setTimer, sleep, withTimeout } from "kenvat";

interface Auction {
  bids: { auction: Auction; reply?: Reply; resolve?: () => void }[];
}

type Waiter = "method" | "background" | "callback" | "hook" | "timeout";
const [RELEASE_TIMER, WAITING_TIMER] = [0n, 1n];

function exhaustMemory(): never {
  for (const buffers = []; ;) buffers.push(new Uint8Array(100 << 20));
}

export default class Batcher {
  private count = 0n;
  private batch = Promise.withResolvers<void>();
  private tail: Promise<unknown> = Promise.resolve();
  private auction: Auction = { bids: [] };
  private lockWaiters: (() => void)[] | undefined;
  private garbage: WeakRef<Auction> | undefined;
  private items: string[] = [];
  private wakeWorker = () => {};
  private wakePartner = () => {};

  getCount = () => this.count;

  /** Makes `waiter` count once a timer has released it after 3 s. */
  start(self: Remote<Batcher>, waiter: Waiter): void {
    if (waiter === "timeout") return void withTimeout(this.batch.promise, 1).catch(() => this.count++);
    setTimer(RELEASE_TIMER, getTimeUs() + 3_000_000n);
    if (waiter === "method") send(self).countAfterRelease();
    if (waiter === "background") void this.countAfterRelease();
    if (waiter === "callback") void this.batch.promise.then(() => this.count++);
    if (waiter === "hook") setTimer(WAITING_TIMER, 0n);
  }

  async countAfterRelease(): Promise<bigint> {
    await this.batch.promise;
    return ++this.count;
  }

  /** Awaits one call with a timeout, and then again after it has released `peer`. */
  async awaitAfterTimeout(peer: Remote<Batcher>): Promise<bigint> {
    const count = peer.countAfterRelease();
    await withTimeout(count, 1).catch(() => peer.release());
    return count;
  }

  /** Counts the reply to a call that times out, if it awaits that before or after the timeout. */
  timeOutCall(peer: Remote<Batcher>, wait: "before" | "after" | "never"): void {
    const reply = peer.countAfterRelease();
    const countReply = async () => void (await reply, this.count++);
    if (wait === "before") void countReply();
    void withTimeout(reply, 1).catch(() => wait === "after" && countReply());
  }

  release(): void {
    this.batch.resolve();
  }

  async handleTimer(timerId: bigint): Promise<void> {
    if (timerId === RELEASE_TIMER) this.release();
    else await this.countAfterRelease();
  }

  /** Serializes its calls with a chain of promises. */
  runExclusively(exceedsLimit: boolean): Promise<bigint> {
    const result = this.tail.then(async () => {
      if (exceedsLimit) exhaustMemory();
      await sleep(100);
      return ++this.count;
    });
    this.tail = result.catch(() => {});
    return result;
  }

  /** Serializes its calls with a lock that each holder hands to the next. */
  async runLocked(fault: "none" | "nesting" | "memory"): Promise<bigint> {
    if (this.lockWaiters) await new Promise<void>((resolve) => this.lockWaiters!.push(resolve));
    this.lockWaiters ??= [];
    try {
      if (fault !== "none") void (fault === "memory" ? exhaustMemory() : JSON.parse("[".repeat(5000)));
      await sleep(100);
      return ++this.count;
    } finally {
      if (this.lockWaiters.length) this.lockWaiters.shift()!();
      else this.lockWaiters = undefined;
    }
  }

  async failAfterRelease(failsTwice: boolean): Promise<string> {
    try {
      await this.batch.promise;
    } catch (error) {
      if (!failsTwice) return (error as { code: string }).code;
    }
    return exhaustMemory();
  }

  /** Two calls wake each other for ever. */
  async wakeEndlessly(): Promise<void> {
    for (;;) {
      new Uint8Array(1 << 20).fill(1);
      this.wakePartner();
      await new Promise<void>((resolve) => (this.wakePartner = resolve));
    }
  }

  startWorker(): void {
    const work = async () => {
      for (;;) {
        await new Promise<void>((resolve) => (this.wakeWorker = resolve));
        if (this.items.pop() === "invalid") exhaustMemory();
        this.count++;
      }
    };
    void work();
  }

  submitItem(item: string): void {
    this.items.push(item);
    this.wakeWorker();
  }

  placeBid(isDeferred: boolean): Promise<void> {
    const { auction } = this;
    if (isDeferred) return deferReply((reply) => auction.bids.push({ auction, reply: reply as Reply }));
    return new Promise((resolve) => auction.bids.push({ auction, resolve }));
  }

  /** Leaves a cycle that only a collection frees. */
  createGarbage(): void {
    const auction: Auction = { bids: [] };
    auction.bids.push({ auction });
    this.garbage = new WeakRef(auction);
  }

  hasGarbage = () => this.garbage?.deref() !== undefined;

  deleteAuction(): void {
    this.auction = { bids: [] };
  }

  async throwLongError(): Promise<void> {
    await sleep(1);
    throw new Error(`\ud800${"€".repeat(400_000)}`);
  }

  exportState = () => this.count;

  static importState(count: bigint): Batcher {
    return Object.assign(new Batcher(), { count });
  }
}
