// A counter. Its heap is saved after every call, so it needs no persistence code.

import { sleep, type Unsigned } from "kenvat";

export default class Counter {
  private count = 0n;

  /** Adds `amount` and returns the new count. */
  add(amount: Unsigned): bigint {
    this.count += amount;
    console.log(`added ${amount}; the count is ${this.count}`);
    return this.count;
  }

  /** Adds `amount` after `delayMs`. A crash during the wait is only a delay. */
  async addLater(amount: Unsigned, delayMs: number): Promise<bigint> {
    await sleep(delayMs);
    return this.add(amount);
  }

  /** Returns the count. */
  getCount(): bigint {
    return this.count;
  }
}
