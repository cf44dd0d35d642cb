import assert from "node:assert/strict";
import { test } from "node:test";

import { KenvatError, Purse, retryWhileOverloaded } from "../src/node.js";
import { TEST_OPTIONS, createMarket, startCluster } from "./cluster.js";

test("a partitioned ledger is audited, frozen and revoked", TEST_OPTIONS, async (context) => {
  const home = await (await startCluster(context)).openHome();
  const leakedMint = await home.createLedger({ name: "coin", supply: { units: 100n }, partition_count: 4 });
  const [ledger, treasury] = await Promise.all([leakedMint.getLedger(), leakedMint.getTreasury()]);
  const [payer, payee] = await Promise.all([treasury.withdraw(30n, 1), ledger.createPurse(3)]);
  assert.deepEqual([payer.reference.vat, payee.reference.vat], [ledger.reference.vat, ledger.reference.vat]);
  assert.equal((await ledger.getInfo()).partition_count, 4n);

  await leakedMint.setFrozen(true);
  await assert.rejects(payer.transfer(payee, 12n), /frozen/);
  const mint = await home.revokeMint(ledger.reference.vat);
  await assert.rejects(leakedMint.setFrozen(false), /revoked/);
  await mint.setFrozen(false);
  await payer.transfer(payee, 12n);
  assert.equal(await (await home.revokePurse(payee)).getBalance(), 12n);
  assert.equal(await (await (await home.recoverMint(ledger)).getTreasury()).getBalance(), 70n);
  assert.equal((await ledger.audit()).purse_total, 100n);
});

test("the audit of 2^64 items has exact totals", TEST_OPTIONS, async (context) => {
  const home = await (await startCluster(context)).openHome();
  const mint = await home.createLedger({ name: "seat", supply: { items: { first: 0n, last: 2n ** 64n - 1n } } });
  const report = await (await mint.getLedger()).audit();
  assert.deepEqual([report.supply_total, report.purse_total], [2n ** 64n, 2n ** 64n]);
});

test("a journal gives statements, outcomes and the auditor's gaps", TEST_OPTIONS, async (context) => {
  const home = await (await startCluster(context)).openHome();
  const mint = await home.createLedger({ name: "coin", supply: { units: 100n }, partition_count: 2 });
  await mint.enableJournal(2, 86_400_000_000);
  const [auditor, treasury] = await Promise.all([mint.getAuditor(), mint.getTreasury()]);
  const purse = await treasury.withdraw(30n, 1);
  await purse.transfer(treasury, 1n, "rent");
  await purse.transfer(treasury, 2n);

  const { entries, is_truncated } = await purse.getStatement();
  assert.deepEqual([entries.length, is_truncated], [2, true]);
  assert.deepEqual([entries[1]?.kind, entries[1]?.balance, entries[1]?.memo], ["debit", 29n, "rent"]);
  const iterator = purse.listEntries();
  const results = [await iterator.next(), await iterator.next(), await iterator.next()];
  assert.deepEqual(
    results.map((result) => result.value),
    [...entries, { is_truncated }],
  );
  assert.deepEqual(await purse.findOutcome(1n), { is_open: false, is_truncated: true });
  assert.deepEqual(await auditor.readJournal(1), { entries: entries.reverse(), next: 4n, missed_count: 1n });
  const balances = [];
  for await (const { balance } of auditor.listPurses(1)) balances.push(balance);
  assert.deepEqual(balances, [27n]);
});

test("two sessions repeat operations under their keys", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const [home, otherHome] = await Promise.all([cluster.openHome(), cluster.openHome()]);
  const { gold, agent, alice, bob } = await createMarket(home);
  const mint = await home.recoverMint(gold);
  const wallet = await alice.gold.withdrawOnce("wallet", 100n);
  await Promise.all([home.setReference("treasury", alice.gold), home.setReference("bob", bob.gold)]);
  const otherWallet = await new Purse(await otherHome.getReference("treasury")).withdrawOnce("wallet", 100n);
  const otherPayee = new Purse(await otherHome.getReference("bob"));
  await Promise.all([
    wallet.transferOnce("rent", bob.gold, 10n),
    otherWallet.transferOnce({ key: "rent", retention_us: 60_000_000 }, otherPayee, 10n),
    ...[1, 2].flatMap(() => [mint.issueOnce("top-up", wallet, 5n), mint.redeemOnce("cash-out", wallet, 2n)]),
  ]);
  await assert.rejects(wallet.transferOnce("rent", bob.gold, 11n), { outcome: "rejected", code: "Conflict" });
  await assert.rejects(wallet.transferOnce(undefined as unknown as string, bob.gold, 1n), /the key is empty/);

  const shared = { data: 1, timeout_us: 3_600_000_000 };
  const submitBid = () => wallet.submitOffer("bid", agent, alice.tickets, { give: 30n, want: [1n], ...shared });
  const { offer_key, receipt } = await submitBid();
  assert.deepEqual([receipt, (await wallet.inspectOffer(offer_key))?.state], [undefined, "open"]);
  await bob.tickets.submitOffer("ask", agent, bob.gold, { give: [1n], want: 30n, ...shared });
  const expectedReceipt = { outcome: "paid", amount: [1n], settlement: [1n, 1n] };
  assert.deepEqual(await otherWallet.waitForReceipt("bid"), expectedReceipt);
  assert.deepEqual(await submitBid(), { offer_key, receipt: expectedReceipt });
  assert.equal(await wallet.getBalance(), 63n);
});

test("only a call that is overloaded is retried", async () => {
  const codes = ["Overloaded", "Overloaded", "Conflict", "Overloaded"];
  const call = () => Promise.reject(new KenvatError({ outcome: "rejected", code: codes.shift()!, message: "" }));
  await assert.rejects(retryWhileOverloaded(call, Infinity), { code: "Conflict" });
  await assert.rejects(retryWhileOverloaded(call, -1), { code: "Overloaded" });
});
