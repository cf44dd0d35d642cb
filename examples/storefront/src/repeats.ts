// A ledger forgets an idempotency key after its retention. These records refuse a request that is repeated later.

import { createHash } from "node:crypto";

import type { Reference } from "kenvat-client";

import type { RequestScope } from "./names.js";

/** Allows for a difference between the clocks of a backend and of the cluster. */
const CLOCK_MARGIN_US = 3_600_000_000;

export class ExpiredRequestError extends Error {}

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
  const record = await scope.createIfAbsent(name, async () => ({
    reference: await payer.attenuate({ methods: [], expiryUs: Date.now() * 1000 + retention_us - CLOCK_MARGIN_US }),
  }));
  const expiryUs = Number((await scope.home.describe(record)).expiry_us);
  if (expiryUs <= Date.now() * 1000) {
    throw new ExpiredRequestError(`${key} is too old to be repeated; the statement shows whether it was paid`);
  }
  return scope.addObject({ reference: await payer.attenuate({ expiryUs }) }).reference;
}
