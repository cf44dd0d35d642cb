// The interfaces of ledgers and escrows. docs/rights.md specifies their behavior. Fields have their names on the wire.

import type { Reference } from "./types.js";

/** Item ids in ascending order. */
export type Items = bigint[];
/** Units of a fungible right, or items. */
export type Amount = bigint | Items;

export interface ItemRange {
  first: bigint;
  last: bigint;
}

export type Supply = { units: bigint } | { items: ItemRange };
/** A repeat of a call with the same key has no effect, and gets the first outcome. */
export type IdempotencyKey = string | { key: string; retention_us: bigint };
/** A partition's number, the shard of an object, or the shard with an index modulo the number of shards. */
export type Placement = bigint | { near: Reference } | { spread: bigint };

/** One part of a list. `next` is the cursor of the next page, and is absent on the last one. */
export interface Page<Entry> {
  entries: Entry[];
  next?: bigint;
}

/** An offer needs `timeout_us`, `deadline_us` or both. */
export interface Terms {
  give: Amount;
  /** The least that the offer accepts, from the ledger of its destination purse. */
  want: Amount;
  /** A value without references, for the agent. */
  data?: unknown;
  deadline_us?: bigint;
  timeout_us?: bigint;
  /** The default is true. */
  is_cancellable?: boolean;
  /** Lets the offer settle in parts, each of which pays at least this many units or items of `want`, at the offer's price. */
  min_fill?: bigint;
  /** Lets the offer settle only together with the other offers of this group. */
  group?: Group;
}

/** Offers of one user to one agent that settle together or not at all. */
export interface Group {
  /** The user chooses a new one for each group. */
  id: bigint;
  /** The number of its offers. */
  size: bigint;
}

export interface Receipt {
  outcome: "paid" | "refunded";
  /** The payout to the destination purse, or the refund to the source purse. */
  amount: Amount;
  /** The part of a paid offer's `give` that returned to the source purse. */
  change?: Amount;
  /** Why the offer was refunded: `cancelled`, `expired`, `rejected: ...` or `declined: ...`. */
  reason?: string;
  /** The new purse that holds the payout, if the destination was unusable. */
  purse?: Purse<Amount>;
  /** Names the settlement in its shard's feed. */
  settlement?: SettlementId;
}

/**
 * A funded offer, as its agent sees it.
 * @positional
 */
export interface Offer {
  id: bigint;
  /** The account that made the offer. */
  account: bigint;
  /** The vat id of the ledger that holds `give`. */
  give_ledger: bigint;
  give: Amount;
  want_ledger: bigint;
  want: Amount;
  deadline_us: bigint;
  is_cancellable: boolean;
  /** The end user for whom `account` acts, if the offer came through that user's wallet. */
  subject?: string;
  min_fill?: bigint;
  group?: Group;
  /** Distinguishes the groups of restricted tokens without a `subject`. Other offers have none. */
  token_id?: bigint;
}

export type CloseReason = "cancelled" | "expired";

/** One offer's share of a settlement. */
export interface Allocation {
  offer_id: bigint;
  /** What the offer receives. It must cover the offer's `want`. */
  payout: Amount;
  /** The part of the offer's `give` that returns to its source purse. */
  change?: Amount;
}

/** One offer's share of a settlement, relative to its earlier fills. An offer without `min_fill` has only one. */
export interface Fill {
  offer_id: bigint;
  payout: Amount;
  /** The part of the offer's `give` that pays for it. */
  spent: Amount;
  /** Whether the offer ends, and the rest of its `give` returns as change. It also ends if there is no rest. */
  is_last?: boolean;
}

/** A share of a settlement that goes to a purse of the agent's choice. */
export interface Fee {
  destination: Purse<Amount>;
  amount: Amount;
}

/**
 * An object that receives offers. Only a genuine escrow can call these methods, and an offer whose `data` is no `Data` is
 * refunded before the agent sees it.
 */
export interface Agent<Data = void> {
  /** The offer stays open until it is settled, rejected, cancelled or expires. An error has it refunded. */
  handleOffer(offer: Offer, data: Data): void | Promise<void>;
  /** Replaces `handleOffer` for an offer of a group; see `OfferGroups`. Without this method, such an offer is rejected. */
  handleGroupOffer?(offer: Offer, data: Data): void | Promise<void>;
  /** The offer was refunded without this agent's decision. */
  handleOfferClosed?(offerId: bigint, reason: CloseReason, data: Data): void;
  /** Replaces `handleOfferClosed` if the data is no `Data`, as after an upgrade that has changed that type. */
  handleUnreadableOfferClosed?(offerId: bigint, reason: CloseReason): void;
  /** The escrow has refused a settlement. Without this method, the offers that are still open are rejected. */
  handleSettlementRefused?(openOfferIds: bigint[], reason: string): void;
}

/**
 * An operation that waits for the issuer's policy.
 * @positional
 */
export interface PolicyRequest {
  operation: "create_purse" | "withdraw" | "transfer" | "offer";
  /** The account that requests the operation. */
  account: bigint;
  /** The id of the purse that is debited. */
  source?: bigint;
  amount?: Amount;
  /** The vat id of an offer's agent. */
  agent?: bigint;
  /** The id of the purse that a transfer credits. */
  destination?: bigint;
  /** The end user for whom `account` acts, if the call came through that user's wallet. */
  subject?: string;
}

/** An issuer's veto. `getSenderVat()` identifies the calling ledger. */
export interface Policy {
  /** Approves by returning, or vetoes with an error. An approved operation can still fail. */
  approve(request: PolicyRequest): void | Promise<void>;
}

/**
 * A transfer into a purse. `source` and `destination` are purse ids.
 * @extensible
 */
export interface Deposit {
  source: bigint;
  destination: bigint;
  amount: Amount;
  memo?: string;
}

/** Is told of the transfers into a purse. `getSenderVat()` identifies the calling ledger. */
export interface DepositListener {
  handleDeposit(deposit: Deposit): void | Promise<void>;
}

export interface HoldInfo {
  offer_key: bigint;
  amount: Amount;
  escrow?: bigint;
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
  account?: bigint;
  is_agent_suspended?: boolean;
  subject?: string;
  min_fill?: bigint;
  /** The sum of the payouts of an offer with `min_fill`. Its `give` and `want` are what remains. */
  received?: Amount;
  group?: Group;
}

/** @positional */
export interface SettlementId {
  shard: bigint;
  number: bigint;
}

/** One change of a purse's balance or holds. docs/history.md describes the fields. */
export interface JournalEntry {
  number: bigint;
  time_us: bigint;
  kind: "debit" | "credit" | "reversal" | "hold" | "release" | "refund" | "change" | "payout";
  purse: bigint;
  amount: Amount;
  balance?: bigint;
  counterparty?: bigint;
  offer_key?: bigint;
  memo?: string;
  settlement?: SettlementId;
  key?: string;
  is_seizure?: boolean;
}

export interface OutcomeSearch {
  outcome?: Receipt["outcome"];
  entry?: JournalEntry;
  next?: bigint;
  is_open: boolean;
  is_truncated: boolean;
}

export interface LedgerInfo {
  name: string;
  supply: Supply;
  /** The vat id of the policy. */
  policy?: bigint;
  partition_count?: bigint;
  is_frozen?: boolean;
  is_policy_exempt?: boolean;
  is_seizable?: boolean;
  unconfirmed_shards?: bigint[];
}

export interface AuditReport {
  is_balanced: boolean;
  supply_total: bigint;
  purse_total: bigint;
  hold_total: bigint;
  purse_count: bigint;
  hold_count: bigint;
}

/** A purse, or one of its facets. Compare `getVat(purse)` with a known ledger before trusting its answers. */
export interface Purse<A extends Amount = bigint> extends Reference {
  /** Returns the id that names this purse in notifications, policy requests and audits. */
  getId(): Promise<bigint>;
  getLedger(): Promise<Ledger<A>>;
  /** Excludes the amounts of open offers. */
  getBalance(): Promise<A>;
  listItems(cursor?: bigint): Promise<Page<ItemRange>>;
  listHolds(cursor?: bigint): Promise<Page<HoldInfo>>;
  /** Tells what an offer is waiting for, unless it has ended. */
  inspectOffer(offerKey: bigint): Promise<OfferInfo | null>;
  transfer(destination: Purse<A>, amount: A, memo?: string, key?: IdempotencyKey): Promise<void>;
  /**
   * As `transfer`, with the key first.
   * @keyed
   */
  transferOnce(key: IdempotencyKey, destination: Purse<A>, amount: A, memo?: string): Promise<void>;
  /** Moves `amount` from `source` into this purse. */
  deposit(source: Purse<A>, amount: A, memo?: string): Promise<void>;
  /** Moves `amount` into a new purse of the caller's account. */
  withdraw(amount: A, placement?: Placement, key?: IdempotencyKey): Promise<Purse<A>>;
  /**
   * As `withdraw`, with the key first. A repeat gets the same purse.
   * @keyed
   */
  withdrawOnce(key: IdempotencyKey, amount: A, placement?: Placement): Promise<Purse<A>>;
  /** Escrows `terms.give` for `agent`, and returns the receipt when the offer ends. The payout goes to `destination`. */
  makeOffer(offerKey: bigint, agent: Reference, destination: Purse<Amount>, terms: Terms): Promise<Receipt>;
  /**
   * Requests the refund of an offer. Its receipt tells whether that came in time.
   * @urgent
   */
  cancelOffer(offerKey: bigint): Promise<void>;
  /** Makes an offer once for each `key`, and answers as soon as it is open at `agent` or has ended. */
  submitOffer(
    key: IdempotencyKey,
    agent: Reference,
    destination: Purse<Amount>,
    terms: Terms,
  ): Promise<{ offer_key: bigint; receipt?: Receipt }>;
  waitForReceipt(key: IdempotencyKey): Promise<Receipt>;
  /** Returns a facet that can only receive. */
  getDepositFacet(): Promise<Purse<A>>;
  getReadOnlyFacet(): Promise<Purse<A>>;
  /** Creates a facet that can spend `limit` units or items, in all or in each `periodUs`. Closing that facet revokes it. */
  createSpendingFacet(limit: bigint, periodUs?: bigint, subject?: string): Promise<Purse<A>>;
  getSpendingLimit(): Promise<bigint>;
  /** Sets or removes the `DepositListener`. */
  setListener(listener: Reference | null): Promise<void>;
  /** Retires an empty purse without open offers, or revokes a spending facet. */
  close(): Promise<void>;
  /** Lists the purse's journal entries, newest first. */
  getStatement(cursor?: bigint): Promise<Page<JournalEntry> & { is_truncated: boolean }>;
  /** Searches the statement for the end of an offer. Repeat the call while the result has a `next`. */
  findOutcome(offerKey: bigint, cursor?: bigint): Promise<OutcomeSearch>;
}

/** The public facet of a ledger. */
export interface Ledger<A extends Amount = bigint> extends Reference {
  getInfo(): Promise<LedgerInfo>;
  /** Creates an empty purse of the caller's account. */
  createPurse(placement?: Placement): Promise<Purse<A>>;
  getItemMetadata(item: bigint): Promise<string | null>;
  /** Advances an audit. Repeat the call with the returned `run` until the result has a report. */
  audit(
    run?: bigint,
    allowsPartial?: boolean,
  ): Promise<{
    run: bigint;
    report?: AuditReport;
    missing_shards?: bigint[];
    partial_report?: Omit<AuditReport, "is_balanced">;
  }>;
}

/** The issuer's facet of a ledger. */
export interface Mint<A extends Amount = bigint> extends Reference {
  getLedger(): Promise<Ledger<A>>;
  /** Returns the purse that holds everything that is not issued. */
  getTreasury(): Promise<Purse<A>>;
  getAuditor(): Promise<Auditor>;
  /** Moves `amount` out of the treasury, and attaches `metadata` to each of its items for good. */
  issue(destination: Purse<A>, amount: A, metadata?: string, key?: IdempotencyKey, memo?: string): Promise<void>;
  /**
   * As `issue`, with the key first.
   * @keyed
   */
  issueOnce(key: IdempotencyKey, destination: Purse<A>, amount: A, metadata?: string, memo?: string): Promise<void>;
  /** Moves `amount` back into the treasury. */
  redeem(source: Purse<A>, amount: A, key?: IdempotencyKey, memo?: string): Promise<void>;
  /**
   * As `redeem`, with the key first.
   * @keyed
   */
  redeemOnce(key: IdempotencyKey, source: Purse<A>, amount: A, memo?: string): Promise<void>;
  /** Fails unless the ledger has a policy whose vat is deleted. */
  replacePolicy(policy: Reference): Promise<void>;
  /** Sets whether the calls of the ledger's policy skip their approval. */
  setPolicyExempt(isExempt: boolean): Promise<void>;
  /** Stops or resumes all new debits. Open offers still end as usual. */
  setFrozen(isFrozen: boolean): Promise<void>;
  /** In a seizable ledger, stops or resumes the debits of one purse. */
  setPurseFrozen(purseId: bigint, isFrozen: boolean): Promise<void>;
  /** In a seizable ledger, moves `amount` from any purse into the treasury. */
  seize(purseId: bigint, amount: A, memo?: string, key?: IdempotencyKey): Promise<void>;
  enableJournal(entryCount: bigint, maxAgeUs?: bigint): Promise<void>;
}

/** The read-only facet of a whole ledger. */
export interface Auditor extends Reference, Pick<Ledger, "getInfo" | "audit"> {
  listHolds(purseId: bigint, cursor?: bigint): Promise<Page<HoldInfo>>;
  inspectOffer(purseId: bigint, offerKey: bigint): Promise<OfferInfo | null>;
  getUsage(account: bigint): Promise<{ offer_weight: bigint; purse_count: bigint; key_weight?: bigint }>;
  listPurses(
    partition: bigint,
    cursor?: bigint,
  ): Promise<Page<{ purse: bigint; account: bigint; balance?: bigint; is_frozen?: boolean }>>;
  readJournal(
    partition: bigint,
    cursor?: bigint,
  ): Promise<{
    entries: JournalEntry[];
    next: bigint;
    missed_count: bigint;
    missing_shards?: bigint[];
    previous_number?: bigint;
  }>;
}

/** The methods of an account's home that recover from a leak. Restrict a home to them before giving it to a contract. */
export interface RecoveryHome extends Reference {
  /** `ledger` is the vat id of a ledger that the account has created. */
  recoverMint(ledger: bigint): Promise<Mint<Amount>>;
  /** Invalidates every reference to that mint, its treasury and its auditor, and returns a new mint. */
  revokeMint(ledger: bigint): Promise<Mint<Amount>>;
  /** Invalidates every reference to a purse that the account has created, and returns a new one. */
  revokePurse(purse: Purse<Amount>): Promise<Purse<Amount>>;
}
