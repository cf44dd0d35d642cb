// The names of accounts and ledgers. A name never changes, so it is requested until it is known, and then kept.

import { createElement } from "./view.js";

const MAX_REQUESTED_ID_COUNT = 100;
const names = new Map();

/** Requests the unknown names among `ids`. It never fails: an id without a name is shown alone. */
export async function loadNames(fetchJson, ids) {
  const unknownIds = [...new Set(ids.filter(Boolean).map(String))].filter((id) => !names.has(id));
  for (let start = 0; start < unknownIds.length; start += MAX_REQUESTED_ID_COUNT) {
    const path = `v1/names?ids=${unknownIds.slice(start, start + MAX_REQUESTED_ID_COUNT)}`;
    const answer = await fetchJson(path).catch(() => undefined);
    if (!answer) return;
    for (const [id, name] of Object.entries(answer.names)) names.set(id, name);
  }
}

export const getName = (id) => names.get(String(id));

/** Shows the id first, because any issuer can give a ledger the name of another. */
export const createNamedId = (id) =>
  getName(id) === undefined ? id : createElement("span", {}, `${id} (`, createElement("bdi", {}, getName(id)), ")");
