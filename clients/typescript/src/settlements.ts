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
/** A node needs a second to find that a shard is unavailable, so the client stays for this time after it has left another. */
const MIN_NODE_DURATION_MS = 5000;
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

function parsePositions(cursor: string): Map<number, bigint> {
  return new Map(
    Array.from(cursor.matchAll(/_(\d+)\.(\d+)/g), ([, shard, number]) => [Number(shard), BigInt(number!)]),
  );
}

/** Where a reader that does not follow stops: at the end that each shard's feed had when it first answered. */
class FeedEnd {
  readonly #fetchEnd: () => Promise<SettlementBatch | undefined>;
  /** The end of each shard that has not been read to it, or `undefined` while it is unknown. */
  #numbers?: Map<number, bigint | undefined>;

  constructor(fetchEnd: () => Promise<SettlementBatch | undefined>) {
    this.#fetchEnd = fetchEnd;
  }

  async findRemainingShards(batch: SettlementBatch): Promise<number[]> {
    if (batch.is_caught_up) return [];
    const unavailableShards = new Set(batch.unavailable_shards.map(Number));
    const needsEnd = ([shard, number]: [number, bigint?]) => number === undefined && !unavailableShards.has(shard);
    let numbers = this.#numbers;
    if (!numbers || [...numbers].some(needsEnd)) {
      const end = await this.#fetchEnd();
      if (!end) return [];
      const [ends, unknownShards] = [parsePositions(end.cursor), new Set(end.unavailable_shards.map(Number))];
      numbers ??= new Map([...ends.keys(), ...unknownShards, ...unavailableShards].map((shard) => [shard, undefined]));
      for (const [shard, number] of numbers)
        if (number === undefined && !unknownShards.has(shard)) numbers.set(shard, ends.get(shard) ?? 1n);
    }
    const positions = parsePositions(batch.cursor);
    for (const [shard, number] of numbers)
      if (number !== undefined && !unavailableShards.has(shard) && (positions.get(shard) ?? 1n) >= number)
        numbers.delete(shard);
    this.#numbers = numbers;
    return [...numbers.keys()];
  }
}

export async function* readBatches(
  nodes: NodePool,
  secret: string,
  timeoutMs: number,
  { cursor, recentCount, follow = false, acceptGaps, maxCount, signal }: SettlementOptions,
): AsyncGenerator<SettlementBatch, void> {
  let leaveTimeMs = 0;
  const sendQuery = async (query: object, waitMs: number) => {
    const request = { method: "POST", path: "/v1/settlements", secret, isAnswer: isSettlementBatch, waitMs };
    while (!signal?.aborted) {
      try {
        const batch = await nodes.sendWithRetries(
          { ...request, body: JSON.stringify({ ...query, wait_ms: waitMs }) },
          follow ? FOLLOW_TIMEOUT_MS : timeoutMs,
        );
        // Another node may reach them.
        if (batch.unavailable_shards.length > 0 && performance.now() >= leaveTimeMs) {
          nodes.leaveNode(nodes.rotationCount, `shards ${batch.unavailable_shards.join(", ")} are unavailable`);
          leaveTimeMs = performance.now() + Math.min(MIN_NODE_DURATION_MS, timeoutMs / 4);
        }
        return batch;
      } catch (error) {
        if (!follow || (error as KenvatError).code !== "Unavailable") throw error;
      }
    }
    return undefined;
  };
  const fetchBatch = (cursor: string | undefined, waitMs: number) =>
    sendQuery({ cursor, recent_count: recentCount, max_count: maxCount, accept_gaps: acceptGaps }, waitMs);
  const end = new FeedEnd(() => sendQuery({ recent_count: 0, max_count: 1 }, 0));
  let deadlineMs = Infinity;
  for (let batch = await fetchBatch(cursor, 0); batch;) {
    const remainingShards = follow ? undefined : await end.findRemainingShards(batch);
    if (signal?.aborted) return;
    const [nextCursor, unavailableShards] = [batch.cursor, new Set(batch.unavailable_shards.map(Number))];
    const isBlocked = remainingShards?.every((shard) => unavailableShards.has(shard));
    deadlineMs = isBlocked ? Math.min(deadlineMs, performance.now() + timeoutMs) : Infinity;
    const hasTimedOut = performance.now() > deadlineMs;
    // The node prepares the next batch of a backlog while the caller handles this one.
    const hasBacklog = batch.settlements.length > 0 && !batch.is_caught_up && !isBlocked;
    const nextBatch = hasBacklog ? fetchBatch(nextCursor, 0) : undefined;
    nextBatch?.catch(() => {});
    if (nextCursor !== cursor || batch.gaps.length > 0) yield convertIntegers(batch) as SettlementBatch;
    if (remainingShards?.length === 0) return;
    if (hasTimedOut) {
      const message = `shards ${[...unavailableShards].join(", ")} are unavailable, so their settlements are missing`;
      throw new KenvatError({ outcome: "unknown", code: "Unavailable", message });
    }
    cursor = nextCursor;
    batch = await (nextBatch ?? fetchBatch(cursor, follow ? WAIT_MS : 0));
  }
}
