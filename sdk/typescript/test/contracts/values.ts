// Returns what it receives, for each kind of declared type.

import type { Integer, Reference, Unsigned } from "kenvat";

enum Size {
  Small = "small",
  Large = "large",
}

/** One line of an order. */
interface Line {
  product: string;
  count: Unsigned;
  note?: string;
  size: Size | null;
}

type Command = { kind: "add"; line: Line } | { kind: "remove"; index: Integer } | "clear";

interface Tree {
  children: Tree[];
}

/** Each level has two alternatives that differ only in their last field. */
type Chain = { next: Chain | null; end: 1 } | { next: Chain | null; end: 2 };

export default class Values {
  constructor(private readonly greeting = "hello") {}

  getGreeting = () => this.greeting;
  echoUnsigned = (value: Unsigned) => value;
  echoBigint = (value: bigint) => value;
  echoInteger = (value: Integer) => value;
  echoNumber = (value: number) => value;
  echoText = (value: string) => value;
  echoBytes = (value: Uint8Array) => value;
  echoBoolean = (value: boolean) => value;
  echoCommand = (command: Command) => command;
  echoTuple = (pair: [string, bigint]) => pair;
  echoTree = (tree: Tree) => tree;
  echoChain = (chain: Chain) => chain;
  echoRecord = (record: Record<string, bigint>) => record;
  echoUnknown = (value: unknown) => value;
  echoEither = (value: { left: Reference; tag: 1 } | { left: Reference; tag: 2 }) => value;

  describeCollections(map: Map<bigint, string>, set: Set<string>): [Map<bigint, string>, Set<string>, string] {
    return [map, set, `${map.get(1n)} ${set.has("a")}`];
  }

  describeTypes(first: bigint, second: number, third: unknown, fourth?: string): string {
    return [first, second, third, fourth].map((value) => typeof value).join();
  }

  countKeys(record: Record<string, boolean>): [Integer, boolean] {
    return [Object.keys(record).length, Object.getPrototypeOf(record) === Object.prototype];
  }

  createInvalid(kind: "cycle" | "function" | "date" | "rounded" | "surrogate" | "large"): unknown {
    const cycle: unknown[] = [];
    cycle.push(cycle);
    const values = { cycle, function: () => 1, date: new Date(), rounded: 2 ** 60, surrogate: "\ud800" };
    return kind === "large" ? "x".repeat(2 << 20) : values[kind];
  }

  /** Finds keys that were built in another way than they were stored, among them names that the engine's image has. */
  findKeys(texts: string[]): boolean {
    const [map, object] = [new Map<string, number>([["length", -1]]), {} as Record<string, number>];
    texts.forEach((text, index) => map.set(text, (object[text] = index)));
    const rebuild = (text: string) => [
      text.split("").join(""),
      `é€${text}`.slice(2),
      text.slice(0, 600) + text.slice(600),
    ];
    return texts.every((text, index) => rebuild(text).every((key) => map.get(key) === index && object[key] === index));
  }

  fillTable(table: "map" | "object", key: "integer" | "text"): void {
    const [map, object] = [new Map<unknown, boolean>(), {} as Record<string, boolean>];
    for (let index = 1; index <= 3000; index++) {
      const name = key === "text" ? `key ${index}` : Math.imul(index ** 2, 0x9e3779b1) >>> 1;
      if (table === "map") map.set(name, map.has(name));
      else object[name] = name in object;
    }
  }

  useGlobals(): [string, number, number, bigint] {
    console.warn("state", { total: 1n, names: new Set(["a"]) });
    const text = new TextDecoder().decode(new TextEncoder().encode("grüße"));
    return [text, Math.random(), Date.now(), crypto.getRandomValues(new BigUint64Array(1))[0]!];
  }

  private getSecret(): string {
    return this.#getOtherSecret();
  }

  #getOtherSecret(): string {
    return "secret";
  }
}
