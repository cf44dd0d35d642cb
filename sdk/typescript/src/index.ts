// The API for writing kenvat contracts, which they import as "kenvat". docs/typescript-contracts.md is its manual.

export {
  attenuate,
  attestCode,
  callMethod,
  cancelTimer,
  castReference,
  createForwarder,
  decodeResponse,
  deferReply,
  ensure,
  exportObject,
  findOwnObject,
  forward,
  getOwnVat,
  getRandomBytes,
  getRootReference,
  getSenderVat,
  getTimeUs,
  getVat,
  hasRole,
  isSentBy,
  KenvatError,
  rejectOffer,
  relay,
  restoreObject,
  retireObject,
  send,
  sendError,
  sendReply,
  sendWithId,
  setTimer,
  settleSwap,
  sleep,
  sleepUntil,
  withTimeout,
} from "../runtime/api.js";
export type { ErrorCode, Outcome, Status } from "../runtime/errors.js";
export * from "./offers.js";
export type * from "./rights.js";
export * from "./sales.js";
export type { Attestation, Integer, Reference, Remote, Reply, Response, Role, Unsigned } from "./types.js";
