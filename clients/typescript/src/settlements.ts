// The settlements of all shards. `docs/marketplace.md` describes the feed.

import type { AnswerCheck } from "./answers.js";
import { KenvatError } from "./errors.js";
import type { Settlement } from "./escrow.js";
import type { NodePool } from "./nodes.js";

export interface SettlementOptions {
  /** The `cursor` of the last batch that was handled. Without it, the feed starts at its oldest settlements. */
  cursor?: string;
  /** Without a `cursor`, starts this many settlements before the end of each shard's feed. */
  recentCount?: number;
  /** Waits for new settlements, and through any outage, instead of ending. */
  follow?: boolean;
  /** Reports a gap in a batch, instead of throwing an error with the code `FeedGap`. */
  acceptGaps?: boolean;
  /** The most settlements in a batch, up to 10,000. The default is 1,000. */
  maxCount?: number;
  /** Ends the iteration, once the request in progress has ended, which normally takes up to 5 s. */
  signal?: AbortSignal;
}

/** Settlements that expired before they were read, or ones that were read and that a restore has undone. */
export type FeedGap =
  { kind: "expired"; shard: bigint; count: bigint } | { kind: "undone"; shard: bigint; first_number: bigint };

export interface SettlementBatch {
  /** Each precedes the batch's settlements of its shard. */
  gaps: FeedGap[];
  settlements: (Settlement & { id: string; shard: bigint })[];
  /** Save it in the same transaction as the batch's effects. */
  cursor: string;
  /** Their settlements follow in later batches. */
  unavailable_shards: bigint[];
  is_caught_up: boolean;
}

const WAIT_MS = 5000;
/** How often a reader that follows checks its `signal` during an outage. */
const FOLLOW_TIMEOUT_MS = 10_000;

const isSettlementBatch: AnswerCheck<SettlementBatch> = ({ settlements, cursor }) =>
  Array.isArray(settlements) && typeof cursor === "string" && cursor.startsWith("kvc1_");

/** Makes every integer of parsed JSON a `bigint`, in place. */
export function convertIntegers(value: unknown): unknown {
  if (Number.isInteger(value)) return BigInt(value as number);
  if (typeof value !== "object" || value === null) return value;
  const fields = value as Record<string | number, unknown>;
  if (Array.isArray(value)) value.forEach((item, index) => (fields[index] = convertIntegers(item)));
  else if ("$int" in fields) return BigInt(fields.$int as string);
  else for (const key in fields) fields[key] = convertIntegers(fields[key]);
  return value;
}

export async function* readBatches(
  nodes: NodePool,
  secret: string,
  timeoutMs: number,
  { cursor, recentCount, follow = false, acceptGaps, maxCount, signal }: SettlementOptions,
): AsyncGenerator<SettlementBatch, void> {
  const fetchBatch = async (cursor: string | undefined, waitMs: number) => {
    const query = { cursor, recent_count: recentCount, max_count: maxCount, wait_ms: waitMs, accept_gaps: acceptGaps };
    const request = { method: "POST", path: "/v1/settlements", secret, isAnswer: isSettlementBatch, waitMs };
    while (!signal?.aborted) {
      try {
        const batch = await nodes.sendWithRetries(
          { ...request, body: JSON.stringify(query) },
          follow ? FOLLOW_TIMEOUT_MS : timeoutMs,
        );
        // Another node may reach them.
        if (batch.unavailable_shards.length > 0)
          nodes.leaveNode(nodes.rotationCount, `shards ${batch.unavailable_shards.join(", ")} are unavailable`);
        return batch;
      } catch (error) {
        if (!follow || (error as KenvatError).code !== "Unavailable") throw error;
      }
    }
    return undefined;
  };
  let progressMs = performance.now();
  for (let batch = await fetchBatch(cursor, 0); batch && !signal?.aborted;) {
    const { is_caught_up, settlements, unavailable_shards } = batch;
    const [nextCursor, hasSettlements] = [batch.cursor, settlements.length > 0];
    // The node prepares the next batch of a backlog while the caller handles this one.
    const nextBatch = hasSettlements && !is_caught_up ? fetchBatch(nextCursor, 0) : undefined;
    nextBatch?.catch(() => {});
    if (nextCursor !== cursor || batch.gaps.length > 0) {
      yield convertIntegers(batch) as SettlementBatch;
      progressMs = performance.now();
    }
    if (!follow && is_caught_up) return;
    if (!follow && performance.now() > progressMs + timeoutMs) {
      const message = `shards ${unavailable_shards.join(", ")} are unavailable, so their settlements are missing`;
      throw new KenvatError({ outcome: "unknown", code: "Unavailable", message });
    }
    cursor = nextCursor;
    batch = await (nextBatch ?? fetchBatch(cursor, follow ? WAIT_MS : 0));
  }
}
