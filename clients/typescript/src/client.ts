import { type BackupSummary, isBackupState, isOpenedSession } from "./answers.js";
import { KenvatError, ignoreErrorCode } from "./errors.js";
import { type NodeOptions, NodePool } from "./nodes.js";
import { type AdministrativeEvent, type UsageOptions, type UsageRow, listEntries } from "./records.js";
import { Session, type SessionOptions } from "./session.js";
import { type SettlementBatch, type SettlementOptions, readBatches } from "./settlements.js";
import { refuseArgument } from "./values.js";

export interface ClientOptions extends NodeOptions {
  /** How long opening, resuming, detaching and closing a session try to reach its shard. The default is 30 s. */
  timeoutMs?: number;
}

export interface OpenOptions extends SessionOptions {
  /**
   * The session ends after this long without a request: from a minute to the default of 100 days. It makes requests while it
   * awaits a reply or an event.
   */
  idleTimeoutMs?: number;
}

export interface ResumeOptions extends SessionOptions {
  /** Calls whose replies are unconfirmed. `Session.getReply` returns them; other replies arrive as events. */
  sequences?: readonly number[];
}

const BACKUP_POLL_INTERVAL_MS = 200;
/** Only one node knows a running backup, and a load balancer chooses any. After this many misses in a row, it starts again. */
const MAX_BACKUP_MISS_COUNT = 50;
const TOKEN_PATTERN = /^kv1_\d+_[0-9a-f]{64}$/i;

/** The nodes of one cluster. It connects only when a session has something to send or to wait for. */
export class Client {
  readonly #nodes: NodePool;
  readonly #timeoutMs: number;

  constructor(options: ClientOptions) {
    this.#nodes = new NodePool(options);
    this.#timeoutMs = options.timeoutMs ?? 30_000;
  }

  /** Opens a session whose root is the token's target. */
  async openSession(token: string, { idleTimeoutMs, ...options }: OpenOptions = {}): Promise<Session> {
    if (!TOKEN_PATTERN.test(token.trim())) refuseArgument("a token has the form kv1_<shard>_<64 hexadecimal digits>");
    const idempotencyKey = crypto.getRandomValues(new Uint8Array(24)).join("-");
    const request = {
      method: "POST",
      path: "/v1/sessions",
      secret: token.trim(),
      idempotencyKey,
      body: idleTimeoutMs === undefined ? undefined : `{"idle_timeout_ms":${idleTimeoutMs}}`,
      isAnswer: isOpenedSession,
    };
    const { secret } = await this.#nodes.sendWithRetries(request, this.#timeoutMs);
    return new Session(secret, this.#nodes, { ...options, timeoutMs: this.#timeoutMs });
  }

  /** Takes over a session. No further call of an earlier process is admitted. `secret` is from `Session.exposeSecret`. */
  async resumeSession(secret: string, options: ResumeOptions = {}): Promise<Session> {
    const session = new Session(secret.trim(), this.#nodes, { ...options, timeoutMs: this.#timeoutMs });
    await session.takeOver(options.sequences ?? []);
    return session;
  }

  /** Iterates over the settlements of all shards, in batches. It needs no session. */
  readSettlements(adminToken: string, options: SettlementOptions = {}): AsyncGenerator<SettlementBatch, void> {
    return readBatches(this.#nodes, adminToken.trim(), this.#timeoutMs, options);
  }

  /** Reports what accounts have used, ordered by account, vat and time. It fails while a shard is unavailable. */
  readUsage(adminToken: string, options: UsageOptions = {}): AsyncGenerator<UsageRow, void> {
    const { account, byVat, sinceUs, untilUs, period } = options;
    const parameters = { account, by_vat: byVat, since_us: sinceUs, until_us: untilUs, period };
    return listEntries(this.#nodes, adminToken.trim(), this.#timeoutMs, "/v1/usage", parameters);
  }

  /** Lists the administrative actions from the Unix time `sinceUs` on, oldest first. */
  listClusterEvents(adminToken: string, sinceUs?: number | bigint): AsyncGenerator<AdministrativeEvent, void> {
    return listEntries(this.#nodes, adminToken.trim(), this.#timeoutMs, "/v1/cluster/events", { since_us: sinceUs });
  }

  /** Makes a node write the backup `name` under its `http.backup_location`, unless it is there, and waits for it. */
  async createBackup(
    adminToken: string,
    name: string,
    onProgress?: (copiedBytes: number, totalBytes: number) => void,
  ): Promise<BackupSummary> {
    const request = { path: `/v1/backups/${encodeURIComponent(name)}`, secret: adminToken.trim() };
    const sendRequest = (method: string) =>
      this.#nodes.sendWithRetries({ ...request, method, isAnswer: isBackupState }, this.#timeoutMs);
    let jobId: string | undefined;
    const startJob = async () => {
      const state = await sendRequest("PUT");
      if (state.state === "running") jobId = state.job_id;
      return state;
    };
    let state = await startJob();
    for (let missCount = 0; state.state === "running";) {
      onProgress?.(state.copied_bytes, state.total_bytes);
      await new Promise((resolve) => setTimeout(resolve, BACKUP_POLL_INTERVAL_MS));
      let nextState = await sendRequest("GET").catch(ignoreErrorCode("NotFound"));
      // Another node may remember the failure of an earlier job with this name.
      if (nextState?.state === "failed" && nextState.job_id !== jobId) nextState = undefined;
      // The backup's node has restarted or failed. Another may still be making another backup.
      if (!nextState && ++missCount >= MAX_BACKUP_MISS_COUNT)
        nextState = await startJob().catch(ignoreErrorCode("Conflict"));
      if (nextState) [state, missCount] = [nextState, 0];
    }
    if (state.state === "complete") return state.backup;
    throw new KenvatError({ outcome: "failed", code: "BackupFailed", message: state.message });
  }
}
