// Builds elements and formats values. Strings only ever become text nodes, so users' text cannot become markup.

const PAGE_ROW_COUNT = 300;
const COUNT_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const getElement = (id) => document.getElementById(id);
export const formatCount = (value) => (value == null ? "–" : COUNT_FORMAT.format(value));
export const formatCompact = (value) => (value == null ? "–" : COMPACT_FORMAT.format(value));

/** Keeps a name from reordering its own characters or its neighbors. */
const escapeBidiControls = (text) =>
  text.replace(/\p{Bidi_Control}/gu, (control) => `\\u${control.charCodeAt(0).toString(16).padStart(4, "0")}`);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.map((child) => (typeof child === "string" ? escapeBidiControls(child) : child)));
  return element;
}

const getNodeKey = (node) => (node.nodeName === "TR" ? `TR ${node.firstChild.textContent}` : node.nodeName);

function updateNode(node, newNode) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== newNode.data) node.data = newNode.data;
    return node;
  }
  for (const name of node.getAttributeNames()) if (!newNode.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of newNode.attributes)
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  node.onclick = newNode.onclick;
  updateChildren(node, [...newNode.childNodes]);
  return node;
}

/** Like `replaceChildren`, but changes only what differs, so that selected text stays selected. A row is identified by its first cell. */
export function updateChildren(parent, newChildren) {
  const oldChildren = Map.groupBy(parent.childNodes, getNodeKey);
  const children = newChildren.map((newChild) => {
    const child = oldChildren.get(getNodeKey(newChild))?.shift();
    return child ? updateNode(child, newChild) : newChild;
  });
  for (const child of [...oldChildren.values()].flat()) child.remove();
  let nextChild = parent.firstChild;
  for (const child of children) {
    // A node that moves loses the selection, so the nodes before a selected one move instead.
    if (child !== nextChild && child.parentNode === parent && getSelection().containsNode(child, true)) {
      while (nextChild !== child) (nextChild = nextChild.nextSibling).previousSibling.remove();
    }
    if (child === nextChild) nextChild = child.nextSibling;
    else parent.insertBefore(child, nextChild);
  }
}

export const createBadge = (condition, text = condition) =>
  createElement("span", { className: `badge ${condition}` }, text);
export const createNote = (text) => createElement("p", { className: "note" }, text);

export const formatTime = (timeUs) =>
  timeUs && `${new Date(Number(timeUs) / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;

export const createReadTimeNote = () => createNote(`Read at ${formatTime(Date.now() * 1000)}`);

/** Shows a note, then the rendered `answer` or its error with the time, unless a later request has replaced the note. */
export async function showAnswer(id, answer, renderAnswer) {
  const note = createNote("Waiting for the cluster…");
  getElement(id).replaceChildren(note);
  const content = await answer
    .then((body) => note.isConnected && renderAnswer(body))
    .catch((error) => createElement("p", { className: "error" }, error.message));
  note.replaceWith(createReadTimeNote(), content);
}

export function createDefinitions(entries, className = "") {
  return entries.map(([term, value]) =>
    createElement("div", { className }, createElement("dt", {}, term), createElement("dd", {}, value ?? "–")),
  );
}

export const defineColumn = (title, getCell) => ({ title, getCell, className: "" });
export const defineCountColumn = (title, getCount) => ({
  title,
  getCell: (row) => formatCount(getCount(row)),
  className: "numeric",
});

/** The number of rows that the user has asked for, by a table's titles. It outlasts the refreshes of that table. */
const shownRowCounts = new Map();

export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) => {
        const cell = createElement(tag, { className: column.className }, getContent(column) ?? "–");
        return Object.assign(cell, { title: cell.textContent });
      }),
    );
  const tableKey = columns.map((column) => column.title).join();
  const shownRowCount = shownRowCounts.get(tableKey) ?? PAGE_ROW_COUNT;
  const bodyRows = rows.slice(0, shownRowCount).map((row) => createRow("td", (column) => column.getCell(row)));
  const head = createElement(
    "thead",
    {},
    createRow("th", (column) => column.title),
  );
  const table = createElement("div", {}, createElement("table", {}, head, createElement("tbody", {}, ...bodyRows)));
  const showMoreRows = (event) => {
    shownRowCounts.set(tableKey, shownRowCount + PAGE_ROW_COUNT);
    event.target.parentElement.replaceWith(createTable(columns, rows, emptyText));
  };
  if (rows.length > shownRowCount) {
    table.append(
      createNote(`${formatCount(rows.length - shownRowCount)} more rows are not shown.`),
      createElement("button", { onclick: showMoreRows }, "Show more"),
    );
  }
  return table;
}
