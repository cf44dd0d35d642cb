// Runs the operations of the protocol tests in `clients/python/tests/protocol`, whose `drivers.py` describes them.

import { createInterface } from "node:readline";

import {
  Auditor,
  Client,
  Home,
  Purse,
  type KenvatError,
  OwnObject,
  type Session,
  type SessionEvent,
  type Value,
} from "../src/node.js";
import { decodeValue, encodeValue } from "../src/values.js";

interface Operation {
  operation: string;
  token: string;
  secret: string;
  retains_replies?: boolean;
  idle_timeout_ms?: number;
  sequences?: number[];
  sequence: number;
  target: number;
  method: string;
  arguments: unknown[];
}

const options = JSON.parse(process.argv[2]!) as { urls: string[]; ca_certificate: string; timeout_ms: number };
const client = new Client({ urls: options.urls, caCertificate: options.ca_certificate, timeoutMs: options.timeout_ms });
let session: Session;
let events: AsyncGenerator<SessionEvent, void>;

const bindSlot = (slot: number) => session.restoreReference({ $ref: slot, vat: "0" });

function decodeArgument(argument: unknown): Value {
  const objectId = (argument as { $own?: number } | null)?.$own;
  return objectId === undefined ? decodeValue(argument, session) : new OwnObject(BigInt(objectId));
}

function useSession(newSession: Session): string {
  [session, events] = [newSession, newSession.receiveEvents()];
  return session.exposeSecret();
}

const handlers: Record<string, (operation: Operation) => Value | Promise<Value | void>> = {
  open: ({ token, retains_replies, idle_timeout_ms }) =>
    client.openSession(token, { retainsReplies: retains_replies, idleTimeoutMs: idle_timeout_ms }).then(useSession),
  resume: ({ secret, sequences, retains_replies }) =>
    client.resumeSession(secret, { sequences, retainsReplies: retains_replies }).then(useSession),
  call: (call) => bindSlot(call.target).call(call.method, ...call.arguments.map(decodeArgument)),
  release: ({ target }) => void bindSlot(target).release(),
  receive_event: async () => {
    const event = (await events.next()).value!;
    if (event.error) throw event.error;
    return event.kind === "reply" ? { result: event.result } : { arguments: event.arguments };
  },
  get_next_sequence: () => session.nextSequence,
  get_reply: ({ sequence }) => session.getReply(sequence),
  confirm_reply: ({ sequence }) => void session.confirmReply(sequence),
  count_references: async () => {
    const names = [];
    for await (const { name } of new Home(session.root).listReferences()) names.push(name);
    return names.length;
  },
  abandon_offer: ({ target }) => {
    const purse = new Purse(bindSlot(target));
    purse.makeOffer(new OwnObject(1n) as never, purse, { give: 1n, want: 1n, timeout_us: 1e9 });
    return session.detach();
  },
  get_journal_end: async ({ target }) => Number(await new Auditor(bindSlot(target)).getJournalEnd(0)),
  read_feed: async ({ token }) => {
    const ids = [];
    for await (const batch of client.readSettlements(token)) ids.push(...batch.settlements.map(({ id }) => id));
    return ids;
  },
  detach: () => session.detach(),
  close: () => session.close(),
};

async function runOperation(id: number, operation: Operation): Promise<void> {
  try {
    const result = (await handlers[operation.operation]!(operation)) as Value;
    console.log(encodeValue({ id, result: result ?? null }, session));
  } catch (error) {
    const { outcome, code, message } = error as KenvatError;
    console.log(JSON.stringify({ id, error: { outcome, code, message } }));
  }
}

let operationCount = 0;
for await (const line of createInterface(process.stdin))
  void runOperation(operationCount++, JSON.parse(line) as Operation);
process.exit();
