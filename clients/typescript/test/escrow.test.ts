import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, Escrow } from "../src/node.js";
import { TEST_OPTIONS, createMarket, startCluster } from "./cluster.js";

test("the operator finds and refunds a binding offer", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const { agent, alice } = await createMarket(await cluster.openHome());
  const terms = { give: 5n, want: [1n], data: 1, timeout_us: 3_600_000_000, is_cancellable: false };
  const receipt = alice.gold.reference.call<{ reason: string }>("make_offer", 1, agent, alice.tickets, terms);
  await alice.gold.inspectOffer(1n);

  const session = await new Client(cluster.options).openSession(cluster.adminToken);
  const escrow = await Escrow.open(session.root, 1);
  assert.equal((await escrow.listOffers({ account: 1n }).next()).done, true);
  const offer = (await escrow.listOffers({ agent: agent.vat }).next()).value!;
  assert.deepEqual([await escrow.refundOffer(offer.id), await escrow.refundOffer(offer.id)], [true, false]);
  assert.equal((await receipt).reason, "declined: the operator refunded the offer");
  await session.close();
});
