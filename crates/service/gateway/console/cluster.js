// The cluster page: problems, totals, plots, nodes, busiest vats and accounts, backlogs and shards.

import { createNamedId, getName } from "./names.js";
import { MAX_WINDOW_S, drawPlot } from "./plot.js";
import { computeRates, sumValues } from "./rates.js";
import {
  createBadge,
  createDefinitions,
  createElement,
  createTable,
  defineColumn,
  defineCountColumn,
  formatCount,
  getElement,
  updateChildren,
} from "./view.js";

const RANKED_ROW_COUNT = 10;
const CONDITIONS_WORST_FIRST = ["unavailable", "degraded", "healthy"];

let rates;
let points = [];

const formatWorker = (id) => `${id >>> 8}.${id & 255}`;
const countBacklog = (shard) => shard.inbox_messages + shard.outbox_messages;

export function showCluster(cluster, timeS) {
  rates = computeRates(cluster, timeS, rates);
  points = [...points.filter((point) => timeS - point.timeS <= MAX_WINDOW_S), rates.point];
  const { health } = cluster;
  updateChildren(getElement("condition"), [createBadge(health.condition)]);
  const warnings = health.warnings.map((warning) => ({ ...warning, condition: "degraded" }));
  updateChildren(getElement("problems"), [...health.problems, ...warnings].map(createProblem));
  updateChildren(getElement("totals"), createTotals(health));
  updateChildren(getElement("nodes"), [createNodeTable(health)]);
  updateChildren(getElement("hottest-vats"), [createVatTable(cluster.load)]);
  updateChildren(getElement("hottest-accounts"), [createAccountTable(cluster.load)]);
  updateChildren(getElement("backlogs"), [createBacklogTable()]);
  updateChildren(getElement("shards"), [createShardTable(health)]);
  drawPlots();
}

export function drawPlots() {
  if (points.length === 0) return;
  drawPlot(getElement("throughput"), points, { turnRate: "Turns", failedRate: "Failed turns" });
  drawPlot(getElement("latency"), points, { p50Ms: "p50", p99Ms: "p99" });
}

const markCommands = (text) =>
  text.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part));

function createProblem({ condition, summary, cause, remedy }) {
  const paragraphs = [`Why: ${cause}`, `Fix: ${remedy}`].map((text) => createElement("p", {}, ...markCommands(text)));
  return createElement(
    "section",
    { className: "card" },
    createElement("h2", { className: condition }, summary),
    ...paragraphs,
  );
}

function createTotals({ nodes, shards }) {
  const formatShare = (items, isCounted) =>
    `${formatCount(items.filter(isCounted).length)} of ${formatCount(items.length)}`;
  const sumShards = (getValue) => formatCount(sumValues(rates.shards.values(), getValue));
  const totals = [
    ["Nodes reachable", formatShare(nodes, (node) => node.is_reachable)],
    ["Shards available", formatShare(shards.slice(1), (shard) => shard.condition !== "unavailable")],
    ["Vats", sumShards((shard) => shard.vats)],
    ["Turns/s", formatCount(rates.point.turnRate)],
    ["Overloaded calls/s", sumShards((shard) => shard.overloadedRate)],
    ["Queued messages", sumShards(countBacklog)],
  ];
  return createDefinitions(totals, "card");
}

function createNodeTable({ nodes }) {
  const createState = ({ is_reachable: isReachable, state }) =>
    isReachable
      ? createBadge(state === "active" ? "healthy" : "degraded", state)
      : createBadge("unavailable", "unreachable");
  const defineMeasuredColumn = (title, getCount) =>
    defineCountColumn(title, (node) => (node.is_reachable ? getCount(node) : undefined));
  const columns = [
    defineColumn("Node", (node) => node.node),
    defineColumn("Address", (node) => node.address),
    defineColumn("Machine", (node) => node.machine),
    defineColumn("Zone", (node) => node.zone ?? ""),
    defineColumn("State", createState),
    defineMeasuredColumn("Leaders", (node) => node.leader_count),
    defineMeasuredColumn("Replicas", (node) => node.replica_count),
    defineMeasuredColumn("Vats", (node) => node.vat_count),
    defineMeasuredColumn("CPU (% of a core)", (node) => rates.nodeCpuPercents.get(node.node)),
    defineMeasuredColumn("Memory (MiB)", (node) => node.resident_bytes / 2 ** 20),
  ];
  return createTable(
    columns,
    nodes.toSorted((first, second) => first.is_reachable - second.is_reachable),
    "No node has joined.",
  );
}

const LOAD_COLUMNS = [
  defineCountColumn("Turns/s", (row) => row.turns_per_s),
  defineCountColumn("Fuel/s", (row) => row.fuel_per_s),
];
const IDLE_TEXT = "No turn has run in the last seconds.";

function createVatTable({ vats }) {
  const columns = [
    defineColumn("Vat", (vat) => vat.vat),
    defineColumn("Role", (vat) => vat.role),
    defineColumn("Ledger name", (vat) => getName(vat.ledger)),
    defineColumn("Account", (vat) => getName(vat.account) ?? vat.account),
    defineColumn("Shard", (vat) => vat.shard),
  ];
  return createTable([...columns, ...LOAD_COLUMNS], vats, IDLE_TEXT);
}

function createAccountTable({ accounts }) {
  return createTable(
    [defineColumn("Account", (row) => createNamedId(row.account)), ...LOAD_COLUMNS],
    accounts,
    IDLE_TEXT,
  );
}

function createBacklogTable() {
  const columns = [
    defineColumn("Shard", (shard) => shard.shard),
    defineCountColumn("Inbox", (shard) => shard.inbox_messages),
    defineCountColumn("Outbox", (shard) => shard.outbox_messages),
    defineCountColumn("Overloaded calls/s", (shard) => shard.overloadedRate),
  ];
  const rows = [...rates.shards.values()]
    .filter(countBacklog)
    .sort((first, second) => countBacklog(second) - countBacklog(first));
  return createTable(columns, rows.slice(0, RANKED_ROW_COUNT), "No messages are queued.");
}

function createShardTable({ shards }) {
  const columns = [
    defineColumn("Shard", ({ shard }) => shard || "0 (control)"),
    defineColumn("Condition", ({ condition }) => createBadge(condition)),
    defineColumn("Leader (node.worker)", ({ leader }) => leader && formatWorker(leader)),
    defineColumn("Replicas", ({ replicas }) => replicas.map(formatWorker).join(", ")),
    defineCountColumn("Vats", ({ shard }) => rates.shards.get(shard)?.vats),
    defineCountColumn("Turns/s", ({ shard }) => rates.shards.get(shard)?.turnRate),
  ];
  const getRank = (shard) => CONDITIONS_WORST_FIRST.indexOf(shard.condition);
  return createTable(
    columns,
    shards.toSorted((first, second) => getRank(first) - getRank(second)),
    "No shard is placed.",
  );
}
