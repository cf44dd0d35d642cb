// A ledger forgets an idempotency key after its retention. These records refuse a request that is repeated later.

import { createHash } from "node:crypto";

import { KenvatError, type Reference } from "kenvat-client";

import { CREDIT_MINT, type RequestScope } from "./names.js";

/** Allows for a difference between the clocks of a backend and of the cluster. */
const CLOCK_MARGIN_US = 3_600_000_000;

/** This name exists in a shop that has kept a record of every request since its opening. Version 0.2.0 kept none. */
const COMPLETE_RECORDS = "request.records-are-complete";

export class ExpiredRequestError extends Error {}

/** Must precede the shop's first payment. */
export async function declareRecordsComplete(scope: RequestScope): Promise<void> {
  const createMarker = async () => ({ reference: await scope.home.reference.attenuate({ methods: [] }) });
  await scope.createIfAbsent(COMPLETE_RECORDS, createMarker);
}

/** Probes `key` with an invalid destination, which moves nothing and leaves an unused key unused. */
export async function isKeyUsed(
  payer: Reference,
  method: string,
  key: string,
  invalidDestination: Reference,
): Promise<boolean> {
  const error = await payer.call(method, invalidDestination, 0n, null, key).catch((error: unknown) => error);
  if (error instanceof KenvatError && error.code === "Conflict") return true;
  // A revoked `payer` also gets `Forbidden`, but before the ledger has looked up the key.
  if (error instanceof KenvatError && error.code === "Forbidden" && error.message.includes("`destination`"))
    return false;
  throw error;
}

/**
 * Returns a reference to the mint or purse `payerName` that expires before the ledger can forget `key`. The first
 * attempt stores that time for good, as the expiry of a named reference that permits no method.
 */
export async function getExpiringPayer(
  scope: RequestScope,
  payerName: string,
  { key, retention_us }: { key: string; retention_us: number },
): Promise<Reference> {
  const payer = await scope.getReference(payerName);
  const name = `request.${createHash("sha256").update(`${payerName}/${key}`).digest("hex")}`;
  const record = await scope.createIfAbsent(name, async () => {
    if (scope.hasUnversionedPath && !(await scope.findReference(COMPLETE_RECORDS)))
      throw new ExpiredRequestError(`${key} may have been paid without a record; send new requests to /v2/users`);
    const expiryUs = Date.now() * 1000 + retention_us - CLOCK_MARGIN_US;
    const { reference } = scope.addObject({ reference: await payer.attenuate({ methods: [], expiryUs }) });
    // Version 0.2.0 has used keys without a record. The age of such a key is unknown, so it can expire at any moment.
    const isUsed = await isKeyUsed(payer, payerName === CREDIT_MINT ? "issue" : "transfer", key, reference);
    return { reference: isUsed ? await reference.attenuate({ expiryUs: 0 }) : reference };
  });
  const expiryUs = Number((await scope.home.describe(record)).expiry_us);
  if (expiryUs <= Date.now() * 1000) {
    throw new ExpiredRequestError(`${key} is too old to be repeated; the statement shows whether it was paid`);
  }
  return scope.addObject({ reference: await payer.attenuate({ expiryUs }) }).reference;
}
