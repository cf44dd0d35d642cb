// Runs once, when the engine's image is built. No `Map` or `Set` may keep an entry, because each vat has its own hash seeds.

import { ADAPTERS, Mismatch } from "./agent.js";
import * as api from "./api.js";
import { referencePrototype, replyWhenSettled } from "./calls.js";
import { scheduleCollection } from "./collection.js";
import { addItem, createMap, createSet, decodeBignum, encodeBignum, listItems } from "./conversions.js";
import { failTurn, reportRejections, throwRefusal, trackRejection } from "./errors.js";
import { readResultGetters } from "./getters.js";
import { installGlobals } from "./globals.js";
import { host } from "./host.js";
import { handleInput } from "./lifecycle.js";
import { forgetLocations } from "./locations.js";

/** QuickJS creates each built-in function on its first use, which would put it into every vat that uses it. */
function instantiateBuiltIns(): void {
  const iterators = [[].values(), new Map().keys(), new Set().keys(), ""[Symbol.iterator](), "".matchAll(/x/g)];
  const objects = new Set<unknown>([globalThis, function* () {}, async function* () {}, async () => {}, ...iterators]);
  for (const object of objects) {
    if (Object(object) !== object) continue;
    objects.add(Object.getPrototypeOf(object));
    for (const key of Reflect.ownKeys(object as object)) {
      objects.add(Reflect.getOwnPropertyDescriptor(object as object, key)?.value);
    }
  }
}

// In the order of `Hook` in engine/src/host.rs.
const hooks = [
  handleInput,
  failTurn,
  replyWhenSettled,
  throwRefusal,
  trackRejection,
  () => (reportRejections(), forgetLocations()),
  scheduleCollection,
  (thenable: PromiseLike<unknown>) => Promise.resolve(thenable),
  (message: string) => new Mismatch(message),
  createSet,
  createMap,
  addItem,
  listItems,
  readResultGetters,
  decodeBignum,
  encodeBignum,
];
host.install([...hooks, ...ADAPTERS], referencePrototype);
installGlobals();
Object.assign(globalThis, { kenvat: (name: keyof typeof api) => api[name] });
instantiateBuiltIns();
