// The console's pages show all of the cluster's state, and show it as it is.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import type { Page } from "playwright-core";

import { BROWSER_TEST_OPTIONS, openPage } from "./browser.js";
import { type Cluster, createMarket, readModule, startCluster } from "./cluster.js";

const waitForText = (page: Page, selector: string, text: string | RegExp) =>
  page.locator(selector).getByText(text).first().waitFor();

async function openConsole(context: TestContext, cluster: Cluster): Promise<Page> {
  const page = await openPage(context);
  await page.goto(cluster.nodes[0]!.url);
  await page.getByLabel("Administrator token").fill(cluster.adminToken);
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}

async function findOffer(page: Page, ledger: bigint, purse: bigint, offerKey: bigint): Promise<void> {
  for (const [name, value] of Object.entries({ ledger, purse, offerKey }))
    await page.locator(`#offer-form [name=${name}]`).fill(String(value));
  await page.getByRole("button", { name: "Find offer" }).click();
}

test("each button of the offers page refreshes both panels", BROWSER_TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const { agent, alice } = await createMarket(await cluster.openHome());
  const offers = [1, 2].map((data) =>
    alice.gold.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data, timeout_us: 600e6 }),
  );
  const page = await openConsole(context, cluster);
  await page.getByRole("link", { name: "Offers" }).click();
  for (const [index, buttonName] of ["List offers", "Find offer"].entries()) {
    const offer = offers[index]!;
    const row = page.locator("#open-offers tr", { hasText: String(offer.key) });
    await row.getByRole("button").click();
    await waitForText(page, "#offer", "Waits for its agent");
    await row.waitFor();
    await Promise.all([offer.cancel(), offer.receipt]);
    await page.getByRole("button", { name: buttonName }).click();
    await waitForText(page, "#offer", "it has ended");
    for (const panel of ["#offer", "#open-offers"]) await waitForText(page, panel, /^Read at .* UTC/);
    assert.equal(await row.count(), 0);
  }
});

test(
  "the offers page finds an offer by name on any shard, and sees it settle",
  BROWSER_TEST_OPTIONS,
  async (context) => {
    const cluster = await startCluster(context);
    const home = await cluster.openHome();
    const [first, namesake, other] = [
      await createMarket(home),
      await createMarket(home),
      await createMarket(home, "silver"),
    ];
    const { root: remoteAgent } = await home.spawn({ code: readModule("swap-agent"), shard: 2 });
    const terms = { give: 1n, want: [3n], data: 4711, timeout_us: 600e6, is_cancellable: false };
    const [offer, namesakeOffer, otherOffer] = [first, namesake, other].map((market) =>
      market.alice.gold.makeOffer(market === first ? remoteAgent : market.agent, market.alice.tickets, {
        ...terms,
        data: market === other ? 1 : terms.data,
      }),
    );
    for (const each of [offer!, namesakeOffer!, otherOffer!]) {
      each.receipt.catch(() => undefined);
      assert.equal((await each.inspect())?.is_cancellable, false);
      assert.ok(!("data" in (await each.inspect())!));
    }
    const page = await openConsole(context, cluster);
    await page.getByRole("link", { name: "Offers" }).click();
    await waitForText(page, "#settlements", "No offer has settled.");
    const rows = page.locator("#open-offers tbody tr");
    const searchOffers = async (ledger: string, account: string) => {
      await page.locator("#escrow-form [name=ledger]").fill(ledger);
      await page.locator("#escrow-form [name=account]").fill(account);
      await page.getByRole("button", { name: "List offers" }).click();
      await waitForText(page, "#open-offers", /^Read at/);
      return rows.count();
    };
    assert.equal(await searchOffers("", ""), 3);
    assert.equal(await searchOffers("", "nobody"), 0);
    await waitForText(page, "#open-offers", 'no account has the name or id "nobody"');
    assert.equal(await searchOffers("copper", ""), 0);
    await waitForText(page, "#open-offers", 'no ledger has the name "copper"');
    assert.equal(await searchOffers("silver", ""), 1);
    assert.equal(await searchOffers(" gold ", "developer"), 2);

    await rows
      .filter({ hasText: String(remoteAgent.vat) })
      .getByRole("button")
      .click();
    await waitForText(page, "#offer", "Waits for its agent");
    await waitForText(page, "#offer", /^4711$/);
    await waitForText(page, "#offer", /^no$/);
    const counteroffer = { give: [3n], want: 1n, data: terms.data, timeout_us: 600e6 };
    const receipt = await first.bob.tickets.makeOffer(remoteAgent, first.bob.gold, counteroffer).receipt;
    assert.ok(receipt.outcome === "paid");
    await waitForText(page, "#offer", "it has ended");
    await waitForText(page, "#offer", /^4711$/);
    await waitForText(page, "#settlements", new RegExp(`^${receipt.settlement!.join("-")}$`));
    assert.equal(await page.locator("#settlements tbody tr").count(), 2);
  },
);

test("the offers page names the policy or the ledger that an offer awaits", BROWSER_TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const home = await cluster.openHome();
  const { agent, alice, bob } = await createMarket(home);
  const { root: policy } = await home.spawn({ code: readModule("sdk-fixture"), arguments: [0] });
  const mint = await home.createLedger({ name: "shares", supply: { units: 9n }, policy, policy_timeout_us: 60e6 * 10 });
  const shares = await mint.getTreasury();
  const terms = { give: 1n, want: [3n], data: 1, timeout_us: 600e6 };
  const offer = shares.makeOffer(agent, alice.tickets, terms);
  offer.receipt.catch(() => undefined);
  const page = await openConsole(context, cluster);
  assert.equal((await offer.inspect())?.state, "awaiting_policy");
  await page.getByRole("link", { name: "Offers" }).click();
  await findOffer(page, shares.reference.vat, 0n, offer.key);
  await waitForText(page, "#offer .badge", "awaiting policy");
  await waitForText(page, "#offer", `Waits for the issuer's policy, vat ${policy.vat}`);

  // A real offer is in this state only between two commits.
  const ledger = bob.gold.reference.vat;
  const json = { state: "awaiting_payout", waiting_for: Number(ledger), give_ledger: Number(ledger), give: 5 };
  await page.route("**/offers/7", (route) => route.fulfill({ json }));
  await findOffer(page, ledger, 0n, 7n);
  await waitForText(page, "#offer .badge", "awaiting payout");
  await waitForText(page, "#offer", `Waits for the payout or refund to reach ledger ${ledger}`);
});

test("the audit page reaches every ledger, and lists the failures first", BROWSER_TEST_OPTIONS, async (context) => {
  const page = await openConsole(context, await startCluster(context));
  const totals = { supply_total: 10, purse_total: 10, hold_total: 0, purse_count: 1, hold_count: 0 };
  const reports: { vat: number; result: string }[] = Array.from({ length: 1119 }, (_, vat) => ({
    ...totals,
    vat,
    name: `ledger-${vat}`,
    result: "balanced",
  }));
  await page.route("**/v1/audits?*", (route) => {
    const start = Number(new URL(route.request().url()).searchParams.get("cursor"));
    const entries = reports.slice(start, start + 50);
    const failure = entries.find((report) => report.result !== "balanced")?.result;
    const result = failure?.startsWith("error") ? "incomplete" : (failure ?? "balanced");
    const next = start + 50 < reports.length ? start + 50 : null;
    return route.fulfill({ json: { entries, result, next, ledger_count: reports.length, unavailable_shards: [] } });
  });
  const rows = page.locator("#audits tbody tr");
  reports[1100] = { vat: 1100, result: "error: the ledger gave no answer" };
  await page.getByRole("link", { name: "Audit" }).click();
  await waitForText(page, "#audits", /more rows are not shown/);
  assert.match(await page.locator("#audit-summary").innerText(), /^incomplete\s+Ledgers: 1,118 of 1,119 are balanced/);
  assert.match(await rows.first().innerText(), /^1100\s.*error: the ledger gave no answer/s);
  assert.match(await page.locator("#audits").innerText(), /819 more rows/);
  for (let clickCount = 0; clickCount < 3; clickCount++) await page.getByRole("button", { name: "Show more" }).click();
  assert.equal(await rows.count(), 1119);

  Object.assign(reports[700]!, { result: "unbalanced", purse_total: 9 });
  await page.getByRole("button", { name: "Audit again" }).click();
  await waitForText(page, "#audits", "unbalanced");
  assert.match(await page.locator("#audit-summary").innerText(), /^unbalanced\s+Ledgers: 1,117 of 1,119/);
  assert.match(await rows.first().innerText(), /^700\s+ledger-700\s+unbalanced\s+10\s+9\s/);
});

test("a late answer does not distort the plotted rate", BROWSER_TEST_OPTIONS, async (context) => {
  const page = await openConsole(context, await startCluster(context));
  type Worker = { time_us?: number; shards: { shard: number; metrics: { turns_total: number } }[] };
  const shownRates = new Set<string>();
  const startUs = Date.now() * 1000 - 60e6;
  let answerCount = 0;
  // Shard 1 runs 5,000 turns per second. The third request waits before the workers report, and the fifth after it.
  await page.route("**/v1/cluster", async (route) => {
    const answerNumber = ++answerCount;
    if (answerNumber > 2) shownRates.add(await page.locator("#throughput .legend span").first().innerText());
    if (answerNumber === 3) await setTimeout(4000);
    const json = (await (await route.fetch()).json()) as { workers: Worker[] };
    for (const { time_us: timeUs = Date.now() * 1000, shards } of json.workers) {
      for (const { shard, metrics } of shards) metrics.turns_total = shard === 1 ? (timeUs - startUs) / 200 : 0;
    }
    if (answerNumber === 5) await setTimeout(4000);
    await route.fulfill({ json });
  });
  while (answerCount < 8) await setTimeout(100);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.deepEqual([...shownRates], ["Turns: 5K"]);
});
