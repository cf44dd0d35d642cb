export { type BackupSummary, Client, type ClientOptions, type ResumeOptions } from "./client.js";
export { KenvatError, type Outcome, retryWhileOverloaded, withTimeout } from "./errors.js";
export * from "./escrow.js";
export * from "./home.js";
export { type HttpRequest, type Transport, fetchTransport } from "./nodes.js";
export * from "./reference.js";
export * from "./rights.js";
export type { Session, SessionEvent, SessionOptions } from "./session.js";
export { OwnObject, Tagged, type Value } from "./values.js";
