// What scripts use of the engine's image. `kenvat build` replaces this module by lookups, so no script has a copy of it.

export { callEscrow, rejectOffer, sendDecision, settleSwap } from "./agent.js";
export { attestCode, callMethod, forward, relay, send, sendWithId } from "./calls.js";
export { getOwnVat, getRandomBytes, getSenderVat, getTimeUs, isSentBy } from "./context.js";
export { ensure, KenvatError } from "./errors.js";
export { setContractClass } from "./lifecycle.js";
export {
  attenuate,
  castReference,
  createForwarder,
  exportObject,
  findOwnObject,
  getRootReference,
  getVat,
  hasRole,
  restoreObject,
  retireObject,
} from "./objects.js";
export { decodeResponse, deferReply, sendError, sendReply } from "./replies.js";
export { cancelTimer, setTimer, sleep, sleepUntil, withTimeout } from "./tasks.js";
