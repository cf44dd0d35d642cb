// Uses each part of the SDK on request.

import * as sdk from "kenvat";
import { attenuate, castReference, ensure, exportObject, forward, KenvatError, send, sleep, withTimeout } from "kenvat";
import type { Deposit, Offer, Purse, Reference, Remote, Unsigned } from "kenvat";

import { readMissingField } from "./failing.js";

type Fault = "none" | "refusal" | "forbidden" | "bug" | "recursion" | "memory" | "loop";

export class Ticket {
  constructor(readonly seat: bigint) {}

  getSeat(): bigint {
    return this.seat;
  }

  describe(): string {
    return `seat ${this.seat}`;
  }
}

interface Liar extends Reference {
  add(amount: bigint): Promise<string>;
}

function causeFault(fault: Fault): void {
  ensure(fault !== "refusal", "refused on request");
  ensure(fault !== "forbidden", "forbidden on request", "Forbidden");
  if (fault === "bug") readMissingField();
  if (fault === "recursion") causeFault(fault);
  const buffers: Uint8Array[] = [];
  while (fault === "memory") buffers.push(new Uint8Array(100 << 20));
  while (fault === "loop") /(a+)+b/.test("a".repeat(64));
}

export default class Probe {
  private count = 0n;
  private readonly events: string[] = [];
  private readonly numbers = (function* () {
    for (let number = 1n; ; number++) yield number;
  })();
  private readonly waiters: (() => void)[] = [];
  private held: Reference[] = [];

  add(amount: Unsigned, fault: Fault = "none"): bigint {
    this.count += amount;
    causeFault(fault);
    return this.count;
  }

  async addAround(delayMs: number | null, fault: Fault): Promise<bigint> {
    this.count++;
    try {
      await (delayMs === null ? Promise.resolve() : sleep(delayMs));
      return this.add(10n, fault);
    } finally {
      this.events.push("finally");
    }
  }

  /** The turn of the timer fails, and so does that of the handler. */
  async failTwice(): Promise<void> {
    await sleep(1).then(
      () => causeFault("memory"),
      () => causeFault("memory"),
    );
  }

  getNextNumber = () => this.numbers.next().value;
  listEvents = () => this.events;

  startFailingTask(): void {
    void sleep(1).then(readMissingField);
  }

  waitForRelease(): Promise<void> {
    return new Promise((resolve) => this.waiters.push(resolve));
  }

  release(): void {
    this.waiters.splice(0).forEach((resolve) => resolve());
  }

  waitForNothing(): Promise<void> {
    return new Promise(() => {});
  }

  async describeCall(
    peer: Remote<Probe>,
    kind: "ok" | "refusal" | "restricted" | "timeout" | "type" | "large",
  ): Promise<string> {
    try {
      if (kind === "timeout") await withTimeout(peer.waitForRelease(), 5000);
      if (kind === "type") await castReference<Liar>(peer).add(1n);
      if (kind === "large") await sdk.callMethod(peer, "add", new Uint8Array(2 << 20));
      const target = kind === "restricted" ? attenuate(peer, { methods: ["listEvents"] }) : peer;
      return typeof (await withTimeout(target.add(1n, kind === "refusal" ? kind : "none"), 5000));
    } catch (error) {
      if (!(error instanceof KenvatError)) throw error;
      return `${error.code} ${error.outcome}: ${error.message}`;
    }
  }

  sendInOrder(peer: Remote<Probe>): Promise<bigint[]> {
    send(peer).add(1n);
    return Promise.all([peer.add(10n), peer.add(100n)]);
  }

  forwardAdd(peer: Remote<Probe>): Promise<bigint> {
    return forward(peer).add(7n);
  }

  async forwardLate(peer: Remote<Probe>): Promise<bigint> {
    await Promise.resolve();
    return forward(peer).add(7n);
  }

  callUntyped(peer: Reference): Promise<bigint> {
    return (peer as Remote<Probe>).add(1n);
  }

  createTicket = (seat: bigint) => exportObject(new Ticket(seat));
  retire = (reference: Reference) => sdk.retireObject(reference);
  createForwarder = (ticket: Remote<Ticket>) => sdk.createForwarder(ticket);
  getRoot = (): Reference => sdk.getRootReference<Probe>();
  attest = (target: Reference) => sdk.attestCode(target);
  inspect = (target: Reference) => [sdk.getVat(target), sdk.hasRole(target, "ledger"), sdk.getOwnVat()] as const;

  restrict(ticket: Remote<Ticket>, lifetimeUs?: bigint): Remote<Ticket> {
    return attenuate(ticket, { methods: ["getSeat"], expiryUs: lifetimeUs && sdk.getTimeUs() + lifetimeUs });
  }

  recognize(reference: Reference, method?: string): bigint | null {
    const object = sdk.findOwnObject(reference, method);
    return object instanceof Ticket ? object.seat : null;
  }

  hold(references: Reference[]): void {
    this.held = references;
  }

  setTimers(delayUs: bigint): void {
    const deadlineUs = sdk.getTimeUs() + delayUs;
    for (const id of [1n, 2n, 2n ** 61n]) sdk.setTimer(id, deadlineUs);
    sdk.cancelTimer(2n, deadlineUs);
  }

  handleTimer(timerId: bigint): void {
    this.events.push(`timer ${timerId}`);
  }

  /** Keeps and frees blocks of many sizes, and returns whether all kept their content. */
  churnMemory(seed: number): boolean {
    const blocks = new Map<number, Uint8Array>();
    for (let step = 0; step < 3000; step++) {
      seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0;
      const [key, block] = [seed >>> 25, new Uint8Array((seed >>> 8) % 2 ** (1 + (step % 16)))];
      const previous = blocks.get(key);
      if (previous?.length && (previous[0] !== key || previous.at(-1) !== key)) return false;
      if (block.length && (block[0] || block.at(-1))) return false;
      blocks.set(key, block.fill(key));
    }
    return true;
  }

  async splitPurse(purse: Purse, amount: bigint): Promise<[Purse, bigint, string]> {
    const part = await (await purse.getLedger()).createPurse();
    const handleDeposit = (deposit: Deposit) => void this.events.push(`${deposit.memo} ${sdk.isSentBy("ledger")}`);
    await part.setListener(exportObject({ handleDeposit }));
    await purse.transfer(part, amount, "split");
    return [part, (await part.getBalance()) + 1n, (await (await part.getLedger()).getInfo()).name];
  }

  createShop(stock: Purse, proceeds: Purse, price: bigint): Reference {
    return exportObject({ handleOffer: (offer: Offer) => sdk.fillOffer(offer, stock, proceeds, price) });
  }

  async createStandingShop(stock: Purse, proceeds: Purse): Promise<Reference> {
    const standing = await sdk.openStandingOffer("sale", stock, proceeds, {
      give: 10n,
      want: 20n,
      timeout_us: 60_000_000n,
    });
    return exportObject({
      handleOffer: (offer: Offer) => sdk.fillFromStandingOffer(offer, standing, 3n * sdk.countAmount(offer.want)),
    });
  }

  /** Returns an agent that gives each offer of a group what the next one gives. */
  createGroupAgent(): Reference {
    const groups = new sdk.OfferGroups();
    return exportObject({
      handleOffer: () => ensure(false, "only groups"),
      handleGroupOffer(offer: Offer): void {
        const offers = groups.addOffer(offer);
        const allocate = ({ id }: Offer, index: number) => ({ offer_id: id, payout: offers!.at(index - 1)!.give });
        if (offers) sdk.proposeSettlement(offers.map(allocate));
      },
      handleOfferClosed: (offerId: bigint) => groups.rejectGroup(offerId),
    });
  }

  async handleOffer(offer: Offer, { fault, delay_ms }: { fault: Fault; delay_ms?: number }): Promise<void> {
    this.count++;
    if (delay_ms) await sleep(delay_ms);
    causeFault(fault);
    if (delay_ms) sdk.proposeSettlement([{ offer_id: offer.id, payout: 1000n }]);
  }

  handleOfferClosed(_: bigint, reason: string): void {
    this.events.push(reason);
  }
}
