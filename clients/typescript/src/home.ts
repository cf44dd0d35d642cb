// Typed wrappers for an account's home and its vats. `docs/built-in-objects.md` describes the methods.

import type { Reference, RemoteObject } from "./reference.js";
import {
  type Amount,
  type ItemRange,
  type Ledger,
  Mint,
  type OfferInfo,
  Purse,
  type Supply,
  SystemObject,
} from "./rights.js";
import type { Value } from "./values.js";
import { Wallet, type WalletOptions } from "./wallet.js";

type Target = Reference | RemoteObject;

export type SpawnOptions = {
  /** A module, or the hash that `upload` returned. */
  code: Uint8Array | string;
  arguments?: Value[];
  upgradable?: boolean;
  shard?: number;
};

export type UpgradeOptions = {
  /** A module, or the hash that `upload` returned. */
  code: Uint8Array | string;
  /** How long to wait for the contract's tasks in progress. The default is 10,000, or 0 with `drop_tasks`. */
  drain_timeout_ms?: number;
  /** Discards the tasks that remain after that time, instead of failing. */
  drop_tasks?: boolean;
  /** Fails like the upgrade would, but keeps the old code and its tasks in any case. */
  dry_run?: boolean;
};

export type LedgerOptions<S extends Supply> = {
  name: string;
  supply: S;
  policy?: Target;
  policy_timeout_us?: number;
  /** Divides the purses of a fungible ledger among this many vats, each of which can use one thread. */
  partition_count?: number;
  /** Lets the issuer freeze any purse and take from it. */
  is_seizable?: boolean;
};

export interface VatDescription {
  vat: bigint;
  role: "kernel" | "account" | "session" | "contract" | "ledger" | "escrow";
  code_hash?: string | null;
  upgradable: boolean;
  interface?: string | null;
  methods?: string[] | null;
  expiry_us?: bigint | null;
}

/** Draws a token's secret. The call gets only its hash, and returns the shard that stores it. */
export async function createToken(
  { session, slot }: Reference,
  method: string,
  listArguments: (tokenHash: string) => Value[],
): Promise<string> {
  const formatHex = (bytes: Uint8Array) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const secret = crypto.getRandomValues(new Uint8Array(32));
  const callArguments = crypto.subtle
    .digest("SHA-256", secret)
    .then((hash) => listArguments(formatHex(new Uint8Array(hash))));
  const { shard } = (await session.submitCommand({ target: slot, method }, callArguments)) as { shard: number };
  return `kv1_${shard}_${formatHex(secret)}`;
}

export interface SessionSummary {
  session: bigint;
  /** The vat of its token's target. */
  vat: bigint;
  /** It is up to 10 s less than the time since its last request. */
  idle_ms: bigint;
  idle_timeout_ms: bigint;
  pending_call_count: bigint;
  event_bytes: bigint;
}

/** The target of an account's token. */
export class Home extends SystemObject {
  getAccount(): Promise<{ account: bigint; name: string; shard: bigint; shard_count: bigint }> {
    return this.call("get_account");
  }

  getUsage(): Promise<{ usage: Record<string, bigint>; quotas: Record<string, bigint> }> {
    return this.call("get_usage");
  }

  /** Fails if `name` is taken, unless `replace` is true. */
  setReference(name: string, target: Target, { replace = false } = {}): Promise<null> {
    return this.call("set_reference", name, target, replace);
  }

  getReference(name: string): Promise<Reference> {
    return this.call("get_reference", name);
  }

  removeReference(name: string): Promise<null> {
    return this.call("remove_reference", name);
  }

  listReferences(): AsyncGenerator<{ name: string; vat: bigint }, void> {
    return this.listPages("list_references");
  }

  /** Returns the module's hash. */
  upload(module: Uint8Array): Promise<string> {
    return this.call("upload", module);
  }

  removeUpload(codeHash: string): Promise<null> {
    return this.call("remove_upload", codeHash);
  }

  listUploads(): AsyncGenerator<{ code_hash: string; size_bytes: bigint }, void> {
    return this.listPages("list_uploads");
  }

  async spawn(options: SpawnOptions): Promise<{ root: Reference; control: VatControl }> {
    const { root, control } = await this.call<{ root: Reference; control: Reference }>("spawn", options);
    return { root, control: new VatControl(control) };
  }

  createLedger(options: LedgerOptions<{ units: bigint }>): Promise<Mint<bigint>>;
  createLedger(options: LedgerOptions<{ items: ItemRange }>): Promise<Mint<bigint[]>>;
  async createLedger(options: LedgerOptions<Supply>): Promise<Mint<Amount>> {
    return new Mint((await this.call<{ root: Reference }>("create_ledger", options)).root);
  }

  async *recoverPurses<A extends Amount>(ledger: Ledger<A>): AsyncGenerator<Purse<A>, void> {
    for await (const reference of this.listPages<Reference>("recover_purses", ledger)) yield new Purse(reference);
  }

  /** Returns the mint of a ledger that this account created. `ledger` is its vat id, or any reference into it. */
  async recoverMint<A extends Amount = bigint>(ledger: Target | bigint): Promise<Mint<A>> {
    return new Mint(await this.call("recover_mint", ledger));
  }

  /** Invalidates every reference to that mint, its treasury and its auditor facet, and returns a new mint. */
  async revokeMint<A extends Amount = bigint>(ledger: Target | bigint): Promise<Mint<A>> {
    return new Mint(await this.call("revoke_mint", ledger));
  }

  /** Invalidates every reference to a purse that this account created, and returns a new one. */
  async revokePurse<A extends Amount>(purse: Purse<A>): Promise<Purse<A>> {
    return new Purse(await this.call("revoke_purse", purse));
  }

  /** Lists the sessions of all of the account's tokens. */
  listSessions({ minIdleMs = 0 } = {}): AsyncGenerator<SessionSummary, void> {
    return this.listPages("list_sessions", minIdleMs);
  }

  /** Returns false, and has no effect, unless `listSessions` would list `session`. */
  closeSession(session: bigint, { minIdleMs = 0 } = {}): Promise<boolean> {
    return this.call("close_session", session, minIdleMs);
  }

  /** Lists the account's purses in all ledgers. A purse of items has no `balance`. */
  listPurses(): AsyncGenerator<
    { ledger: bigint; ledger_name: string; purse: bigint; balance?: bigint; is_frozen?: true },
    void
  > {
    return this.listPages("list_purses");
  }

  /** Lists the account's open offers at all agents. */
  listOffers(): AsyncGenerator<OfferInfo, void> {
    return this.listPages("list_offers");
  }

  /** Fails if the subject has a wallet, unless `replace` is true. A replaced wallet keeps its tokens. */
  async createWallet(options: WalletOptions, { replace = false } = {}): Promise<Wallet> {
    return new Wallet(await this.call("create_wallet", options, replace));
  }

  async getWallet(subject: string): Promise<Wallet> {
    return new Wallet(await this.call("get_wallet", subject));
  }

  /** Closes the wallet's spending facets, and revokes its tokens. Its purses stay. */
  deleteWallet(subject: string): Promise<null> {
    return this.call("delete_wallet", subject);
  }

  listWallets(): AsyncGenerator<{ subject: string }, void> {
    return this.listPages("list_wallets");
  }

  describe(target: Target): Promise<VatDescription> {
    return this.call("describe", target);
  }

  /** Returns a new token for `target`, which ends with its sessions at the Unix time `expiryUs`. Its secret never leaves this process. */
  exportToken(target: Target, label?: string, expiryUs?: number | bigint): Promise<string> {
    return createToken(this.reference, "export_token", (tokenHash) => [target, tokenHash, label, expiryUs]);
  }

  revokeToken(tokenHash: string): Promise<null> {
    return this.call("revoke_token", tokenHash);
  }

  listTokens(): AsyncGenerator<{ token_hash: string; label: string; vat: bigint; expiry_us: bigint | null }, void> {
    return this.listPages("list_tokens");
  }

  /** Returns the path, `<account name>/<name>`. Fails if `name` is taken, unless `replace` is true. */
  publish(name: string, target: Target, { replace = false } = {}): Promise<string> {
    return this.call("publish", name, target, replace);
  }

  unpublish(name: string): Promise<null> {
    return this.call("unpublish", name);
  }

  lookup(path: string): Promise<Reference> {
    return this.call("lookup", path);
  }

  listDirectory(): AsyncGenerator<{ path: string; vat: bigint }, void> {
    return this.listPages("list_directory");
  }
}

export class VatControl extends SystemObject {
  describe(): Promise<VatDescription> {
    return this.call("describe");
  }

  getLogs(afterIndex?: bigint): Promise<{ index: bigint; time_us: bigint; level: bigint; text: string }[]> {
    return this.call("get_logs", afterIndex);
  }

  upgrade(options: UpgradeOptions): Promise<null> {
    return this.call("upgrade", options);
  }

  delete(): Promise<null> {
    return this.call("delete");
  }
}
