import assert from "node:assert/strict";
import { test } from "node:test";

import { Administration, Client, Home, Wallet } from "../src/node.js";
import { TEST_OPTIONS, createMarket, startCluster } from "./cluster.js";

const DAY_US = 86_400_000_000;

async function collectItems<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const result = [];
  for await (const item of items) result.push(item);
  return result;
}

test("a user trades through a wallet until the operator closes the account", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const client = new Client(cluster.options);
  const administration = new Administration((await client.openSession(cluster.adminToken)).root);
  const openHome = async (name: string) =>
    new Home((await client.openSession(await administration.createAccount(name))).root);
  const [home, heir] = [await openHome("shop"), await openHome("estate")];
  const { agent, alice } = await createMarket(home);
  const purses = { gold: { purse: alice.gold, limit: 8n, period_us: DAY_US }, tickets: { purse: alice.tickets } };
  const wallet = await home.createWallet({ subject: "ann", purses, references: { agent } });
  const token = await home.exportToken(wallet, "login", Date.now() * 1000 + DAY_US);

  const user = new Wallet((await client.openSession(token)).root);
  const contents = await user.getContents<{ gold: bigint; tickets: bigint[] }>();
  const { gold, tickets } = contents.purses;
  const terms = { give: 5n, want: [1n], data: 1, timeout_us: DAY_US };
  await gold.spending.submitOffer("1", contents.references.agent!, tickets.deposit, terms);
  assert.equal(await gold.spending.getSpendingLimit(), 3n);
  assert.equal(await gold.read_only.getBalance(), await alice.gold.getBalance());
  const offers = await collectItems(home.listOffers());
  assert.deepEqual(
    offers.map(({ subject, give }) => [subject, give]),
    [["ann", 5n]],
  );
  assert.deepEqual(await collectItems(home.listWallets()), [{ subject: "ann" }]);
  const sumBalances = async (owner: Home) =>
    (await collectItems(owner.listPurses())).reduce((total, { balance }) => total + (balance ?? 0n), 0n);
  const expectedTotal = (await sumBalances(home)) + terms.give;

  await administration.setAccountDisabled("shop", true);
  await assert.rejects(gold.read_only.getBalance(), { code: "Forbidden" });
  await administration.deleteAccount("shop", { sweepTo: "estate" });
  await assert.rejects(client.openSession(token), /unknown or revoked/);
  // The offer is refunded, because its agent was deleted.
  while ((await sumBalances(heir)) !== expectedTotal) assert.ok((await sumBalances(heir)) <= expectedTotal);
});
