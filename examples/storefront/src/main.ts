// The command line of the storefront. README.md describes it.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";

import { Client, Home } from "kenvat-client";

import { RequestScope } from "./names.js";
import { createShopServer, formatJson } from "./server.js";
import * as staff from "./staff.js";

const USAGE =
  "usage: main.js open | serve PORT | books FILE | backup NAME | replace-mint | replace-wallet USER | close-sale | " +
  "charge-back USER ID AMOUNT";
const DEVELOPMENT_URLS = "http://127.0.0.1:8400,http://127.0.0.1:8401,http://127.0.0.1:8402";

function throwError(message: string): never {
  throw new Error(message);
}

const getVariable = (name: string) => process.env[name] || throwError(`set the variable ${name}`);
const getArgument = (index = 0) => process.argv[3 + index] ?? throwError(USAGE);

/** Serves until SIGINT or SIGTERM. If the session ends, as after a restore, it fails and must be started again. */
async function serveRequests(home: Home): Promise<void> {
  const server = createShopServer(home, getVariable("STOREFRONT_SECRET"), (error) => server.emit("error", error));
  try {
    await once(server.listen(Number(getArgument()), "127.0.0.1"), "listening");
    console.log(formatJson({ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }));
    await Promise.race([once(process, "SIGINT"), once(process, "SIGTERM"), once(server, "close")]);
  } finally {
    server.close();
    server.closeAllConnections();
  }
}

async function runCommand(command = ""): Promise<unknown> {
  const { KENVAT_URLS = DEVELOPMENT_URLS, KENVAT_CA_FILE } = process.env;
  const caCertificate = KENVAT_CA_FILE && readFileSync(KENVAT_CA_FILE, "utf8");
  const client = new Client({ urls: KENVAT_URLS.split(","), caCertificate });
  if (command === "backup") return client.createBackup(getVariable("KENVAT_ADMIN_TOKEN"), getArgument());

  const tasks = new Map<string, (scope: RequestScope) => Promise<unknown>>([
    ["open", staff.openShop],
    ["serve", (scope) => serveRequests(scope.home)],
    ["books", (scope) => staff.updateBooks(scope, getArgument())],
    ["replace-mint", staff.replaceMint],
    ["replace-wallet", (scope) => staff.replaceWallet(scope, getArgument())],
    ["charge-back", (scope) => staff.chargeBack(scope, getArgument(), getArgument(1), BigInt(getArgument(2)))],
    ["close-sale", staff.closeSale],
  ]);
  const runTask = tasks.get(command) ?? throwError(USAGE);
  const session = await client.openSession(getVariable("KENVAT_TOKEN"));
  return RequestScope.run(new Home(session.root), runTask).finally(() => session.close());
}

try {
  const result = await runCommand(process.argv[2]);
  if (result) console.log(formatJson(result));
} catch (error) {
  console.error(`error: ${(error as Error).message}`);
  process.exitCode = 1;
}
