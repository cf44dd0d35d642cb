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
let offerPath, searchQuery;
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

export function findOffer(fetchJson) {
  const fields = getElement("offer-form").elements;
  const [ledger, purse, offerKey] = [fields.ledger, fields.purse, fields.offerKey].map((field) => field.value.trim());
  offerPath = `v1/ledgers/${ledger}/purses/${purse}/offers/${offerKey}`;
  refreshPanels(fetchJson);
}

export function listOffers(fetchJson) {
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
    const [note, content] = getElement("offer").children;
    note.replaceWith(createReadTimeNote());
    // An unchanged panel keeps the user's text selection.
    const newContent = renderOffer(offer);
    if (!content.isEqualNode(newContent)) content.replaceWith(newContent);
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
    defineColumn("Account", (offer) => createNamedId(offer.account)),
    defineColumn("Gives", (offer) => describeAmount(offer.give, offer.give_ledger)),
    defineColumn("Wants", (offer) => describeAmount(offer.want, offer.want_ledger)),
    defineColumn("Purse id", (offer) => offer.purse),
    defineColumn("Offer key", (offer) => offer.offer_key),
    defineColumn("Shard", (offer) => offer.shard),
    defineColumn("Agent vat", (offer) => `${offer.waiting_for}${offer.is_agent_suspended ? " (suspended)" : ""}`),
    defineColumn("Deadline", (offer) => formatTime(offer.deadline_us)),
    defineColumn("", (offer) => createElement("button", { onclick: () => selectOffer(offer) }, "Inspect")),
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
      createTable(columns, offers, "No such offer is open."),
    ),
  );
}

function showSettlements(fetchJson) {
  const fetchRows = async () => {
    const body = { recent_count: SHOWN_SETTLEMENT_COUNT, max_count: MAX_SETTLEMENT_BATCH_COUNT, accept_gaps: true };
    const { settlements, unavailable_shards } = await fetchJson("v1/settlements", { body });
    const rows = settlements
      .sort((first, second) => Number(first.time_us) - Number(second.time_us))
      .slice(-SHOWN_SETTLEMENT_COUNT)
      .reverse()
      .flatMap((settlement) => settlement.offers.map((offer) => ({ ...offer, settlement })));
    await loadNames(fetchJson, rows.flatMap(listNamedIds));
    return { rows, unavailable_shards };
  };
  const columns = [
    defineColumn("Settlement", (row) => row.settlement.id),
    defineColumn("Time", (row) => formatTime(row.settlement.time_us)),
    defineColumn("Account", (row) => createNamedId(row.account)),
    defineColumn("Gave", (row) => describeAmount(row.give, row.give_ledger)),
    defineColumn("Change", (row) => row.change && formatAmount(row.change)),
    defineColumn("Received", (row) => describeAmount(row.payout, row.payout_ledger)),
    defineColumn("Offer key", (row) => row.offer_key),
    defineColumn("Agent vat", (row) => row.settlement.agent),
  ];
  showAnswer("settlements", fetchRows(), ({ rows, unavailable_shards }) =>
    createElement(
      "div",
      {},
      ...createOutageNotes(unavailable_shards),
      createTable(columns, rows, "No offer has settled."),
    ),
  );
}
