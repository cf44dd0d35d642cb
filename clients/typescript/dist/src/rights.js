// Typed wrappers for ledgers, purses and offers. `docs/rights.md` describes the methods.
import { RemoteObject } from "./reference.js";
/** Makes every integer in `value` a `bigint`, so that the type of an amount or id does not depend on its size. */
export function widenIntegers(value) {
    if (Number.isSafeInteger(value))
        return BigInt(value);
    if (Array.isArray(value))
        return value.map(widenIntegers);
    if (!value || Object.getPrototypeOf(value) !== Object.prototype)
        return value;
    const fields = Object.entries(value);
    return Object.fromEntries(fields.map(([key, field]) => [key, widenIntegers(field)]));
}
/** A built-in object or a system contract. All integers in its results are `bigint`. */
export class SystemObject extends RemoteObject {
    async call(method, ...callArguments) {
        return widenIntegers(await this.reference.call(method, ...callArguments));
    }
    /** Reads all pages of a list. Ledgers call a page's content `entries`, and built-in objects `items`. */
    async *listPages(method, ...callArguments) {
        let cursor;
        do {
            const page = await this.call(method, ...callArguments, cursor);
            yield* page.entries ?? page.items ?? [];
            cursor = page.next ?? undefined;
        } while (cursor !== undefined);
    }
}
/** The issuer's facet of a ledger. */
export class Mint extends SystemObject {
    async getLedger() {
        return new Ledger(await this.call("get_ledger"));
    }
    async getTreasury() {
        return new Purse(await this.call("get_treasury"));
    }
    issue(destination, amount, metadata) {
        return this.call("issue", destination, amount, metadata);
    }
    redeem(source, amount) {
        return this.call("redeem", source, amount);
    }
}
/** The public facet of a ledger. */
export class Ledger extends SystemObject {
    getInfo() {
        return this.call("get_info");
    }
    async createPurse() {
        return new Purse(await this.call("create_purse"));
    }
    getItemMetadata(item) {
        return this.call("get_item_metadata", item);
    }
    /** Sums the actual purses and holds, in as many calls as that takes. */
    async audit() {
        let progress = {};
        while (!progress.report)
            progress = await this.call("audit", progress.run);
        return progress.report;
    }
}
/** Any facet of a purse. Every error reply means that nothing changed. */
export class Purse extends SystemObject {
    getId() {
        return this.call("get_id");
    }
    async getLedger() {
        return new Ledger(await this.call("get_ledger"));
    }
    getBalance() {
        return this.call("get_balance");
    }
    listItems() {
        return this.listPages("list_items");
    }
    listHolds() {
        return this.listPages("list_holds");
    }
    transfer(destination, amount, memo) {
        return this.call("transfer", destination, amount, memo);
    }
    deposit(source, amount, memo) {
        return this.call("deposit", source, amount, memo);
    }
    async withdraw(amount) {
        return new Purse(await this.call("withdraw", amount));
    }
    /** Offers `terms.give` to `agent`. `key` must differ from that of every other open offer of this purse. */
    makeOffer(agent, destination, terms, key = crypto.getRandomValues(new BigUint64Array(1))[0]) {
        return {
            key,
            sequence: this.reference.session.nextSequence,
            receipt: this.call("make_offer", key, agent, destination, terms),
            cancel: () => this.cancelOffer(key),
            inspect: () => this.inspectOffer(key),
        };
    }
    /** Succeeds also if the offer has ended. The receipt tells the outcome. */
    cancelOffer(key) {
        return this.call("cancel_offer", key);
    }
    /** Returns null if the offer has ended. */
    inspectOffer(key) {
        return this.call("inspect_offer", key);
    }
    async getDepositFacet() {
        return new Purse(await this.call("get_deposit_facet"));
    }
    async getReadOnlyFacet() {
        return new Purse(await this.call("get_read_only_facet"));
    }
    async createSpendingFacet(limit) {
        return new Purse(await this.call("create_spending_facet", limit));
    }
    getSpendingLimit() {
        return this.call("get_spending_limit");
    }
    /** `listener` gets `handle_deposit` for each transfer or issue into this purse. */
    setListener(listener) {
        return this.call("set_listener", listener);
    }
    close() {
        return this.call("close");
    }
}
