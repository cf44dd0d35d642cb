/** Converts `getBalance` to `get_balance`. A name that is already in that form stays. */
export function convertToWireName(name: string): string {
  return name.replace(/([a-z\d])([A-Z])|([A-Z])([A-Z][a-z])/g, "$1$3_$2$4").toLowerCase();
}

/** By the name of a method that takes its idempotency key first: the ledger's method, and the index of the key there. */
const KEYED_METHODS: Partial<Record<string, [wireName: string, keyIndex: number]>> = {
  transfer_once: ["transfer", 3],
  withdraw_once: ["withdraw", 2],
  issue_once: ["issue", 3],
  redeem_once: ["redeem", 2],
};

/** Returns the call of a ledger for which `transferOnce` or a similar method stands. Any other call stays as it is. */
export function convertKeyedCall(wireName: string, values: unknown[]): [wireName: string, values: unknown[]] {
  const [ledgerName, keyIndex] = (wireName.endsWith("_once") && KEYED_METHODS[wireName]) || [];
  if (!ledgerName) return [wireName, values];
  const [key, ...others] = values;
  if (key === undefined || key === null) throw new TypeError(`${wireName} needs an idempotency key`);
  const leadingValues = Array.from({ length: keyIndex! }, (_, index) => others[index]);
  return [ledgerName, [...leadingValues, key, ...others.slice(keyIndex)]];
}
