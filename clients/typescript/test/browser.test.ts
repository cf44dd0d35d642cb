// The client and the web console in headless Chromium. KENVAT_SCREENSHOTS names a directory for screenshots.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import path from "node:path";
import { test } from "node:test";

import type { Page } from "playwright-core";

import { BROWSER_TEST_OPTIONS, openPage } from "./browser.js";
import { BINARY, createMarket, readModule, startCluster, stopProcess } from "./cluster.js";

const MARKUP = '<img src=x onerror="document.title=1"><b>gold</b>';

async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.KENVAT_SCREENSHOTS;
  if (directory) await page.screenshot({ path: path.join(directory, `${name}.png`), fullPage: true });
}

test("the client runs in a page of another origin", BROWSER_TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const server = createServer((request, response) => {
    readFile(new URL(`../src/${path.basename(request.url!)}`, import.meta.url)).then(
      (script) => response.setHeader("content-type", "text/javascript").end(script),
      () => response.end("<!doctype html>"),
    );
  });
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const page = await openPage(context);
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);

  const input = {
    entry: "/index.js",
    urls: cluster.nodes.map((node) => node.url),
    token: cluster.token,
    code: [...readModule("registry")],
  };
  const storedBytes = await page.evaluate(async ({ entry, urls, token, code }) => {
    const { Client, Home } = (await import(entry)) as typeof import("../src/index.js");
    const session = await new Client({ urls }).openSession(token);
    const { root: registry } = await new Home(session.root).spawn({ code: new Uint8Array(code) });
    const [, [bytes]] = await Promise.all([
      registry.call("put", "key", new Uint8Array(code), []),
      registry.call<[Uint8Array]>("get", "key"),
    ]);
    await session.close();
    return [...bytes];
  }, input);
  assert.deepEqual(storedBytes, input.code);
});

test(
  "the console shows a cluster under load, its audit, an offer and a failure",
  BROWSER_TEST_OPTIONS,
  async (context) => {
    const cluster = await startCluster(context);
    const { gold, agent, alice } = await createMarket(await cluster.openHome(), `${MARKUP}\u202e`);
    const offer = alice.gold.makeOffer(agent, alice.tickets, {
      give: 2n ** 53n + 1n,
      want: [3n],
      data: 1,
      timeout_us: 600e6,
    });
    const loadArguments = "bench swap --scale 0.001 --rate 300 --duration-s 170 --threads 1 --profile".split(" ");
    const load = spawn(BINARY, [...loadArguments, cluster.admin_profile], { env: {}, stdio: "ignore" });
    context.after(() => stopProcess(load, "SIGKILL"));
    const page = await openPage(context);
    const [pageErrors, requestUrls]: [Error[], string[]] = [[], []];
    page.on("pageerror", (error) => pageErrors.push(error)).on("request", (request) => requestUrls.push(request.url()));
    const waitForText = (selector: string, text: string | RegExp) =>
      page.locator(selector).getByText(text).first().waitFor();
    const signIn = async (token: string) => {
      await page.getByLabel("Administrator token").fill(token);
      await page.getByRole("button", { name: "Sign in" }).click();
    };

    await page.goto(cluster.nodes[0]!.url);
    await signIn(cluster.token);
    await waitForText("#sign-in", "needs the administrator token");
    await waitForText("#sign-in", "Wrong token");
    await saveScreenshot(page, "sign-in");
    await signIn(` ${cluster.adminToken} `);
    await waitForText("#totals", "3 of 3");
    await waitForText("#hottest-vats", "ledger");
    await waitForText("#hottest-accounts", /^\d+ \(.+\)$/);
    await waitForText("#throughput", /^Turns: [\d.]+K$/);
    await page.waitForFunction(
      () => document.querySelector("#latency path")!.getAttribute("d")!.split(/[LM]/).length > 10,
    );
    await saveScreenshot(page, "cluster");

    await page.getByRole("link", { name: "Audit" }).click();
    await waitForText("main", /: (\d+) of \1 are balanced/);
    assert.match(await page.locator("#audits tr", { hasText: MARKUP }).innerText(), /18,446,744,073,709,551,615/);
    assert.equal(await page.locator("img, b").count(), 0);
    await waitForText("#audits", `${MARKUP}\\u202e`);
    await waitForText("#audit-summary .badge", /^balanced$/);
    await saveScreenshot(page, "audit");

    await page.getByRole("link", { name: "Offers" }).click();
    await page
      .locator("#open-offers tr", { hasText: String(offer.key) })
      .getByRole("button")
      .click();
    await waitForText("#offer", `Waits for its agent, vat ${agent.vat}`);
    await waitForText("#offer", `9,007,199,254,740,993 of ledger ${gold.reference.vat} (${MARKUP}\\u202e)`);
    await saveScreenshot(page, "offers");
    await Promise.all([offer.cancel(), offer.receipt]);
    await page.getByRole("link", { name: "Audit" }).click();
    await page.locator("#audits").waitFor();
    await page.getByRole("link", { name: "Offers" }).click();
    await waitForText("#offer", "it has ended");
    await page.getByRole("button", { name: "Find offer" }).click();
    await waitForText("#offer", "it has ended");

    await page.getByRole("link", { name: "Cluster" }).click();
    await page.emulateMedia({ colorScheme: "dark" });
    process.kill(cluster.nodes[2]!.process_id, "SIGSTOP");
    await waitForText("#problems", `Node ${cluster.nodes[2]!.node} is unreachable`);
    await saveScreenshot(page, "failure");
    await page.setViewportSize({ width: 400, height: 800 });
    await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth);
    await saveScreenshot(page, "narrow");
    process.kill(cluster.nodes[2]!.process_id, "SIGCONT");

    // The poll of the cluster stays unanswered but does not fail, so only the liveness check can report the hang.
    await page.evaluate(() => {
      const fetchResource = fetch;
      window.fetch = (path, options) => (path === "v1/cluster" ? new Promise(() => {}) : fetchResource(path, options));
    });
    process.kill(cluster.nodes[0]!.process_id, "SIGSTOP");
    await waitForText("#condition", "no answer");
    process.kill(cluster.nodes[0]!.process_id, "SIGCONT");

    await page.getByRole("button", { name: "Sign out" }).click();
    await page.getByLabel("Administrator token").waitFor();
    assert.deepEqual(pageErrors, []);
    assert.deepEqual(
      requestUrls.filter((url) => !url.startsWith(cluster.nodes[0]!.url) || url.includes("kv1_")),
      [],
    );
  },
);
