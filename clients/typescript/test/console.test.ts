// The console's pages show all of the cluster's state, and show it as it is.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

import type { Page } from "playwright-core";

import { BROWSER_TEST_OPTIONS, openPage } from "./browser.js";
import { type Cluster, TEST_OPTIONS, createMarket, readModule, startCluster } from "./cluster.js";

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
  type Worker = { time_us?: number; shards: { shard: number; metrics: Record<string, number> }[] };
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
      for (const { shard, metrics } of shards) {
        metrics.turns_total = shard === 1 ? (timeUs - startUs) / 200 : 0;
        metrics.ledger_calls_taken_total = 0;
      }
    }
    if (answerNumber === 5) await setTimeout(4000);
    await route.fulfill({ json });
  });
  while (answerCount < 8) await setTimeout(100);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.deepEqual([...shownRates], ["Turns: 5K"]);
});

test("recent settlements end with the newest, also beyond one batch", BROWSER_TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const { agent, alice, bob } = await createMarket(await cluster.openHome());
  const settleSwap = async (data: number) => {
    const [{ receipt }, counteroffer] = [
      alice.gold.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data, timeout_us: 600e6 }),
      bob.tickets.makeOffer(agent, bob.gold, { give: [3n], want: 1n, data, timeout_us: 600e6 }),
    ];
    const [result] = await Promise.all([receipt, counteroffer.receipt]);
    assert.ok(result.outcome === "paid");
    await alice.tickets.transfer(bob.tickets, [3n]);
    return result.settlement!.join("-");
  };
  const ids: string[] = [];
  while (ids.length < 23) ids.push(await settleSwap(ids.length));
  const page = await openConsole(context, cluster);
  // Many shards or large settlements fill a batch in the same way. On the busy feed, settlements come as fast as they are read.
  let isFeedBusy = false;
  await page.route("**/v1/settlements", async (route) => {
    const response = await route.fetch({ postData: { ...(route.request().postDataJSON() as object), max_count: 1 } });
    if (isFeedBusy) ids.push(await settleSwap(ids.length));
    await route.fulfill({ response });
  });
  const readIds = async () => {
    await waitForText(page, "#settlements", /^Read at/);
    return [...new Set(await page.locator("#settlements td:first-child").allInnerTexts())].reverse();
  };
  await page.getByRole("link", { name: "Offers" }).click();
  assert.deepEqual(await readIds(), ids.slice(3));
  isFeedBusy = true;
  await page.getByRole("button", { name: "List offers" }).click();
  assert.ok((await readIds()).includes(ids[22]!));
});

test("the offers page shows fees, whole amounts and its buttons", BROWSER_TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const goldName = "gold-bullion-in-the-vault-of-the-northern-exchange";
  const { agent, alice } = await createMarket(await cluster.openHome(), goldName);
  const terms = { give: 2n ** 63n, want: [1n, 2n, 3n, 4n, 5n], data: 1, timeout_us: 600e6 };
  const offer = alice.gold.makeOffer(agent, alice.tickets, terms);
  offer.receipt.catch(() => undefined);
  await offer.inspect();
  const [gold, tickets] = [alice.gold, alice.tickets].map((purse) => ({ $int: String(purse.reference.vat) }));
  const offers = [
    { account: 1, offer_key: 1, give_ledger: gold, give: 1_000_000_000_000, payout_ledger: tickets, payout: [3] },
    { account: 1, offer_key: 2, give_ledger: tickets, give: [3], payout_ledger: gold, payout: 997_000_000_000 },
  ];
  const fees = [{ ledger: gold, destination: 77, amount: 3_000_000_000 }];
  const settlements = [{ id: "1-1", shard: 1, time_us: 1.8e15, agent: 9, offers, fees }];
  const page = await openConsole(context, cluster);
  const json = { settlements, gaps: [], unavailable_shards: [], is_caught_up: true };
  await page.route("**/v1/settlements", (route) => route.fulfill({ json }));
  await page.getByRole("link", { name: "Offers" }).click();
  for (const panel of ["#open-offers", "#settlements"]) await waitForText(page, panel, goldName);
  const feeText = await page.locator("#settlements tbody tr").last().innerText();
  assert.match(feeText, new RegExp(`Fee to purse 77.*3,000,000,000 of ledger \\d+ \\(${goldName}\\)`, "s"));
  for (const width of [1440, 1024, 400]) {
    await page.setViewportSize({ width, height: 800 });
    const isClipped = (element: Element) => element.scrollWidth > element.clientWidth;
    for (const cell of await page.locator("[data-page=offers] td").all())
      assert.ok(!(await cell.evaluate(isClipped)), `width ${width} cuts off ${await cell.innerText()}`);
    const button = (await page.getByRole("button", { name: "Inspect" }).boundingBox())!;
    const table = (await page.locator("#open-offers").boundingBox())!;
    assert.ok(button.x + button.width <= table.x + table.width, `width ${width} hides the button`);
  }
});

test("throughput counts the calls to ledgers", BROWSER_TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const { alice, bob } = await createMarket(await cluster.openHome());
  const readStatus = async () => {
    const headers = { authorization: `Bearer ${cluster.adminToken}` };
    const response = await fetch(`${cluster.nodes[0]!.url}/v1/cluster`, { headers });
    return (await response.json()) as { workers: { time_us: number }[] };
  };
  const firstStatus = await readStatus();
  for (let count = 0; count < 100; count++) await alice.gold.transfer(bob.gold, 1n);
  const statuses = [firstStatus, await readStatus()];
  // Its requests for the ledgers' names are calls too.
  const page = await openConsole(context, cluster);
  // The page gets the two answers in turn, as if they were one second apart.
  let answerCount = 0;
  await page.route("**/v1/cluster", (route) => {
    const json = statuses[answerCount++];
    for (const worker of json?.workers ?? []) worker.time_us = answerCount * 1e6;
    return json ? route.fulfill({ json }) : undefined;
  });
  while (answerCount < 3) await setTimeout(100);
  assert.equal(await page.locator("#throughput .legend span").first().innerText(), "Turns: 100");
  assert.match(await page.locator("#totals").innerText(), /Turns\/s\s+100\s/);
});

test("a search finds a numeric name, and explains what it lacks", BROWSER_TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const home = await cluster.openHome();
  const { agent, alice } = await createMarket(home, "2027");
  const { root: policy } = await home.spawn({ code: readModule("sdk-fixture"), arguments: [0] });
  const mint = await home.createLedger({ name: "shares", supply: { units: 9n }, policy, policy_timeout_us: 60e6 * 10 });
  for (const purse of [alice.gold, await mint.getTreasury()]) {
    const offer = purse.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data: 1, timeout_us: 600e6 });
    offer.receipt.catch(() => undefined);
    await offer.inspect();
  }
  const page = await openConsole(context, cluster);
  await page.getByRole("link", { name: "Offers" }).click();
  for (const [ledger, expectedText] of [
    ["2027", /Inspect.*\(2027\)/s],
    [String(alice.gold.reference.vat), /Inspect.*\(2027\)/s],
    ["2043", /no ledger has the name "2043" or that id/],
    ["shares", /No such offer has reached an agent. One that awaits its issuer's policy/],
  ] as const) {
    await page.locator("#escrow-form [name=ledger]").fill(ledger);
    await page.getByRole("button", { name: "List offers" }).click();
    await waitForText(page, "#open-offers", /^Read at/);
    assert.match(await page.locator("#open-offers").innerText(), expectedText);
  }
});

test("polls keep the selected text, and every problem is shown", BROWSER_TEST_OPTIONS, async (context) => {
  const page = await openConsole(context, await startCluster(context));
  const cause = "The node has not answered. ".repeat(30);
  const problems = [1, 2, 3, 4].map((node) => ({
    condition: "degraded",
    summary: `Node ${node} is down`,
    cause,
    remedy: "Start it.",
  }));
  let answerCount = 0;
  // The two busiest vats swap their rows at every poll.
  await page.route("**/v1/cluster", async (route) => {
    const json = (await (await route.fetch()).json()) as { health: object; load: object };
    const rate = ++answerCount;
    const vats = (rate % 2 ? [4711, 4712] : [4712, 4711]).map((vat) => ({ vat, turns_per_s: rate }));
    Object.assign(json, { health: { ...json.health, problems }, load: { vats, accounts: [] } });
    await route.fulfill({ json });
  });
  for (const text of ["4711", "Node 2 is down"]) {
    await page.getByText(text).evaluate((element) => getSelection()!.selectAllChildren(element));
    const rateCell = page.locator("#hottest-vats tbody tr:first-child td:nth-child(6)");
    for (const expectedRate = answerCount + 2; Number(await rateCell.innerText()) < expectedRate;)
      await setTimeout(100);
    assert.equal(await page.evaluate(() => getSelection()!.toString().trim()), text);
  }
  assert.deepEqual((await page.locator("#hottest-vats td:first-child").allInnerTexts()).sort(), ["4711", "4712"]);
  assert.ok(await page.locator("#problems").evaluate((element) => element.scrollHeight <= element.clientHeight));
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("errors name their cause in the console's own terms", BROWSER_TEST_OPTIONS, async (context) => {
  const page = await openConsole(context, await startCluster(context));
  await page.getByRole("link", { name: "Offers" }).click();
  const readError = (panel: string) => page.locator(`${panel} .error`).innerText();
  await findOffer(page, 1n, 2n ** 64n, 1n);
  assert.match(await readError("#offer"), /^Purse id must be a whole number up to 18446744073709551615, but is 1844/);
  for (const [name, text, expectedText] of [
    ["agent", "9".repeat(20), /^Agent vat must be a whole number/],
    ["shard", "1e2", /^Shard must be a whole number/],
    ["shard", "4294967296", /^Shard must be a whole number/],
  ] as const) {
    const field = page.locator(`#escrow-form [name=${name}]`);
    await field.fill(text);
    await page.getByRole("button", { name: "List offers" }).click();
    assert.match(await readError("#open-offers"), expectedText);
    await field.clear();
  }
  await page.route("**/v1/offers?*", (route) => route.fulfill({ status: 502, contentType: "text/html", body: "<p>" }));
  await page.route("**/v1/settlements", (route) => route.abort());
  await page.getByRole("button", { name: "List offers" }).click();
  assert.equal(await readError("#open-offers"), "a proxy answered with HTTP status 502 in place of the node");
  assert.equal(await readError("#settlements"), "the node cannot be reached");
});

test("known_issue_search_lists_an_offer_that_awaits_its_policy", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const home = await cluster.openHome();
  const { agent, alice } = await createMarket(home);
  const { root: policy } = await home.spawn({ code: readModule("sdk-fixture"), arguments: [0] });
  const mint = await home.createLedger({ name: "shares", supply: { units: 9n }, policy, policy_timeout_us: 60e6 * 10 });
  const shares = await mint.getTreasury();
  const offer = shares.makeOffer(agent, alice.tickets, { give: 1n, want: [3n], data: 1, timeout_us: 600e6 });
  offer.receipt.catch(() => undefined);
  assert.equal((await offer.inspect())?.state, "awaiting_policy");
  const headers = { authorization: `Bearer ${cluster.adminToken}` };
  const response = await fetch(`${cluster.nodes[0]!.url}/v1/offers?ledger=shares`, { headers });
  const { offers } = (await response.json()) as { offers: unknown[] };
  assert.throws(() => assert.equal(offers.length, 1, "the offer is not listed"), /the offer is not listed/);
});
