import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { buildContract, TestCluster } from "kenvat/testing";

import type Settings from "./contracts/settings.js";
import type Vault from "./contracts/vault.js";
import { buildProject } from "./projects.js";

const [releasedModule, module] = [
  readFileSync("test/released/vault-0.4.0.wasm"),
  buildContract("test/contracts/vault.ts"),
];

async function deployVault(code: Uint8Array) {
  const cluster = new TestCluster();
  const vat = await (await cluster.createAccount("alice")).deploy<Vault>(code, [], { isUpgradable: true });
  return { cluster, vat, vault: vat.root };
}

test("a contract of engine 1 runs, and moves to the new engine with a long list of a union type", async () => {
  const { vat, vault } = await deployVault(releasedModule);
  await vault.addEntries(3000);
  const ticket = await vault.addTickets(200);
  assert.equal(await vault.isWithinLimit(-5000n, -100.5), true, "the released module has engine 1");
  await vat.upgrade(module);
  assert.equal(await vault.isWithinLimit(-5000n, -100.5), false);
  assert.deepEqual([await vault.describe(), await ticket.getSeat()], [[3000n, "bigint", 2999n, 3000n, null], 199n]);
});

test("a contract can return to a module of engine 1", async () => {
  const { vat, vault } = await deployVault(module);
  await vault.addEntries(100);
  const ticket = await vault.addTickets(200);
  await vat.upgrade(releasedModule);
  assert.deepEqual([await vault.describe(), await ticket.getSeat()], [[100n, "bigint", 99n, 100n, null], 199n]);
});

test("the deepest argument passes through a state", async () => {
  const { vat, vault } = await deployVault(module);
  let deepValue: unknown = 1n;
  for (let depth = 0; depth < 64; depth++) deepValue = [deepValue];
  await vault.setExtra(deepValue);
  await vat.upgrade(module);
  await assert.rejects(vault.setExtra([deepValue]), /nested more than 64 levels/);
});

test("one turn of an upgrade restores tens of thousands of objects", async () => {
  const { vat, vault } = await deployVault(module);
  for (let batch = 0; batch < 5; batch++) await vault.addTickets(5000);
  const ticket = await vault.addTickets(5000);
  await vat.upgrade(module);
  assert.equal(await ticket.getSeat(), 29_999n);
});

async function upgradeDuringOneWayMethod(code: Uint8Array): Promise<void> {
  const { cluster, vat, vault } = await deployVault(code);
  await vault.startBatch(vault, (await cluster.getTimeUs()) + 3_000_000n);
  await cluster.advanceTime(100);
  await vat.upgrade(module);
  assert.equal((await vault.describe()).at(-1), "finished", "the method was dropped");
}

async function upgradeWithLargeFloat(code: Uint8Array): Promise<void> {
  const { vat, vault } = await deployVault(code);
  await vault.setPowerOfTen(16);
  await vat.upgrade(module);
}

test("an upgrade waits for a one-way method, and carries a large float", async () => {
  await upgradeDuringOneWayMethod(module);
  await upgradeWithLargeFloat(module);
});

test("known_issue_upgrade_from_engine_1_waits_for_a_one_way_method", async () => {
  await assert.rejects(upgradeDuringOneWayMethod(releasedModule), /the method was dropped/);
});

test("known_issue_engine_1_exports_a_large_float", async () => {
  await assert.rejects(upgradeWithLargeFloat(releasedModule), /may have been rounded/);
});

const settingsModule = buildContract("test/contracts/settings.ts");

async function deployReleasedSettings(name: Parameters<Settings["setValue"]>[0]) {
  const [alice, code] = [
    await new TestCluster().createAccount("alice"),
    readFileSync("test/released/settings-0.4.0.wasm"),
  ];
  const vat = await alice.deploy<Settings>(code, [], { isUpgradable: true });
  await vat.root.setValue(name);
  return vat;
}

test("an upgrade from engine 1 fails if a union permits two forms of a value", async () => {
  for (const name of ["price", "limit"] as const) {
    const vat = await deployReleasedSettings(name);
    await assert.rejects(vat.upgrade(settingsModule), new RegExp(`${name}: .*a number or a bigint`));
    assert.equal(await vat.root.getForm(name), "bigint");
  }
});

test("an upgrade from engine 1 keeps a long Map under a union with a record", async () => {
  const vat = await deployReleasedSettings("stock");
  await vat.upgrade(settingsModule);
  assert.equal(await vat.root.getForm("stock"), "Map");
});

test("known_issue_upgrade_from_engine_1_keeps_a_bigint_under_unknown", async () => {
  const vat = await deployReleasedSettings("extra");
  await vat.upgrade(settingsModule);
  const form = await vat.root.getForm("extra");
  assert.throws(() => assert.equal(form, "bigint"), { actual: "number" });
});

test("an upgrade keeps the key of an undefined value in a record", async () => {
  const source = `
    export default class Limits {
      private limits: Record<string, bigint | undefined> = { ann: undefined, bob: 1n };
      listKeys(): string[] { return Object.keys(this.limits); }
      exportState(): Record<string, bigint | undefined> { return this.limits; }
      static importState(limits: Record<string, bigint | undefined>): Limits { return Object.assign(new Limits(), { limits }); }
    }`;
  const [alice, code] = [await new TestCluster().createAccount("alice"), buildProject({ "src/contract.ts": source })];
  const vat = await alice.deploy<{ listKeys(): string[] }>(code, [], { isUpgradable: true });
  await vat.upgrade(code);
  assert.deepEqual(await vat.root.listKeys(), ["ann", "bob"]);
});

test("an upgrade omits an undefined field that the new type does not permit", async () => {
  const source = `
    type State = { count: bigint; short: Record<string, bigint>; long: Record<string, bigint> };
    export default class Limits {
      private keys: string[] = [];
      listKeys(): string[] { return this.keys; }
      exportState(): unknown {
        const long = Object.fromEntries(Array.from({ length: 200 }, (_, index) => [index, index ? undefined : 1n]));
        return { count: 1n, removed: undefined, short: { ann: undefined, bob: 1n }, long };
      }
      static importState(state: State): Limits {
        return Object.assign(new Limits(), { keys: [state, state.short, state.long].flatMap(Object.keys) });
      }
    }`;
  const [alice, code] = [await new TestCluster().createAccount("alice"), buildProject({ "src/contract.ts": source })];
  const vat = await alice.deploy<{ listKeys(): string[] }>(code, [], { isUpgradable: true });
  await vat.upgrade(code);
  assert.deepEqual(await vat.root.listKeys(), ["count", "short", "long", "bob", "0"]);
});
