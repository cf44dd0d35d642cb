import assert from "node:assert/strict";
import { test } from "node:test";

import { buildContract, TestCluster } from "kenvat/testing";

import type EdgeCases from "./contracts/edge-cases.js";
import { buildProject } from "./projects.js";

const module = buildContract("test/contracts/edge-cases.ts");
const cluster = new TestCluster();
const alice = await cluster.createAccount("alice");
const { root: contract, ...vat } = await alice.deploy<EdgeCases>(module, [], { isUpgradable: true });
const createMint = (name: string) => alice.createLedger({ name, supply: { units: 1000n } });

test("a key is not taken for the name whose Latin-1 bytes are its UTF-8", async () => {
  assert.deepEqual(await contract.listKeys({ "JosÃ©": 1n, José: 2n }), ["JosÃ©", "José", "Ã¼", "ü"]);
});

test("a repeated key is refused", async () => {
  const map = new Map<unknown, bigint>([
    [1n, 1n],
    [1, 2n],
  ]);
  await assert.rejects(contract.countEntries({}, map), { code: "InvalidArgument", message: /a key is repeated/ });
});

test("a bigint and a number compare by their values", async () => {
  for (const left of [-(2n ** 70n), -5000n, -100n, -5n, 0n, 5n, 5000n]) {
    for (const right of [-1e300, Number.MIN_SAFE_INTEGER, -5e9, -100.5, -0.25, 0.25, 100.5, 5e9]) {
      assert.deepEqual(
        await contract.compare(left, right),
        [left < right, left > right, right < left],
        `${left} ${right}`,
      );
    }
  }
});

test("a result of a union type keeps each declared field, or is refused", async () => {
  const askPrice = (answer: unknown) => alice.call(contract, "ask_price", contract, answer);
  assert.deepEqual(await askPrice({ price: 100n, fee: 7n }), { price: 100n, fee: 7n });
  assert.deepEqual(await askPrice({ price: 100n, fee: 7n, added: true }), { price: 100n, fee: 7n });
  assert.deepEqual(await askPrice({ price: 100n, added: true }), { price: 100n });
  await assert.rejects(askPrice({ price: 100n, error: "late" }), /fields of several alternatives/);
});

test("an omitted argument selects its default, and null does not", async () => {
  const fees = [contract.getFee(), contract.askDefaultFee(contract), contract.getFee(null)];
  assert.deepEqual(await Promise.all(fees), [5n, 5n, null]);
});

test("a result has the declared fields that its class implements as getters", async () => {
  const bill = { price: 100n, fee: 7n, total: 107n };
  assert.deepEqual(await contract.getBillWithTotal(), bill);
  assert.deepEqual(await contract.listTotals(), { bills: [bill, null] });
});

test("an argument, a deferred result and a state have a getter exactly where their types declare it", async () => {
  const source = `
    import { deferReply, type Reference, sendReply } from "kenvat";
    class Bill { price = 100n; get total(): bigint { return this.price + 7n; } }
    type Bills = { full: Map<string, { total?: bigint; price: bigint }>; short: { price: bigint }[] };
    const createBills = (): Bills => ({ full: new Map([["a", new Bill()]]), short: [new Bill()] });
    export default class Shop {
      private bills = createBills();
      getTotal = (bills: Bills) => bills.full.get("a")!.total;
      askTotal = (peer: Reference & { getTotal(bills: Bills): Promise<bigint> }) => peer.getTotal(this.bills);
      deferBills = () => deferReply<Bills>((reply) => sendReply(reply, this.bills));
      exportState = (): Bills => this.bills;
      static importState = (bills: Bills): Shop => Object.assign(new Shop(), { bills });
    }`;
  const code = buildProject({ "src/contract.ts": source });
  const shop = await alice.deploy<object>(code, [], { isUpgradable: true });
  const expectedBills = { full: { a: { price: 100n, total: 107n } }, short: [{ price: 100n }] };
  assert.deepEqual(await alice.call(shop.root, "defer_bills"), expectedBills);
  assert.equal(await alice.call(shop.root, "ask_total", shop.root), 107n);
  await shop.upgrade(code);
  assert.equal(await alice.call(shop.root, "ask_total", shop.root), 107n);
});

test("a result reveals no getter of its class, and any thenable is awaited", async () => {
  assert.deepEqual(await contract.getBill(), { price: 100n, fee: 7n });
  assert.equal(await contract.getLater(), 5n);
});

test("TextDecoder and TextEncoder agree with Node's, or throw", async () => {
  const inputs = [
    "efbbbf61",
    "ef bbbf efbbbf",
    "eda080",
    "61e282",
    "c3 a9",
    "f09f 8e ab61",
    "e2 61",
    "ff",
    "c080",
    "f490",
  ];
  for (const [input, fatal] of inputs.flatMap((input) => [[input, false] as const, [input, true] as const])) {
    const [chunks, decoder] = [
      input.split(" ").map((digits) => Buffer.from(digits, "hex")),
      new TextDecoder("utf-8", { fatal }),
    ];
    const decodeInNode = () =>
      chunks.map((chunk, index) => decoder.decode(chunk, { stream: index + 1 < chunks.length })).join("|");
    const expected = await Promise.resolve()
      .then(decodeInNode)
      .catch(() => undefined);
    assert.equal(await contract.decodeText(chunks, " UTF8", fatal).catch(() => undefined), expected, input);
  }
  await assert.rejects(contract.decodeText([], "utf-16le", false), /RangeError: .*only UTF-8/);
  for (let length = 0; length < 9; length++) {
    const { read, written } = new TextEncoder().encodeInto("aé🎫b", new Uint8Array(length));
    assert.deepEqual(await contract.encodeInto("aé🎫b", length), { read: BigInt(read), written: BigInt(written) });
  }
});

test("each kind of recursion reaches beyond the depth of an argument, and ends with a RangeError", async () => {
  for (const kind of ["async", "generator", "callback", "parse", "stringify", "flat"] as const) {
    const depth = kind === "callback" ? 70 : 100;
    assert.deepEqual(
      [await contract.recurse(kind, depth), await contract.recurse(kind, 3000)],
      ["returned", "RangeError"],
      kind,
    );
  }
});

test("a state may be nested more deeply than an argument, also through unions", async () => {
  await contract.replaceChain(96);
  await vat.upgrade(module);
  assert.equal(await contract.replaceChain(97), 96n);
  await assert.rejects(vat.upgrade(module), /nested too deeply/);
});

test("logging an iterator does not use it up", async () => {
  assert.equal(await contract.logIterator(), 2n);
});

test("a function that needs types refuses to be a callback", async () => {
  await assert.rejects(contract.castAll([contract]), /call this function directly/);
});

test("a right to reply that was sent is used up", async () => {
  assert.equal(await contract.passReply(contract), "receiver");
});

test("a turn logs many errors of a large script", async () => {
  const source = `// @ts-nocheck
  export default class Large {
    fail(): void { for (let index = 0; index < 100; index++) console.log(new Error("logged")); }
    count(): number { let count = 0;\n${"count++;\n".repeat(3000)} return count; }
  }`;
  const large = await alice.deploy<{ fail(): void }>(buildProject({ "src/contract.ts": source }));
  await large.root.fail();
  assert.deepEqual(await large.readLogs(), Array<string>(100).fill("Error: logged at src/contract.ts:3"));
});

test("each hook of an agent gets the data that it declares", async () => {
  const [gold, silver] = [
    await (await createMint("gold")).getTreasury(),
    await (await createMint("silver")).getTreasury(),
  ];
  await gold.makeOffer(1n, contract, silver, {
    give: 5n,
    want: 5n,
    data: "starter",
    group: { id: 1n, size: 2n },
    timeout_us: 1_000_000n,
  });
  assert.deepEqual(await contract.listEvents(), ["offered starter", "expired starter"]);
});

test("an agent learns of the refusal of a proposal that cannot be decoded", async () => {
  const purse = await (await createMint("copper")).getTreasury();
  for (const method of ["settle", "swap"] as const) {
    const agent = await contract.createInvalidAgent(purse, method);
    const receipt = await purse.makeOffer(1n, agent, purse, { give: 5n, want: 5n, timeout_us: 60_000_000n });
    assert.match(receipt.reason!, new RegExp(`^rejected: .* of ${method}`));
  }
});

test("the methods that take their key first run once", async () => {
  const mint = await createMint("coin");
  const purse = await (await mint.getTreasury()).withdrawOnce("purse", 0n);
  assert.deepEqual(await contract.useKeys(mint, purse), [36n, 0n, 500n]);
});

test("a standing offer opens through a spending facet, and neither a repeat nor a refused settlement ends it", async () => {
  const [purse, proceeds] = [
    await (await createMint("tea")).getTreasury(),
    await (await createMint("cash")).getTreasury(),
  ];
  const stock = await purse.createSpendingFacet(1000n);
  const { id, offer_key } = await contract.openSale(stock, proceeds);
  await assert.rejects(contract.openSale(stock, proceeds), /idempotency key/);
  const terms = { give: 5n, want: 400n, timeout_us: 30_000_000n };
  const receipt = await proceeds.makeOffer(1n, await contract.createCheapSeller(id), purse, terms);
  assert.match(receipt.reason!, /^rejected: .*does not give 400 for 5/);
  assert.deepEqual([(await purse.inspectOffer(offer_key))?.id, await purse.getBalance()], [id, 600n]);
});
