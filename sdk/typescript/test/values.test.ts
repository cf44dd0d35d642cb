import assert from "node:assert/strict";
import { test } from "node:test";

import { buildContract, getVat, TestCluster } from "kenvat/testing";

import type Values from "./contracts/values.js";

const module = buildContract("test/contracts/values.ts");
const cluster = new TestCluster();
const alice = await cluster.createAccount("alice");
const { root: values, ...vat } = await alice.deploy<Values>(module);

test("values of each declared type return unchanged", async () => {
  const line = { product: "tea", count: 2n, size: "small" };
  const cases: Record<string, unknown[]> = {
    echo_unsigned: [0n, 2n ** 31n, 2n ** 53n + 1n, 2n ** 64n - 1n],
    echo_bigint: [-1n, -(2n ** 63n), -(2n ** 64n), 2n ** 64n, -(2n ** 200n)],
    echo_integer: [2n ** 53n - 1n, 1n - 2n ** 53n],
    echo_number: [1.5, 1e300, 7n],
    echo_text: ["", "grüße 🎫", "a\0b", "x".repeat(100_000)],
    echo_bytes: [new Uint8Array(), Uint8Array.of(0, 255)],
    echo_boolean: [true, false],
    echo_command: ["clear", { kind: "add", line }, { kind: "remove", index: 3n }],
    echo_tuple: [["a", 1n]],
    echo_tree: [{ children: [{ children: [] }] }],
    echo_record: [{ a: 1n, 7: 2n }],
    echo_unknown: [null, [1n, { a: 2n ** 60n }], new Map([[1n, "a"]]), Infinity],
  };
  for (const [method, inputs] of Object.entries(cases)) {
    for (const input of inputs) assert.deepEqual(await alice.call(values, method, input), input, method);
  }
  const collections = [new Map([[1n, "one"]]), new Set(["a"])] as const;
  assert.deepEqual(await values.describeCollections(...collections), [collections[0], ["a"], "one true"]);
  assert.equal(await values.describeTypes(1n, 1, 1), "bigint,number,number,undefined");
  assert.equal(getVat((await values.echoEither({ left: alice.home, tag: 2 })).left), getVat(alice.home));
  const command = { kind: "add", line: { product: "tea", count: 2n, note: null } };
  assert.deepEqual(await alice.call(values, "echo_command", command), { kind: "add", line: { ...line, size: null } });
});

test("an argument of another type is refused with its path", async () => {
  const line = { product: "tea", count: 2n };
  const cases: [string, unknown[], RegExp][] = [
    ["echo_unsigned", [-1], /value: expected an unsigned integer, found a negative integer/],
    ["echo_unsigned", [2n ** 64n], /found an integer beyond 64 bits/],
    ["echo_unsigned", [], /value: expected an unsigned integer, found nothing/],
    ["echo_unsigned", [1, 2], /expected the 1 values \(value\), found 2/],
    ["echo_bigint", ["1"], /expected an integer, found a string/],
    ["echo_integer", [1.5], /expected an integer, found a float/],
    ["echo_number", [2n ** 53n], /exceeds 2\^53 - 1/],
    ["echo_number", [NaN], /expected a finite number/],
    ["echo_text", [alice.home], /expected a string, found a reference/],
    ["echo_boolean", [0], /expected a boolean/],
    ["echo_command", ["reset"], /expected "clear", found "reset"/],
    ["echo_command", [{ kind: "add", line: { ...line, count: -1 } }], /line: count: expected an unsigned/],
    ["echo_command", [{ kind: "add", line: { ...line, size: "huge" } }], /size: expected null or "small" or "large"/],
    ["echo_command", [{ kind: "add", line: { ...line, cuont: 1 } }], /unknown field "cuont"; expected product, count/],
    ["echo_tuple", [["a"]], /pair: item 1: expected an integer, found nothing/],
    ["echo_record", [new Map([[1, 1]])], /key: expected a string/],
    ["echo_tree", [{ children: [{ children: [3] }] }], /children: item 0: children: item 0: expected \{ children \}/],
  ];
  for (const [method, inputs, message] of cases) {
    await assert.rejects(alice.call(values, method, ...inputs), { code: "InvalidArgument", message });
  }
  await assert.rejects(alice.deploy(module, [5]), /start arguments: greeting: expected null or a string/);
  assert.equal(await (await alice.deploy<Values>(module, ["hi"])).root.getGreeting(), "hi");
});

test("only public methods can be called", async () => {
  for (const method of [
    "get_secret",
    "get_other_secret",
    "constructor",
    "toString",
    "__proto__",
    "greeting",
    "echoText",
  ]) {
    await assert.rejects(alice.call(values, method), { code: "UnknownMethod", message: /the object has: .*echo_text/ });
  }
});

test("a caller cannot set a prototype, or nest a value without limit", async () => {
  assert.deepEqual(await alice.call(values, "count_keys", new Map([["__proto__", true]])), [1n, true]);
  let deepValue: unknown = 1;
  for (let depth = 0; depth < 70; depth++) deepValue = [deepValue];
  await assert.rejects(values.echoUnknown(deepValue), /nested more than 64 levels/);
});

test("nested alternatives take no exponential time or text", async () => {
  for (const innermostEnd of [2n, 3n]) {
    let chain: unknown = { next: null, end: innermostEnd };
    for (let depth = 0; depth < 30; depth++) chain = { next: chain, end: 2n };
    const result = alice.call(values, "echo_chain", chain);
    if (innermostEnd === 2n) assert.deepEqual(await result, chain);
    else await assert.rejects(result, { code: "InvalidArgument" });
  }
});

test("a result that cannot be sent fails the call", async () => {
  const messages = {
    cycle: /cyclic/,
    function: /Function/,
    date: /Date/,
    rounded: /bigint/,
    surrogate: /surrogate/,
    large: /limit/,
  };
  for (const [kind, message] of Object.entries(messages))
    await assert.rejects(alice.call(values, "create_invalid", kind), message);
});

test("equal strings are equal keys, whether or not the engine's image has them", async () => {
  const texts = [
    "length",
    "prototype",
    "toString",
    "expected",
    "new key",
    "",
    "é",
    "€",
    "x".repeat(200),
    "y".repeat(201),
    "z".repeat(9000),
  ];
  assert.equal(await values.findKeys(texts), true);
});

test("the same keys collide differently in each vat", async () => {
  const readFuel = async () =>
    Number((await alice.call<{ usage: { fuel_used: bigint } }>(alice.home, "get_usage")).usage.fuel_used);
  const vats = await Promise.all([1, 2, 3, 4].map(() => alice.deploy<Values>(module)));
  for (const table of ["map", "object"] as const) {
    for (const key of ["integer", "text"] as const) {
      const costs = [];
      for (const { root } of vats) {
        const initialFuel = await readFuel();
        await root.fillTable(table, key);
        costs.push((await readFuel()) - initialFuel);
      }
      // The few lookups of the call itself differ by less.
      assert.ok(Math.max(...costs) - Math.min(...costs) > 2000, `${table} with ${key} keys: ${costs.join()}`);
    }
  }
});

test("globals use the vat's log, time and randomness", async () => {
  const other = (await alice.deploy<Values>(module)).root;
  const [[text, random, timeMs, word], [, otherRandom, , otherWord]] = await Promise.all([
    values.useGlobals(),
    other.useGlobals(),
  ]);
  assert.equal(text, "grüße");
  assert.ok(random > 0 && random < 1 && random !== otherRandom && word !== otherWord);
  assert.ok(Math.abs(Number(await cluster.getTimeUs()) / 1000 - Number(timeMs)) < 100);
  assert.equal((await vat.readLogs()).at(-1), 'state { total: 1, names: ["a"] }');
});

test("describe lists the methods and their types", async () => {
  const description = await alice.call<{ interface: string }>(alice.home, "describe", values);
  const lines = description.interface
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line) as Record<string, unknown>);
  assert.deepEqual(
    lines.find(({ method }) => method === "echo_command"),
    {
      interface: "Values",
      method: "echo_command",
      parameters: [{ name: "command", type: "Command" }],
      result: "Command",
      doc: "",
    },
  );
  assert.deepEqual(lines.find(({ type }) => type === "Size")?.variants, ['"small"', '"large"']);
  assert.deepEqual(
    lines.find(({ type }) => type === "Line"),
    {
      type: "Line",
      doc: "One line of an order.",
      fields: [
        { name: "product", type: "string" },
        { name: "count", type: "Unsigned" },
        { name: "note", type: "string | undefined" },
        { name: "size", type: "Size | null" },
      ],
    },
  );
});
