// The audit page. `fetchJson` requests a path with the administrator token.

import {
  createBadge,
  createTable,
  defineColumn,
  defineCountColumn,
  formatCount,
  getElement,
  showAnswer,
} from "./view.js";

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
