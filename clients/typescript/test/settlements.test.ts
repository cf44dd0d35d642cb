import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Escrow } from "../src/node.js";
import { TEST_OPTIONS, createMarket, readModule, startCluster } from "./cluster.js";

test("purses are placed, and the mint's calls have memos and keys", TEST_OPTIONS, async (context) => {
  const home = await (await startCluster(context)).openHome();
  const mint = await home.createLedger({ name: "coin", supply: { units: 100n }, partition_count: 2 });
  await mint.enableJournal(10);
  const [ledger, treasury] = await Promise.all([mint.getLedger(), mint.getTreasury()]);
  const purse = await treasury.withdrawOnce("user-1", 0n, { spread: 1 });
  assert.equal(((await purse.getId()) >> 25n) % 2n, 1n);
  await purse.transfer(await ledger.createPurse({ near: purse }), 0n);

  await mint.issue(purse, 5n, undefined, "gift");
  await mint.issueOnce("order-1", purse, 5n, undefined, "top-up");
  await mint.redeem(purse, 1n, "fee");
  await mint.redeemOnce("order-2", purse, 1n, "payout");
  const { entries } = await treasury.getStatement();
  assert.deepEqual(
    entries.slice(0, 4).map(({ memo, key }) => [memo, key]),
    [
      ["payout", "order-2"],
      ["fee", undefined],
      ["top-up", "order-1"],
      ["gift", undefined],
    ],
  );

  const policy = (await home.spawn({ code: readModule("swap-agent") })).root;
  const governedMint = await home.createLedger({ name: "pass", supply: { units: 1n }, policy });
  await governedMint.setPolicyExempt(true);
  assert.equal((await (await governedMint.getLedger()).getInfo()).is_policy_exempt, true);
});

test("the operator waits for the next settlement", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const { agent, alice, bob } = await createMarket(await cluster.openHome());
  const session = await new Client(cluster.options).openSession(cluster.adminToken);
  const escrow = await Escrow.open(session.root, 1);
  const { entries, next } = await escrow.readSettlements();
  assert.deepEqual(entries, []);

  const page = escrow.readSettlements(next, 60_000);
  const terms = { data: 1, timeout_us: 60_000_000 };
  await Promise.all([
    alice.gold.makeOffer(agent, alice.tickets, { give: 5n, want: [1n], ...terms }, 7n).receipt,
    bob.tickets.makeOffer(agent, bob.gold, { give: [1n], want: 5n, ...terms }, 8n).receipt,
  ]);
  const offers = (await page).entries.flatMap((entry) => entry.offers);
  const payouts = new Map(offers.map(({ offer_key, payout }) => [offer_key, payout]));
  assert.deepEqual([payouts.size, payouts.get(7n), payouts.get(8n)], [2, [1n], 5n]);
  await session.close();
});
