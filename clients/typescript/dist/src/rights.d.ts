import { type Reference, RemoteObject } from "./reference.js";
import type { OwnObject, Value } from "./values.js";
/** Units of a fungible right, or item ids. */
export type Amount = bigint | bigint[];
export type ItemRange = {
    first: bigint;
    last: bigint;
};
export type Supply = {
    units: bigint;
} | {
    items: ItemRange;
};
/** An offer needs `timeout_us`, `deadline_us` (Unix time) or both. */
export type Terms<Give extends Amount = bigint, Want extends Amount = bigint> = {
    give: Give;
    want: Want;
    /** A value without references, for the agent. */
    data?: Value;
    is_cancellable?: boolean;
} & ({
    timeout_us: number | bigint;
    deadline_us?: number | bigint;
} | {
    deadline_us: number | bigint;
});
export type Receipt<Give extends Amount = bigint, Want extends Amount = bigint> = {
    outcome: "paid";
    amount: Want;
    change?: Give;
    reason?: string;
    /** Holds the payout if the destination was unusable. */ purse?: Reference;
} | {
    outcome: "refunded";
    amount: Give;
    reason: string;
};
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
/** Makes every integer in `value` a `bigint`, so that the type of an amount or id does not depend on its size. */
export declare function widenIntegers<Result>(value: Value): Result;
/** A built-in object or a system contract. All integers in its results are `bigint`. */
export declare class SystemObject extends RemoteObject {
    protected call<Result>(method: string, ...callArguments: Value[]): Promise<Result>;
    /** Reads all pages of a list. Ledgers call a page's content `entries`, and built-in objects `items`. */
    protected listPages<Item>(method: string, ...callArguments: Value[]): AsyncGenerator<Item, void>;
}
/** The issuer's facet of a ledger. */
export declare class Mint<A extends Amount = bigint> extends SystemObject {
    getLedger(): Promise<Ledger<A>>;
    getTreasury(): Promise<Purse<A>>;
    issue(destination: Purse<A>, amount: A, metadata?: string): Promise<null>;
    redeem(source: Purse<A>, amount: A): Promise<null>;
}
/** The public facet of a ledger. */
export declare class Ledger<A extends Amount = bigint> extends SystemObject {
    getInfo(): Promise<{
        name: string;
        supply: Supply;
        policy?: bigint;
    }>;
    createPurse(): Promise<Purse<A>>;
    getItemMetadata(item: bigint): Promise<string | null>;
    /** Sums the actual purses and holds, in as many calls as that takes. */
    audit(): Promise<AuditReport>;
}
/** Any facet of a purse. Every error reply means that nothing changed. */
export declare class Purse<A extends Amount = bigint> extends SystemObject {
    getId(): Promise<bigint>;
    getLedger(): Promise<Ledger<A>>;
    getBalance(): Promise<A>;
    listItems(): AsyncGenerator<ItemRange, void>;
    listHolds(): AsyncGenerator<{
        offer_key: bigint;
        amount: A;
        escrow?: bigint;
    }, void>;
    transfer(destination: Purse<A>, amount: A, memo?: string): Promise<null>;
    deposit(source: Purse<A>, amount: A, memo?: string): Promise<null>;
    withdraw(amount: A): Promise<Purse<A>>;
    /** Offers `terms.give` to `agent`. `key` must differ from that of every other open offer of this purse. */
    makeOffer<Want extends Amount>(agent: Reference | RemoteObject, destination: Purse<Want>, terms: Terms<A, NoInfer<Want>>, key?: bigint): Offer<A, Want>;
    /** Succeeds also if the offer has ended. The receipt tells the outcome. */
    cancelOffer(key: bigint): Promise<null>;
    /** Returns null if the offer has ended. */
    inspectOffer(key: bigint): Promise<OfferInfo | null>;
    getDepositFacet(): Promise<Purse<A>>;
    getReadOnlyFacet(): Promise<Purse<A>>;
    createSpendingFacet(limit: bigint): Promise<Purse<A>>;
    getSpendingLimit(): Promise<bigint>;
    /** `listener` gets `handle_deposit` for each transfer or issue into this purse. */
    setListener(listener: Reference | OwnObject | null): Promise<null>;
    close(): Promise<null>;
}
export interface Offer<Give extends Amount = bigint, Want extends Amount = bigint> {
    readonly key: bigint;
    /** The number of the `make_offer` call, by which a resumed session finds the receipt. */
    readonly sequence: number;
    /** Resolves when the offer ends, after its purses were credited. */
    readonly receipt: Promise<Receipt<Give, Want>>;
    cancel(): Promise<null>;
    inspect(): Promise<OfferInfo | null>;
}
