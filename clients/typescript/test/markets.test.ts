import assert from "node:assert/strict";
import { test } from "node:test";

import { TEST_OPTIONS, readModule, startCluster } from "./cluster.js";

test("an order fills in parts, and the issuer seizes its rest", TEST_OPTIONS, async (context) => {
  const home = await (await startCluster(context)).openHome();
  const mint = await home.createLedger({ name: "base", supply: { units: 1000n }, is_seizable: true });
  const quote = await (await home.createLedger({ name: "quote", supply: { units: 1000n } })).getTreasury();
  const treasury = await mint.getTreasury();
  const stock = await treasury.withdraw(101n);
  const book = (await home.spawn({ code: readModule("order-book"), arguments: [stock, quote, 0] })).root;
  const terms = { data: 3, timeout_us: 3_600_000_000 };

  await stock.submitOffer("member", book, quote, { ...terms, give: 1n, want: 0n, group: { id: 1, size: 2 } });
  assert.equal((await stock.waitForReceipt("member")).reason, "rejected: the agent does not accept groups");
  const ask = await stock.submitOffer("ask", book, quote, { ...terms, give: 100n, want: 300n, min_fill: 30 });
  await mint.setPurseFrozen(await stock.getId(), true);
  await quote.submitOffer("bid", book, treasury, { ...terms, give: 120n, want: 40n });
  await quote.waitForReceipt("bid");
  assert.equal((await stock.inspectOffer(ask.offer_key))?.received, 120n);
  await stock.cancelOffer(ask.offer_key);
  const receipt = await stock.waitForReceipt("ask");
  assert.deepEqual(receipt.outcome === "paid" && [receipt.amount, receipt.change], [120n, 60n]);

  await assert.rejects(stock.withdraw(1n), /frozen the purse/);
  await mint.seize("case-1", await stock.getId(), 61n, "court order");
  assert.deepEqual([await stock.getBalance(), (await (await stock.getLedger()).getInfo()).is_seizable], [0n, true]);
});
