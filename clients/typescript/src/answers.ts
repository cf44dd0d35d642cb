// The successful answers of the HTTP API. A proxy can answer with any status and body, so each has a check.

import type { ErrorBody } from "./errors.js";

export interface EventBody {
  index: number;
  sequence?: number;
  result?: unknown;
  object?: unknown;
  method?: string;
  arguments?: unknown;
  error?: ErrorBody;
}

export interface AdmissionWindow {
  open_us: number;
  period_us: number;
  lifetime_ms: number;
}

export interface EventPage {
  events: EventBody[];
  admitted_sequence: number;
  admission_window?: AdmissionWindow;
}

export interface Position {
  admitted_sequence: number;
  last_event: number;
}

export interface Grant {
  is_granted: true;
  epoch: number;
  admitted_sequence: number;
  /** Runs of numbers that have no reply, each as its first and its last. */
  replyless: [number, number][];
}

export type Claim = Grant | { is_granted: false; epoch: number };

export interface BackupSummary {
  id: string;
  unix_time_s: number;
  shard_count: number;
  size_bytes: number;
}

export type BackupState =
  | { state: "running"; job_id?: string; copied_bytes: number; total_bytes: number }
  | { state: "complete"; backup: BackupSummary }
  | { state: "failed"; job_id?: string; message: string };

/** Returns whether a node has produced the answer. `body` is any JSON object, or empty if the answer has none. */
export type AnswerCheck<Body> = (body: Partial<Body>, status: number) => boolean;

export const isEmptyAnswer: AnswerCheck<object> = (_, status) => status === 204;

export const isOpenedSession: AnswerCheck<{ secret: string }> = ({ secret }) =>
  typeof secret === "string" && secret.startsWith("kvs1_");

export const isEventPage: AnswerCheck<EventPage> = ({ events, admitted_sequence }) =>
  Array.isArray(events) && Number.isInteger(admitted_sequence);

export const isPosition: AnswerCheck<Position> = ({ admitted_sequence, last_event }) =>
  Number.isInteger(admitted_sequence) && Number.isInteger(last_event);

export const isClaim: AnswerCheck<Claim> = ({ is_granted, epoch }) =>
  typeof is_granted === "boolean" && Number.isInteger(epoch);

export const isCallState: AnswerCheck<{
  sequence: number;
  state: "unanswered" | "saved" | "confirmed" | "replyless";
}> = ({ sequence, state }) => Number.isInteger(sequence) && typeof state === "string";

export const isBackupState: AnswerCheck<BackupState> = (body) =>
  (body.state === "running" && Number.isInteger(body.total_bytes)) ||
  (body.state === "complete" && typeof body.backup?.id === "string") ||
  (body.state === "failed" && typeof body.message === "string");
