// The old code of an upgrade.

import { createForwarder, exportObject, getTimeUs, type Purse, type Reference, setTimer, sleep } from "kenvat";

export default class Store {
  private readonly prices = new Map<string, bigint>();
  private readonly tickets = new Map<bigint, Reference>();
  private unexported: Reference | undefined;

  constructor(private readonly till: Purse) {}

  addPrices(count: number): void {
    for (let index = 0; index < count; index++) this.prices.set(`product ${index}`, 2n ** 70n + BigInt(index));
  }

  createTicket(seat: bigint, isKept: boolean) {
    const ticket = exportObject({ getSeat: () => seat });
    if (isKept) this.tickets.set(seat, ticket);
    return ticket;
  }

  shareTill(other: Reference): Purse {
    this.unexported = other;
    setTimer(5n, getTimeUs() + 60_000_000n);
    return createForwarder(this.till);
  }

  async wait(delayMs: number): Promise<string> {
    await sleep(delayMs);
    return "old code";
  }

  exportState() {
    const { prices, tickets, till } = this;
    const names = [...prices.keys()].slice(0, 200);
    const shelves = names.map(() => ({ names: new Set(names), till }));
    const extras = {
      record: Object.fromEntries(names.map((name) => [name, names])),
      bytes: new Uint8Array(1_500_000).fill(7),
    };
    return { version: 1, prices, tickets, till, shelves, extras, obsolete: shelves };
  }
}
