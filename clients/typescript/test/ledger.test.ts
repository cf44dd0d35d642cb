import assert from "node:assert/strict";
import { test } from "node:test";

import { TEST_OPTIONS, startCluster } from "./cluster.js";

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
  await mint.enableJournal(2);
  const [auditor, treasury] = await Promise.all([mint.getAuditor(), mint.getTreasury()]);
  const purse = await treasury.withdraw(30n, 1);
  await purse.transfer(treasury, 1n, "rent");
  await purse.transfer(treasury, 2n);

  const { entries, is_truncated } = await purse.getStatement();
  assert.deepEqual([entries.length, is_truncated], [2, true]);
  assert.deepEqual([entries[1]?.kind, entries[1]?.balance, entries[1]?.memo], ["debit", 29n, "rent"]);
  assert.deepEqual(await purse.findOutcome(1n), { is_open: false, is_truncated: true });
  assert.deepEqual(await auditor.readJournal(1), { entries: entries.reverse(), next: 4n, missed_count: 1n });
  const balances = [];
  for await (const { balance } of auditor.listPurses(1)) balances.push(balance);
  assert.deepEqual(balances, [27n]);
});
