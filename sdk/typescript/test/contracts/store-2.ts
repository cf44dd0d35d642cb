// The new code of an upgrade.

import { exportObject, type Purse, type Reference, restoreObject } from "kenvat";

/** @extensible */
interface State {
  version: 1;
  prices: Map<string, bigint>;
  tickets: Map<bigint, Reference>;
  till: Purse;
  shelves: { names: Set<string>; till: Purse }[];
  extras: { record: Record<string, unknown>; bytes: Uint8Array };
}

export default class Store {
  private state: State | undefined;
  private timerId: bigint | undefined;

  async describe(product: string) {
    const { prices, till, shelves, extras } = this.state!;
    const balances = await Promise.all([till, shelves[199]!.till].map((purse) => purse.getBalance()));
    const sizes = [
      prices.size,
      shelves[199]!.names.size,
      (extras.record["product 199"] as string[]).length,
      extras.bytes.lastIndexOf(7),
    ];
    return { sizes, price: prices.get(product), balances, timerId: this.timerId };
  }

  createTicket = (seat: bigint) => exportObject({ getSeat: () => seat });

  handleTimer(timerId: bigint): void {
    this.timerId = timerId;
  }

  static importState(state: State): Store {
    for (const [seat, ticket] of state.tickets) restoreObject(ticket, { getSeat: () => 100n + seat });
    return Object.assign(new Store(), { state });
  }
}
