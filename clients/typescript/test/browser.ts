// A page of headless Chromium.

import { execFileSync } from "node:child_process";
import type { TestContext } from "node:test";

import { type Page, chromium } from "playwright-core";

import { TEST_OPTIONS } from "./cluster.js";

export const BROWSER_TEST_OPTIONS = { ...TEST_OPTIONS, skip: Boolean(process.env.KENVAT_SKIP_BROWSER_TESTS) };

export async function openPage(context: TestContext): Promise<Page> {
  const executablePath =
    process.env.CHROMIUM_BINARY ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1360, height: 800 } });
  page.setDefaultTimeout(90_000);
  return page;
}
