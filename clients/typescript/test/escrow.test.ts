import assert from "node:assert/strict";
import { test } from "node:test";

import { Administration, Client, Escrow, Home } from "../src/node.js";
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

test("the operator creates an account, rotates its token and deletes its agent", TEST_OPTIONS, async (context) => {
  const cluster = await startCluster(context);
  const client = new Client(cluster.options);
  const administration = new Administration((await client.openSession(cluster.adminToken)).root);
  const home = new Home((await client.openSession(await administration.createAccount("shop"))).root);
  const { agent, alice } = await createMarket(home);
  await alice.gold.submitOffer("bid", agent, alice.tickets, {
    give: 5n,
    want: [1n],
    data: 1,
    timeout_us: 3_600_000_000,
  });
  await administration.deleteVat(agent.vat);
  assert.equal((await alice.gold.waitForReceipt("bid")).reason, `declined: agent ${agent.vat} was deleted`);

  const token = await administration.rotateToken("shop");
  await assert.rejects(home.getAccount(), { code: "SessionEnded" });
  assert.equal((await new Home((await client.openSession(token)).root).getAccount()).name, "shop");
});
