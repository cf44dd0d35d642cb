// The operator's reports of usage and of administrative actions. `docs/marketplace.md` describes them.

import type { AnswerCheck } from "./answers.js";
import type { NodePool } from "./nodes.js";
import { convertIntegers } from "./settlements.js";
import type { Value } from "./values.js";

/** Both ends are Unix times, and are rounded down to the hour. */
export interface UsageOptions {
  /** An account's id. The default is all accounts. */
  account?: bigint;
  byVat?: boolean;
  sinceUs?: number | bigint;
  untilUs?: number | bigint;
  period?: "hour" | "day" | "total";
}

export interface UsageRow {
  account: bigint;
  /** With `byVat`: a contract, 0 for the account's other work, or 1 for contracts beyond the hourly limit. */
  vat?: bigint;
  start_us: bigint;
  turn_count: bigint;
  fuel_used: bigint;
  written_bytes: bigint;
  cost_ns: bigint;
  stored_byte_hours: bigint;
}

export interface AdministrativeEvent {
  time_us: bigint;
  action: string;
  arguments: Record<string, Value>;
  token_label: string | null;
  token_hash: string | null;
  /** The session or contract that has made a call, and its account. */
  caller: bigint | null;
  account: bigint | null;
}

const isPage: AnswerCheck<{ entries: unknown[]; next: string | null }> = ({ entries, next }) =>
  Array.isArray(entries) && next !== undefined;

export async function* listEntries<Entry>(
  nodes: NodePool,
  secret: string,
  timeoutMs: number,
  route: string,
  parameters: Record<string, string | number | bigint | boolean | undefined>,
): AsyncGenerator<Entry, void> {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) if (value !== undefined) query.set(name, String(value));
  for (;;) {
    const request = { method: "GET", path: `${route}?${query.toString()}`, secret, isAnswer: isPage };
    const { entries, next } = await nodes.sendWithRetries(request, timeoutMs);
    yield* convertIntegers(entries) as Entry[];
    if (next === null) return;
    query.set("cursor", next);
  }
}
