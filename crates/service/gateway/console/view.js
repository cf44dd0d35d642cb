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
  const showMoreRows = () => {
    shownRowCounts.set(tableKey, shownRowCount + PAGE_ROW_COUNT);
    table.replaceWith(createTable(columns, rows, emptyText));
  };
  if (rows.length > shownRowCount) {
    table.append(
      createNote(`${formatCount(rows.length - shownRowCount)} more rows are not shown.`),
      createElement("button", { onclick: showMoreRows }, "Show more"),
    );
  }
  return table;
}
