// The shop's references are stored under names in its account's home, so any process can find them.

import { type Amount, type Home, KenvatError, Mint, Purse, type Reference, retryWhileOverloaded } from "kenvat-client";

export const CREDIT_MINT = "credits.mint";
export const TICKET_MINT = "tickets.mint";
/** The purse that receives the price of each ticket. */
export const TILL = "till";
/** The contract that sells the tickets, and its control reference. */
export const [SALE, SALE_CONTROL] = ["sale", "sale.control"];

export const getWalletName = (user: string) => `user.${user}.wallet`;
export const getTicketPurseName = (user: string) => `user.${user}.tickets`;

export class NotFoundError extends Error {}

/** The references that one request uses. Each occupies a slot of the session until `releaseAll`. */
export class RequestScope {
  /** Whether the request has a path without `/v2`, as version 0.2.0 served them. */
  hasUnversionedPath = false;
  readonly #references: Reference[] = [];

  constructor(readonly home: Home) {}

  /** Runs `handleRequest`, and repeats it while the cluster is overloaded. It must therefore be idempotent. */
  static run<T>(home: Home, handleRequest: (scope: RequestScope) => Promise<T>): Promise<T> {
    return retryWhileOverloaded(() => {
      const scope = new RequestScope(home);
      return handleRequest(scope).finally(() => scope.#releaseAll());
    });
  }

  addObject<T extends { reference: Reference }>(object: T): T {
    this.#references.push(object.reference);
    return object;
  }

  async findReference(name: string): Promise<Reference | undefined> {
    try {
      return this.addObject({ reference: await this.home.getReference(name) }).reference;
    } catch (error) {
      if (error instanceof KenvatError && error.code === "InvalidArgument") return undefined;
      throw error;
    }
  }

  async getReference(name: string): Promise<Reference> {
    const reference = await this.findReference(name);
    if (!reference) throw new NotFoundError(`${name} does not exist`);
    return reference;
  }

  async getPurse<A extends Amount = bigint>(name: string): Promise<Purse<A>> {
    return new Purse(await this.getReference(name));
  }

  async getMint<A extends Amount = bigint>(name: string): Promise<Mint<A>> {
    return new Mint(await this.getReference(name));
  }

  /** Stores the object that `create` returns under `name`, unless that exists. Of concurrent calls, the first one wins. */
  async createIfAbsent(name: string, create: () => Promise<{ reference: Reference }>): Promise<Reference> {
    if (!(await this.findReference(name))) {
      await this.home.setReference(name, this.addObject(await create()).reference).catch((error: KenvatError) => {
        if (error.code !== "InvalidArgument") throw error;
      });
    }
    return this.getReference(name);
  }

  #releaseAll(): void {
    for (const reference of this.#references.splice(0)) reference.release();
  }
}
