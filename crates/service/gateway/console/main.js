// Signs in, switches pages and polls the cluster.

import { showAudits } from "./audit.js";
import { drawPlots, showCluster } from "./cluster.js";
import { loadNames } from "./names.js";
import { findOffer, listOffers } from "./offers.js";
import { createBadge, getElement, updateChildren } from "./view.js";

const TOKEN_KEY = "kenvat-token";
const ERROR_KEY = "kenvat-sign-in-error";
const POLL_INTERVAL_MS = 1000;
/** Every poll asks every worker, so a large cluster is polled less often. */
const POLL_MS_PER_WORKER = 10;
const POLL_TIMEOUT_MS = 15_000;
/** A poll takes seconds while any node is unreachable, so only `healthz` shows promptly that this one hangs. */
const LIVENESS_TIMEOUT_MS = 2000;
const QUERY_TIMEOUT_MS = 60_000;

/** Replaces the browser's own text for a request without an answer. */
function throwNetworkError(error, timeoutMs) {
  const cause = error.name === "TimeoutError" ? `gave no answer within ${timeoutMs / 1000} s` : "cannot be reached";
  throw new Error(`the node ${cause}`);
}

const fetchText = (path, request, timeoutMs) =>
  fetch(path, { ...request, signal: AbortSignal.timeout(timeoutMs) })
    .then(async (response) => ({ response, text: await response.text() }))
    .catch((error) => throwNetworkError(error, timeoutMs));

/** Posts `body` if there is one. The error of a request that the node has refused has its HTTP `status`. */
async function fetchJson(path, { body, timeoutMs = QUERY_TIMEOUT_MS } = {}) {
  const headers = { authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem(TOKEN_KEY))}` };
  const request = body && { method: "POST", body: JSON.stringify(body) };
  const { response, text } = await fetchText(path, { ...request, headers }, timeoutMs);
  const isJson = response.headers.get("content-type")?.startsWith("application/json");
  const answer = isJson && JSON.parse(text, (_, value) => (value?.$int ? BigInt(value.$int) : value));
  if (answer && response.ok) return answer;
  if (!answer.error?.message)
    throw new Error(`a proxy answered with HTTP status ${response.status} in place of the node`);
  if (response.status === 401) signOut(`Wrong token: ${answer.error.message.replace(/^wrong token: /, "")}`);
  throw Object.assign(new Error(answer.error.message), { status: response.status });
}

/** Reloads the page, so that nothing of the cluster stays in it. */
function signOut(reason) {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(ERROR_KEY, reason);
  location.reload();
}

function showConnectionError(error) {
  getElement("condition").replaceChildren(createBadge("unavailable", "no answer"));
  const text = `This node gives no status (${error.message}). Retrying; every other node serves the console too.`;
  updateChildren(getElement("connection-error"), [new Text(text)]);
}

async function pollLiveness() {
  if (!document.hidden) await fetchText("healthz", {}, LIVENESS_TIMEOUT_MS).catch(showConnectionError);
  setTimeout(pollLiveness, POLL_INTERVAL_MS);
}

/** The request for names that is in progress. The poll after it shows them. */
let nameRequest;

async function pollCluster() {
  const startMs = performance.now();
  let intervalMs = POLL_INTERVAL_MS;
  try {
    if (!document.hidden) {
      const cluster = await fetchJson("v1/cluster", { timeoutMs: POLL_TIMEOUT_MS });
      showCluster(cluster, performance.now() / 1000);
      getElement("connection-error").textContent = "";
      const ids = [...cluster.load.vats, ...cluster.load.accounts].flatMap((row) => [row.account, row.ledger]);
      nameRequest ??= loadNames(fetchJson, ids).then(() => (nameRequest = undefined));
      intervalMs = Math.max(intervalMs, POLL_MS_PER_WORKER * cluster.workers.length);
    }
  } catch (error) {
    showConnectionError(error);
  }
  setTimeout(pollCluster, startMs + intervalMs - performance.now());
}

const PAGE_LOADERS = new Map([
  ["cluster", drawPlots],
  ["audit", () => showAudits(fetchJson)],
  ["offers", () => listOffers(fetchJson)],
]);

function showPage() {
  const name = PAGE_LOADERS.has(location.hash.slice(1)) ? location.hash.slice(1) : "cluster";
  for (const page of document.querySelectorAll("main")) page.hidden = page.dataset.page !== name;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  PAGE_LOADERS.get(name)();
}

function handleSubmit(id, handleForm) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handleForm(event.target);
  });
}

function startConsole() {
  getElement("sign-in").remove();
  getElement("console").hidden = false;
  getElement("sign-out").addEventListener("click", () => signOut(""));
  getElement("run-audit").addEventListener("click", () => showAudits(fetchJson));
  handleSubmit("offer-form", () => findOffer(fetchJson));
  handleSubmit("escrow-form", () => listOffers(fetchJson));
  addEventListener("hashchange", showPage);
  addEventListener("resize", drawPlots);
  showPage();
  pollCluster();
  pollLiveness();
}

if (sessionStorage.getItem(TOKEN_KEY)) {
  startConsole();
} else {
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = sessionStorage.getItem(ERROR_KEY);
  handleSubmit("sign-in", (form) => {
    sessionStorage.setItem(TOKEN_KEY, form.elements.token.value.trim());
    startConsole();
  });
}
