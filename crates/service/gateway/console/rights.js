// The audit page and the offers page. `fetchJson` requests a path with the administrator token.

import { createNamedId, loadNames } from "./names.js";
import {
  createBadge,
  createDefinitions,
  createElement,
  createNote,
  createTable,
  defineColumn,
  defineCountColumn,
  formatCount,
  getElement,
} from "./view.js";

const WAIT_DESCRIPTIONS = {
  awaiting_policy: (vat) =>
    `Waits for the issuer's policy, vat ${vat}, to approve it or an earlier operation of its purse.`,
  open: (vat) => `Waits for its agent, vat ${vat}, to settle or reject it. At its deadline it is refunded.`,
  awaiting_payout: (vat) => `The escrow has decided. Waits for the payout or refund to reach ledger ${vat}.`,
};

const MAX_SHOWN_ITEM_COUNT = 8;

function formatAmount(amount) {
  if (!Array.isArray(amount)) return formatCount(amount);
  const rest =
    amount.length > MAX_SHOWN_ITEM_COUNT ? ` and ${formatCount(amount.length - MAX_SHOWN_ITEM_COUNT)} more` : "";
  return `items [${amount.slice(0, MAX_SHOWN_ITEM_COUNT).join(", ")}]${rest}`;
}

const formatTime = (timeUs) =>
  timeUs && `${new Date(Number(timeUs) / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** Shows a note, then the rendered `answer` or its error with the time, unless a later request has replaced the note. */
async function showAnswer(id, answer, renderAnswer) {
  const note = createNote("Waiting for the cluster…");
  getElement(id).replaceChildren(note);
  const content = await answer
    .then((body) => note.isConnected && renderAnswer(body))
    .catch((error) => createElement("p", { className: "error" }, error.message));
  note.replaceWith(createNote(`Read at ${formatTime(Date.now() * 1000)}`), content);
}

function updateNextButton(id, cursor, showPage) {
  Object.assign(getElement(id), { hidden: cursor == null, onclick: () => showPage(cursor) });
}

const RESULT_CONDITIONS = { balanced: "healthy", unbalanced: "unavailable" };
const createResultBadge = (result) => createBadge(RESULT_CONDITIONS[result] ?? "degraded", result);
let lastAuditNumber = 0;

/** Reads every page of the audit, unless a later audit replaces it, and keeps the overall result current. */
async function collectAudits(fetchJson) {
  const auditNumber = ++lastAuditNumber;
  const [balancedReports, otherReports, unavailableShards] = [[], [], new Set()];
  let [cursor, result] = [0, "balanced"];
  getElement("audit-summary").replaceChildren();
  while (cursor != null) {
    const page = await fetchJson(`v1/audits?cursor=${cursor}`);
    if (auditNumber !== lastAuditNumber) break;
    for (const report of page.entries) (report.result === "balanced" ? balancedReports : otherReports).push(report);
    for (const shard of page.unavailable_shards) unavailableShards.add(shard);
    if (page.result !== "balanced" && result !== "unbalanced") result = page.result;
    cursor = page.next;
    const counts = `${formatCount(balancedReports.length)} of ${formatCount(page.ledger_count)} are balanced.`;
    const outage = unavailableShards.size > 0 ? ` Unavailable shards: ${[...unavailableShards].join(", ")}.` : "";
    const badge = createResultBadge(cursor == null || result === "unbalanced" ? result : "incomplete");
    getElement("audit-summary").replaceChildren(badge, ` Ledgers: ${counts}${outage}`);
  }
  otherReports.sort((first, second) => (second.result === "unbalanced") - (first.result === "unbalanced"));
  return [...otherReports, ...balancedReports];
}

export function showAudits(fetchJson) {
  const columns = [
    defineColumn("Ledger vat", (report) => report.vat),
    defineColumn("Name", (report) => report.name),
    defineColumn("Result", ({ result }) => createResultBadge(result)),
    defineCountColumn("Supply", (report) => report.supply_total),
    defineCountColumn("In purses", (report) => report.purse_total),
    defineCountColumn("In holds", (report) => report.hold_total),
    defineCountColumn("Purses", (report) => report.purse_count),
    defineCountColumn("Holds", (report) => report.hold_count),
  ];
  showAnswer("audits", collectAudits(fetchJson), (reports) =>
    createTable(columns, reports, "The cluster has no ledgers."),
  );
}

/** Requests `path`, and then the names in the offers that `selectOffers` finds in the answer. */
async function fetchOffers(fetchJson, path, selectOffers) {
  const answer = await fetchJson(path);
  await loadNames(
    fetchJson,
    selectOffers(answer).flatMap((offer) => [offer.give_ledger, offer.want_ledger, offer.account]),
  );
  return answer;
}

const describeAmount = (amount, ledger) =>
  createElement("span", {}, `${formatAmount(amount)} of ledger `, createNamedId(ledger));

/** What the two panels of the offers page show. Each action refreshes both, so that they do not contradict each other. */
let offerPath, listSelection;

function refreshPanels(fetchJson) {
  if (offerPath) showOffer(fetchJson);
  showOpenOffers(fetchJson, listSelection);
}

export function findOffer(fetchJson) {
  const fields = getElement("offer-form").elements;
  const [ledger, purse, offerKey] = [fields.ledger, fields.purse, fields.offerKey].map((field) => field.value.trim());
  offerPath = `v1/ledgers/${ledger}/purses/${purse}/offers/${offerKey}`;
  refreshPanels(fetchJson);
}

export function listOffers(fetchJson) {
  const { shard, ledger, account } = getElement("escrow-form").elements;
  listSelection = { shard: shard.valueAsNumber, ledger: ledger.value.trim(), account: account.value.trim() };
  refreshPanels(fetchJson);
}

function showOffer(fetchJson) {
  const answer = fetchOffers(fetchJson, offerPath, (offer) => [offer]);
  showAnswer("offer", answer, (offer) => {
    const badge = offer.is_agent_suspended
      ? createBadge("degraded", "agent suspended")
      : createBadge(offer.state === "open" ? "healthy" : "degraded", offer.state.replace("_", " "));
    const details = createDefinitions([
      ["Gives", describeAmount(offer.give, offer.give_ledger)],
      ["Wants", offer.want_ledger && describeAmount(offer.want, offer.want_ledger)],
      ["Deadline", formatTime(offer.deadline_us)],
      ["Id at the escrow", offer.id],
    ]);
    const summary = createElement("p", {}, badge, " ", WAIT_DESCRIPTIONS[offer.state](offer.waiting_for));
    return createElement("div", {}, summary, createElement("dl", {}, ...details));
  });
}

function showOpenOffers(fetchJson, { shard, ...filter }) {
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
    defineColumn("Ledger vat", (offer) => createNamedId(offer.give_ledger)),
    defineColumn("Purse id", (offer) => offer.purse),
    defineColumn("Offer key", (offer) => offer.offer_key),
    defineColumn("Gives", (offer) => formatAmount(offer.give)),
    defineColumn("Wants", (offer) => formatAmount(offer.want)),
    defineColumn("Account", (offer) => createNamedId(offer.account)),
    defineColumn("Agent vat", (offer) => `${offer.waiting_for}${offer.is_agent_suspended ? " (suspended)" : ""}`),
    defineColumn("Deadline", (offer) => formatTime(offer.deadline_us)),
    defineColumn("", (offer) => createElement("button", { onclick: () => selectOffer(offer) }, "Inspect")),
  ];
  const query = `?${new URLSearchParams(Object.entries(filter).filter(([, value]) => value))}`;
  const answer = fetchOffers(fetchJson, `v1/shards/${shard}/offers${query}`, (page) => page.entries);
  showAnswer("open-offers", answer, ({ entries, next }) => {
    updateNextButton("next-offers", next, (cursor) => {
      listSelection = { shard, ...filter, cursor };
      refreshPanels(fetchJson);
    });
    return createTable(
      columns,
      entries,
      next == null ? `No such offer is open at the agents of shard ${shard}.` : "This page has no such offer.",
    );
  });
}
