import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Escrow, type SettlementOptions } from "../src/node.js";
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

test(
  "the iterator follows all shards through a killed node, and resumes at a cursor",
  TEST_OPTIONS,
  async (context) => {
    const cluster = await startCluster(context);
    const home = await cluster.openHome();
    const { agent, alice, bob } = await createMarket(home);
    const agents = [agent, (await home.spawn({ code: readModule("swap-agent"), shard: 2 })).root];
    const price = 2n ** 53n + 1n;
    const settleSwap = async (item: bigint) => {
      const [itemAgent, terms] = [agents[Number(item % 2n)]!, { data: item, timeout_us: 600e6 }];
      bob.tickets.makeOffer(itemAgent, bob.gold, { give: [item], want: price, ...terms });
      const receipt = await alice.gold.makeOffer(itemAgent, alice.tickets, { give: price, want: [item], ...terms })
        .receipt;
      return receipt.outcome === "paid" ? receipt.settlement?.join("-") : assert.fail(receipt.reason);
    };
    const client = new Client({ ...cluster.options, timeoutMs: 120_000 });
    const [expectedIds, ids, cursors] = [[await settleSwap(1n)], [] as string[], [] as string[]];
    for await (const { settlements, cursor } of client.readSettlements(cluster.adminToken, { follow: true })) {
      for (const { id, offers } of settlements) {
        assert.deepEqual(new Set(offers.flatMap((offer) => offer.payout)), new Set([price, BigInt(ids.push(id))]));
        cursors.push(cursor);
        if (ids.length === 2) process.kill(cluster.nodes[0]!.process_id, "SIGKILL");
        if (ids.length < 5) expectedIds.push(await settleSwap(BigInt(ids.length + 1)));
      }
      if (ids.length === 5) break;
    }
    assert.deepEqual(ids, expectedIds);

    const listIds = async (token: string, options: SettlementOptions) => {
      const listedIds = [];
      for await (const batch of client.readSettlements(token, options)) listedIds.push(...batch.settlements);
      return listedIds.map(({ id }) => id).sort();
    };
    assert.deepEqual(await listIds(cluster.adminToken, { cursor: cursors[1], maxCount: 1 }), ids.slice(2).sort());
    assert.deepEqual(await listIds(cluster.adminToken, { recentCount: 1 }), ids.slice(3).sort());
    await assert.rejects(listIds(cluster.adminToken, { cursor: "kvc1_1.99.1_end", follow: true }), { code: "FeedGap" });
    await assert.rejects(listIds(cluster.adminToken, { cursor: "7" }), { code: "InvalidRequest" });
    await assert.rejects(listIds(cluster.token, {}), { code: "Unauthorized" });

    const [turnCounts, actions] = [new Map<bigint | undefined, bigint>(), [] as string[]];
    for await (const row of client.readUsage(cluster.adminToken, { byVat: true }))
      turnCounts.set(row.vat, row.turn_count);
    // An agent has one turn for its start, and one for each offer.
    assert.deepEqual(
      agents.map(({ vat }) => turnCounts.get(vat)),
      [5n, 7n],
    );
    for await (const { action } of client.listClusterEvents(cluster.adminToken)) actions.push(action);
    assert.deepEqual(actions, ["form_cluster", "create_account"]);
  },
);
