import assert from "node:assert/strict";
import { test } from "node:test";

import { TestCluster } from "kenvat/testing";

import { buildProject } from "./projects.js";

test("a mistake is reported with its file and line", () => {
  const cases: [string, RegExp][] = [
    ["export default class A {\n f(): bigint { return 1; } }", /contract.ts\(2,\d+\): error TS2322/],
    ["export const a = 1;", /needs an `export default class`/],
    ["export default class A {\n f(date: Date) {} }", /contract.ts:2: error: the type Date has methods/],
    ["export default class A {\n\n f() { return { close() {} }; } }", /contract.ts:3: error: .*from exportObject/],
    ["export default class A {\n f<T>(value: T) {} }", /contract.ts:2: error: the type T cannot be checked/],
    ["export default class A {\n f(sums: Record<`user-${string}`, bigint>) {} }", /contract.ts:2: .*Record<string, T>/],
    ["class B { get total() { return 1; } }\nexport default class A { f(bill: B) {} }", /:2: .*has the getter total/],
    [
      "class B { get total() { return 1; } }\nexport default class A { f = () => new B(); }",
      /:2: .*has the getter total/,
    ],
    [
      "class B { get purse() { return 1; } }\nclass C { private get purse() { return 1; } }\n" +
        "export default class A { c = new C(); f = (): { purse: number } => new B(); }",
      /:2: .*the private getter purse/,
    ],
    ["// @ts-nocheck\nimport 'node:fs';\nexport default class A {}", /Could not resolve "node:fs"/],
  ];
  for (const [source, message] of cases) assert.throws(() => buildProject({ "src/contract.ts": source }), message);
});

test("npm packages are bundled, and the module depends on neither the directory nor the line ends", async () => {
  const source =
    'import double from "double";\nexport default class A {\n  f(value: bigint) { return double(value); }\n}\n';
  const packageFiles = {
    "node_modules/double/package.json": '{ "name": "double", "main": "index.js" }',
    "node_modules/double/index.js": "module.exports = (value) => value + value;",
    "node_modules/double/index.d.ts": "export default function double(value: bigint): bigint;",
  };
  const module = buildProject({ ...packageFiles, "src/contract.ts": source });
  assert.deepEqual(
    buildProject({ ...packageFiles, "src/contract.ts": `\ufeff${source.replaceAll("\n", "\r\n")}` }),
    module,
  );
  const alice = await new TestCluster().createAccount("alice");
  assert.equal(await (await alice.deploy<{ f(value: bigint): bigint }>(module)).root.f(21n), 42n);
});
