// Uses the types and the parts of the language whose handling is the easiest to get wrong.

import * as sdk from "kenvat";
import type { Mint, Offer, Purse, Reference, Remote, Reply, Unsigned } from "kenvat";

interface Shop extends Reference {
  echo(value: unknown): Promise<{ price: bigint } | { price: bigint; fee: bigint } | { error?: string }>;
}

/** Each level has two alternatives that differ only in their last field. */
type Chain = { next: Chain | null; end: 1 } | { next: Chain | null; end: 2 };

class Bill {
  readonly #margin = 3n;

  constructor(
    readonly price: bigint,
    readonly fee: bigint,
  ) {}

  get total(): bigint {
    return this.price + this.fee;
  }

  get margin(): bigint {
    return this.#margin;
  }
}

class Later<Value> {
  constructor(readonly value: Value) {}

  then(handleValue: (value: Value) => void): void {
    handleValue(this.value);
  }
}

const countAsync = async (depth: number): Promise<number> => (depth ? 1 + (await countAsync(depth - 1)) : 0);
const countMapped = (depth: number): number => (depth ? 1 + [depth - 1].map(countMapped)[0]! : 0);

function* listLevels(depth: number): Generator<number> {
  if (depth) yield* listLevels(depth - 1);
  yield depth;
}

function nestArrays(depth: number): unknown[] {
  let array: unknown[] = [];
  for (let level = 0; level < depth; level++) array = [array];
  return array;
}

const RECURSIONS = {
  async: countAsync,
  generator: (depth: number) => [...listLevels(depth)].length,
  callback: countMapped,
  parse: (depth: number): unknown => JSON.parse("[".repeat(depth) + "]".repeat(depth)),
  stringify: (depth: number) => JSON.stringify(nestArrays(depth)),
  flat: (depth: number) => nestArrays(depth).flat(Infinity),
};

export default class EdgeCases {
  private readonly events: string[] = [];
  private chain: Chain | null = null;

  listEvents = () => this.events;
  echo = (value: unknown) => value;
  askPrice = (shop: Shop, answer: unknown) => shop.echo(answer);
  getBill = (): { price: bigint; fee: bigint } => new Bill(100n, 7n);
  getBillWithTotal = (): { price: bigint; fee: bigint; total: bigint } => new Bill(100n, 7n);
  listTotals = (): Promise<{ bills: ({ total: bigint } | null)[] }> =>
    sdk.sleep(1).then(() => ({ bills: [new Bill(100n, 7n), null] }));
  getLater = () => new Later(5n) as unknown as PromiseLike<bigint>;
  countEntries = (record: Record<string, bigint>, map: Map<unknown, bigint>) => Object.keys(record).length + map.size;
  getFee = (fee: Unsigned | null = 5n) => fee;
  askDefaultFee = (peer: Remote<EdgeCases>) => peer.getFee(undefined);
  compare = (left: bigint, right: number) => [left < right, left > right, right < left];
  castAll = (references: Reference[]) => references.map(sdk.castReference<Purse>);

  /** Each pair has the same bytes, once in UTF-8 and once in Latin-1. */
  listKeys(record: Record<string, bigint>): string[] {
    return [...Object.keys(record), ...Object.keys(JSON.parse('{"Ã¼": 1, "ü": 2}') as object)];
  }

  decodeText(chunks: Uint8Array[], label: string, fatal: boolean): string {
    const decoder = new TextDecoder(label, { fatal });
    return chunks.map((chunk, index) => decoder.decode(chunk, { stream: index + 1 < chunks.length })).join("|");
  }

  encodeInto = (text: string, length: number) => new TextEncoder().encodeInto(text, new Uint8Array(length));

  async recurse(kind: keyof typeof RECURSIONS, depth: number): Promise<string> {
    try {
      await RECURSIONS[kind](depth);
      return "returned";
    } catch (error) {
      return (error as Error).name;
    }
  }

  logIterator(): number {
    const values = new Set([1, 2]).values();
    console.log(values);
    return [...values].length;
  }

  /** Sends its right to reply to `peer`, and then uses it again. */
  passReply(peer: Remote<EdgeCases>): Promise<string> {
    return sdk.deferReply<string>((reply) => {
      sdk.send(peer).answer(reply);
      sdk.sendReply(reply, "sender");
    });
  }

  answer = (reply: Reply<string>) => sdk.sendReply(reply, "receiver");

  async useKeys(mint: Mint, purse: Purse): Promise<bigint[]> {
    const ids = [];
    for (let repeat = 0; repeat < 2; repeat++) {
      await mint.issueOnce("issue", purse, 50n);
      const part = await purse.withdrawOnce("withdraw", 10n);
      await purse.transferOnce("transfer", part, 3n, "memo");
      await mint.redeemOnce("redeem", purse, 1n, "memo");
      ids.push(await part.getId());
    }
    const facet = await purse.createSpendingFacet(500n, 86_400_000_000n, "ann");
    await (await mint.getLedger()).audit(undefined, true);
    return [await purse.getBalance(), ids[1]! - ids[0]!, await facet.getSpendingLimit()];
  }

  openSale(stock: Purse, proceeds: Purse): Promise<sdk.StandingOffer> {
    return sdk.openStandingOffer("sale", stock, proceeds, { give: 400n, want: 800n, timeout_us: 60_000_000n });
  }

  /** Returns an agent whose proposals the escrow cannot decode. */
  createInvalidAgent(purse: Purse, method: "settle" | "swap"): Reference {
    const handleOffer = (offer: Offer) =>
      method === "swap"
        ? sdk.settleSwap(offer, { ...offer, id: -1n })
        : sdk.proposeSettlement([{ payout: [1n, 1n], offer_id: offer.id }], [{ destination: purse, amount: 1n }]);
    return sdk.exportObject({ handleOffer });
  }

  /** Returns an agent that proposes to sell the offer `standingId` below its price. */
  createCheapSeller(standingId: bigint): Reference {
    const allocate = (offer: Offer) => [
      { offer_id: standingId, payout: offer.give },
      { offer_id: offer.id, payout: 400n },
    ];
    return sdk.exportObject({ handleOffer: (offer: Offer) => sdk.proposeSettlement(allocate(offer)) });
  }

  handleOffer(offer: Offer): void {
    sdk.rejectOffer(offer.id, "only groups");
  }

  handleGroupOffer(_: Offer, data: string): void {
    this.events.push(`offered ${data}`);
  }

  handleOfferClosed(_: bigint, reason: string, data: string): void {
    this.events.push(`${reason} ${data}`);
  }

  /** Returns the chain's previous length. */
  replaceChain(length: number): number {
    let previousLength = 0;
    for (; this.chain; previousLength++) this.chain = this.chain.next;
    for (let index = 0; index < length; index++) this.chain = { next: this.chain, end: 2 };
    return previousLength;
  }

  exportState = () => this.chain;

  static importState(chain: Chain | null): EdgeCases {
    return Object.assign(new EdgeCases(), { chain });
  }
}
