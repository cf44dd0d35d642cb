import assert from "node:assert/strict";
import { test } from "node:test";

import type { Amount, Purse, Reference, Terms } from "kenvat";
import { type Account, buildContract, getVat, TestCluster } from "kenvat/testing";

import type Auctioneer from "../auction.js";
import type SpendingPolicy from "../policy.js";

const MINUTE_US = 60_000_000n;

/** Gives `owner` a purse of its own, with `amount` out of `treasury`. */
async function createPurse<A extends Amount>(owner: Account, treasury: Purse<A>, amount: A): Promise<Purse<A>> {
  const ownTreasury = await owner.receive(treasury);
  return ownTreasury.withdraw(amount);
}

async function createMarket() {
  const cluster = new TestCluster({ hasFaults: true });
  const issuer = await cluster.createAccount("issuer");
  const money = await (await issuer.createLedger({ name: "money", supply: { units: 10_000n } })).getTreasury();
  const seats = await (
    await issuer.createLedger({ name: "seats", supply: { items: { first: 1n, last: 9n } } })
  ).getTreasury();
  const createTrader = async (name: string, agent: Reference, ownSeats: bigint[]) => {
    const account = await cluster.createAccount(name);
    const [wallet, tickets] = [await createPurse(account, money, 100n), await createPurse(account, seats, ownSeats)];
    const ownAgent = await account.receive(agent);
    const buy = (terms: Terms) => wallet.makeOffer(1n, ownAgent, tickets, terms);
    return { wallet, tickets, buy, sell: (terms: Terms) => tickets.makeOffer(1n, ownAgent, wallet, terms) };
  };
  return { cluster, issuer, createTrader };
}

test("the swap agent settles matching offers, and refunds the counterpart of a cancelled one at once", async () => {
  const { cluster, issuer, createTrader } = await createMarket();
  const { root: agent } = await issuer.deploy(buildContract("swap-agent.ts"));
  const [alice, bob] = [await createTrader("alice", agent, [7n, 8n]), await createTrader("bob", agent, [])];
  const common = { data: 1n, timeout_us: MINUTE_US };

  const sale = alice.sell({ ...common, give: [7n], want: 30n });
  await cluster.advanceTime(3000);
  assert.match((await bob.buy({ ...common, give: 29n, want: [7n] })).reason!, /do not match/);
  assert.deepEqual([(await bob.buy({ ...common, give: 30n, want: [7n] })).amount, (await sale).amount], [[7n], 30n]);

  const cancelledSale = alice.sell({ ...common, give: [8n], want: 30n });
  await alice.tickets.cancelOffer(1n);
  assert.equal((await cancelledSale).reason, "cancelled");
  assert.match((await bob.buy({ ...common, give: 30n, want: [8n] })).reason!, /the other side cancelled/);
});

test("the highest bidder pays the second-highest bid", async () => {
  const { cluster, issuer, createTrader } = await createMarket();
  const { root: auctioneer } = await issuer.deploy<Auctioneer>(buildContract("auction.ts"));
  const seller = await createTrader("seller", auctioneer, [7n]);
  const closing_time_us = (await cluster.getTimeUs()) + 3n * MINUTE_US;
  const binding = { deadline_us: closing_time_us + MINUTE_US, is_cancellable: false };
  const sale = seller.sell({ ...binding, give: [7n], want: 20n, data: { sell: { auction_id: 1n, closing_time_us } } });
  const bids = [];
  for (const give of [19n, 30n, 90n, 45n]) {
    const bidder = await createTrader(`bidder-${give}`, auctioneer, []);
    bids.push(bidder.buy({ ...binding, give, want: [7n], data: { bid: { auction_id: 1n } } }));
    await cluster.advanceTime(5000);
  }
  assert.deepEqual(await auctioneer.getAuction(1n), { lot: [7n], price: 45n, closing_time_us });

  await cluster.crash();
  const receipts = await Promise.all([sale, ...bids]);
  const outcomes = receipts.map(({ outcome, amount, change }) => [outcome, amount, change ?? 0n]);
  assert.deepEqual(outcomes, [
    ["paid", 45n, 0n],
    ["refunded", 19n, 0n],
    ["refunded", 30n, 0n],
    ["paid", [7n], 45n],
    ["refunded", 45n, 0n],
  ]);
});

test("the policy limits an account's debits in a day, also across an upgrade", async () => {
  const cluster = new TestCluster();
  const [issuer, alice] = [await cluster.createAccount("issuer"), await cluster.createAccount("alice")];
  const policy = await issuer.deploy<SpendingPolicy>(buildContract("policy.ts"), [100n], { isUpgradable: true });
  const mint = await issuer.createLedger({ name: "money", supply: { units: 10_000n }, policy: policy.root });
  const treasury = await alice.receive(await mint.getTreasury());
  await treasury.withdraw(60n);
  await policy.upgrade(buildContract("policy.ts"));
  await assert.rejects(treasury.withdraw(41n), /would exceed 100/);
  await cluster.advanceTime(86_400_000);
  await treasury.withdraw(41n);

  await policy.root.setBlocked(getVat(alice.home), true);
  await assert.rejects(treasury.withdraw(1n), /the account is blocked/);
  await assert.rejects(issuer.call(policy.root, "approve", ["transfer", 1n]), { code: "Forbidden" });
});
