// Makes an offer, prints what an application would record, and waits to be killed.

import { Client, type ClientOptions, Home, OwnObject } from "../src/node.js";
import { createMarket } from "./cluster.js";

const session = await new Client(JSON.parse(process.argv[2]!) as ClientOptions).openSession(process.env.KENVAT_TOKEN!);
const home = new Home(session.root);
const { agent, alice, bob } = await createMarket(home);
await Promise.all(
  Object.entries({ agent, ...bob, alice: alice.gold }).map(([name, target]) => home.setReference(name, target)),
);
await alice.gold.setListener(new OwnObject(2n ** 63n));
const offer = alice.gold.makeOffer(agent, alice.tickets, { give: 10n, want: [2n], data: 1, timeout_us: 600e6 });
await offer.inspect();
console.log(
  JSON.stringify({ secret: session.exposeSecret(), sequence: offer.sequence, purse: alice.tickets.reference }),
);
await offer.receipt;
