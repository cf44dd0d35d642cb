// Times the swap of `kenvat bench swap` through this client: two traders, two ledgers and an agent, on a local cluster with TLS.
// Each side is one call to its trader, in a session of its own. Every receipt and every purse is checked.

import assert from "node:assert/strict";

import { Client, type Reference } from "../src/node.js";
import { readModule, startCluster } from "../test/cluster.js";

const ROUND_COUNT = 3;
const ROUND_DURATION_MS = 3000;
const IN_FLIGHT_COUNTS = [1, 32, 1024];
const INITIAL_UNITS = 10 ** 12;

let stopCluster = () => Promise.resolve();
const cluster = await startCluster({ after: (stop) => void (stopCluster = stop) });

async function createParties(): Promise<{ trader: Reference; agent: Reference }[]> {
  const home = await cluster.openHome();
  const createTreasury = async (name: string) =>
    (await home.createLedger({ name, supply: { units: 2n * BigInt(INITIAL_UNITS) } })).getTreasury();
  const treasuries = await Promise.all(["gold", "silver"].map(createTreasury));
  const { root: agent } = await home.spawn({ code: readModule("swap-agent") });
  const createParty = async () => {
    const { root: trader } = await home.spawn({ code: readModule("trader") });
    const entries = treasuries.map((treasury, key) => [key, treasury, INITIAL_UNITS]);
    assert.deepEqual(await trader.call("open_purses", entries), []);
    // As in `kenvat bench swap`, a registry passes the references to a session on the trader's shard.
    const shard = Number((trader.vat >> 4n) & 0xfffffn);
    const { root: registry } = await home.spawn({ code: readModule("registry"), shard });
    await registry.call("put", "party", new Uint8Array(), [trader, agent]);
    const session = await new Client(cluster.options).openSession(await home.exportToken(registry));
    const [, references] = await session.root.call<[Uint8Array, Reference[]]>("get", "party");
    return { trader: references[0]!, agent: references[1]! };
  };
  return Promise.all([createParty(), createParty()]);
}

try {
  const parties = await createParties();
  let swapCount = 0;
  const settleSwap = async () => {
    const swapId = ++swapCount;
    const terms = { give: 1, want: 1, data: swapId, timeout_us: 60e6 };
    const offers = parties.map(({ trader, agent }, side) =>
      trader.call<{ outcome: string; amount: number }>("trade", swapId, agent, side, 1 - side, terms),
    );
    for (const receipt of await Promise.all(offers)) assert.deepEqual([receipt.outcome, receipt.amount], ["paid", 1]);
  };
  const rows = [];
  for (const inFlightCount of IN_FLIGHT_COUNTS.flatMap((count) => Array<number>(ROUND_COUNT).fill(count))) {
    const [latenciesMs, startMs, startUsage] = [[] as number[], performance.now(), process.cpuUsage()];
    const settleSwaps = async () => {
      for (let timeMs = startMs; timeMs < startMs + ROUND_DURATION_MS;) {
        await settleSwap();
        const endMs = performance.now();
        latenciesMs.push(endMs - timeMs);
        timeMs = endMs;
      }
    };
    await Promise.all(Array.from({ length: inFlightCount }, settleSwaps));
    const { user, system } = process.cpuUsage(startUsage);
    latenciesMs.sort((left, right) => left - right);
    const getQuantileMs = (quantile: number) =>
      Number(latenciesMs[Math.floor(quantile * latenciesMs.length)]!.toFixed(1));
    rows.push({
      inFlightCount,
      swapsPerS: Math.round((1000 * latenciesMs.length) / (performance.now() - startMs)),
      p50Ms: getQuantileMs(0.5),
      p99Ms: getQuantileMs(0.99),
      clientCpuUsPerSwap: Math.round((user + system) / latenciesMs.length),
    });
  }
  for (const [side, { trader }] of parties.entries()) {
    const balances = [await trader.call("get_balance", side), await trader.call("get_balance", 1 - side)];
    assert.deepEqual(balances, [INITIAL_UNITS - swapCount, INITIAL_UNITS + swapCount]);
    await trader.session.close();
  }
  console.table(rows);
} finally {
  await stopCluster();
}
