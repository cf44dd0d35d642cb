// Keeps a state of many kinds. ../released/vault-0.4.0.wasm is this file as release 0.4.0 has built it, for engine 1.

import { createForwarder, exportObject, type Reference, type Remote, restoreObject, send, setTimer } from "kenvat";

interface State {
  prices: Map<string, bigint>;
  codes: string[] | bigint[];
  names: Set<string>;
  limit?: bigint | null;
  tickets: Reference[];
  extra: unknown;
}

interface Ticket extends Reference {
  getSeat(): Promise<bigint>;
}

class Seat {
  constructor(private readonly number: number) {}

  getSeat(): number {
    return this.number;
  }
}

export default class Vault {
  private state: State = { prices: new Map(), codes: [], names: new Set(), tickets: [], extra: null };
  private readonly batch = Promise.withResolvers<void>();

  /** `limit` is negative, which engine 1 compares wrongly. */
  isWithinLimit(amount: bigint, limit: number): boolean {
    return amount >= limit;
  }

  addEntries(count: number): void {
    for (let index = 0; index < count; index++) {
      this.state.prices.set(`product ${index}`, BigInt(index));
      this.state.names.add(`name ${index}`);
    }
    this.state.codes = [...this.state.prices.values()];
  }

  /** Returns a forwarder to the last ticket. */
  addTickets(count: number): Ticket {
    const { tickets } = this.state;
    for (let index = 0; index < count; index++) tickets.push(exportObject(new Seat(tickets.length)));
    return createForwarder(tickets.at(-1) as Ticket);
  }

  setExtra(extra: unknown): void {
    this.state.extra = extra;
  }

  setPowerOfTen(exponent: number): void {
    this.state.extra = 10 ** exponent;
  }

  /** Starts a one-way call that sets the extra value once a timer has fired at `deadlineUs`. */
  startBatch(self: Remote<Vault>, deadlineUs: bigint): void {
    setTimer(0n, deadlineUs);
    send(self).finishBatch();
  }

  async finishBatch(): Promise<void> {
    await this.batch.promise;
    this.state.extra = "finished";
  }

  handleTimer(): void {
    this.batch.resolve();
  }

  describe(): unknown[] {
    const { prices, codes, names, extra } = this.state;
    return [prices.size, typeof codes.at(-1), codes.at(-1), names.size, extra];
  }

  exportState(): State {
    return this.state;
  }

  static importState(state: State): Vault {
    state.tickets.forEach((ticket, seat) => restoreObject(ticket, new Seat(seat)));
    return Object.assign(new Vault(), { state });
  }
}
