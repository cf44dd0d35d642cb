// Values of random types pass exactly through an argument, a result and an upgrade.

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Reference } from "kenvat";
import { TestCluster } from "kenvat/testing";

import { buildProject } from "./projects.js";
import { TypeGenerator } from "./random-types.js";

const SEEDS = (process.env.KENVAT_TEST_SEEDS ?? "1,2").split(",").map(Number);
const [TYPE_COUNT, VALUE_COUNT] = [40, 3];
/** Describes every difference that a script can observe, except the order of fields and those that are `undefined`. */
const PRELUDE = `// @ts-nocheck
  import type { Remote } from "kenvat";
  type UserId = string & { readonly __brand: "UserId" };
  function describe(value) {
    if (typeof value !== "object" || !value) return typeof value + JSON.stringify(Object.is(value, -0) ? "-0" : String(value));
    if (Symbol.iterator in value) return value.constructor.name + "[" + Array.from(value, describe).join() + "]";
    const fields = Object.entries(value).filter(([, field]) => field !== undefined);
    return "{" + fields.map(describe).sort().join() + "}";
  }
  const compare = (expected, actual) => describe(expected) === describe(actual) ? "" : describe(actual).slice(0, 2000);`;

interface Checker {
  /** Returns the description of the changed value, or nothing. */
  check(index: number, peer?: Reference): string;
}

function generateCases(seed: number, isState: boolean): { type: string; values: string }[] {
  const generator = new TypeGenerator(seed, isState);
  return Array.from({ length: TYPE_COUNT }, () => {
    const type = generator.generateType();
    const values = Array.from({ length: VALUE_COUNT }, (_, index) => type.createValue(index > 0));
    return { type: `(${type.text})[]`, values: `[${values.join()}]` };
  });
}

test("arguments and results arrive unchanged", async () => {
  const alice = await new TestCluster().createAccount("alice");
  for (const seed of SEEDS) {
    const cases = generateCases(seed, false);
    const source = `${PRELUDE}
      const cases = [${cases.map(({ values }, index) => `[() => ${values}, (peer, value) => peer.echo${index}(value)]`).join()}];
      export default class Checker {
        ${cases.map(({ type }, index) => `echo${index}(value: ${type}): ${type} { return this.#accept(${index}, value); }`).join("\n")}
        #accept(index, value) {
          const difference = compare(cases[index][0](), value);
          if (difference) throw new Error("the argument is " + difference);
          return value;
        }
        async check(index: number, peer: Remote<Checker>): Promise<string> {
          const [createValue, callPeer] = cases[index];
          return compare(createValue(), await callPeer(peer, createValue()));
        }
      }`;
    const { root } = await alice.deploy<Checker>(buildProject({ "src/contract.ts": source }));
    for (const [index, { type, values }] of cases.entries()) {
      const difference = await root.check(index, root).catch(String);
      assert.equal(difference, "", `seed ${seed}: ${values} of type ${type} gave ${difference}`);
    }
  }
});

test("a state arrives unchanged, whether or not the import must wait for all items", async () => {
  const alice = await new TestCluster().createAccount("alice");
  for (const seed of SEEDS) {
    const cases = generateCases(seed, true);
    const source = `${PRELUDE}
      const cases = [${cases.map(({ values }) => `() => ${values}`).join()}];
      interface State { ${cases.map(({ type }, index) => `value${index}?: ${type}`).join("; ")} }
      export default class Checker {
        #state: State = {};
        select(indexes: number[]): void { this.#state = Object.fromEntries(indexes.map((index) => ["value" + index, cases[index]()])); }
        check(index: number): string { return compare(cases[index](), this.#state["value" + index]); }
        exportState(): State { return this.#state; }
        static importState(state: State): Checker {
          const checker = new Checker();
          checker.#state = state;
          return checker;
        }
      }`;
    const module = buildProject({ "src/contract.ts": source });
    const vat = await alice.deploy<Checker & { select(indexes: number[]): void }>(module, [], { isUpgradable: true });
    const allIndexes = [...cases.keys()];
    for (const indexes of [
      allIndexes,
      ...allIndexes.filter((index) => index % 4 === 0).map((index) => allIndexes.slice(index, index + 4)),
    ]) {
      await vat.root.select(indexes);
      await vat.upgrade(module);
      for (const index of indexes) {
        const [{ type, values }, difference] = [cases[index]!, await vat.root.check(index)];
        assert.equal(difference, "", `seed ${seed}: ${values} of type ${type} gave ${difference}`);
      }
    }
  }
});
