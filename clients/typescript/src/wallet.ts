// What an account gives to one end user. `docs/marketplace.md` describes wallets.

import type { Reference, RemoteObject } from "./reference.js";
import { type Amount, Purse, SystemObject } from "./rights.js";

export type WalletOptions = {
  /** Names the user within the account. Agents and policies see it. */
  subject: string;
  /** Each `limit` applies once, or anew in each `period_us`. */
  purses: Record<string, { purse: Purse<Amount>; limit?: bigint; period_us?: number | bigint }>;
  /** Other objects that the user needs, such as agents. */
  references?: Record<string, Reference | RemoteObject>;
};

/** The facets through which the user has one purse. `deposit` is the destination of the user's offers. */
export type WalletPurse<A extends Amount = bigint> = Record<"spending" | "read_only" | "deposit", Purse<A>>;

export interface WalletContents<Amounts extends Record<string, Amount>> {
  subject: string;
  purses: { [Name in keyof Amounts]: WalletPurse<Amounts[Name]> };
  references: Record<string, Reference>;
}

/** The root of a session with a wallet's token. */
export class Wallet extends SystemObject {
  /** `Amounts` has the type of the amounts of each purse. */
  async getContents<Amounts extends Record<string, Amount> = Record<string, bigint>>(): Promise<
    WalletContents<Amounts>
  > {
    type Contents = Omit<WalletContents<Amounts>, "purses"> & {
      purses: Record<string, Record<keyof WalletPurse, Reference>>;
    };
    const contents = await this.call<Contents>("get_contents");
    const purses = Object.entries(contents.purses).map(([name, { spending, read_only, deposit }]) => [
      name,
      { spending: new Purse(spending), read_only: new Purse(read_only), deposit: new Purse(deposit) },
    ]);
    return { ...contents, purses: Object.fromEntries(purses) as WalletContents<Amounts>["purses"] };
  }
}
