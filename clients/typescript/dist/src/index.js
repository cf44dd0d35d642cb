export { Client } from "./client.js";
export { KenvatError, withTimeout } from "./errors.js";
export * from "./home.js";
export { fetchTransport } from "./nodes.js";
export * from "./reference.js";
export * from "./rights.js";
export { OwnObject, Tagged } from "./values.js";
