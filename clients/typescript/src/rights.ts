// Typed wrappers for ledgers, purses and offers. `docs/rights.md` describes the methods.

import { KenvatError, retryWhileOverloaded } from "./errors.js";
import { type Reference, RemoteObject } from "./reference.js";
import { type OwnObject, Tagged, type Value } from "./values.js";

/** Units of a fungible right, or item ids. */
export type Amount = bigint | bigint[];
export type ItemRange = { first: bigint; last: bigint };
export type Supply = { units: bigint } | { items: ItemRange };

/** An offer needs `timeout_us`, `deadline_us` (Unix time) or both. */
export type Terms<Give extends Amount = bigint, Want extends Amount = bigint> = {
  give: Give;
  want: Want;
  /** A value without references, for the agent. */
  data?: Value;
  is_cancellable?: boolean;
  /** Lets the offer settle in parts, each of which pays at least this much of `want`, at the offer's price. */
  min_fill?: number | bigint;
  /** Lets the offer settle only together with the others of this group. */
  group?: { id: number | bigint; size: number | bigint };
} & ({ timeout_us: number | bigint; deadline_us?: number | bigint } | { deadline_us: number | bigint });

/** `size` offers of one user to one agent that settle together or not at all. */
export type Group = { id: bigint; size: bigint };

/** The agent's shard and the number in its feed. It is equal in all ledgers that the settlement concerns. */
export type SettlementId = [shard: bigint, number: bigint];

export type Receipt<Give extends Amount = bigint, Want extends Amount = bigint> =
  | {
      outcome: "paid";
      amount: Want;
      change?: Give;
      reason?: string;
      /** Holds the payout if the destination was unusable. */ purse?: Reference;
      /** Only a receipt that an earlier version has stored lacks it. */ settlement?: SettlementId;
    }
  | { outcome: "refunded"; amount: Give; reason: string };

/**
 * Your name for one operation, such as an order number. A repeat with the same key, from any session, has no effect and
 * gets the first outcome. That is retained for 24 hours after the operation has ended, or for `retention_us`.
 */
export type IdempotencyKey = string | { key: string; retention_us: number | bigint };

/** An offer that is open at its agent, or has a `receipt`. `offer_key` names it in `cancelOffer` and in statements. */
export interface SubmittedOffer<Give extends Amount = bigint, Want extends Amount = bigint> {
  offer_key: bigint;
  receipt?: Receipt<Give, Want>;
}

/** A partition's number, the shard of an object, or the shard with an index modulo the number of shards. */
export type Placement = number | { near: Reference | RemoteObject } | { spread: number | bigint };

export interface LedgerInfo {
  name: string;
  supply: Supply;
  policy?: bigint;
  partition_count?: bigint;
  is_frozen?: true;
  is_policy_exempt?: true;
  is_seizable?: true;
  /** The shards that have not confirmed the latest change of a setting. */
  unconfirmed_shards?: bigint[];
}

export interface OfferInfo {
  state: "awaiting_policy" | "open" | "awaiting_payout";
  /** The vat that acts next. */
  waiting_for: bigint;
  give_ledger: bigint;
  purse: bigint;
  offer_key: bigint;
  give: Amount;
  id?: bigint;
  want_ledger?: bigint;
  want?: Amount;
  deadline_us?: bigint;
  subject?: string;
  min_fill?: bigint;
  /** The sum of the payouts of an offer with `min_fill`. Its `give` and `want` are what remains. */
  received?: Amount;
  group?: Group;
  is_cancellable?: boolean;
}

export interface AuditReport {
  is_balanced: boolean;
  supply_total: bigint;
  purse_total: bigint;
  hold_total: bigint;
  purse_count: bigint;
  hold_count: bigint;
}

/** The argument of a listener's `handle_deposit`. */
export interface Deposit<A extends Amount = bigint> {
  source: bigint;
  destination: bigint;
  amount: A;
  memo?: string;
}

/** One change of a purse's balance or holds. `docs/history.md` describes the fields. */
export interface JournalEntry<A extends Amount = bigint> {
  number: bigint;
  time_us: bigint;
  kind: "debit" | "credit" | "reversal" | "hold" | "release" | "refund" | "change" | "payout";
  purse: bigint;
  amount: A;
  balance?: bigint;
  counterparty?: bigint;
  offer_key?: bigint;
  memo?: string;
  settlement?: SettlementId;
  /** The idempotency key of the call, in the entry of the purse or the treasury that was called. */
  key?: string;
  is_seizure?: true;
}

/** Newest first. `is_truncated` is set on the last page if older entries are no longer retained. */
export type Statement<A extends Amount = bigint> = { entries: JournalEntry<A>[]; next?: bigint; is_truncated: boolean };

/** Oldest first. `missed_count` entries after the cursor are no longer retained. */
export interface JournalPage<A extends Amount = bigint> {
  entries: JournalEntry<A>[];
  next: bigint;
  missed_count: bigint;
  /** The shards that have not confirmed in time that all their entries have arrived. Later pages will have those. */
  missing_shards?: bigint[];
  /**
   * Present if a restore has undone the entry before the cursor: the number of the entry that now precedes it.
   * If you have not processed that entry, continue after your last one below it.
   */
  previous_number?: bigint;
}

export interface OutcomeSearch<A extends Amount = bigint> {
  outcome?: "paid" | "refunded";
  /** The release or the refund, whose `memo` is the reason. */
  entry?: JournalEntry<A>;
  is_open: boolean;
  /** The offer may have ended in an entry that is no longer retained. */
  is_truncated: boolean;
}

const BIGNUM_TAG = 2;
/** The ledger's refusal of a cursor beyond the end of its journal. */
const JOURNAL_END_PATTERN = /(?:(shards \[.*\] are unavailable); )?`cursor` \d+ exceeds the next entry number (\d+)$/;

/** Makes every integer in `value` a `bigint`, so that the type of an amount or id does not depend on its size. */
export function widenIntegers<Result>(value: Value): Result {
  if (Number.isSafeInteger(value)) return BigInt(value as number) as Result;
  if (value instanceof Tagged && value.tag === BIGNUM_TAG && value.value instanceof Uint8Array) {
    return value.value.reduce((integer, byte) => (integer << 8n) | BigInt(byte), 0n) as Result;
  }
  if (Array.isArray(value)) return value.map(widenIntegers) as Result;
  if (!value || Object.getPrototypeOf(value) !== Object.prototype) return value as Result;
  const fields = Object.entries(value as Record<string, Value>);
  return Object.fromEntries(fields.map(([key, field]) => [key, widenIntegers(field)])) as Result;
}

/** A ledger reads null as no key, and would then run every repeat. It refuses an empty key. */
const requireKey = (key: IdempotencyKey | null | undefined) => key ?? "";

/** A built-in object or a system contract. All integers in its results are `bigint`. */
export class SystemObject extends RemoteObject {
  protected async call<Result>(method: string, ...callArguments: Value[]): Promise<Result> {
    return widenIntegers(await this.reference.call(method, ...callArguments));
  }

  /** Makes one read of an operation that may take several. Its reply is never retained. */
  protected async runStep<Result>(method: string, ...callArguments: Value[]): Promise<Result> {
    const { session, slot } = this.reference;
    const command = { target: slot, method, arguments: callArguments };
    return widenIntegers(await retryWhileOverloaded(() => session.submitCommand(command, undefined, true)));
  }

  /** Reads all pages of a list. Ledgers call a page's content `entries`, and built-in objects `items`. */
  protected async *listPages<Item>(method: string, ...callArguments: Value[]): AsyncGenerator<Item, void> {
    let cursor: Value;
    do {
      type Page = { entries?: Item[]; items?: Item[]; next: Value };
      const page = await this.runStep<Page>(method, ...callArguments, cursor);
      yield* page.entries ?? page.items ?? [];
      cursor = page.next ?? undefined;
    } while (cursor !== undefined);
  }
}

/** The issuer's facet of a ledger. */
export class Mint<A extends Amount = bigint> extends SystemObject {
  async getLedger(): Promise<Ledger<A>> {
    return new Ledger(await this.call("get_ledger"));
  }

  async getTreasury(): Promise<Purse<A>> {
    return new Purse(await this.call("get_treasury"));
  }

  issue(destination: Purse<A>, amount: A, metadata?: string, memo?: string): Promise<null> {
    return this.call("issue", destination, amount, metadata, null, memo);
  }

  issueOnce(key: IdempotencyKey, destination: Purse<A>, amount: A, metadata?: string, memo?: string): Promise<null> {
    return this.call("issue", destination, amount, metadata, requireKey(key), memo);
  }

  /** Stops or resumes all new debits. Open offers still end as usual. */
  setFrozen(isFrozen: boolean): Promise<null> {
    return this.call("set_frozen", isFrozen);
  }

  redeem(source: Purse<A>, amount: A, memo?: string): Promise<null> {
    return this.call("redeem", source, amount, null, memo);
  }

  redeemOnce(key: IdempotencyKey, source: Purse<A>, amount: A, memo?: string): Promise<null> {
    return this.call("redeem", source, amount, requireKey(key), memo);
  }

  /** In a seizable ledger, stops or resumes the debits of one purse. */
  setPurseFrozen(purseId: bigint, isFrozen: boolean): Promise<null> {
    return this.call("set_purse_frozen", purseId, isFrozen);
  }

  /** In a seizable ledger, moves `amount` from any purse into the treasury, once for each `key`. */
  seize(key: IdempotencyKey, purseId: bigint, amount: A, memo?: string): Promise<null> {
    return this.call("seize", purseId, amount, memo, requireKey(key));
  }

  /** Sets whether the calls of the ledger's policy skip their approval. */
  setPolicyExempt(isExempt: boolean): Promise<null> {
    return this.call("set_policy_exempt", isExempt);
  }

  /** Fails unless the ledger has a policy whose vat is deleted. */
  replacePolicy(policy: Reference | OwnObject): Promise<null> {
    return this.call("replace_policy", policy);
  }

  /**
   * Starts a journal that retains the newest `entryCount` entries of each partition, up to an age of `maxAgeUs`. A later
   * call can change only that age.
   */
  enableJournal(entryCount: number, maxAgeUs?: number | bigint): Promise<null> {
    return this.call("enable_journal", entryCount, maxAgeUs);
  }

  async getAuditor(): Promise<Auditor<A>> {
    return new Auditor(await this.call("get_auditor"));
  }
}

/** The read-only facet of a whole ledger. Without a `partition_count`, it has only partition 0. */
export class Auditor<A extends Amount = bigint> extends SystemObject {
  listPurses(
    partition: number,
  ): AsyncGenerator<{ purse: bigint; account: bigint; balance?: bigint; is_frozen?: true }, void> {
    return this.listPages("list_purses", partition);
  }

  /** Returns no entries once the reader has caught up. Pass `next` as the `cursor` of the next call. */
  readJournal(partition: number, cursor?: bigint): Promise<JournalPage<A>> {
    return this.call("read_journal", partition, cursor);
  }

  /**
   * Returns the number that the next entry gets. An export that stops there ends although the ledger is in use. It fails if a
   * shard that may have earlier entries is unavailable for the client's `timeoutMs`.
   */
  async getJournalEnd(partition: number): Promise<bigint> {
    const deadlineMs = performance.now() + this.reference.session.timeoutMs;
    for (;;) {
      const error = await this.runStep("read_journal", partition, 2n ** 63n - 1n).then(
        () => new Error("read_journal accepted a cursor beyond its end"),
        (error: Error) => error,
      );
      const [, outage, number] = JOURNAL_END_PATTERN.exec(error.message) ?? [];
      if (!number) throw error;
      if (!outage) return BigInt(number);
      const message = `${outage}, so their newest entries may be missing`;
      if (performance.now() >= deadlineMs) throw new KenvatError({ outcome: "unknown", code: "Unavailable", message });
    }
  }
}

/** The public facet of a ledger. */
export class Ledger<A extends Amount = bigint> extends SystemObject {
  getInfo(): Promise<LedgerInfo> {
    return this.call("get_info");
  }

  /** By default, the purse is on the session's shard. */
  async createPurse(placement?: Placement): Promise<Purse<A>> {
    return new Purse(await this.call("create_purse", placement));
  }

  getItemMetadata(item: bigint): Promise<string | null> {
    return this.call("get_item_metadata", item);
  }

  /** Sums the actual purses and holds, in as many calls as that takes. */
  async audit(): Promise<AuditReport> {
    let progress: { run?: bigint; report?: AuditReport } = {};
    while (!progress.report) progress = await this.runStep("audit", progress.run);
    return progress.report;
  }
}

/** Any facet of a purse. Every error reply means that nothing changed. */
export class Purse<A extends Amount = bigint> extends SystemObject {
  getId(): Promise<bigint> {
    return this.call("get_id");
  }

  async getLedger(): Promise<Ledger<A>> {
    return new Ledger(await this.call("get_ledger"));
  }

  getBalance(): Promise<A> {
    return this.call("get_balance");
  }

  listItems(): AsyncGenerator<ItemRange, void> {
    return this.listPages("list_items");
  }

  listHolds(): AsyncGenerator<{ offer_key: bigint; amount: A; escrow?: bigint }, void> {
    return this.listPages("list_holds");
  }

  transfer(destination: Purse<A>, amount: A, memo?: string): Promise<null> {
    return this.call("transfer", destination, amount, memo);
  }

  transferOnce(key: IdempotencyKey, destination: Purse<A>, amount: A, memo?: string): Promise<null> {
    return this.call("transfer", destination, amount, memo, requireKey(key));
  }

  deposit(source: Purse<A>, amount: A, memo?: string): Promise<null> {
    return this.call("deposit", source, amount, memo);
  }

  /** By default, the new purse is on the session's shard. */
  async withdraw(amount: A, placement?: Placement): Promise<Purse<A>> {
    return new Purse(await this.call("withdraw", amount, placement));
  }

  /** A repeat returns the same purse. */
  async withdrawOnce(key: IdempotencyKey, amount: A, placement?: Placement): Promise<Purse<A>> {
    return new Purse(await this.call("withdraw", amount, placement, requireKey(key)));
  }

  /** Makes an offer once for each `key`, and resolves as soon as it is open at `agent` or has ended. */
  submitOffer<Want extends Amount>(
    key: IdempotencyKey,
    agent: Reference | RemoteObject,
    destination: Purse<Want>,
    terms: Terms<A, NoInfer<Want>>,
  ): Promise<SubmittedOffer<A, Want>> {
    return this.call("submit_offer", key, agent, destination, terms);
  }

  /** Resolves when the offer that was submitted under `key` has ended. */
  waitForReceipt<Want extends Amount = bigint>(key: IdempotencyKey): Promise<Receipt<A, Want>> {
    return this.call("wait_for_receipt", key);
  }

  /** Offers `terms.give` to `agent`. `key` must differ from that of every other open offer of this purse. */
  makeOffer<Want extends Amount>(
    agent: Reference | RemoteObject,
    destination: Purse<Want>,
    terms: Terms<A, NoInfer<Want>>,
    key = crypto.getRandomValues(new BigUint64Array(1))[0]!,
  ): Offer<A, Want> {
    const { session } = this.reference;
    const sequence = session.nextSequence;
    const receipt = this.call<Receipt<A, Want>>("make_offer", key, agent, destination, terms);
    // The caller may leave the receipt to a later process, and `detach` then rejects this promise.
    receipt.catch(() => undefined);
    return {
      key,
      sequence: session.nextSequence > sequence ? sequence : 0,
      receipt,
      cancel: () => this.cancelOffer(key),
      inspect: () => this.inspectOffer(key),
    };
  }

  /** Succeeds also if the offer has ended. The receipt tells the outcome. */
  cancelOffer(key: bigint): Promise<null> {
    return this.reference.callUrgent("cancel_offer", key);
  }

  /** Returns null if the offer has ended. */
  inspectOffer(key: bigint): Promise<OfferInfo | null> {
    return this.call("inspect_offer", key);
  }

  /** Returns one page. While it has a `next`, pass that as `cursor`. */
  getStatement(cursor?: bigint): Promise<Statement<A>> {
    return this.call("get_statement", cursor);
  }

  /** Reads the statement, newest first, as far as the caller iterates. Returns whether older entries have expired. */
  async *listEntries(): AsyncGenerator<JournalEntry<A>, { is_truncated: boolean }> {
    let page: Statement<A> | undefined;
    do {
      page = await this.runStep<Statement<A>>("get_statement", page?.next);
      yield* page.entries;
    } while (page.next !== undefined);
    return { is_truncated: page.is_truncated };
  }

  /** Searches the statement for the end of the newest offer with `key`, in as many calls as that takes. */
  async findOutcome(key: bigint): Promise<OutcomeSearch<A>> {
    let search: (OutcomeSearch<A> & { next?: bigint }) | undefined;
    do {
      search = await this.runStep<NonNullable<typeof search>>("find_outcome", key, search?.next);
    } while (search.next !== undefined);
    return search;
  }

  async getDepositFacet(): Promise<Purse<A>> {
    return new Purse(await this.call("get_deposit_facet"));
  }

  async getReadOnlyFacet(): Promise<Purse<A>> {
    return new Purse(await this.call("get_read_only_facet"));
  }

  /** The limit is renewed after each `periodUs`. Agents and policies see `subject`. */
  async createSpendingFacet(limit: bigint, periodUs?: number | bigint, subject?: string): Promise<Purse<A>> {
    return new Purse(await this.call("create_spending_facet", limit, periodUs, subject));
  }

  getSpendingLimit(): Promise<bigint> {
    return this.call("get_spending_limit");
  }

  /** `listener` gets `handle_deposit` for each transfer or issue into this purse. */
  setListener(listener: Reference | OwnObject | null): Promise<null> {
    return this.call("set_listener", listener);
  }

  close(): Promise<null> {
    return this.call("close");
  }
}

export interface Offer<Give extends Amount = bigint, Want extends Amount = bigint> {
  readonly key: bigint;
  /** The number of the `make_offer` call, by which a resumed session finds the receipt, or 0 if it was not submitted. */
  readonly sequence: number;
  /** Resolves when the offer ends, after its purses were credited. */
  readonly receipt: Promise<Receipt<Give, Want>>;
  cancel(): Promise<null>;
  inspect(): Promise<OfferInfo | null>;
}
