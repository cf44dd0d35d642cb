// The offers page. `fetchJson` requests a path with the administrator token.

import { createNamedId, loadNames } from "./names.js";
import {
  createBadge,
  createDefinitions,
  createElement,
  createNote,
  createReadTimeNote,
  createTable,
  defineColumn,
  formatCount,
  formatTime,
  getElement,
  showAnswer,
  updateChildren,
} from "./view.js";

const WAIT_DESCRIPTIONS = {
  awaiting_policy: (vat) =>
    `Waits for the issuer's policy, vat ${vat}, to approve it or an earlier operation of its purse.`,
  open: (vat) => `Waits for its agent, vat ${vat}, to settle or reject it. At its deadline it is refunded.`,
  awaiting_payout: (vat) => `The escrow has decided. Waits for the payout or refund to reach ledger ${vat}.`,
};

const MAX_SHOWN_ITEM_COUNT = 8;
const SHOWN_SETTLEMENT_COUNT = 20;
const MAX_SETTLEMENT_BATCH_COUNT = 10_000;
const OFFER_POLL_INTERVAL_MS = 2000;
const [MAX_ID, MAX_SHARD] = [2n ** 64n - 1n, 2n ** 32n - 1n];
const NO_OFFER_TEXT =
  "No such offer has reached an agent. One that awaits its issuer's policy is found above, by its ledger, purse and key.";

function formatAmount(amount, maxItemCount = MAX_SHOWN_ITEM_COUNT) {
  if (!Array.isArray(amount)) return formatCount(amount);
  const rest = amount.length > maxItemCount ? ` and ${formatCount(amount.length - maxItemCount)} more` : "";
  return `items [${amount.slice(0, maxItemCount).join(", ")}]${rest}`;
}

const describeAmount = (amount, ledger, maxItemCount) =>
  createElement("span", {}, `${formatAmount(amount, maxItemCount)} of ledger `, createNamedId(ledger));
const formatData = (data) => JSON.stringify(data, (_, value) => (typeof value === "bigint" ? String(value) : value));
const listNamedIds = (offer) => [offer.give_ledger, offer.want_ledger, offer.payout_ledger, offer.account];

function createOutageNotes(shards) {
  const text = `This list is incomplete. Unavailable shards: ${shards.join(", ")}.`;
  return shards.length > 0 ? [createElement("p", { className: "error" }, text)] : [];
}

/** What the panels show. Each action refreshes all of them, so that they do not contradict each other. */
let offerPath;
let searchQuery = new URLSearchParams();
/** Identifies the latest request for one offer, which alone is polled. */
let lastOfferRequestNumber = 0;

function refreshLists(fetchJson) {
  showOpenOffers(fetchJson);
  showSettlements(fetchJson);
}

function refreshPanels(fetchJson) {
  if (offerPath) showOffer(fetchJson);
  refreshLists(fetchJson);
}

/** Returns whether the field is empty or holds an integer up to `maxValue`. If not, `panelId` says so. */
function checkInteger(field, maxValue, panelId) {
  const text = field.value.trim();
  if (/^\d*$/.test(text) && BigInt(text) <= maxValue) return true;
  const message = `${field.labels[0].textContent.trim()} must be a whole number up to ${maxValue}, but is ${text}.`;
  getElement(panelId).replaceChildren(createElement("p", { className: "error" }, message));
  return false;
}

export function findOffer(fetchJson) {
  const fields = getElement("offer-form").elements;
  // The poll of the last offer must not replace an error.
  [offerPath, lastOfferRequestNumber] = [undefined, lastOfferRequestNumber + 1];
  if (![fields.ledger, fields.purse, fields.offerKey].every((field) => checkInteger(field, MAX_ID, "offer"))) return;
  const [ledger, purse, offerKey] = [fields.ledger, fields.purse, fields.offerKey].map((field) => field.value.trim());
  offerPath = `v1/ledgers/${ledger}/purses/${purse}/offers/${offerKey}`;
  refreshPanels(fetchJson);
}

export function listOffers(fetchJson) {
  const { agent, shard } = getElement("escrow-form").elements;
  if (!checkInteger(agent, MAX_ID, "open-offers") || !checkInteger(shard, MAX_SHARD, "open-offers")) return;
  const fields = [...new FormData(getElement("escrow-form"))].map(([name, value]) => [name, value.trim()]);
  searchQuery = new URLSearchParams(fields.filter(([, value]) => value));
  refreshPanels(fetchJson);
}

async function fetchOffer(fetchJson) {
  const offer = await fetchJson(offerPath);
  await loadNames(fetchJson, listNamedIds(offer));
  return offer;
}

function renderTerms(offer) {
  const details = createDefinitions(
    [
      ["Gives", describeAmount(offer.give, offer.give_ledger, Infinity)],
      ["Wants", offer.want_ledger && describeAmount(offer.want, offer.want_ledger, Infinity)],
      ["Has received", offer.received && formatAmount(offer.received, Infinity)],
      ["Minimum fill", offer.min_fill && formatCount(offer.min_fill)],
      ["Group", offer.group && `${offer.group.id}, of ${offer.group.size} offers`],
      ["Data", formatData(offer.data)],
      ["Cancellable", { true: "yes", false: "no" }[offer.is_cancellable]],
      ["Deadline", formatTime(offer.deadline_us)],
      ["Account", offer.account && createNamedId(offer.account)],
      ["Subject", offer.subject],
      ["Id at the escrow", offer.id],
    ].filter(([, value]) => value !== undefined),
  );
  return createElement("dl", {}, ...details);
}

function renderOffer(offer) {
  const badge = offer.is_agent_suspended
    ? createBadge("degraded", "agent suspended")
    : createBadge(offer.state === "open" ? "healthy" : "degraded", offer.state.replace("_", " "));
  const summary = createElement("p", {}, badge, " ", WAIT_DESCRIPTIONS[offer.state](offer.waiting_for));
  return createElement("div", {}, summary, renderTerms(offer));
}

/** Shows the offer, and polls it while the page is visible, until it ends. */
async function showOffer(fetchJson) {
  const requestNumber = ++lastOfferRequestNumber;
  const answer = fetchOffer(fetchJson);
  await showAnswer("offer", answer, renderOffer);
  let offer = await answer.catch(() => undefined);
  while (offer) {
    await new Promise((resolve) => setTimeout(resolve, OFFER_POLL_INTERVAL_MS));
    if (requestNumber !== lastOfferRequestNumber) return;
    if (document.hidden || getElement("offer").closest("main").hidden) continue;
    const result = await fetchOffer(fetchJson).catch((error) => error);
    if (requestNumber !== lastOfferRequestNumber) return;
    if (result.status === 404) {
      const summary = createElement("p", {}, createBadge("degraded", "ended"), " These were its terms; it has ended.");
      getElement("offer").replaceChildren(createReadTimeNote(), summary, renderTerms(offer));
      return refreshLists(fetchJson);
    }
    // After any other error, the time of the last answer stays on the page.
    if (result instanceof Error) continue;
    // An offer that the escrow has decided has lost most of its terms.
    offer = { ...offer, is_agent_suspended: false, ...result };
    updateChildren(getElement("offer"), [createReadTimeNote(), renderOffer(offer)]);
  }
}

function showOpenOffers(fetchJson) {
  const selectOffer = (offer) => {
    const fields = getElement("offer-form").elements;
    [fields.ledger.value, fields.purse.value, fields.offerKey.value] = [
      offer.give_ledger,
      offer.purse,
      offer.offer_key,
    ];
    findOffer(fetchJson);
  };
  const columns = [
    defineColumn("", (offer) => createElement("button", { onclick: () => selectOffer(offer) }, "Inspect")),
    defineColumn("Account", (offer) => createNamedId(offer.account)),
    defineColumn("Gives", (offer) => describeAmount(offer.give, offer.give_ledger)),
    defineColumn("Wants", (offer) => describeAmount(offer.want, offer.want_ledger)),
    defineColumn("Purse id", (offer) => offer.purse),
    defineColumn("Offer key", (offer) => offer.offer_key),
    defineColumn("Shard", (offer) => offer.shard),
    defineColumn("Agent vat", (offer) => `${offer.waiting_for}${offer.is_agent_suspended ? " (suspended)" : ""}`),
    defineColumn("Deadline", (offer) => formatTime(offer.deadline_us)),
  ];
  const fetchList = async () => {
    const list = await fetchJson(`v1/offers?${searchQuery}`);
    await loadNames(fetchJson, list.offers.flatMap(listNamedIds));
    return list;
  };
  showAnswer("open-offers", fetchList(), ({ offers, is_truncated, unavailable_shards }) =>
    createElement(
      "div",
      {},
      ...createOutageNotes(unavailable_shards),
      ...(is_truncated ? [createNote(`More than ${formatCount(offers.length)} offers match. Narrow the search.`)] : []),
      createTable(columns, offers, NO_OFFER_TEXT),
    ),
  );
}

/** Returns the newest settlements, newest first. The feed has that many of each shard, oldest first and in any number of batches. */
async function fetchRecentSettlements(fetchJson) {
  const [unavailableShards, readCounts] = [new Set(), new Map()];
  let [start, settlements] = [{ recent_count: SHOWN_SETTLEMENT_COUNT }, []];
  for (;;) {
    const body = { ...start, max_count: MAX_SETTLEMENT_BATCH_COUNT, accept_gaps: true };
    const batch = await fetchJson("v1/settlements", { body });
    for (const shard of batch.unavailable_shards) unavailableShards.add(shard);
    for (const { shard } of batch.settlements) readCounts.set(shard, (readCounts.get(shard) ?? 0) + 1);
    settlements = [...settlements, ...batch.settlements]
      .sort((first, second) => Number(first.time_us) - Number(second.time_us))
      .slice(-SHOWN_SETTLEMENT_COUNT);
    // A busy feed is never caught up, but a settlement beyond a shard's `recent_count` is later than the first request.
    const hasPassedStart = [...readCounts.values()].some((count) => count > SHOWN_SETTLEMENT_COUNT);
    if (batch.is_caught_up || hasPassedStart || batch.settlements.length + batch.gaps.length === 0) break;
    start = { cursor: batch.cursor };
  }
  return { settlements: settlements.reverse(), unavailableShards: [...unavailableShards] };
}

const listSettlementRows = (settlement) => [
  ...settlement.offers.map((offer) => ({ ...offer, settlement })),
  ...settlement.fees.map(({ ledger, destination, amount }) => ({
    settlement,
    feePurse: destination,
    payout_ledger: ledger,
    payout: amount,
  })),
];

function showSettlements(fetchJson) {
  const fetchRows = async () => {
    const { settlements, unavailableShards } = await fetchRecentSettlements(fetchJson);
    const rows = settlements.flatMap(listSettlementRows);
    await loadNames(fetchJson, rows.flatMap(listNamedIds));
    return { rows, unavailableShards };
  };
  const columns = [
    defineColumn("Settlement", (row) => row.settlement.id),
    defineColumn("Time", (row) => formatTime(row.settlement.time_us)),
    defineColumn("Account", (row) => ("feePurse" in row ? `Fee to purse ${row.feePurse}` : createNamedId(row.account))),
    defineColumn("Gave", (row) => row.give_ledger && describeAmount(row.give, row.give_ledger)),
    defineColumn("Change", (row) => row.change && formatAmount(row.change)),
    defineColumn("Received", (row) => describeAmount(row.payout, row.payout_ledger)),
    defineColumn("Offer key", (row) => row.offer_key),
    defineColumn("Agent vat", (row) => row.settlement.agent),
  ];
  showAnswer("settlements", fetchRows(), ({ rows, unavailableShards }) =>
    createElement(
      "div",
      {},
      ...createOutageNotes(unavailableShards),
      createTable(columns, rows, "No offer has settled."),
    ),
  );
}
