import assert from "node:assert/strict";
import { test } from "node:test";

import { type Home, withTimeout } from "kenvat-client";

import { Deployment } from "./deployment.js";

test("no session of a test repeats its commands after that test", { timeout: 300_000 }, async (context) => {
  let home: Home | undefined;
  await context.test("a test that leaves its sessions open", async (innerContext) => {
    ({ home } = await (await Deployment.start(innerContext)).openSessions());
  });
  await assert.rejects(withTimeout(home!.getReference("sale"), 1000), { code: "SessionStopped" });
});
